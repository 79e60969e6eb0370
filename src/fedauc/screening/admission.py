"""Admission: turn declared row counts into class weights.

A declared count cannot be verified, so it is limited by what the operator enrolled. A member
without ceilings is limited to `UNENROLLED_SHARE` of the class's enrolled rows. If no member with
rows of a class has a ceiling, there is no trusted scale: counts are then limited so that no member
holds more than `UNVERIFIED_SHARE` of the class.
"""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

UNENROLLED_SHARE = 0.01
UNVERIFIED_SHARE = 0.2
DEPLETED_SHARE = 0.25  # Of the expected rows. It allows for varying volumes and inexact ceilings.
MIN_BALANCED_SHARE, MAX_BALANCED_ODDS_RATIO = 0.05, 2.0
BALANCING_STEP_COUNT = 16  # Each member's balanced rows depend on those of the others.


def convert_row_ceilings(row_ceilings: list[tuple[int, int] | None]) -> NDArray[np.float64]:
    """Return [member_count, 2], with NaN for a member without enrolled ceilings."""
    pairs = [ceilings or (np.nan, np.nan) for ceilings in row_ceilings]
    return np.array(pairs, np.float64).reshape(-1, 2)


def estimate_class_weights(
    row_counts: NDArray[np.floating],
    row_ceilings: NDArray[np.floating],
    has_declared: NDArray[np.bool_],
) -> NDArray[np.float64]:
    """Assume that a member without declared `row_counts` fills its ceilings as the others do."""
    weights, ceilings = compute_class_weights(row_counts, row_ceilings), np.nan_to_num(row_ceilings)
    declared_rows = has_declared @ (weights * (ceilings > 0))
    declared_ceilings = has_declared @ ceilings
    fill = np.divide(declared_rows, declared_ceilings, out=np.ones(2), where=declared_ceilings > 0)
    return np.where(has_declared[:, None], weights, ceilings * fill)


def list_usual_rows(
    row_ceilings: list[tuple[int, int] | None], earlier_row_counts: Mapping[int, tuple[int, int]]
) -> NDArray[np.float64]:
    """Return each member's ceilings, or else its declaration of an earlier job, or else zeros."""
    pairs = [item or earlier_row_counts.get(i, (0, 0)) for i, item in enumerate(row_ceilings)]
    return np.array(pairs, np.float64).reshape(-1, 2)


def balance_all_rows(rows: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return the least to which the members may lower `rows`; see training/contract/volumes.py."""
    balanced = rows.copy()
    for _ in range(BALANCING_STEP_COUNT):
        counts = compute_balanced_rows(rows, balanced.sum(axis=0) - balanced, len(rows))
        if (counts == balanced[:, 1]).all():
            break
        balanced[:, 1] = counts
    return balanced


def compute_balanced_rows(
    rows: NDArray[np.float64], other_rows: NDArray[np.float64], member_count: int
) -> NDArray[np.float64]:
    """Return the legitimate `rows`, or those for the member's fraud share if they are far fewer.

    The last axis is the class. A member without fraud keeps an equal share, or a small one.
    """
    share = max(MIN_BALANCED_SHARE, 1 / max(member_count, 2))
    odds = np.maximum(rows[..., 0] / other_rows[..., 0].clip(1), share / (1 - share))
    balanced = odds * other_rows[..., 1]
    is_excessive = (rows[..., 1] > MAX_BALANCED_ODDS_RATIO * balanced) & (balanced > 0)
    return np.where(is_excessive, balanced, rows[..., 1])


def compute_depleted_weights(
    row_counts: NDArray[np.floating],
    row_ceilings: NDArray[np.floating],
    usual_rows: NDArray[np.float64],
) -> NDArray[np.float64]:
    """Return the expected weight of a member that is depleted or has not declared, else 0."""
    # Ceilings are generous and volumes vary, so the median member's fill sets the scale.
    fills, has_rows = np.ones_like(usual_rows), row_counts.any(axis=1)
    has_ceilings = ~np.isnan(row_ceilings[:, 0])
    for is_in_group in (has_ceilings, ~has_ceilings):
        for fill, usual, declared in zip(fills.T, usual_rows.T, row_counts.T, strict=True):
            if (is_known := is_in_group & has_rows & (usual > 0)).any():
                fill[is_in_group] = min(1, np.median(declared[is_known] / usual[is_known]))
    is_depleted = row_counts < DEPLETED_SHARE * fills * balance_all_rows(usual_rows)
    return np.asarray(is_depleted * fills * compute_class_weights(usual_rows, row_ceilings))


def compute_class_weights(
    row_counts: NDArray[np.floating], row_ceilings: NDArray[np.floating]
) -> NDArray[np.float64]:
    """Return the effective row counts, with shape [member_count, 2] like both arguments."""
    weights: NDArray[np.float64] = np.fmin(row_counts, row_ceilings, dtype=np.float64)
    if (is_unenrolled := np.isnan(row_ceilings)).any():
        limits = compute_unenrolled_limits(row_counts, row_ceilings)
        np.minimum(weights, limits, out=weights, where=is_unenrolled)
    return weights


def compute_unenrolled_limits(
    row_counts: NDArray[np.floating], row_ceilings: NDArray[np.floating]
) -> list[float]:
    """Return the highest weight, in each class, of a member without ceilings."""
    enrolled_totals = np.nansum(np.minimum(row_counts, row_ceilings), axis=0)
    return [  # Rounding keeps a whole limit whole, so that it does not count as one more row.
        round(UNENROLLED_SHARE * total or compute_share_limit(counts, UNVERIFIED_SHARE), 9)
        for total, counts in zip(
            enrolled_totals, np.fmin(row_counts, row_ceilings, dtype=np.float64).T, strict=True
        )
    ]


def compute_share_limit(counts: NDArray[np.float64], min_share: float) -> float:
    """Return the largest `limit` with `limit <= share * sum(minimum(counts, limit))`.

    `share` is `min_share`, or twice an equal share if that is larger.
    """
    descending = np.sort(counts[counts > 0])[::-1]
    if len(descending) <= 2:
        return np.inf
    share = max(min_share, 2 / len(descending))
    limited_counts = np.arange(int(np.ceil(1 / share)))
    remainders = np.cumsum(descending[::-1])[::-1][limited_counts]
    return float(np.min(share * remainders / (1 - share * limited_counts)))
