"""A source in a Delta table has the files that the newest version's log lists, and no other.

Only the log's partition values select a file, and never the directory that stores it. Each file is
named by the Hive-style directories of those values. A table that needs more than reading its files
whole is refused.
"""

import glob
import os
import re
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace
from fnmatch import fnmatchcase
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple
from urllib.parse import quote, unquote

import pyarrow as pa
import pyarrow.compute as pc

from fedauc.data.errors import DataError
from fedauc.data.features.spec import normalize_column_name
from fedauc.data.storage.base import SourceFile, StorageError, Store
from fedauc.data.storage.hive import NULL_VALUE, format_partitions, parse_partitions
from fedauc.data.storage.s3_settings import remove_credentials

if TYPE_CHECKING:
    from deltalake import DeltaTable

LOG_DIRECTORY = "_delta_log"
MAX_READER_VERSION = 3
# These leave the meaning of a data file unchanged. Column mapping is refused by its mode.
SUPPORTED_READER_FEATURES = {"timestampNtz", "v2Checkpoint", "vacuumProtocolCheck", "columnMapping"}


class DeltaFiles(NamedTuple):
    files: list[SourceFile]  # Sorted by path.
    is_table_empty: bool


def select_delta_files(store: Store, root: Path, pattern: Sequence[str]) -> DeltaFiles | None:
    """Return the files below the glob `root/pattern`, or None unless `root` is in a Delta table."""
    real_root = store.resolve_links(root)
    for directory in (real_root, *real_root.parents):
        if store.list_metadata_names(directory / LOG_DIRECTORY, real_root) is not None:
            break
    else:
        return None
    actions, partitions = _read_log(store, directory)
    names = [*map(glob.escape, real_root.relative_to(directory).parts), *pattern]
    indexes, open_columns, names = _select_partitions(len(actions), partitions, names)
    aliases = (path for path in (root, *root.parents) if store.resolve_links(path) == directory)
    named_directory = next(aliases, directory)
    texts = {column: values.cast(pa.string()).to_pylist() for column, values in partitions.items()}
    rows = actions.select(["path", "size_bytes", "modification_time"]).to_pylist()
    files = {}
    for index in indexes:
        row, values = rows[index], {column: texts[column][index] for column in texts}
        stored_path = Path(unquote(row["path"]))
        path = named_directory / _locate_file(stored_path, values)
        open_names = [f"{column}={values[column] or NULL_VALUE}" for column in open_columns]
        if _matches_names([*open_names, unquote(path.name)], names):
            mtime_ns = row["modification_time"] * 1_000_000
            file = store.create_file(directory / stored_path, row["size_bytes"], mtime_ns)
            files[path] = replace(file, name=store.format_name(path))
    return DeltaFiles([files[path] for path in sorted(files)], not rows)


def _read_log(store: Store, directory: Path) -> tuple[pa.Table, dict[str, pa.Array]]:
    """Return the actions that add the current files, and their values of each partition column."""
    name = store.format_name(directory)
    try:
        from deltalake import DeltaTable
    except ImportError:
        raise DataError("a Delta table needs `pip install 'fedauc[delta]'`", name) from None
    log_directory = directory / LOG_DIRECTORY
    log_names = store.read_tree(log_directory).list_names(log_directory) or ()
    versions = [int(item[:20]) for item in log_names if re.fullmatch(r"[0-9]{20}\.json", item)]
    try:
        table = DeltaTable(store.format_uri(directory), storage_options=store.get_delta_options())
        # deltalake does not verify the end of its own listing.
        if table.version() < max(versions, default=0):
            raise OSError(f"the listing ends at version {table.version()} of {max(versions)}")
        _check_features(table, name)
        actions, columns = pa.table(table.get_add_actions()), table.metadata().partition_columns
    except DataError:
        raise
    except Exception as error:  # deltalake raises both built-in exceptions and its own.
        detail = remove_credentials(error)[:400]
        raise StorageError("the Delta log cannot be read", name, detail=detail) from None
    if any(os.path.isabs(path) or ":/" in path for path in actions["path"].to_pylist()):  # noqa: PTH117
        reason = "the Delta table is a shallow clone, whose files are in another directory"
        raise DataError(reason, name)
    return actions, {
        column: actions["partition"].combine_chunks().field(column)
        for column in (columns if len(actions) else ())
    }


