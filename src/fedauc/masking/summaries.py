"""The part of an update that the leader may read: its header, and the scores of large batches."""

import struct
from bisect import bisect_right
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.scores import CODES_PER_POINT, GRID, MAX_SCORE_CODE
from fedauc.masking.plan import MIN_GROUP_ROWS, Integers, SumPlan
from fedauc.masking.streams import KEY_BYTES

HEADER_DTYPE = np.dtype(
    [
        ("format_version", "<u4"),
        ("row_counts", "<u4", 2),
        ("batch_sizes", "<u2", 2),
        ("score_counts", "<u2", 2),
        ("route", "<u2"),
        ("weight_ratio", "<u2"),
        ("key_tag", "<u4"),
        ("key", f"V{KEY_BYTES}"),
    ]
)
KEY_FIELDS = struct.Struct(f"<HHI{KEY_BYTES}s")  # The last four fields.
MAX_ROUND_SCORE_COUNT = 2**20  # A version's scores then take at most 2 MiB of its log entry.
_GRID_CODES = (np.arange(len(GRID)) * CODES_PER_POINT - MAX_SCORE_CODE).astype(np.int16)


class Summaries(NamedTuple):
    """A round's updates, by ascending member index."""

    member_indexes: Integers
    row_counts: Integers  # [update_count, 2]
    batch_sizes: Integers  # [update_count, 2]
    score_counts: Integers  # [update_count, 2]; 0 where the scores are not opened.
    score_codes: NDArray[np.int16]  # Concatenated by update, then by class.
    lacks_required_members: bool = False  # If so, the sum must stay closed. See `LeaderAggregator`.
    earlier_terms: bytes = b""  # See `create_plan`. Empty if `lacks_required_members`.
    weight_ratios: Integers | None = None  # By update: the requested one.


def compute_histogram(score_codes: NDArray[np.int16]) -> NDArray[np.uint8]:
    """Return the count of scores nearest to each point of `GRID`, and their negated total."""
    indexes = (score_codes + (MAX_SCORE_CODE + CODES_PER_POINT // 2)) // CODES_PER_POINT
    histogram = np.bincount(indexes, minlength=len(GRID) + 1).astype(np.uint8)
    histogram[-1] = -len(indexes) % 256
    return histogram


def assign_group_scores(
    plan: SumPlan,
    histograms: NDArray[np.uint8],
    score_counts: Integers,
    unmasked_codes: NDArray[np.int16],
    generator: np.random.Generator,
) -> tuple[Integers, NDArray[np.int16]]:
    """Return each term's score count, and all sorted score codes by update and then by class.

    A group's scores are divided among its terms at random. A masked term gets none if it has no
    group, or if its group's histogram contradicts the declared `score_counts`, as it does
    after a negative count.
    """
    groups, counts = plan.score_group_indexes.ravel(), score_counts.ravel()
    histograms = histograms[:, :-1]
    is_valid = histograms.sum(axis=1) == np.bincount(groups + 1, counts)[1:]
    is_opened = np.append(is_valid, False)[groups]
    is_unmasked = plan.batch_sizes.ravel() >= MIN_GROUP_ROWS
    counts = counts * (is_opened | is_unmasked)

    owners = np.flatnonzero(is_opened).repeat(counts[is_opened])
    owners = owners[np.argsort(groups[owners] + generator.random(len(owners), np.float32))]
    bin_counts = histograms[is_valid].ravel()
    bins = np.flatnonzero(bin_counts != 0)
    opened = bins.repeat(bin_counts[bins]) % len(GRID)
    codes = np.empty(counts.sum(), np.int16)
    codes[is_unmasked.repeat(counts)] = unmasked_codes
    codes[is_opened.repeat(counts)] = _GRID_CODES[np.sort(owners * len(GRID) + opened) % len(GRID)]
    return counts.reshape(-1, 2), codes


def subsample_scores(
    summaries: Summaries, coefficients: NDArray[np.floating], pool_capacity: int
) -> Summaries:
    """Limit the scores of the terms with positive `coefficients` to what the pool can hold.

    The terms with the most scores keep the same count of evenly spaced quantiles, and at least one.
    So no member's scores displace another's.
    """
    counts = (summaries.score_counts * (coefficients > 0)).ravel()
    max_total = min(pool_capacity, MAX_ROUND_SCORE_COUNT)
    if counts.sum() <= max_total:
        return summaries
    limits = range(1, counts.max())
    limit = bisect_right(limits, max_total, key=lambda limit: counts.clip(max=limit).sum())
    kept_counts = counts.clip(max=max(limit, 1))
    terms = np.arange(len(counts)).repeat(kept_counts)
    ranks = np.arange(len(terms)) - (kept_counts.cumsum() - kept_counts)[terms]
    starts = summaries.score_counts.cumsum() - summaries.score_counts.ravel()
    indexes = starts[terms] + (2 * ranks + 1) * counts[terms] // (2 * kept_counts[terms])
    return summaries._replace(
        score_counts=kept_counts.reshape(-1, 2), score_codes=summaries.score_codes[indexes]
    )
