"""Samples a job's reference rows, so that `RowTracer` can recognize them in a later table.

A key can match another transaction by chance, such as the next one of the same card. So each key
records how often that happens among the table's own rows of that class.
"""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from fedauc.data.row_hashes import (
    KEY_IGNORED_BIT_COUNT,
    Hashes,
    hash_cells,
    hash_split_values,
    map_column_names,
)
from fedauc.data.rows import Holdout
from fedauc.data.spec import NumericFeature, normalize_column_name
from fedauc.data.split import (
    DIGEST_MODULUS,
    KEY_DIGEST_COUNT,
    ROW_DIGEST_COUNT,
    ClassSketch,
    KeySketch,
    SplitRule,
    encode_digests,
)

SAMPLE_ROW_COUNT = 1 << 14  # Per class.
MAX_GROUP_COUNT = 8  # Of each kind of key.
MAX_LEVEL_COUNT = 32  # A numeric column with more values is continuous.
MAX_RECURRENCE = 1e-3  # The expected count of a sketched row in a new table of the same size.
# Copies of rows raise a table's collision rate, but must not hide more of an overlap than this.
MAX_ROW_COLLISION_RATE = 0.05
MAX_KEY_COLLISION_RATE = 0.4  # Above this, not even a match of every digest is significant.
MINIMAL_KEY_COLLISION_RATE = 0.01

Mask = NDArray[np.bool_]


def create_class_sketches(
    table: Holdout, rule: SplitRule, row_digests: Hashes, is_reference: Mask
) -> tuple[ClassSketch, ...]:
    sketches = (
        _create_class_sketch(table, rule, row_digests, is_reference, is_fraud)
        for is_fraud in (True, False)
    )
    return tuple(sketch for sketch in sketches if sketch.digests)


def estimate_collision_rate(digests: Hashes) -> float:
    """Return Good and Turing's estimate that a unique digest recurs in as many new rows."""
    counts = np.unique(digests, return_counts=True)[1]
    return 2 * int((counts > 1).sum()) / max(int((counts == 1).sum()), 1)


def _create_class_sketch(
    table: Holdout, rule: SplitRule, row_digests: Hashes, is_reference: Mask, is_fraud: bool
) -> ClassSketch:
    rows = np.flatnonzero(table.labels == is_fraud)
    _, first_indexes, counts = np.unique(row_digests[rows], return_index=True, return_counts=True)
    sample = rows[first_indexes[:SAMPLE_ROW_COUNT]]  # Distinct rows, in the order of their digests.
    scale = len(counts) / len(sample)
    cells = _hash_sample(table, rule, sample, 0)
    is_eligible = is_reference[sample] & (counts[: len(sample)] == counts.min())
    is_rare = is_eligible & (_estimate_row_probabilities(cells) * len(counts) <= MAX_RECURRENCE)
    row_collision_rate = estimate_collision_rate(row_digests[rows])
    if is_rare.sum() >= KEY_DIGEST_COUNT or row_collision_rate > MAX_ROW_COLLISION_RATE:
        is_eligible = is_rare
    selected = np.flatnonzero(is_eligible)[:ROW_DIGEST_COUNT]

    cells, keys = _hash_sample(table, rule, sample, KEY_IGNORED_BIT_COUNT), {}
    numeric = {
        normalize_column_name(feature.column)
        for feature in table.spec.features
        if isinstance(feature, NumericFeature)
    }
    is_numeric = np.array([normalize_column_name(c) in numeric for c in rule.columns] + [False])
    for mask, is_partial in _iterate_keys(cells, is_numeric, is_fraud, scale):
        digests = cells[mask].sum(axis=0) % DIGEST_MODULUS
        # One more collision than observed keeps the rate above 0 for a larger table.
        collision_rate = scale * (estimate_collision_rate(digests) + 1 / len(sample))
        if collision_rate <= MAX_KEY_COLLISION_RATE:
            stored = (digests * (count_occurrences(digests) == 1))[selected[:KEY_DIGEST_COUNT]]
            column_mask = np.packbits(mask).tobytes()
            keys[column_mask] = KeySketch(
                column_mask, encode_digests(stored), collision_rate, is_partial
            )
    return ClassSketch(
        is_fraud,
        len(counts),
        encode_digests(row_digests[sample[selected]]),
        row_collision_rate,
        tuple(keys.values()),
    )


