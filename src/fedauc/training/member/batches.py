"""The size of a member's batch, and its rows. Equal rows count as separate transactions."""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.algorithms.sampling import select_window
from fedauc.data.encoding.rows import list_distinct_rows
from fedauc.masking.plan import MIN_GROUP_ROWS
from fedauc.training.contract.payload import MAX_BATCH_ROWS

Indexes = NDArray[np.intp]


def must_withhold_rows(distinct_row_counts: Iterable[int], min_class_rows: int) -> bool:
    """Withholding only the rare class would make this member's features predict the label."""
    return any(0 < count < min_class_rows for count in distinct_row_counts)


def compute_sampling_rate(
    row_counts: NDArray[np.float64] | int, class_total: float, round_rows: int, member_count: int
) -> NDArray[np.float64] | float:
    """Return the round's rows over the consortium's. `class_total` is 0 if it is unknown."""
    return round_rows / (class_total or member_count * np.maximum(row_counts, 1e-30))


def compute_batch_sizes(
    row_counts: NDArray[np.float64], sampling_rate: NDArray[np.float64] | float
) -> NDArray[np.float64]:
    """Return the least batch sizes, before rounding, of members with `row_counts` rows."""
    sizes = (sampling_rate * row_counts).clip(MIN_GROUP_ROWS, MAX_BATCH_ROWS)
    return np.asarray(np.minimum(sizes, row_counts))


def limit_short_batches(
    class_weights: NDArray[np.float64],
    batch_sizes: NDArray[np.int64],
    requested_sizes: NDArray[np.float64],
) -> NDArray[np.float64]:
    """Return one class's weights, lowered in proportion for batches below `requested_sizes`.

    Their rows would be heavier than the others, and the sum would need more noise.
    """
    limited_weights = class_weights * batch_sizes / requested_sizes.clip(1e-30)
    return np.where(batch_sizes < requested_sizes, limited_weights, class_weights)


def select_batch_indexes(
    rows: FloatArray,
    size: int,
    min_class_rows: int,
    round_index: int,
    secret_generator: np.random.Generator | None,
    max_size: int = MAX_BATCH_ROWS,
    priorities: FloatArray | None = None,
) -> Indexes:
    """Return indexes into `rows`, which is one class of one member's sample in random order.

    Without `secret_generator`, the batch is the round's window of `rows`. With `priorities`, it has
    the lowest ones. It exceeds `max_size` only to reach `min_class_rows` distinct rows.
    """
    size = max(min(max(size, MIN_GROUP_ROWS), max_size), min_class_rows)
    order = None
    if priorities is not None:
        order, round_index = priorities.argsort(), 0
    elif secret_generator and min(size, MAX_BATCH_ROWS) < len(rows):
        order = secret_generator.permutation(len(rows))
    while True:
        indexes = select_window(len(rows), min(size, MAX_BATCH_ROWS), round_index)
        if order is not None:
            indexes = order[indexes]
        if min_class_rows == 1 or len(indexes) < size:
            return indexes
        if len(list_distinct_rows(rows[indexes], min_class_rows)) == min_class_rows:
            return indexes
        size *= 2
