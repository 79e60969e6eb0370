"""Samples a job's reference rows, so that `RowTracer` can recognize them in a later table.

A key can match another transaction by chance, such as the next one of the same card. So each key
records how often that happens among the table's own rows of that class.
"""

from collections.abc import Iterator
from copy import deepcopy
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedauc.data.identifiers import (
    MIN_DISTINCT_SHARE,
    create_identifier_sketches,
    find_timestamp_column,
    hash_row_identifiers,
)
from fedauc.data.row_hashes import (
    KEY_IGNORED_BIT_COUNT,
    Hashes,
    compute_tags,
    hash_cells,
    hash_rows,
    hash_salted_key,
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
    FrequentRowSketch,
    KeySketch,
    SplitRule,
    TableSketch,
    encode_digests,
)

SAMPLE_ROW_COUNT = 1 << 14  # Per class.
MAX_GROUP_COUNT = 8  # Of each kind of key.
MAX_LEVEL_COUNT = 32  # A numeric column with more values is continuous.
MAX_RECURRING_KEY_SHARE = 0.75
MAX_RECURRING_FRAUD_SHARE = 0.2  # Stolen cards may repeat a withdrawal on the next day.
MAX_RECURRENCE = 1e-3  # The expected count of a sketched row in a new table of the same size.
# Copies of rows raise a table's collision rate, but must not hide more of an overlap than this.
MAX_ROW_COLLISION_RATE = 0.05
MAX_KEY_COLLISION_RATE = 0.4  # Above this, not even a match of every digest is significant.
MINIMAL_KEY_COLLISION_RATE = 0.01
DISTINCT_SAMPLE_ROW_COUNT = 4096  # The rows to which `MIN_DISTINCT_SHARE` applies for a key.
# A model file has a key's digest only if a guess finds its values with at most this probability.
MAX_PUBLIC_KEY_PROBABILITY = 2.0**-56
# The same for a whole row's tags, which give its ID to whoever has inverted its one 40-bit digest.
MAX_PUBLIC_ROW_PROBABILITY = 2.0**-48
MAX_RANK_CORRELATION = 0.99  # Above this, one column may be computed from the other.
MIN_CORRELATION_ROW_COUNT = 32  # In fewer common rows, two columns may be correlated by chance.
MAX_SPARSE_SHARE = 0.25  # Of the rows in which another column has a number.
MAX_COLLISION_RATIO = 4  # Of a key's equal pairs to those that independent columns would have.

Mask = NDArray[np.bool_]


class _ColumnGroups(NamedTuple):
    """Monotonic functions and their inputs, by column of `_hash_sample`."""

    indexes: NDArray[np.intp]
    dense_indexes: NDArray[np.intp]  # Without the correlations that only sparse columns show.
    is_sparse: Mask

    def get_cell_groups(self, cells: Hashes) -> NDArray[np.intp]:
        """Sparse columns link the others of their group only in the rows that have one of them."""
        groups = self.dense_indexes[:, None].repeat(cells.shape[1], axis=1)
        for group, hashes in zip(self.indexes[self.is_sparse], cells[self.is_sparse], strict=True):
            groups[np.ix_(self.indexes == group, hashes != 0)] = group
        return groups


class _ClassSample(NamedTuple):
    sketch: ClassSketch  # Without keys.
    cells: Hashes  # See `_hash_sample`.
    selected: NDArray[np.intp]  # The indexes in `cells` of the rows of `sketch.digests`.
    identifiers: list[Hashes]  # Of those rows, for each identifier column.
    groups: _ColumnGroups

    @property
    def scale(self) -> float:
        return self.sketch.row_count / int(self.cells.shape[1])


