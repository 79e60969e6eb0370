"""The members that a version must or may make suspects, and the terms that are then left out.

The rules are those of docs/reference/formats-training.md.
Arrays by term have the shape [update_count, 2].
"""

from collections import Counter

import numpy as np
from numpy.typing import NDArray

from fedauc.simulation.checker.masked_sum import FULL_LEVEL, MIN_GROUP_ROWS, Payload
from fedauc.simulation.checker.records import VersionCommitted

SUSPECT_ROUND_COUNT = 8
MIN_VOIDED_SHARE = 1 / 4
SHARE_TOLERANCE = 1e-6
SCORE_MARGIN_CODES = 256  # One score unit.

Floats = NDArray[np.float64]
Mask = NDArray[np.bool_]


class SuspectTracker:
    def __init__(self) -> None:
        self._round_counts = Counter[int]()  # By member index: its remaining rounds as a suspect.
        self._multipliers: dict[int, int] = {}  # The newest, by member index.

    def find_omitted_terms(
        self,
        record: VersionCommitted,
        round_index: int,
        class_weights: Floats,
        row_counts: Floats,
        min_sum_rows: int,
    ) -> Mask:
        """Mark the terms that earlier versions exclude. A term without weight has no rows."""
        indexes = [update.member_index for update in record.updates]
        is_suspect = np.array([[self._round_counts[index] > 0] for index in indexes])
        multipliers = np.array([[self._multipliers.get(index, FULL_LEVEL)] for index in indexes])
        is_small, remaining = _find_small_terms(row_counts), row_counts.copy()

        def omit_terms(is_omitted: Mask) -> None:
            remaining[is_omitted & (remaining.sum(axis=0, where=~is_omitted) >= min_sum_rows)] = 0

        has_few_rows = row_counts.sum(axis=0) < 3 * MIN_GROUP_ROWS
        omit_terms(is_small & has_few_rows & (multipliers <= FULL_LEVEL / 2))
        is_small_suspect = _find_small_terms(remaining) & is_suspect
        omit_terms(is_small_suspect & _find_minor_terms(class_weights))
        omit_terms(_find_remainder_terms(remaining) & is_small_suspect.any(axis=0))
        counts = np.array([self._round_counts[index] for index in indexes])
        ranks = counts + np.add(indexes, 1) * (1 + round_index + counts) * 2**0.5 % 1
        for rows, is_candidate in zip(remaining.T, is_small_suspect.T, strict=True):
            has_few_rows = rows.sum() < 3 * MIN_GROUP_ROWS
            for index in sorted(
                np.flatnonzero(is_candidate & has_few_rows), key=lambda i: -ranks[i]
            ):
                if rows.sum() - rows[index] < max(min_sum_rows, MIN_GROUP_ROWS):
                    break
                rows[index] = 0
        return remaining < row_counts

    def record_version(self, record: VersionCommitted) -> None:
        suspects = set(record.snapshot.suspects)
        for update, multiplier in zip(record.updates, record.snapshot.multipliers, strict=True):
            index = update.member_index
            self._multipliers[index] = multiplier
            self._round_counts[index] -= 1
            if index in suspects:
                self._round_counts[index] = SUSPECT_ROUND_COUNT


def find_suspect_violation(
    record: VersionCommitted,
    levels: NDArray[np.uint8],
    weights: Floats,
    row_counts: Floats,
    payloads: list[Payload],
) -> str | None:
    """Return how the version's `suspects` differ from those that its screening implies.

    `weights` are the terms' coefficients at equal levels. `levels` are screening's, or 0 where the
    log does not show them. It does not show whether a large term shared its group either.
    """
    snapshot, shares = record.snapshot, weights / weights.sum(axis=0).clip(1e-30)
    is_small, is_halved = _find_small_terms(row_counts), levels <= FULL_LEVEL / 2

    def find_group_suspects(is_shared: Mask, min_share: float) -> Mask:
        is_exposed = (is_small & _find_minor_terms(weights))[:, ::-1] & is_halved
        is_suspect = _find_remainder_terms(row_counts) & is_halved
        for is_lowered in (is_shared & (levels <= 1), is_exposed):
            is_suspect |= is_lowered & (shares.sum(axis=0, where=is_lowered) >= min_share)
        return np.asarray(is_suspect.any(axis=1))

    is_required = (np.frombuffer(snapshot.multipliers, np.uint8) <= 1) | record.masking.has_wrapped
    is_allowed = is_required | find_group_suspects(weights > 0, MIN_VOIDED_SHARE - SHARE_TOLERANCE)
    if record.masking.helper == record.masking.screener:
        is_allowed |= _find_suspect_scores(payloads)
    if np.frombuffer(record.masking.levels, np.uint8).reshape(-1, 2).any(axis=0).all():
        is_required |= find_group_suspects(is_small, MIN_VOIDED_SHARE + SHARE_TOLERANCE)
    indexes = np.array([update.member_index for update in record.updates])
    is_suspect = np.isin(indexes, snapshot.suspects)
    # An empty sum makes all members suspects. So can its norm, in boosting or without a reference.
    has_norm_limit = snapshot.validation is None or snapshot.rule_count is not None
    if is_suspect.all() and (has_norm_limit or not levels.any()):
        return None
    if (is_required & ~is_suspect).any():
        return f"lacks the suspects {indexes[is_required & ~is_suspect].tolist()}"
    if (is_suspect & ~is_allowed).any():
        return f"has the suspects {indexes[is_suspect & ~is_allowed].tolist()} without a cause"
    return None


def _find_suspect_scores(payloads: list[Payload]) -> Mask:
    """Mark the updates whose unmasked mean scores are reversed, or outside the typical range."""
    minima, means, maxima = statistics = np.full((3, len(payloads), 2), np.nan)
    for index, payload in enumerate(payloads):
        for class_index, data in payload.score_codes.items():
            if len(codes := np.frombuffer(data, "<i2")):
                statistics[:, index, class_index] = codes.min(), codes.mean(), codes.max()
    has_class = np.isfinite(means).any(axis=0)
    if not has_class.any():
        return np.zeros(len(payloads), np.bool_)
    low = np.nanmedian(minima[:, has_class], axis=0).min() - SCORE_MARGIN_CODES
    high = np.nanmedian(maxima[:, has_class], axis=0).max() + SCORE_MARGIN_CODES
    fraud, legitimate = means.T
    return np.asarray((fraud < legitimate) | ((fraud < low) & has_class[1]) | (legitimate > high))


def _find_small_terms(row_counts: Floats) -> Mask:
    return (row_counts > 0) & (row_counts < MIN_GROUP_ROWS)


def _find_minor_terms(weights: Floats) -> Mask:
    shares = weights / weights.sum(axis=0).clip(1e-30)
    return np.asarray(16 * shares < shares[:, ::-1])


def _find_remainder_terms(row_counts: Floats) -> Mask:
    is_small = _find_small_terms(row_counts)
    is_remainder = row_counts.sum(axis=0, where=is_small) < MIN_GROUP_ROWS
    return np.asarray(is_small & is_remainder & (row_counts.max(axis=0) >= MIN_GROUP_ROWS))
