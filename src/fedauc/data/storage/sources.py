"""Finds the files of a source: one file, a directory or a glob, in any store.

Every visible entry is read, or reported as skipped or unreadable, and no file is read twice.
The directories are walked here because `glob` and PyArrow omit unreadable entries in silence.
"""

import glob
from collections.abc import Collection, Iterator
from fnmatch import fnmatchcase
from itertools import takewhile
from pathlib import Path
from typing import Literal, NamedTuple

import pyarrow as pa

from fedauc.data.errors import DataError
from fedauc.data.storage.base import SourceFile, Store, Tree
from fedauc.data.storage.delta import LOG_DIRECTORY, select_delta_files
from fedauc.data.storage.local import LocalFile
from fedauc.data.storage.locations import parse_location

_CODECS = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd", ".lz4": "lz4"}
# A subdirectory, and the pattern that one of its entries must match, if any.
_VERSIONED_TABLE_MARKERS = {
    LOG_DIRECTORY: "",
    ".hoodie": "",
    "metadata": "[v0-9][0-9]*.metadata.json*",
}
_VERSIONED_TABLE_REASON = (
    "a Delta, Iceberg or Hudi table keeps the files of deleted rows; name a Delta table's own "
    "directory, or export the current rows to a directory of Parquet files"
)


class SourceFiles(NamedTuple):
    files: list[SourceFile]  # Sorted by path.
    skipped_paths: list[Path]  # Entries that may hold rows, but are not read.
    errors: list[DataError]  # One for each dangling link or unreadable entry that may be a table.
    is_empty_table: bool = False  # A Delta table without rows, as opposed to a wrong path.

    @property
    def is_absent(self) -> bool:
        """If so, the caller raises `create_empty_source_error`."""
        return not (self.files or self.errors or self.is_empty_table)


class _Entry(NamedTuple):
    path: Path
    real_paths: tuple[str, ...]  # Without links: those of its ancestors, and last its own.
    is_directory: bool
    is_linked: bool = False  # Whether `path` passes through a link.
    error: str = ""


def list_source_files(source: str | Path) -> SourceFiles:
    """Raise the first of `SourceFiles.errors`."""
    files = scan_source(source)
    if files.errors:
        raise files.errors[0]
    return files


def scan_source(source: str | Path) -> SourceFiles:
    """Raise `StorageError` if the store fails."""
    store, path = parse_location(source)
    source_files = _select_files(store, path)
    store.register_source(source_files.files)
    return source_files


def _select_files(store: Store, path: Path) -> SourceFiles:
    root = Path(*takewhile(lambda part: glob.escape(part) == part, path.parts))
    if root != path and store.has_entry(path):
        root = path
    pattern = path.parts[len(root.parts) :]
    if delta_files := select_delta_files(store, root, pattern):
        return SourceFiles(delta_files.files, [], [], delta_files.is_table_empty)
    tree = store.read_tree(root)
    real_root, kind = store.resolve_links(root), tree.get_kind(root)
    if kind == "file" and root == path:
        if _is_in_versioned_table(tree, real_root.parent, {}):
            error = DataError(_VERSIONED_TABLE_REASON, store.format_name(root))
            return SourceFiles([], [], [error])
        return SourceFiles([tree.get_file(root)], [], [])
    if kind != "directory":
        return SourceFiles([], [], [])
    matches = list(_match_entries(tree, _Entry(root, (str(real_root),), True), pattern or ("*",)))
    entries = set().union(*(_walk_entry(tree, entry) for entry in matches))
    tables = list(filter(None, (_identify_table(tree, entry) for entry in entries)))
    direct_paths = {entry.path for entry in matches if not entry.is_directory}
    if any(entry.path in direct_paths and not entry.error for entry in tables):
        # Beside today's files, a subdirectory that is no partition is usually an archive.
        tables = [entry for entry in tables if entry.path in direct_paths or _is_partitioned(entry)]
    paths = {entry.path for entry in tables}
    # A link such as `latest` is a second path to the same rows. The last path in this order stays.
    tables.sort(key=lambda entry: (not entry.is_linked, _count_digits(entry.path), entry.path))
    distinct = {tree.get_shared_id(entry.path) or entry.real_paths[-1]: entry for entry in tables}
    tables = sorted(_mark_repeated_rows(tree, distinct.values()))
    return SourceFiles(
        [tree.get_file(entry.path) for entry in tables if not entry.error],
        sorted({entry.path for entry in entries} - paths),
        [DataError(entry.error, store.format_name(entry.path)) for entry in tables if entry.error],
    )


def create_empty_source_error(source: str | Path) -> DataError:
    store, path = location = parse_location(source)
    is_file_name = _detect_named_format(path) and not set(str(path)) & set("*?[")
    if is_file_name and not store.has_entry(path):
        return DataError("the file does not exist", location.name)
    return DataError("no Parquet or CSV file was found", location.name)


def describe_skipped_files(paths: list[Path]) -> str:
    names = ", ".join(path.name for path in paths[:5])
    return (
        f"skipped {len(paths)} files that are not Parquet or CSV, or are in a subdirectory "
        f"beside the tables: {names}"
    )


def detect_format(file: SourceFile) -> Literal["parquet", "csv"] | None:
    if _split_name(path := Path(file.name))[1]:
        return _detect_named_format(path)
    return "parquet" if file.read_magic() == b"PAR1" else None  # Hive and Trino write no suffix.


