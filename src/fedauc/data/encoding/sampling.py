"""Draws a uniform sample of each class from a stream of batches, in one pass.

Each row gets a random priority, and the sample is the rows with the lowest ones. A priority depends
only on the seed and the row's index, so file formats and batch sizes do not change the sample.
A row with an ID has that ID's key as its priority, and only the last of such copies is kept.
Candidates stay unconverted, and take the sample's rows, one batch, and the spare rows below.
"""

from collections.abc import Iterator
from dataclasses import replace
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fedauc.data.batches.batch import Batch
from fedauc.data.batches.merging import merge_small_batches
from fedauc.data.encoding.distinct_ids import SketchBuilder, convert_to_keys
from fedauc.data.encoding.row_ids import MISSING_ID_HASH, hash_ids

# As many spare candidates as the sample has rows, but beyond this size only a share of that.
MAX_SPARE_BYTES, MIN_SPARE_SHARE = 1 << 26, 1 / 8


class _Candidates(NamedTuple):
    batch: Batch
    # In [0, 1) for a positive row and [1, 2) for a negative one, so that positive rows sort first.
    priorities: NDArray[np.float64]


class RowSampler:
    def __init__(
        self,
        row_limits: tuple[int, int],
        seed: int,
        id_column: str | None = None,
        expands_float_ids: bool = False,
    ) -> None:
        """`row_limits` and all other pairs of counts are (positive, negative)."""
        self.row_counts = (0, 0)  # With every copy of an ID.
        self.sketch_builder = SketchBuilder()  # Stays empty without `id_column`.
        self._id_column, self._expands_float_ids = id_column, expands_float_ids
        self._row_limits = row_limits
        self._generator = np.random.default_rng(seed)
        self._thresholds = [1.0, 2.0]  # The lowest priority that each class has discarded.
        self._candidates: list[_Candidates] = []
        self._candidate_count = self._candidate_bytes = 0

    @property
    def sample_sizes(self) -> list[int]:
        return list(map(min, self._row_limits, self.row_counts))

    def add_batch(self, batch: Batch, labels: NDArray[np.bool_]) -> None:
        positive_count = int(np.count_nonzero(labels))
        negative_count = len(labels) - positive_count
        self.row_counts = (self.row_counts[0] + positive_count, self.row_counts[1] + negative_count)
        keys = self._generator.random(len(batch))
        if self._id_column:
            hashes = hash_ids(batch, self._id_column, self._expands_float_ids)
            keys = np.where(hashes == MISSING_ID_HASH, keys, convert_to_keys(hashes))
            self.sketch_builder.add_keys(keys, labels)
        self._retain_candidates(_Candidates(batch, keys + ~labels))
        size = sum(self.sample_sizes)
        max_spare_count = MAX_SPARE_BYTES * self._candidate_count / max(self._candidate_bytes, 1)
        if self._candidate_count - size > np.clip(max_spare_count, MIN_SPARE_SHARE * size, size):
            self._discard_candidates()

    def is_complete(self, class_index: int) -> bool:
        """Whether the result of `take_sample` has every distinct row of the class."""
        return self._thresholds[class_index] == class_index + 1

    def take_sample(self, row_limits: tuple[int, int]) -> tuple[Batch, NDArray[np.float64]] | None:
        """Return the rows in the order of their priorities, and those. None stands for no rows.

        `row_limits` must not exceed those of the constructor, which it replaces. All batches must
        be of one file.
        """
        self._row_limits = row_limits
        self._discard_candidates()
        if not sum(self.sample_sizes):
            return None
        priorities = self._concatenate_priorities()
        rows = priorities.argsort()
        row_numbers = np.concatenate([batch.row_numbers for batch, _ in self._candidates])
        template = self._candidates[0].batch.take_rows(rows[:0]).decode_dictionaries()
        parts = [batch.decode_dictionaries().cells.columns for batch, _ in self._drain_candidates()]
        # Each column's parts are released as soon as it is complete.
        arrays = [
            pa.concat_arrays([part.pop(0) for part in parts]).take(rows)
            for _ in template.cells.schema
        ]
        cells = pa.RecordBatch.from_arrays(arrays, schema=template.cells.schema)
        return replace(template, cells=cells, row_numbers=row_numbers[rows]), priorities[rows]

    def drain_sample(self) -> Iterator[tuple[Batch, NDArray[np.intp]]]:
        """Yield batches with each row's index in the sample, which is shuffled within a class."""
        self._discard_candidates()
        indexes = np.empty(self._candidate_count, np.intp)
        indexes[self._concatenate_priorities().argsort()] = np.arange(len(indexes))
        for batch in merge_small_batches(batch for batch, _ in self._drain_candidates()):
            yield batch, indexes[: len(batch)]
            indexes = indexes[len(batch) :]

    def _retain_candidates(self, candidates: _Candidates) -> None:
        batch, priorities = candidates
        rows = np.flatnonzero(priorities < np.where(priorities < 1, *self._thresholds))
        if 0 < len(rows) < len(batch):
            batch, priorities = batch.take_rows(rows).decode_dictionaries(), priorities[rows]
        if len(rows):  # `replace` drops the numbers that the batch has parsed.
            self._candidates.append(_Candidates(replace(batch), priorities))
            self._candidate_count += len(rows)
            self._candidate_bytes += batch.cells.get_total_buffer_size()

    def _discard_candidates(self) -> None:
        if self._id_column:
            self._mark_copies()
        priorities = self._concatenate_priorities()
        for class_index, row_limit in enumerate(self._row_limits):
            values = priorities[(priorities >= class_index) & (priorities < class_index + 1)]
            if len(values) > row_limit:
                self._thresholds[class_index] = np.partition(values, row_limit)[row_limit]
        # Merging keeps the number of arrays from growing with the number of batches.
        for batch in merge_small_batches(batch for batch, _ in self._drain_candidates()):
            self._retain_candidates(_Candidates(batch, priorities[: len(batch)]))
            priorities = priorities[len(batch) :]

    def _mark_copies(self) -> None:
        """Give all but the last row of each priority an infinite one."""
        is_copy = np.ones(self._candidate_count, np.bool_)
        is_copy[sort_distinct_rows(self._concatenate_priorities())] = False
        for _, priorities in self._candidates:
            priorities[is_copy[: len(priorities)]] = np.inf
            is_copy = is_copy[len(priorities) :]

    def _concatenate_priorities(self) -> NDArray[np.float64]:
        return np.concatenate([np.empty(0), *(part.priorities for part in self._candidates)])

    def _drain_candidates(self) -> Iterator[_Candidates]:
        """Release each batch when the caller moves on, so that memory does not double."""
        pending, self._candidates = self._candidates[::-1], []
        self._candidate_count = self._candidate_bytes = 0
        while pending:
            yield pending.pop()


def sort_distinct_rows(priorities: NDArray[np.float64]) -> NDArray[np.intp]:
    """Return the index of the last occurrence of each priority, from the lowest priority."""
    return len(priorities) - 1 - np.unique(priorities[::-1], return_index=True)[1]
