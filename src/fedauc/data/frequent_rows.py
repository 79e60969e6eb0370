"""Divides the rows of a frequent pattern between the reference and the report.

A pattern is a set of rows with one result of `hash_rows`. See journal/split-moves-with-ids.md.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.data.row_hashes import MAX_COPY_COUNT, Hashes, mix_bits
from fedauc.data.split import DIGEST_MODULUS

MAX_PATTERN_COUNT = 4096
MAX_UNDIVIDED_SHARE = 1 / 16  # Of a table's rows. A larger pattern must be in both parts.
MAX_UNDIVIDED_ROW_COUNT = 4 * MAX_COPY_COUNT
MAX_EXCESS_MISSING_ID_COUNT = 8  # Of fraud rows, above twice the legitimate rows' rate.


class Division(NamedTuple):
    """All arrays have one item per row."""

    pattern_hashes: Hashes
    row_hashes: Hashes
    is_frequent: NDArray[np.bool_]
    is_divided: NDArray[np.bool_]  # Equals `is_frequent`, unless an earlier table has the pattern.
    uses_ids: bool


def divide_patterns(
    hashes: Hashes, labels: NDArray[np.bool_], ids: Hashes | None, earlier_patterns: Hashes
) -> Division:
    """Give each row of a frequent pattern its own hash, from its ID or else its rank in its class.

    Such rows are different transactions, and both parts of the table need their share of them.
    `ids` is 0 for a row without one. `earlier_patterns` has results of `list_patterns`.
    """
    is_divided = is_frequent = _mark_frequent_rows(hashes, labels)
    if len(earlier_patterns):
        is_divided = _apply_earlier_patterns(hashes, labels, is_frequent, earlier_patterns)
    patterns, labels, row_hashes = hashes[is_divided], labels[is_divided], hashes.copy()
    identified = None if ids is None else _hash_ids(patterns, labels, ids[is_divided])
    row_hashes[is_divided] = _hash_ranks(patterns, labels) if identified is None else identified
    return Division(hashes, row_hashes, is_frequent, is_divided, identified is not None)


def list_patterns(division: Division, earlier_patterns: Hashes) -> tuple[Hashes, int]:
    """Return `FrequentRowSketch.patterns` and `override_count`.

    Patterns with about `MAX_COPY_COUNT` rows have priority, because they cross it first.
    """
    hashes, rows, counts = np.unique(division.pattern_hashes, return_index=True, return_counts=True)
    is_override = (division.is_divided != division.is_frequent)[rows]
    listed = np.flatnonzero(is_override | (counts > MAX_COPY_COUNT // 8))
    order = np.lexsort((np.abs(np.log2(counts[listed] / MAX_COPY_COUNT)), ~is_override[listed]))
    digests = _compute_pattern_keys(hashes) * np.uint64(2) + division.is_divided[rows]
    digests = np.r_[digests[listed[order]], earlier_patterns]
    indexes = np.sort(np.unique(_compute_pattern_keys(digests), return_index=True)[1])
    return digests[indexes[:MAX_PATTERN_COUNT]], int(is_override.sum())


def _mark_frequent_rows(hashes: Hashes, labels: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """If frequent fraud rows equal no legitimate row, they may be copies, and stay together.

    If most distinct fraud rows are frequent too, as after a faulty join, all equal rows do.
    """
    ordered = np.sort(hashes)
    frequent = ordered[MAX_COPY_COUNT:][ordered[MAX_COPY_COUNT:] == ordered[:-MAX_COPY_COUNT]]
    is_frequent = np.isin(hashes, np.unique(frequent))
    fraud_hashes, legitimate_hashes = hashes[is_frequent & labels], hashes[is_frequent & ~labels]
    if 2 * np.isin(fraud_hashes, legitimate_hashes).sum() < len(fraud_hashes):
        if 2 * len(np.unique(fraud_hashes)) > len(np.unique(hashes[labels])):
            return np.zeros_like(labels)
        is_frequent[is_frequent] = np.isin(hashes[is_frequent], legitimate_hashes)
    return is_frequent


def _compute_pattern_keys(hashes: Hashes) -> Hashes:
    return hashes % DIGEST_MODULUS // np.uint64(2)


def _apply_earlier_patterns(
    hashes: Hashes,
    labels: NDArray[np.bool_],
    is_frequent: NDArray[np.bool_],
    earlier_patterns: Hashes,
) -> NDArray[np.bool_]:
    keys, indexes = np.unique(_compute_pattern_keys(earlier_patterns), return_index=True)
    row_keys = _compute_pattern_keys(hashes)
    matches = keys.searchsorted(row_keys) % len(keys)
    rows = np.flatnonzero(keys[matches] == row_keys)
    matches, is_divided = indexes[matches[rows]], is_frequent.copy()
    max_row_count = min(MAX_UNDIVIDED_ROW_COUNT, MAX_UNDIVIDED_SHARE * len(hashes))
    is_large = np.bincount(matches)[matches] > max_row_count
    is_large |= np.bincount(matches, labels[rows])[matches] > MAX_COPY_COUNT
    is_divided[rows] = (earlier_patterns[matches] % 2 == 1) | (is_large & is_frequent[rows])
    return is_divided


def _hash_ids(patterns: Hashes, labels: NDArray[np.bool_], ids: Hashes) -> Hashes | None:
    """Return None if `ids` cannot divide both classes. Duplicate rows keep one hash."""
    hashes, is_missing = mix_bits(patterns + ids), ids == 0
    for mask in (labels, ~labels):
        if is_missing[mask].sum() > max(mask.sum() / 2, MAX_COPY_COUNT):
            return None
    if len(np.unique_counts(hashes).counts) * MAX_COPY_COUNT < len(hashes):
        return None
    indexes = np.unique_inverse(patterns).inverse_indices
    rates = np.bincount(indexes, is_missing & ~labels) / np.bincount(indexes, ~labels).clip(1)
    expected_count = rates[indexes[labels]].sum()
    if is_missing[labels].sum() > 2 * expected_count + MAX_EXCESS_MISSING_ID_COUNT:
        return hashes  # These fraud rows have another source, which would bias the report.
    # A row may get its ID later, and another hash with it, so it must not train before.
    has_ids = 2 * np.bincount(indexes, is_missing) < np.bincount(indexes)
    hashes[is_missing & has_ids[indexes]] |= np.uint64(2**64 - 2**32)
    return hashes


def _hash_ranks(patterns: Hashes, labels: NDArray[np.bool_]) -> Hashes:
    hashes = mix_bits(patterns + labels)
    order = np.argsort(hashes, kind="stable")
    ranks = np.arange(len(hashes)) - np.searchsorted(hashes[order], hashes[order])
    # Multiples of the golden ratio fill the range evenly, which stratifies the split.
    hashes[order] += ranks.astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    return hashes
