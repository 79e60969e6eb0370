"""Holds an evaluation's scored rows, in memory that does not grow with the legitimate rows.

A later row may replace an earlier one with its ID, and a refinement counts all rows again. So the
legitimate rows' ID hashes, scores and segments go to a file without a name, once they exceed
`MAX_MEMORY_BYTES`. Each batch is sorted by bucket, and all rows of one ID are in one bucket.
"""

import math
import os
import weakref
from collections.abc import Iterable, Iterator
from itertools import pairwise
from pathlib import Path
from tempfile import SpooledTemporaryFile

import numpy as np
from numpy.typing import NDArray

from fedauc.data.encoding.row_ids import MISSING_ID_HASH, select_distinct_rows
from fedauc.data.splitting.row_hashes import Hashes
from fedauc.evaluation.counts import ScoredRows

MAX_MEMORY_BYTES = 1 << 26  # Of each of the two files.
PART_ROW_COUNT = 1 << 20  # The rows that are sorted at once, unless one bucket has more.
BUCKET_BITS = 8

_ROW = np.dtype([("score", np.float32), ("segment_index", np.int8)])
_IDENTIFIED_ROW = np.dtype([("id_hash", np.uint64), ("row", _ROW)])
_NO_ROWS = ScoredRows(*(np.empty(0, dtype) for dtype in (np.bool_, np.float32, np.intp, float)))

IdentifiedRows = tuple[ScoredRows, Hashes]  # The hash of a row without an ID is `MISSING_ID_HASH`.


class _RecordFile:
    def __init__(self, directory: Path, dtype: np.dtype[np.void]) -> None:
        self._file = SpooledTemporaryFile(MAX_MEMORY_BYTES, dir=str(directory))  # noqa: SIM115
        self._dtype = dtype
        weakref.finalize(self, self._file.close)

    def append_records(self, records: NDArray[np.void]) -> int:
        """Return the index of the first of `records`."""
        offset = self._file.seek(0, os.SEEK_END)
        self._file.write(records.tobytes())
        return offset // self._dtype.itemsize

    def read_records(self, start: int, end: int) -> bytes:
        self._file.seek(start * self._dtype.itemsize)
        return self._file.read((end - start) * self._dtype.itemsize)


class DistinctRows:
    """The result of a `RowStore`. Each iteration yields the same parts."""

    def __init__(self, directory: Path, fraud_rows: ScoredRows) -> None:
        self._fraud_rows, self._file = fraud_rows, _RecordFile(directory, _ROW)
        self._boundaries = [0]

    def add_legitimate_rows(self, rows: NDArray[np.void]) -> None:
        self._boundaries.append(self._file.append_records(rows) + len(rows))

    def __iter__(self) -> Iterator[ScoredRows]:
        yield self._fraud_rows
        for start, end in pairwise(self._boundaries):
            rows = np.frombuffer(self._file.read_records(start, end), _ROW)
            segment_indexes, count = rows["segment_index"].astype(np.intp), len(rows)
            yield ScoredRows(np.zeros(count, bool), rows["score"], segment_indexes, np.zeros(count))


class RowStore:
    def __init__(self, directory: Path) -> None:
        self._directory, self._file = directory, _RecordFile(directory, _IDENTIFIED_ROW)
        self._fraud_parts: list[IdentifiedRows] = [(_NO_ROWS, np.empty(0, np.uint64))]
        self._bucket_starts: list[NDArray[np.intp]] = []  # By batch. The last value is its end.
        self._last_batch_count = 0

    def add_file(self, batches: Iterable[IdentifiedRows]) -> None:
        """If `batches` raises an error, none of its rows is added."""
        fraud_parts, bucket_starts = [], []
        for rows, hashes in batches:
            fraud_parts.append((rows.take_rows(rows.labels), hashes[rows.labels]))
            indexes = select_distinct_rows(hashes, rows.labels)
            indexes = indexes[~rows.labels[indexes]]
            buckets = (hashes[indexes] >> np.uint64(64 - BUCKET_BITS)).astype(np.uint8)
            has_no_id = hashes[indexes] == MISSING_ID_HASH
            buckets[has_no_id] = indexes[has_no_id] % 2**BUCKET_BITS
            indexes = indexes[buckets.argsort(kind="stable")]
            records = np.empty(len(indexes), _IDENTIFIED_ROW)
            records["id_hash"], records["row"]["score"] = hashes[indexes], rows.scores[indexes]
            records["row"]["segment_index"] = rows.segment_indexes[indexes]
            sizes = np.bincount(buckets, minlength=2**BUCKET_BITS)
            bucket_starts.append(np.cumsum([self._file.append_records(records), *sizes]))
        self._fraud_parts += fraud_parts
        self._bucket_starts += bucket_starts
        self._last_batch_count = len(bucket_starts)

    def remove_last_file(self) -> None:
        for parts in self._fraud_parts, self._bucket_starts:
            del parts[len(parts) - self._last_batch_count :]
        self._last_batch_count = 0

    def merge_ids(self) -> DistinctRows:
        """Of the rows with one ID, keep the last fraud row, or else the last row."""
        parts, hash_parts = zip(*self._fraud_parts, strict=True)
        fraud_rows = ScoredRows._make(map(np.concatenate, zip(*parts, strict=True)))
        fraud_hashes = np.concatenate(hash_parts)
        fraud_rows = fraud_rows.take_rows(select_distinct_rows(fraud_hashes, fraud_rows.labels))
        result = DistinctRows(self._directory, fraud_rows)
        fraud_hashes = fraud_hashes[fraud_hashes != MISSING_ID_HASH]
        row_count = sum(starts[-1] - starts[0] for starts in self._bucket_starts)
        part_count = min(math.ceil(row_count / PART_ROW_COUNT), 2**BUCKET_BITS)
        for first, last in pairwise(np.linspace(0, 2**BUCKET_BITS, part_count + 1).astype(int)):
            data = (self._file.read_records(*item[[first, last]]) for item in self._bucket_starts)
            records = np.frombuffer(b"".join(data), _IDENTIFIED_ROW)
            hashes = np.concatenate([records["id_hash"], fraud_hashes])
            indexes = select_distinct_rows(hashes, np.arange(len(hashes)) >= len(records))
            result.add_legitimate_rows(records["row"][indexes[indexes < len(records)]])
        return result
