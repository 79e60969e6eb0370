"""The partition cache on disk, which saves a restarted member from reading every file.

A file is the XXH3-128 of its body, then the body. That of the job is MessagePack. That of a
partition is its cells as an Arrow IPC stream, the other fields in MessagePack, and their length.
Only the owner can read a file. It can be recomputed, so it is not synced, and a damaged file or one
of another format counts as absent.
"""

import hashlib
import logging
import os
from collections import Counter
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO, Literal, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import zstandard
from xxhash import xxh3_128, xxh3_128_digest, xxh3_128_hexdigest

from fedauc.data.batches.batch import Batch, DecimalMark
from fedauc.data.encoding.distinct_ids import IdSketch
from fedauc.data.features.column_statistics import FIELD_COUNT
from fedauc.data.partitions.samples import ColumnRequest, Partition, RowCounts
from fedauc.data.partitions.summary import Column, PartitionSummary
from fedauc.data.splitting.directory_ids import DirectoryIds
from fedauc.data.storage.base import Revision
from fedauc.deployment.config import MemberConfig
from fedauc.errors import describe_error
from fedauc.files import replace_file

logger = logging.getLogger(__name__)

CACHE_DIRECTORY = "cache"
_JOB_FILE = "last.job"
_PARTITION_SUFFIX = ".partition"
_DIGEST_BYTES, _LENGTH_BYTES = 16, 8


class JobRequest(msgspec.Struct, frozen=True):
    """What the last job needed. The next one is expected to need the same."""

    request: ColumnRequest
    row_limits: RowCounts | None
    format_version: Literal[1] = 1


class FileStamp(NamedTuple):
    revision: Revision
    is_settled: bool  # If False, only the checksum can show that the file is the same.


class _StoredSummary(msgspec.Struct, array_like=True):
    columns: list[Column]
    row_counts: RowCounts
    values: bytes  # Compressed: they exceed the sample of a small file.
    category_counts: list[tuple[dict[str, int], dict[str, int]] | None]
    fraud_count: int
    fraud_cells: bytes
    has_signs: bytes

    @classmethod
    def from_summary(cls, summary: PartitionSummary) -> "_StoredSummary":
        return cls(
            *(summary.columns, summary.row_counts),
            zstandard.compress(summary.values.astype(np.float32).tobytes(), 1),
            [*summary.category_counts],
            *(summary.fraud_cells.shape[1], summary.fraud_cells.tobytes()),
            summary.has_signs.tobytes(),
        )

    def decode_summary(self) -> PartitionSummary:
        count = len(self.columns)
        return PartitionSummary(
            self.columns,
            self.row_counts,
            np.frombuffer(zstandard.decompress(self.values), np.float32).reshape(
                count, 2, FIELD_COUNT
            ),
            [pair and (Counter(pair[0]), Counter(pair[1])) for pair in self.category_counts],
            np.frombuffer(self.fraud_cells, np.float32).reshape(count, self.fraud_count),
            np.frombuffer(self.has_signs, np.bool_).reshape(count, 2),
        )


class _StoredPartition(msgspec.Struct):
    stamp: FileStamp
    checksum: str
    request: ColumnRequest
    column_keys: frozenset[str]
    label_spellings: frozenset[str]
    row_counts: RowCounts
    row_numbers: bytes
    decimal_mark: DecimalMark | None
    untyped_columns: list[str]
    priorities: bytes
    id_sketch: tuple[bytes, bytes, int, int, float] | None
    number_keys: frozenset[str]
    rounded_keys: frozenset[str]
    has_reserved_rows: bool
    directory_ids: tuple[int, bool, bytes, bytes] | None
    summary: _StoredSummary
    format_version: Literal[5] = 5  # Also raised when the same file would give another sample.