def _select_partitions(
    file_count: int, partitions: dict[str, pa.Array], names: Sequence[str]
) -> tuple[list[int], list[str], list[str]]:
    """Apply each of `names` that has the form `column=pattern`, in any order.

    Return the indexes of the selected files, the other columns, and the other names, decoded.
    """
    columns = {normalize_column_name(column): column for column in partitions}
    is_selected, open_columns, other_names = pa.repeat(True, file_count), list(partitions), []
    for name in names:
        key, separator, pattern = name.partition("=")
        key = unquote(key)
        column = key if key in partitions else columns.get(normalize_column_name(key))
        if separator and column:
            is_match = _match_values(partitions[column], _decode_pattern(pattern))
            is_selected = pc.and_(is_selected, is_match)
            open_columns = [other for other in open_columns if other != column]
        else:
            other_names.append(_decode_pattern(name))
    return pc.indices_nonzero(is_selected).to_pylist(), open_columns, other_names


def _match_values(values: pa.Array, pattern: str) -> pa.Array:
    """A value matches if `pattern` matches its text, or is another spelling of it."""
    if is_timestamp := pa.types.is_timestamp(values.type):  # Writers omit the zone, which is UTC.
        values, pattern = values.cast(pa.timestamp("us")), pattern.removesuffix("Z")

    def matches_text(text: str) -> bool:
        spellings = {text, text.removesuffix(".000000") if is_timestamp else text}
        return any(fnmatchcase(spelling, pattern) for spelling in spellings)

    texts = values.cast(pa.string()).fill_null(NULL_VALUE)
    matches = list(filter(matches_text, texts.unique().to_pylist()))
    if glob.escape(pattern) == pattern:
        with suppress(pa.ArrowException):
            matches += pa.array([pattern]).cast(values.type).cast(pa.string()).to_pylist()
    return pc.is_in(texts, pa.array(matches, pa.string()))


def _decode_pattern(pattern: str) -> str:
    """A percent-encoded character is no wildcard."""
    return re.sub(r"(%[0-9A-Fa-f]{2})+", lambda match: glob.escape(unquote(match[0])), pattern)


def _matches_names(names: Sequence[str], pattern: Sequence[str]) -> bool:
    """Whether the glob `pattern` matches the path `names`, or one of its directories."""
    if not (pattern and names):
        return not pattern
    if pattern[0] == "**":
        return _matches_names(names, pattern[1:]) or _matches_names(names[1:], pattern)
    return fnmatchcase(names[0], pattern[0]) and _matches_names(names[1:], pattern[1:])


def _locate_file(path: Path, partitions: dict[str, str | None]) -> Path:
    """Return `path` if it shows `partitions` and is visible, and else a distinct path that does."""
    names = path.parts[:-1]
    is_visible = path.suffix == ".parquet" and path.name[0].isalnum()
    if is_visible and len(names) == len(partitions) and parse_partitions(names) == partitions:
        return path
    stem = quote(str(path).removesuffix(".parquet"), safe="")
    return Path(*format_partitions(partitions), f"part-{stem}.parquet")


def _check_features(table: "DeltaTable", name: str) -> None:
    protocol = table.protocol()
    features = sorted(set(protocol.reader_features or ()) - SUPPORTED_READER_FEATURES)
    if table.metadata().configuration.get("delta.columnMapping.mode", "none") != "none":
        features.append("columnMapping")
    if protocol.min_reader_version > MAX_READER_VERSION:
        features.append(f"minReaderVersion {protocol.min_reader_version}")
    if features:
        reason = (
            f"the Delta table uses {', '.join(features)}, which is not supported; copy its rows "
            "to a table without that, or to a directory of Parquet files"
        )
        raise DataError(reason, name)