def create_table_sketch(
    table: Holdout, rule: SplitRule, whole_row_hashes: Hashes, is_reference: Mask
) -> TableSketch:
    row_digests = whole_row_hashes % DIGEST_MODULUS
    identifiers = create_identifier_sketches(table, rule, row_digests, is_reference)
    columns = [identifier.column for identifier in identifiers]
    fraud, legitimate = _sample_classes(table, rule, whole_row_hashes, is_reference, columns)
    numeric = {
        normalize_column_name(feature.column)
        for feature in table.spec.features
        if isinstance(feature, NumericFeature)
    }
    is_numeric = np.array([normalize_column_name(c) in numeric for c in rule.columns] + [False])
    pair_rates = np.array([_compute_equal_pair_rate(hashes) for hashes in legitimate.cells])
    fraud_keys, legitimate_keys = [], []
    for mask, is_minimal in _iterate_keys(legitimate.cells, is_numeric, legitimate.scale):
        may_be_card = is_minimal or _has_dependent_columns(legitimate.cells[mask], pair_rates[mask])
        fraud_keys.append((mask, 1.0 if may_be_card else MAX_RECURRING_FRAUD_SHARE))
        legitimate_keys.append((mask, MAX_RECURRING_KEY_SHARE))
    first_rows = np.unique(row_digests[:DISTINCT_SAMPLE_ROW_COUNT], return_index=True)[1]
    cells = _hash_sample(table, rule, first_rows, KEY_IGNORED_BIT_COUNT)
    # Text and discrete numbers tell a card's transactions apart, and are rarely recomputed.
    is_discrete = ~is_numeric | (np.array(list(map(count_distinct, cells))) <= MAX_LEVEL_COUNT)
    for mask in (masks := _list_identifying_keys(cells, is_numeric)):
        fraud_keys += [(mask, MAX_RECURRING_KEY_SHARE), (mask | is_discrete, 0.0)]
        legitimate_keys.append((mask, MAX_RECURRING_KEY_SHARE))
    groups = legitimate.groups.get_cell_groups(legitimate.cells)
    for mask in _merge_keys(masks, legitimate.cells, groups):
        fraud_keys.append((mask, MAX_RECURRING_KEY_SHARE))
        legitimate_keys.append((mask, MAX_RECURRING_KEY_SHARE))
    sketches = _add_keys(fraud, rule, fraud_keys), _add_keys(legitimate, rule, legitimate_keys)
    return TableSketch(tuple(item for item in sketches if item.digests), identifiers=identifiers)


def create_frequent_row_sketch(
    table: Holdout, rule: SplitRule, is_sampled: Mask, uses_ids: bool
) -> FrequentRowSketch:
    """`is_sampled` marks the divided reference rows. Rows with equal features may trade parts."""
    columns = tuple(dict.fromkeys(table.spec.column_names))
    hashed = set(map(normalize_column_name, rule.columns))
    if not is_sampled.any() or hashed.issuperset(map(normalize_column_name, columns)):
        return FrequentRowSketch(uses_ids)
    timestamp_column = find_timestamp_column(table.batches[0], columns)
    sketch = FrequentRowSketch(uses_ids, columns, timestamp_column)
    hashes = np.concatenate([hash_rows(batch, sketch.get_rule()) for batch in table.batches])
    identifiers = [timestamp_column] if timestamp_column else []
    samples = _sample_classes(table, sketch.get_rule(), hashes, is_sampled, identifiers)
    return replace(sketch, classes=tuple(item.sketch for item in samples if item.sketch.digests))


def estimate_collision_rate(digests: Hashes) -> float:
    """Return Good and Turing's estimate that a unique digest recurs in as many new rows."""
    counts = np.unique(digests, return_counts=True)[1]
    return 2 * int((counts > 1).sum()) / max(int((counts == 1).sum()), 1)


def _sample_classes(
    table: Holdout, rule: SplitRule, hashes: Hashes, is_reference: Mask, identifiers: list[str]
) -> list[_ClassSample]:
    """Return the samples of the fraud rows and the legitimate rows. `hashes` are of whole rows."""
    step = len(hashes) // DISTINCT_SAMPLE_ROW_COUNT + 1  # A column may be empty in old rows.
    spread_rows = step * np.unique(hashes[::step] % DIGEST_MODULUS, return_index=True)[1]
    indexes = np.arange(len(rule.columns) + 1)
    groups = _ColumnGroups(indexes, indexes.copy(), np.zeros(len(indexes), np.bool_))
    groups = _group_correlated_columns(table, rule, spread_rows, groups)
    return [
        _sample_class(table, rule, hashes, is_reference, is_fraud, identifiers, groups)
        for is_fraud in (True, False)
    ]