def is_compressed(path: Path) -> bool:
    return path.suffix.lower() in _CODECS


def open_stream(file: SourceFile) -> pa.NativeFile:
    """Return the decompressed content."""
    return pa.input_stream(file.open(), _CODECS.get(Path(file.name).suffix.lower()))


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
    if detect_format(LocalFile.from_path(path)):
        return _split_name(path)[0]
    return path.name.rpartition("=")[2] if path.is_dir() else None


def _detect_named_format(path: Path) -> Literal["parquet", "csv"] | None:
    if (suffix := _split_name(path)[1]) in (".csv", ".tsv"):
        return "csv"
    return "parquet" if suffix in (".parquet", ".parq", ".pq") else None


def _split_name(path: Path) -> tuple[str, str]:
    """Return the stem and the lower-case suffix, without the name of a compression codec."""
    is_parquet = path.stem.endswith(".parquet") and path.suffix in (".gzip", ".snappy", ".zstd")
    if is_parquet or is_compressed(path):
        path = path.with_suffix("")
    return path.stem, path.suffix.lower()


def _count_digits(path: Path) -> int:
    return sum(map(str.isdigit, str(path)))


def _mark_repeated_rows(tree: Tree, tables: Collection[_Entry]) -> Iterator[_Entry]:
    """Set the error of each file that may hold a second version of some rows."""
    paths = {entry.path for entry in tables}
    copies = {path for path in paths if is_compressed(path) and path.with_suffix("") in paths}
    originals = {path.with_suffix("") for path in copies}
    known_directories: dict[Path, bool] = {}
    for entry in tables:
        if _is_in_versioned_table(tree, Path(entry.real_paths[-1]).parent, known_directories):
            yield entry._replace(error=_VERSIONED_TABLE_REASON)
        elif entry.path in originals:  # Either file may be incomplete, so neither is read.
            yield entry._replace(error="a compressed file of the same name would repeat its rows")
        elif entry.path not in copies:
            yield entry


def _is_in_versioned_table(
    tree: Tree, directory: Path, known_directories: dict[Path, bool]
) -> bool:
    if directory not in known_directories:
        parent = directory.parent
        known_directories[directory] = any(
            (names := tree.list_names(directory / marker)) is not None
            and (not pattern or any(fnmatchcase(name, pattern) for name in names))
            for marker, pattern in _VERSIONED_TABLE_MARKERS.items()
        ) or (parent != directory and _is_in_versioned_table(tree, parent, known_directories))
    return known_directories[directory]


def _identify_table(tree: Tree, entry: _Entry) -> _Entry | None:
    """Return None unless `entry` is a table, or is unreadable and may be a table or a partition."""
    path = entry.path
    if entry.error:
        may_be_directory = entry.is_directory or "=" in path.name or not path.suffix[1:].isalpha()
        return entry if may_be_directory or _detect_named_format(path) else None
    try:
        return entry if _detect_named_format(path) or detect_format(tree.get_file(path)) else None
    except OSError as error:
        return entry._replace(error=f"the file cannot be read: {error.strerror}")


def _match_entries(tree: Tree, entry: _Entry, pattern: tuple[str, ...]) -> Iterator[_Entry]:
    """Yield the matches of `pattern` below `entry`, and each unreadable entry that may hide one."""
    if not pattern or entry.error:
        yield entry._replace(is_directory=False) if entry.error else entry
        return
    is_recursive = pattern[0] == "**"
    if is_recursive:
        yield from _match_entries(tree, entry, pattern[1:])
    for child in _list_children(tree, entry) if entry.is_directory else ():
        if child.path == entry.path or fnmatchcase(child.path.name, pattern[0]):
            yield from _match_entries(tree, child, pattern if is_recursive else pattern[1:])


def _walk_entry(tree: Tree, entry: _Entry) -> Iterator[_Entry]:
    """Yield the files and the unreadable entries at or below `entry`."""
    if entry.is_directory and not entry.error:
        for child in _list_children(tree, entry):
            yield from _walk_entry(tree, child)
    else:
        yield entry


def _list_children(tree: Tree, directory: _Entry) -> list[_Entry]:
    """Return the visible entries, or else `directory` itself with its error."""
    try:
        children = tree.list_children(directory.path)
    except OSError as error:
        return [directory._replace(error=f"the directory cannot be listed: {error.strerror}")]
    entries = []
    for name, is_directory, link_target, reason in children:
        real_path = link_target or f"{directory.real_paths[-1].rstrip('/')}/{name}"
        if not _is_hidden(name, is_directory) and real_path not in directory.real_paths:
            path, real_paths = directory.path / name, (*directory.real_paths, real_path)
            is_linked = directory.is_linked or bool(link_target)
            entries.append(_Entry(path, real_paths, is_directory, is_linked, reason))
    return entries


def _is_hidden(name: str, is_directory: bool) -> bool:
    """Match `.crc` and lock files, `_SUCCESS` and `_temporary/`, but not `_day=1/` or `_a.csv`."""
    if name.startswith("_"):
        return "=" not in name if is_directory else "." not in name
    return name.startswith((".", "~$")) or name == "lost+found"


def _is_partitioned(entry: _Entry) -> bool:
    names = entry.path.parts[1 - len(entry.real_paths) :]
    return all("=" in name for name in (names if entry.is_directory else names[:-1]))
