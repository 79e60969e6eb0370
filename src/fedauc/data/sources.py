"""Finds the files of a source: one file, a directory or a glob.

Every visible entry is either read or reported as skipped, and no file is read twice.
"""

import glob
from collections.abc import Iterable
from itertools import takewhile
from pathlib import Path
from typing import Literal, NamedTuple
from urllib.parse import unquote

import pyarrow as pa

from fedauc.data.errors import DataError

_CODECS = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd", ".lz4": "lz4"}
_HIVE_NULL = "__HIVE_DEFAULT_PARTITION__"


class SourceFiles(NamedTuple):
    paths: list[Path]  # Sorted.
    skipped_paths: list[Path]  # Entries that may hold rows, but are not read.


def list_source_files(source: str | Path) -> SourceFiles:
    root = Path(source)
    if root.is_dir():
        entries = _list_directory(root)
        direct_entries = {path for path in entries if path.parent == root}
    elif root.exists():
        return SourceFiles([root], [])
    else:
        root = Path(*takewhile(lambda part: glob.escape(part) == part, root.parts))
        matches = _list_matches(str(source), root)
        direct_entries = {path for path in matches if not path.is_dir()}
        directories = filter(Path.is_dir, matches)
        entries = list(direct_entries.union(*map(_list_directory, directories)))
    tables = sorted(filter(detect_format, entries))
    if direct_entries.intersection(tables):
        # Beside today's files, a subdirectory that is no partition is usually an archive.
        tables = [p for p in tables if p in direct_entries or _is_partitioned(p.relative_to(root))]
    for path in {p.with_suffix("") for p in tables if p.suffix in _CODECS} & set(tables):
        raise DataError("a compressed file of the same name would repeat its rows", path)
    # A link such as `latest` is a second path to the same rows.
    tables.sort(key=lambda path: path.resolve() == root.resolve() / path.relative_to(root))
    distinct_tables = {path.resolve(): path for path in tables}
    return SourceFiles(sorted(distinct_tables.values()), sorted(set(entries) - set(tables)))


def describe_skipped_files(paths: list[Path]) -> str:
    names = ", ".join(path.name for path in paths[:5])
    return (
        f"skipped {len(paths)} files that are not Parquet or CSV, or are in a subdirectory "
        f"beside the tables: {names}"
    )


def detect_format(path: Path) -> Literal["parquet", "csv"] | None:
    suffix = _split_name(path)[1]
    if suffix in (".csv", ".tsv"):
        return "csv"
    if suffix in (".parquet", ".parq", ".pq"):
        return "parquet"
    if not suffix and path.is_file():  # Hive and Trino write no suffix.
        with path.open("rb") as file:
            return "parquet" if file.read(4) == b"PAR1" else None
    return None


def open_stream(path: Path) -> pa.NativeFile:
    """Return the decompressed content. Arrow accepts a name that is not UTF-8 only as bytes."""
    return pa.input_stream(pa.OSFile(bytes(path)), _CODECS.get(path.suffix))


def parse_partitions(directory_names: Iterable[str]) -> dict[str, str | None]:
    """Return the columns that Hive-style names such as `region=EU` define."""
    pairs = (map(unquote, name.split("=", 1)) for name in directory_names if "=" in name)
    return {column: None if value == _HIVE_NULL else value for column, value in pairs}


def list_member_files(data_directory: str | Path) -> dict[str, Path]:
    """Return the file or directory of each member in `data_directory`/members, sorted by ID."""
    if not Path(data_directory).is_dir():
        raise DataError("the directory does not exist", data_directory)
    member_directory = Path(data_directory, "members")
    expectation = "expected one <member_id>.parquet, .csv or directory per member"
    sources: dict[str, Path] = {}
    for path in sorted(member_directory.glob("*")):
        if _is_hidden(path.name, path.is_dir()) or path.stem.lower() == "readme":
            continue
        if (member_id := _get_table_name(path)) is None:
            raise DataError(expectation, path)
        if sources.setdefault(member_id, path) != path:
            raise DataError(f"member {member_id!r} also has {sources[member_id].name}", path)
    if not sources:
        raise DataError(expectation, member_directory)
    return dict(sorted(sources.items()))


def find_holdout(data_directory: str | Path) -> Path:
    candidates = Path(data_directory).glob("holdout*")
    paths = [path for path in candidates if _get_table_name(path) == "holdout"]
    if len(paths) != 1:
        reason = f"expected one of holdout/, holdout.parquet or holdout.csv, found {len(paths)}"
        raise DataError(reason, data_directory)
    return paths[0]


def _get_table_name(path: Path) -> str | None:
    """Return `a` for `a.csv.gz`, and for the directories `a`, `a.parquet` and `member=a`."""
    if detect_format(path):
        return _split_name(path)[0]
    return path.name.rpartition("=")[2] if path.is_dir() else None


def _split_name(path: Path) -> tuple[str, str]:
    """Return the stem and the lower-case suffix, without the name of a compression codec."""
    is_parquet = path.stem.endswith(".parquet") and path.suffix in (".gzip", ".snappy", ".zstd")
    if is_parquet or path.suffix in _CODECS:
        path = path.with_suffix("")
    return path.stem, path.suffix.lower()


def _list_directory(directory: Path) -> list[Path]:
    import pyarrow.dataset  # Takes 0.2 s, which a member with one file does not need to spend.

    try:
        # With a schema, no file is opened.
        root = directory.resolve()
        dataset = pyarrow.dataset.dataset(root, pa.schema([]), ignore_prefixes=["."])
        paths = [Path(name).relative_to(root) for name in dataset.files]
    except (OSError, UnicodeError) as error:
        reason = "the directory cannot be listed, or holds a file name that is not UTF-8"
        raise DataError(reason, directory, detail=str(error)) from error
    if (directory / ".hoodie").exists() or any(
        "_delta_log" in path.parts or path.name.endswith(".metadata.json") for path in paths
    ):
        reason = (
            "a Delta, Iceberg or Hudi table keeps the files of deleted rows; "
            "export its current rows to a directory of Parquet files"
        )
        raise DataError(reason, directory)
    return [directory / path for path in paths if not _has_hidden_part(path.parts, False)]


def _list_matches(pattern: str, root: Path) -> list[Path]:
    """`root` is the part of `pattern` before its first wildcard."""
    return [
        path
        for path in map(Path, glob.glob(pattern, recursive=True))  # noqa: PTH207 (may be absolute)
        if not _has_hidden_part(path.relative_to(root).parts, path.is_dir())
    ]


def _has_hidden_part(parts: tuple[str, ...], is_directory: bool) -> bool:
    return any(
        _is_hidden(name, is_directory or index < len(parts)) for index, name in enumerate(parts, 1)
    )


def _is_hidden(name: str, is_directory: bool) -> bool:
    """Match `.crc` and lock files, `_SUCCESS` and `_temporary/`, but not `_day=1/` or `_a.csv`."""
    if name.startswith("_"):
        return "=" not in name if is_directory else "." not in name
    return name.startswith((".", "~$"))


def _is_partitioned(relative_path: Path) -> bool:
    return all("=" in name for name in relative_path.parts[:-1])