class CacheDirectory:
    def __init__(self, path: Path | None, is_enabled: bool = True) -> None:
        """If it is not enabled, it only deletes. Without `path`, it does nothing."""
        self._path, self._is_enabled = path, is_enabled
        self._has_warned = False

    def read_job(self) -> JobRequest | None:
        with suppress(msgspec.DecodeError):
            return msgspec.msgpack.decode(self._read_body(_JOB_FILE), type=JobRequest)
        return None

    def write_job(self, job: JobRequest) -> None:
        self._write_body(_JOB_FILE, lambda file: file.write(msgspec.msgpack.encode(job)))

    def read_partition(self, path: str) -> tuple[Partition, FileStamp, PartitionSummary] | None:
        body = self._read_body(_get_file_name(path))
        fields = body[:-_LENGTH_BYTES][-int.from_bytes(body[-_LENGTH_BYTES:]) :]
        try:
            stored = msgspec.msgpack.decode(fields, type=_StoredPartition)
        except msgspec.DecodeError:
            return None
        cells = pa.ipc.open_stream(pa.py_buffer(body)).read_next_batch()
        row_numbers = np.frombuffer(stored.row_numbers, np.int64)
        sketch = None
        if ids := stored.id_sketch:
            sketch = IdSketch(np.frombuffer(ids[0]), np.frombuffer(ids[1]), *ids[2:])
        directory_ids = None
        if items := stored.directory_ids:
            arrays = np.frombuffer(items[2]), np.frombuffer(items[3], np.uint32)
            directory_ids = DirectoryIds(*items[:2], *arrays)
        partition = Partition(
            path,
            stored.checksum,
            stored.request,
            stored.column_keys,
            stored.label_spellings,
            stored.row_counts,
            Batch(path, cells, row_numbers, stored.decimal_mark, stored.untyped_columns),
            np.frombuffer(stored.priorities),
            sketch,
            stored.number_keys,
            stored.rounded_keys,
            stored.has_reserved_rows,
            directory_ids,
        )
        return partition, stored.stamp, stored.summary.decode_summary()

    def write_partition(
        self, partition: Partition, stamp: FileStamp, summary: PartitionSummary
    ) -> None:
        sample, ids, items = partition.sample, partition.id_sketch, partition.directory_ids
        stored = _StoredPartition(
            stamp,
            partition.checksum,
            partition.request,
            partition.column_keys,
            partition.label_spellings,
            partition.row_counts,
            sample.row_numbers.astype(np.int64).tobytes(),
            sample.decimal_mark,
            list(sample.untyped_columns),
            partition.priorities.tobytes(),
            (ids[0].tobytes(), ids[1].tobytes(), *ids[2:]) if ids else None,
            partition.number_keys,
            partition.rounded_keys,
            partition.has_reserved_rows,
            (*items[:2], items[2].tobytes(), items[3].tobytes()) if items else None,
            _StoredSummary.from_summary(summary),
        )

        def write_content(file: BinaryIO) -> None:
            with pa.ipc.new_stream(file, sample.cells.schema) as writer:  # It copies no sample.
                writer.write_batch(sample.cells)
            file.write(file.write(msgspec.msgpack.encode(stored)).to_bytes(_LENGTH_BYTES))

        self._write_body(_get_file_name(partition.path), write_content)

    def delete_others(self, kept_paths: Iterable[str]) -> None:
        """Delete the files of all other partitions, and those that a crash left unfinished."""
        if self._path is None:
            return
        kept_names = set(map(_get_file_name, kept_paths))
        try:
            with suppress(FileNotFoundError), os.scandir(self._path) as items:
                for item in items:
                    if _PARTITION_SUFFIX in item.name and item.name not in kept_names:
                        Path(item).unlink(missing_ok=True)
        except OSError as error:
            self._log_error(error)

    def _read_body(self, name: str) -> memoryview:
        """Return no bytes for a file that is absent or damaged."""
        if self._path and self._is_enabled:
            with suppress(OSError):
                data = memoryview((self._path / name).read_bytes())
                if xxh3_128_digest(body := data[_DIGEST_BYTES:]) == data[:_DIGEST_BYTES]:
                    return body
        return memoryview(b"")

    def _write_body(self, name: str, write_content: Callable[[BinaryIO], object]) -> None:
        if not (self._path and self._is_enabled):
            return
        try:
            with (
                replace_file(self._path / name, is_private=True, is_durable=False) as path,
                path.open("w+b") as file,
            ):
                file.seek(_DIGEST_BYTES)
                write_content(file)
                file.seek(_DIGEST_BYTES)
                digest = hashlib.file_digest(file, xxh3_128).digest()
                file.seek(0)
                file.write(digest)
        except OSError as error:
            self._log_error(error)

    def _log_error(self, error: OSError) -> None:
        if not self._has_warned:
            logger.warning("cannot update the partition cache on disk: %s", describe_error(error))
        self._has_warned = True


def delete_unlisted_caches(config: MemberConfig) -> None:
    """Delete the samples of each model that `config` does not list, which no `Member` visits."""
    listed = {config.select_model(name).state_directory for name in config.list_model_names()}
    for directory in {config.state_root, *config.state_root.glob("models/*/")} - listed:
        CacheDirectory(directory / CACHE_DIRECTORY, is_enabled=False).delete_others([])


def _get_file_name(path: str) -> str:
    return xxh3_128_hexdigest(os.fsencode(path)) + _PARTITION_SUFFIX
