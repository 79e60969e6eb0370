"""A Delta table's tree holds the files of its newest version, and no other.

Each file appears below the Hive-style directories of its partition values in the log, wherever it
is stored. A table that needs more than reading those files whole is refused.
"""

import os
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING
from urllib.parse import quote, unquote

import pyarrow as pa

from fedauc.data.errors import DataError
from fedauc.data.storage.base import ListedTree, SourceFile, StorageError, Store, Tree
from fedauc.data.storage.hive import format_partitions, parse_partitions
from fedauc.data.storage.s3_settings import remove_credentials

if TYPE_CHECKING:
    from deltalake import DeltaTable

LOG_DIRECTORY = "_delta_log"
MAX_READER_VERSION = 3
# These leave the meaning of a data file unchanged. Column mapping is refused by its mode.
SUPPORTED_READER_FEATURES = {"timestampNtz", "v2Checkpoint", "vacuumProtocolCheck", "columnMapping"}


def read_delta_tree(store: Store, root: Path) -> Tree | None:
    """Return None unless `root` is a Delta table or is inside one."""
    real_root = store.resolve_links(root)
    for directory in (real_root, *real_root.parents):
        if store.list_names(directory / LOG_DIRECTORY) is not None:
            files = {
                root / path.relative_to(real_root): file
                for path, file in _list_files(store, directory).items()
                if path.is_relative_to(real_root)
            }
            names = {path: replace(files[path], name=store.format_name(path)) for path in files}
            return ListedTree(root, names)
    return None


def _list_files(store: Store, directory: Path) -> dict[Path, SourceFile]:
    name = store.format_name(directory)
    try:
        from deltalake import DeltaTable
    except ImportError:
        raise DataError("a Delta table needs `pip install 'fedauc[delta]'`", name) from None
    try:
        uri = name if name != str(directory) else directory.as_uri()
        table = DeltaTable(uri, storage_options=store.get_delta_options())
        _check_features(table, name)
        actions, columns = pa.table(table.get_add_actions()), table.metadata().partition_columns
    except DataError:
        raise
    except Exception as error:  # deltalake raises both built-in exceptions and its own.
        detail = remove_credentials(error)[:400]
        raise StorageError("the Delta log cannot be read", name, detail=detail) from None
    values = {
        column: actions["partition"].combine_chunks().field(column).cast(pa.string()).to_pylist()
        for column in (columns if len(actions) else ())
    }
    files: dict[Path, SourceFile] = {}
    rows = actions.select(["path", "size_bytes", "modification_time"]).to_pylist()
    for index, row in enumerate(rows):
        if os.path.isabs(row["path"]) or ":/" in row["path"]:  # noqa: PTH117
            reason = "the Delta table is a shallow clone, whose files are in another directory"
            raise DataError(reason, name)
        path = Path(unquote(row["path"]))
        file = store.create_file(
            directory / path, row["size_bytes"], row["modification_time"] * 1_000_000
        )
        files[directory / _locate_file(path, {c: values[c][index] for c in columns})] = file
    return files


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
