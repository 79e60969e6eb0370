"""The part of an update that the leader may read: its counts, and the scores of large batches."""

from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.masking.opening import assign_group_scores
from fedauc.masking.plan import MIN_GROUP_ROWS, SumPlan
from fedauc.masking.shares import TermKind


class Summary(msgspec.Struct, frozen=True, array_like=True, gc=False):
    row_counts: tuple[int, int]
    batch_sizes: tuple[int, int]
    score_counts: tuple[int, int]
    public_key: bytes
    unmasked_codes: bytes  # The int16 score codes of the batches of at least `MIN_GROUP_ROWS`.

    @property
    def term_kinds(self) -> tuple[TermKind, TermKind]:
        positive, negative = self.batch_sizes
        return _get_term_kind(positive), _get_term_kind(negative)


def _get_term_kind(batch_size: int) -> TermKind:
    if batch_size >= MIN_GROUP_ROWS:
        return TermKind.GRADIENT
    return TermKind.GRADIENT_AND_HISTOGRAM if batch_size else TermKind.ABSENT


class Summaries(NamedTuple):
    """A round's updates, by ascending member index."""

    member_indexes: NDArray[np.int64]
    row_counts: NDArray[np.int64]  # [update_count, 2]
    batch_sizes: NDArray[np.int64]  # [update_count, 2]
    score_counts: NDArray[np.int64]  # [update_count, 2]; 0 where the scores are not opened.
    score_codes: NDArray[np.int16]  # Concatenated by update, then by class.


def combine_summaries(summaries: dict[int, Summary]) -> Summaries:
    """`summaries` is by member index."""
    values = summaries.values()
    counts = np.array(
        [(*item.row_counts, *item.batch_sizes, *item.score_counts) for item in values]
    )
    row_counts, batch_sizes, score_counts = np.hsplit(counts.reshape(-1, 6).astype(np.int64), 3)
    codes = np.frombuffer(b"".join([item.unmasked_codes for item in values]), np.int16)
    score_counts *= batch_sizes >= MIN_GROUP_ROWS
    member_indexes = np.array(list(summaries), np.int64)
    return Summaries(member_indexes, row_counts, batch_sizes, score_counts, codes)


def add_group_scores(
    summaries: dict[int, Summary],
    plan: SumPlan,
    histograms: NDArray[np.uint8],
    generator: np.random.Generator,
) -> Summaries:
    """Combine `summaries` with the opened `histograms` of the score groups."""
    combined = combine_summaries(summaries)
    declared = np.array([summary.score_counts for summary in summaries.values()], np.int64)
    counts, codes = assign_group_scores(plan, histograms, declared, combined.score_codes, generator)
    return combined._replace(score_counts=counts, score_codes=codes)
