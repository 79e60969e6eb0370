"""Finds a row set that differs by a few rows from a sum or difference of opened ones.

Row counts cannot show that: rows may be exchanged, and two columns may group them almost alike. So
each opened histogram leaves a *sketch* in the log, which is `SKETCH_LENGTH` sums of its bins under
fixed random signs. Sketches add like their row sets, and the mean square of a combination
estimates its row count, within about 20%. Rows that share a bin add more, or cancel.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedauc.evaluation.layout import CountVectors, Layout

SKETCH_LENGTH = 48
MIN_ROW_SHARE = 1 / 2  # Of `min_sum_rows`. The estimate of that many rows is rarely lower.
MIN_EFFECTIVE_BIN_COUNT = 16  # With fewer, different rows have nearly equal histograms by chance.
MAX_TOTAL_COUNT, MAX_SEGMENT_COUNT = 32, 96  # Of the newest distinct sketches that are compared.
MAX_STEP_COUNT = 18  # Each step adds or subtracts up to two sketches.

Sketches = NDArray[np.int64]


def screen_histograms(
    first_layout: Layout,
    layout: Layout,
    sums: CountVectors,
    earlier: Sequence[bytes],
    min_sum_rows: int,
) -> tuple[NDArray[np.bool_], bytes]:
    """Return which histograms to withhold, as [2, 1 + segment_count], and the others' sketches.

    The first histogram of a class is that of all rows. `earlier` ends with the newest result.
    """
    histograms = np.concatenate([sums.histograms[:, None], sums.segments], axis=1)
    first_ranks = np.unique(first_layout.edge_ranks)[1:]  # Without the bin of `holders`.
    signs = _create_signs(len(first_ranks))
    sketches = np.zeros((*histograms.shape[:2], SKETCH_LENGTH), np.int64)
    is_withheld = np.zeros(histograms.shape[:2], np.bool_)
    stored = [np.frombuffer(data, "<i4").reshape(2, -1, SKETCH_LENGTH) for data in earlier if data]
    for class_index, own in enumerate(sketches):
        totals = _list_newest([item[class_index, 0] for item in stored], MAX_TOTAL_COUNT)
        segments = [sketch for item in stored for sketch in item[class_index, 1:]]
        known = totals + _list_newest(segments, MAX_SEGMENT_COUNT)
        for index, own_layout in enumerate([layout, *layout.segment_layouts]):
            bins = first_ranks.searchsorted(own_layout.edge_ranks[1:])
            counts = np.bincount(bins, histograms[class_index, index], len(first_ranks))
            sketch = (counts @ signs).astype(np.int64)
            if counts.any() and counts.sum() ** 2 >= MIN_EFFECTIVE_BIN_COUNT * (counts @ counts):
                row_count = _estimate_smallest_difference(sketch, known)
                is_withheld[class_index, index] = 0 < row_count < MIN_ROW_SHARE * min_sum_rows
            if counts.any() and not is_withheld[class_index, index]:
                own[index] = sketch
                known.append(sketch)
    return is_withheld, sketches.astype("<i4").tobytes()


def _create_signs(bin_count: int) -> NDArray[np.float64]:
    """The log has sketches under these signs, and NumPy keeps this stream fixed."""
    bits = np.random.PCG64(0).random_raw(bin_count)[:, None] >> np.arange(SKETCH_LENGTH, dtype="u8")
    return np.asarray(2.0 * (bits & 1) - 1)


def _list_newest(sketches: list[NDArray[np.int32]], count: int) -> list[Sketches]:
    distinct = {item.tobytes(): item for item in reversed(sketches) if item.any()}
    return [item.astype(np.int64) for item in distinct.values()][:count]


def _estimate_smallest_difference(sketch: Sketches, known: list[Sketches]) -> float:
    """Search greedily for the combination with `known` that has the fewest rows."""
    moves = np.array([np.zeros_like(sketch), *known, *(-item for item in known)], np.float64)
    lengths = (moves * moves).sum(axis=1)
    pair_lengths = lengths[:, None] + lengths + 2 * moves @ moves.T
    residual = sketch.astype(np.float64)
    for _ in range(MAX_STEP_COUNT):
        products = 2 * moves @ residual
        pair = divmod(int((pair_lengths + products[:, None] + products).argmin()), len(moves))
        moved = residual + moves[list(pair)].sum(axis=0)
        if moved @ moved >= residual @ residual:
            break
        residual = moved
    return float(np.mean(residual**2))
