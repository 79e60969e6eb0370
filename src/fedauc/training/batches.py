"""The size of a member's batch, and its rows. Every privacy limit counts copies of a row once."""

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.algorithms.sampling import select_window
from fedauc.masking.plan import MIN_GROUP_ROWS
from fedauc.training.payload import MAX_BATCH_ROWS

Indexes = NDArray[np.intp]


def compute_sampling_rate(
    row_counts: NDArray[np.float64] | int, class_total: float, round_rows: int, member_count: int
) -> NDArray[np.float64] | float:
    """Return the round's rows over the consortium's. `class_total` is 0 if it is unknown."""
    return round_rows / (class_total or member_count * np.maximum(row_counts, 1e-30))


def compute_batch_sizes(
    row_counts: NDArray[np.float64], sampling_rate: NDArray[np.float64] | float
) -> NDArray[np.float64]:
    """Return the least batch sizes, before rounding, of members with `row_counts` distinct rows."""
    sizes = (sampling_rate * row_counts).clip(MIN_GROUP_ROWS, MAX_BATCH_ROWS)
    return np.asarray(np.minimum(sizes, row_counts))


def limit_short_batches(
    class_weights: NDArray[np.float64],
    batch_sizes: NDArray[np.int64],
    requested_sizes: NDArray[np.float64],
) -> NDArray[np.float64]:
    """Return one class's weights, lowered for the batches that are shorter than the median batch.

    Their rows would be heavier than the others, and the sum would need more noise. If most batches
    are short, as with coarse columns, a limit at `requested_sizes` would equalize all weights.
    `class_weights` count copies, so the batches that set the limit also need a third of the
    distinct rows.
    """
    ratios = (requested_sizes / batch_sizes.clip(1)).clip(1)
    if np.count_nonzero(ratios > 1) < 2:
        max_ratio = 1.0
    else:  # No single member sets the limit, even with most of the weight.
        order = ratios.argsort()
        index = class_weights[order].cumsum().searchsorted(class_weights.sum() / 2)
        row_totals = np.minimum(batch_sizes, requested_sizes)[order].cumsum()
        max_index = (3 * row_totals).searchsorted(2 * row_totals[-1])
        max_ratio = ratios[order[min(int(index), int(max_index), len(order) - 2)]]
    limited_weights = max_ratio * class_weights * batch_sizes / requested_sizes.clip(1e-30)
    return np.where(ratios > max_ratio, limited_weights, class_weights)


class BatchSelector:
    """Selects from one class of one member's sample, which is in random order."""

    def __init__(self, rows: FloatArray, min_class_rows: int) -> None:
        self._row_ids, self._min_class_rows = _assign_row_ids(rows), min_class_rows
        self.distinct_count = int(np.count_nonzero(self._row_ids == np.arange(len(rows))))
        self.is_frequent = _find_frequent_rows(self._row_ids)

    def select_indexes(
        self,
        size: int,
        round_index: int,
        secret_generator: np.random.Generator | None,
        max_size: int = MAX_BATCH_ROWS,
    ) -> tuple[Indexes, int]:
        """Return a batch and its count of distinct rows. Double `size` until it has enough.

        Without `secret_generator`, the batch is the round's window of the sample. It has more than
        `max_size` distinct rows only to reach `min_class_rows`.
        """
        row_count, order = len(self._row_ids), None
        min_distinct_count = max(min(MIN_GROUP_ROWS, max_size), self._min_class_rows)
        size = max(min(size, max_size), min_distinct_count)
        if secret_generator and min(size, MAX_BATCH_ROWS) < row_count:
            order = secret_generator.permutation(row_count)
        while True:
            indexes = select_window(row_count, min(size, MAX_BATCH_ROWS), round_index)
            if order is not None:
                indexes = order[indexes]
            distinct_count = len(indexes)
            if self.distinct_count < row_count:
                distinct_count = len(np.unique(self._row_ids[indexes]))
            if distinct_count >= min_distinct_count or len(indexes) < size:
                break
            size *= 2
        if distinct_count > (max_count := max(max_size, self._min_class_rows)):
            _, first_positions = np.unique(self._row_ids[indexes], return_index=True)
            return indexes[: np.sort(first_positions)[max_count]], max_count
        return indexes, distinct_count

    def count_copies(self, indexes: Indexes) -> Indexes:
        """Return, for each of `indexes`, how many of them select an equal row."""
        row_ids = self._row_ids[indexes]
        return np.bincount(row_ids)[row_ids]


def _find_frequent_rows(row_ids: Indexes) -> NDArray[np.bool_]:
    """Mark the rows with over `MIN_GROUP_ROWS` times the median copy count of the distinct rows.

    The threshold is relative, so that a repeated file makes no row frequent.
    """
    if not len(row_ids):
        return np.zeros(0, np.bool_)
    copy_counts = np.bincount(row_ids)
    threshold = MIN_GROUP_ROWS * float(np.median(copy_counts[copy_counts > 0]))
    return copy_counts[row_ids] > threshold


def find_equal_rows(rows: FloatArray, other_rows: FloatArray) -> NDArray[np.bool_]:
    """Mark the `rows` that occur in `other_rows`."""
    is_equal = np.isin(_compute_checksums(rows), _compute_checksums(other_rows))
    indexes = np.flatnonzero(is_equal)
    is_equal[indexes] = np.isin(_compute_row_keys(rows[indexes]), _compute_row_keys(other_rows))
    return is_equal


def select_distinct_rows(rows: FloatArray) -> FloatArray:
    return rows.take(np.unique(_assign_row_ids(rows)), axis=0)


def compute_class_overlap(fraud_rows: FloatArray, legitimate_rows: FloatArray) -> float:
    """Return the share of the distinct `fraud_rows` that occur in `legitimate_rows`.

    It is near 1 if the columns are so coarse that independent transactions have equal rows.
    A repeated file, a join or a burst does not raise it.
    """
    return float(find_equal_rows(select_distinct_rows(fraud_rows), legitimate_rows).mean())


def _compute_checksums(rows: FloatArray) -> NDArray[np.uint64]:
    return np.asarray(rows.view(np.uint32).sum(axis=1, dtype=np.uint64))


def _compute_row_keys(rows: FloatArray) -> NDArray[np.void]:
    return np.ascontiguousarray(rows).view(f"V{4 * rows.shape[1]}").ravel()


def _assign_row_ids(rows: FloatArray) -> Indexes:
    """Return the index of each row's first occurrence."""
    checksums = _compute_checksums(rows)
    _, inverse, counts = np.unique(checksums, return_inverse=True, return_counts=True)
    row_ids, candidates = np.arange(len(rows)), np.flatnonzero(counts[inverse] > 1)
    keys = _compute_row_keys(rows[candidates])
    _, first_indexes, inverse = np.unique(keys, return_index=True, return_inverse=True)
    row_ids[candidates] = candidates[first_indexes[inverse]]
    return row_ids
