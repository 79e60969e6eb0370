"""Encoded rows. Training code imports this module, so it must not import PyArrow."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import TYPE_CHECKING, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.data.features.spec import FeatureSpec
from fedauc.data.threads import hash_row_blocks

if TYPE_CHECKING:
    from fedauc.data.batches.batch import Batch

# The copy counts of this many independent rows have a common divisor with probability 2**-8.
MIN_DIVISOR_ROW_COUNT = 8


class MemberRows(NamedTuple):
    """A uniform sample of each class of one member, in random order."""

    positive: NDArray[np.float32]  # [sample_size, input_width], C-contiguous.
    negative: NDArray[np.float32]
    row_counts: tuple[int, int]  # The (positive, negative) counts in the files, before sampling.
    fraud_weights: NDArray[np.float32] | None = (
        None  # Of `positive`. None if the labels are prompt.
    )

    def select_rows(
        self,
        class_index: int,
        indexes: Sequence[int] | NDArray[np.intp],
        row_count: int,
        selected: NDArray[np.float32] | None = None,
    ) -> "MemberRows":
        """Keep one class's rows at `indexes`. `selected` has them, if they are copied already."""
        selected = self[:2][class_index][indexes] if selected is None else selected
        if class_index:
            return self._replace(negative=selected, row_counts=(self.row_counts[0], row_count))
        weights = None if self.fraud_weights is None else self.fraud_weights[indexes]
        return MemberRows(selected, self.negative, (row_count, self.row_counts[1]), weights)


@dataclass(frozen=True)
class Holdout:
    """The labelled rows of a held-out table, in file order. They are encoded on demand."""

    spec: FeatureSpec
    batches: "list[Batch]"
    labels: NDArray[np.bool_]  # True for a positive row.
    row_hashes: NDArray[np.uint64]  # They select each row's part: see `mark_reference_rows`.
    reference: "Holdout | None" = None  # The job's separate table of trusted rows.
    baseline_error: str = ""  # Why the promoted model cannot be measured on the report rows.

    @cached_property
    def features(self) -> NDArray[np.float32]:
        """[row_count, input_width], C-contiguous."""
        return np.ascontiguousarray(self.encode_rows(np.arange(len(self.labels))))

    def encode_rows(
        self, indexes: NDArray[np.intp], spec: FeatureSpec | None = None
    ) -> NDArray[np.float32]:
        """Return the rows at the ascending `indexes` in column-major order, for `spec` if given."""
        from fedauc.data.batches.merging import merge_small_batches
        from fedauc.data.encoding.inputs import Encoder

        spec = spec or self.spec
        encoder, columns = Encoder(spec), np.empty((spec.input_width, len(indexes)), np.float32)
        start = 0
        for batch in merge_small_batches(self.take_rows(indexes)):
            columns[:, start : (start := start + len(batch))] = encoder.encode_batch(batch).T
        return columns.T

    def take_rows(self, indexes: NDArray[np.intp]) -> "Iterator[Batch]":
        ends = np.cumsum(list(map(len, self.batches)))
        parts = np.split(indexes, indexes.searchsorted(ends[:-1]))
        for batch, end, rows in zip(self.batches, ends, parts, strict=True):
            if len(rows):
                yield batch if len(rows) == len(batch) else batch.take_rows(rows - end + len(batch))


def list_distinct_rows(rows: NDArray[np.float32], max_count: int) -> list[int]:
    """Return the indexes of the first `max_count` distinct rows.

    A gradient of copies of one row reveals that row, so `min_class_rows` counts copies once.
    """
    checksums = np.add.reduce(rows[:max_count].view(np.uint32), axis=1, dtype=np.uint32).tolist()
    if len(set(checksums)) == len(checksums):
        return list(range(len(checksums)))
    indexes: dict[bytes, int] = {}
    for index, row in enumerate(rows):
        indexes.setdefault(row.tobytes(), index)
        if len(indexes) == max_count:
            break
    return list(indexes.values())


def remove_copies(rows: MemberRows, min_class_rows: int) -> MemberRows:
    """Reduce each class that has fewer than `min_class_rows` distinct rows to those rows.

    A larger class keeps its copies: in a table of few columns, their frequencies are the signal.
    """
    for class_index, sample in enumerate(rows[:2]):
        indexes = list_distinct_rows(sample, min_class_rows)
        if len(indexes) < min(min_class_rows, len(sample)):
            rows = rows.select_rows(class_index, indexes, len(indexes))
    return rows


def remove_repetitions(rows: MemberRows) -> MemberRows:
    """Divide each class's copy counts by their greatest common divisor, as of a repeated file.

    The class's distribution stays the same. If it has under `MIN_DIVISOR_ROW_COUNT` distinct rows,
    the divisor must also divide the other class's copy counts.
    """
    hashes = [hash_row_blocks(compute_row_hashes, sample) for sample in rows[:2]]
    class_counts = [np.unique_counts(item).counts for item in hashes]
    for class_index, own_counts in enumerate(class_counts):
        is_large = len(own_counts) >= MIN_DIVISOR_ROW_COUNT
        counts = own_counts if is_large else np.concatenate(class_counts)
        if len(counts) >= MIN_DIVISOR_ROW_COUNT and (divisor := int(np.gcd.reduce(counts))) > 1:
            order = hashes[class_index].argsort(kind="stable").reshape(-1, divisor)
            row_count = rows.row_counts[class_index] // divisor
            rows = rows.select_rows(class_index, np.sort(order[:, 0]), row_count)
    return rows


def compute_row_hashes(rows: NDArray[np.float32]) -> NDArray[np.uint64]:
    factors = np.random.PCG64(0).random_raw(rows.shape[1]) | np.uint64(1)
    return np.asarray(np.einsum("ij,j->i", rows.view(np.uint32), factors))