def _sample_class(
    table: Holdout,
    rule: SplitRule,
    whole_row_hashes: Hashes,
    is_reference: Mask,
    is_fraud: bool,
    identifier_columns: list[str],
    groups: _ColumnGroups,
) -> _ClassSample:
    rows, row_digests = np.flatnonzero(table.labels == is_fraud), whole_row_hashes % DIGEST_MODULUS
    _, first_indexes, counts = np.unique(row_digests[rows], return_index=True, return_counts=True)
    sample = rows[first_indexes[:SAMPLE_ROW_COUNT]]  # Distinct rows, in the order of their digests.
    if is_fraud:  # A column may be filled almost only in this class.
        groups = _group_correlated_columns(table, rule, sample[:DISTINCT_SAMPLE_ROW_COUNT], groups)
    cells = _hash_sample(table, rule, sample, 0)
    is_eligible = is_reference[sample] & (counts[: len(sample)] == counts.min())
    probabilities = np.array(list(map(_estimate_value_probabilities, cells)))
    is_rare = is_eligible & (probabilities.prod(axis=0) * len(counts) <= MAX_RECURRENCE)
    row_collision_rate = estimate_collision_rate(row_digests[rows])
    if is_rare.sum() >= KEY_DIGEST_COUNT or row_collision_rate > MAX_ROW_COLLISION_RATE:
        is_eligible = is_rare
    selected = np.flatnonzero(is_eligible)[:ROW_DIGEST_COUNT]
    hashes = whole_row_hashes[sample[selected]]
    identifiers = [hash_row_identifiers(table, sample[selected], c) for c in identifier_columns]
    tags = _encode_tags(hashes, identifiers)
    cell_groups = groups.get_cell_groups(cells[:, selected])
    row_probabilities = _combine_probabilities(probabilities[:, selected], cell_groups)
    public_mask = np.packbits(row_probabilities <= MAX_PUBLIC_ROW_PROBABILITY).tobytes()
    sketch = ClassSketch(
        is_fraud, len(counts), encode_digests(hashes), row_collision_rate, (), tags, public_mask
    )
    cells = _hash_sample(table, rule, sample, KEY_IGNORED_BIT_COUNT)
    return _ClassSample(sketch, cells, selected, identifiers, groups)


def _encode_tags(hashes: Hashes, identifiers: list[Hashes]) -> tuple[bytes, ...]:
    return tuple(compute_tags(hashes, item[: len(hashes)]).tobytes() for item in identifiers)


def _add_keys(
    sample: _ClassSample, rule: SplitRule, masks: list[tuple[Mask, float]]
) -> ClassSketch:
    """`masks` has the columns of each key, with `KeySketch.max_recurring_share`."""
    keys, rows = {}, sample.selected[:KEY_DIGEST_COUNT]
    cells = sample.cells[:, rows]
    groups = sample.groups.get_cell_groups(cells)
    probabilities = np.array([_estimate_value_probabilities(item)[rows] for item in sample.cells])
    for mask, share in sorted(masks, key=lambda item: -item[1]):  # The lowest share counts.
        digests = (hashes := sample.cells[mask].sum(axis=0)) % DIGEST_MODULUS
        # One more collision than observed keeps the rate above 0 for a larger table.
        collision_rate = sample.scale * (estimate_collision_rate(digests) + 1 / len(digests))
        if collision_rate <= MAX_KEY_COLLISION_RATE:
            key = KeySketch(np.packbits(mask).tobytes(), b"", collision_rate, share)
            hashes, columns = hashes[rows], np.flatnonzero(mask[:-1])  # An ID may be known.
            key_probabilities = _combine_probabilities(probabilities[columns], groups[columns])
            is_public = key_probabilities <= MAX_PUBLIC_KEY_PROBABILITY
            if is_public.any():
                key = replace(key, public_mask=np.packbits(is_public).tobytes())
                hashes = hash_salted_key(cells[columns], cells[-1], key.get_row_key(rule))
            stored = encode_digests(hashes * (count_occurrences(digests)[rows] == 1))
            tags = _encode_tags(hashes, sample.identifiers)
            keys[key.column_mask] = replace(key, digests=stored, tags=tags)
    return replace(sample.sketch, keys=tuple(keys.values()))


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


def _group_correlated_columns(
    table: Holdout, rule: SplitRule, rows: NDArray[np.intp], groups: _ColumnGroups
) -> _ColumnGroups:
    """Return a copy of `groups` in which the columns that are correlated in `rows` are merged."""
    batches, groups = list(table.take_rows(np.sort(rows))), deepcopy(groups)
    ranks = np.zeros((len(groups.indexes), len(rows)))
    for column_ranks, column in zip(ranks, map(normalize_column_name, rule.columns), strict=False):
        values = np.concatenate([b.parse_numbers(map_column_names(b)[column])[0] for b in batches])
        is_number = ~np.isnan(values)
        ordered = np.sort(values := values[is_number])
        sums = ordered.searchsorted(values) + ordered.searchsorted(values, "right")
        column_ranks[is_number] = sums  # Positive, so that 0 marks an empty cell.
    # Each pair of columns is compared in the rows in which both have a number.
    is_present = np.sign(ranks)
    counts, totals = is_present @ is_present.T, ranks @ is_present.T
    covariances = counts * (ranks @ ranks.T) - totals * totals.T
    variances = counts * (ranks**2 @ is_present.T) - totals**2
    is_correlated = covariances**2 > MAX_RANK_CORRELATION**2 * variances * variances.T
    for first, second in np.argwhere(is_correlated & (counts >= MIN_CORRELATION_ROW_COUNT)):
        sparser, denser = sorted((first, second), key=counts.diagonal().__getitem__)
        is_sparse = counts[sparser, sparser] < MAX_SPARSE_SHARE * counts[denser, denser]
        groups.is_sparse[sparser] |= is_sparse
        for indexes in [groups.indexes] if is_sparse else [groups.indexes, groups.dense_indexes]:
            indexes[indexes == indexes[second]] = indexes[first]
    return groups