def _hash_sample(
    table: Holdout, rule: SplitRule, rows: NDArray[np.intp], ignored_bit_count: int
) -> Hashes:
    """Return [len(rule.columns) + 1, len(rows)]. The last hashes are those of `split_column`."""
    cells = np.empty((len(rule.columns) + 1, len(rows)), np.uint64)
    order, start = np.argsort(rows), 0
    for batch in table.take_rows(rows[order]):
        names, indexes = map_column_names(batch), order[start : (start := start + len(batch))]
        for hashes, column in zip(cells, rule.columns, strict=False):
            name = names[normalize_column_name(column)]
            hashes[indexes] = hash_cells(batch, name, ignored_bit_count)
        cells[-1, indexes] = hash_split_values(batch, rule.split_column)
    return cells


def _estimate_row_probabilities(cells: Hashes) -> NDArray[np.float64]:
    """Return the probability that a new row equals each row, if the columns are independent."""
    probabilities = np.ones(row_count := cells.shape[1])
    for hashes in cells:
        counts = count_occurrences(hashes)
        unique_value_count = min(1, estimate_collision_rate(hashes) + 1 / row_count)
        probabilities *= np.where(counts == 1, unique_value_count, counts) / row_count
    return probabilities


def _iterate_keys(
    cells: Hashes, is_numeric: Mask, is_fraud: bool, scale: float
) -> Iterator[tuple[Mask, bool]]:
    """Yield the columns of each key, with `KeySketch.is_partial`."""
    indexes = np.arange(len(cells))
    is_split_column = indexes == indexes[-1]
    value_counts = np.array([len(np.unique_counts(hashes).counts) for hashes in cells])
    if is_fraud:
        # Text and discrete numbers tell a card's transactions apart, and are rarely recomputed.
        is_continuous = is_numeric & (value_counts > MAX_LEVEL_COUNT)
        group_count = np.clip(is_continuous.sum() // 2, 1, MAX_GROUP_COUNT)
        for group in np.array_split(indexes[is_continuous], group_count):
            yield ~is_continuous | np.isin(indexes, group), True
    else:
        # Coarse ranks give most of a lineage's tables the same keys, which are then hashed once.
        ranked = np.argsort(-np.log10(value_counts).astype(int), kind="stable")
        for mask in _list_minimal_keys(cells, ranked[is_numeric[ranked]], scale):
            yield mask | is_split_column, False
    if cells[-1].any():
        yield ~is_split_column, False
    for remainder in range(min(len(cells) - 1, MAX_GROUP_COUNT)):
        if (mask := indexes % MAX_GROUP_COUNT != remainder)[:-1].any():
            yield mask | is_split_column, False


def _list_minimal_keys(cells: Hashes, columns: NDArray[np.intp], scale: float) -> list[Mask]:
    """Return disjoint sets of few `columns`, so that a change of many leaves one set valid."""
    masks = [np.zeros(len(cells), np.bool_)]
    for column in columns:
        masks[-1][column] = True
        collision_rate = scale * estimate_collision_rate(cells[masks[-1]].sum(axis=0))
        if collision_rate <= MINIMAL_KEY_COLLISION_RATE:
            if len(masks) == MAX_GROUP_COUNT:
                return masks
            masks.append(np.zeros(len(cells), np.bool_))
    return masks[:-1]


def count_occurrences(hashes: Hashes) -> NDArray[np.intp]:
    _, inverse, counts = np.unique(hashes, return_inverse=True, return_counts=True)
    return counts[inverse]
