"""Tests whether the rows that match a model file's shortened ID digests are the sampled rows.

A row whose ID matches a digest by chance agrees with each of its cell bits with probability 1/2.
"""

import numpy as np
from numpy.typing import NDArray

from fedauc.data.identifiers import compute_cell_bits
from fedauc.data.row_hashes import Hashes
from fedauc.data.sketches import Mask, count_occurrences
from fedauc.data.split import DIGEST_MODULUS, IdentifierSketch, decode_digests

MIN_AGREEING_COLUMN_COUNT = 2
# Shortened digests match other IDs too, so their matches must exceed chance by this many standard
# deviations, and a column agrees if it does so for this share of the IDs that recur.
MIN_Z_SCORE, MIN_AGREEING_SHARE = 4, 0.75
# Chance reaches a likelihood ratio with a probability of at most its reciprocal.
MIN_LIKELIHOOD_RATIO = 1e5
# The alternatives to chance: the share of digests whose row is present, and of its unchanged cells.
PRESENT_SHARES, UNCHANGED_SHARES = (0.05, 0.2, 0.5, 0.9), (0.5, 0.75, 0.95)
MAX_VALUE_SHARE = 0.1  # Unrelated rows with one row number often share a more frequent value.


class IdMatches:
    """The pairs of a digest of `sketch` and a row whose ID has that digest."""

    def __init__(
        self,
        sketch: IdentifierSketch,
        id_hashes: Hashes,
        cells: dict[str, Hashes],
        previous_cells: dict[str, Hashes],
        is_trained: Mask,
    ) -> None:
        """All arrays have one item per row. `previous_cells` are those of the preceding row."""
        stored = decode_digests(sketch.digests)
        hashes, rows = np.unique(id_hashes, return_index=True)
        digests = shorten_hashes(hashes, sketch)
        is_match = np.isin(digests, stored)
        self._digest_indexes, indexes = np.nonzero(stored[:, None] == digests[is_match])
        self._digest_count, rows = len(stored), rows[is_match][indexes]
        self._is_trained = is_trained[rows]
        columns = [(column, bits) for column, bits in sketch.cell_bits if column in cells]
        self._votes = np.zeros((len(columns), len(rows)), np.int64)  # 1 if a bit agrees, or -1.
        self._is_independent = np.zeros(self._votes.shape, np.bool_)
        self.is_sorted = np.zeros(len(columns), np.bool_)
        for index, (column, bits) in enumerate(columns):
            values = cells[column][rows]
            stored_bits = np.unpackbits(np.frombuffer(bits, np.uint8))[self._digest_indexes]
            is_equal = stored_bits == compute_cell_bits(values, id_hashes[rows])
            self._votes[index] = np.where(is_equal, 1, -1)
            self.is_sorted[index] = is_sorted_column(values, previous_cells[column][rows])
            is_rare = count_occurrences(values) <= MAX_VALUE_SHARE * len(rows)
            # The missing cells of a row all have the same bit.
            self._is_independent[index] = is_rare & (values != 0)

    def mark_agreeing_columns(self, recurring_share: float) -> Mask:
        min_sum = MIN_AGREEING_SHARE * recurring_share * self._digest_count
        return np.asarray(_mark_positive_means(self._votes) & (self._votes.sum(axis=1) >= min_sum))

    def has_shared_rows(self, column_mask: Mask) -> bool:
        """Return whether rows agree beyond chance in the columns of `column_mask` together."""
        votes = (self._votes * self._is_independent)[column_mask]
        return len(votes) >= MIN_AGREEING_COLUMN_COUNT and _exceeds_chance(
            votes, self._digest_indexes
        )

    def has_hidden_rows(self, is_agreeing: Mask) -> bool:
        """Return whether sampled rows are outside `is_trained`. `is_agreeing` marks columns."""
        votes = self._votes[is_agreeing][:, ~self._is_trained]
        if _mark_positive_means(votes).sum() >= MIN_AGREEING_COLUMN_COUNT:
            return True
        # The digests of unchanged trained rows would only add chance matches.
        found = self._digest_indexes[self._is_trained & (self._votes > 0).all(axis=0)]
        is_candidate = ~self._is_trained & ~np.isin(self._digest_indexes, found)
        votes = (self._votes * self._is_independent)[:, is_candidate]
        return _exceeds_chance(votes, self._digest_indexes[is_candidate])


def is_sorted_column(cells: Hashes, previous_cells: Hashes, min_share: float = 0.5) -> bool:
    """In a sorted column, equal row numbers of unrelated tables have nearly the same values."""
    return bool((cells == previous_cells).sum() > min_share * len(cells))


def shorten_hashes(hashes: Hashes, sketch: IdentifierSketch) -> Hashes:
    return hashes % DIGEST_MODULUS % np.uint64(sketch.modulus)


def count_remainders(hashes: Hashes, sketch: IdentifierSketch) -> NDArray[np.intp]:
    return np.bincount(shorten_hashes(hashes, sketch).astype(np.intp), minlength=sketch.modulus)


def _mark_positive_means(votes: NDArray[np.int64]) -> Mask:
    """Mark the columns whose sum of `votes` exceeds what random signs would give."""
    return np.asarray(votes.sum(axis=1) > MIN_Z_SCORE * np.sqrt(votes.shape[1]))


def _exceeds_chance(votes: NDArray[np.int64], digest_indexes: NDArray[np.intp]) -> bool:
    """Apply a likelihood ratio test to `votes`, [columns, pairs], in which 0 is no evidence."""
    _, indexes, counts = np.unique(digest_indexes, return_inverse=True, return_counts=True)
    log_ratios = []
    for unchanged_share in UNCHANGED_SHARES:
        ratios = np.bincount(indexes, (1 + unchanged_share * votes).prod(axis=0)) / counts
        log_ratios += [np.log1p(share * (ratios - 1)).sum() for share in PRESENT_SHARES]
    return bool(np.logaddexp.reduce(log_ratios) > np.log(MIN_LIKELIHOOD_RATIO * len(log_ratios)))