def _combine_probabilities(
    probabilities: NDArray[np.float64], groups: NDArray[np.intp]
) -> NDArray[np.float64]:
    """Return each row's probability from those of its cells, if their `groups` are independent."""
    minimums = np.ones((groups.max(initial=0) + 1, groups.shape[1]))
    np.minimum.at(minimums, (groups, np.arange(groups.shape[1])), probabilities)
    return np.asarray(minimums.prod(axis=0))


def _estimate_value_probabilities(hashes: Hashes) -> NDArray[np.float64]:
    counts = count_occurrences(hashes)
    unique_value_count = min(1, estimate_collision_rate(hashes) + 1 / len(hashes))
    return np.where(counts == 1, unique_value_count, counts) / len(hashes)


def _iterate_keys(cells: Hashes, is_numeric: Mask, scale: float) -> Iterator[tuple[Mask, bool]]:
    """Yield the columns of each key of both classes, and whether they may all describe a card."""
    indexes = np.arange(len(cells))
    is_split_column = indexes == indexes[-1]
    value_counts = np.array([count_distinct(hashes) for hashes in cells])
    # Coarse ranks give most of a lineage's tables the same keys, which are then hashed once.
    ranked = np.argsort(-np.log10(value_counts).astype(int), kind="stable")
    for mask in _list_minimal_keys(cells, ranked[is_numeric[ranked]], scale):
        yield mask | is_split_column, True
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


def _list_identifying_keys(cells: Hashes, is_numeric: Mask) -> list[Mask]:
    """Return disjoint sets of numeric columns, each with one more than identify a row."""
    ranked = np.argsort([-count_distinct(hashes) for hashes in cells], kind="stable")
    is_split_column = np.arange(len(cells)) == len(cells) - 1
    masks, mask = [], np.zeros_like(is_numeric)
    for column in (columns := ranked[is_numeric[ranked]]):
        mask[column] = is_numeric[:-1].all() and column == columns[-1]  # No column follows.
        distinct_share = count_distinct(cells[mask].sum(axis=0)) / cells.shape[1]
        mask[column] = True
        if distinct_share >= MIN_DISTINCT_SHARE:
            masks.append(mask | is_split_column)
            mask[:] = False
    return masks[:MAX_GROUP_COUNT]


def _merge_keys(masks: list[Mask], cells: Hashes, groups: NDArray[np.intp]) -> list[Mask]:
    """Return disjoint unions of `masks` that have enough values for a model file in most rows."""
    unions, union = [], np.zeros(len(cells), np.bool_)
    for mask in masks:
        union = union | mask
        columns = np.flatnonzero(union[:-1])
        values = np.array(list(map(_estimate_value_probabilities, cells[columns])))
        probabilities = _combine_probabilities(values, groups[columns])
        if np.quantile(probabilities, 0.75) <= MAX_PUBLIC_KEY_PROBABILITY:
            unions.append(union)
            union = np.zeros_like(union)
    return unions


def _has_dependent_columns(cells: Hashes, column_pair_rates: NDArray[np.float64]) -> bool:
    """Return whether the values repeat together, as those that describe a card do."""
    pair_count = cells.shape[1] * (cells.shape[1] - 1) / 2
    expected_count = pair_count * float(column_pair_rates.prod())
    equal_count = pair_count * _compute_equal_pair_rate(cells.sum(axis=0))
    return bool(equal_count > MAX_COLLISION_RATIO * (expected_count + 1))


def _compute_equal_pair_rate(hashes: Hashes) -> float:
    counts = np.unique_counts(hashes).counts
    return int(counts @ (counts - 1)) / max(len(hashes) * (len(hashes) - 1), 1)


def count_distinct(hashes: Hashes) -> int:
    return len(np.unique_counts(hashes).counts)


def count_occurrences(hashes: Hashes) -> NDArray[np.intp]:
    _, inverse, counts = np.unique(hashes, return_inverse=True, return_counts=True)
    return counts[inverse]
