"""Measures whether the rules lower the AUC of the members' fraud rows, from their shared scores.

Invariant: the result leaves out the most that any 5% of the members can have added to it.

Noisy sums leave the rules little but the step rows. These can lack a pattern that the network has
learned from the members, and the validation rows then lack it too.
See journal/bugs/trees/rules-undo-a-shared-burst.md.
"""

import math

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.comparison import compute_shares_below
from fedauc.algorithms.model import FloatArray
from fedauc.algorithms.pool import Segment
from fedauc.algorithms.scores import dequantize_scores
from fedauc.masking.plan import MIN_GROUP_ROWS
from fedauc.screening.cohort import HOSTILE_MEMBER_SHARE
from fedauc.training.member.shared_scores import hide_scores

MIN_STANDARD_ERRORS = 3.0
RANK_VARIANCE = 1 / 12  # That of uniform ranks. Two rounds' common rows only lower the error.
MIN_HIDDEN_SCORE_COUNT = 20_000  # Copies of the validation scores, so that their noise cancels.


def encode_member_ranks(
    segment: Segment, validation_scores: list[FloatArray], max_score: float, member_count: int
) -> bytes:
    """Return float16 [3, member_count]: each member's share of the fraud class, its score count,
    and its AUC minus the validation AUC. The result is empty without fraud scores.

    `validation_scores` belong to the segment's version, and get the members' clamp and noise.
    """
    is_fraud = segment.groups["class_index"] == 0
    if not is_fraud.any():
        return b""
    fraud, legitimate = validation_scores
    copies = np.tile(fraud, math.ceil(MIN_HIDDEN_SCORE_COUNT / len(fraud)))
    hidden_scores = hide_scores(copies, max_score, np.random.default_rng(0))
    validation_auc = compute_shares_below(hidden_scores, legitimate).mean()
    codes = segment.codes[is_fraud.repeat(segment.groups["score_count"])]
    ranks = compute_shares_below(dequantize_scores(codes), legitimate)
    groups = segment.groups[is_fraud]
    counts = groups["score_count"].astype(np.intp)
    aucs = np.add.reduceat(ranks, counts.cumsum() - counts) / counts
    result = np.zeros((3, member_count), np.float16)
    shares = groups["weight"] / groups["weight"].sum()
    result[:, groups["member_index"]] = shares, counts, aucs - validation_auc
    return result.tobytes()


def compute_min_excess_loss(earlier: bytes, later: bytes) -> float:
    """Return a lower bound of the members' loss of AUC minus the validation rows' loss.

    Both arguments are results of `encode_member_ranks`. Only members in both are compared.
    """
    if not (earlier and later):
        return -math.inf
    shares, counts, aucs = np.stack([_decode_ranks(earlier), _decode_ranks(later)], axis=1)
    weights = shares[1] * counts.all(axis=0)
    losses = weights * (aucs[0] - aucs[1])
    # A small batch's scores are divided at random among its group, so they can be any member's.
    is_mixed = ((counts > 0) & (counts < MIN_GROUP_ROWS)).any(axis=0)
    max_score_weight = (weights / counts.clip(1))[:, is_mixed].max(initial=0)
    max_false_losses = np.where(is_mixed, max_score_weight * counts.max(axis=0), losses.clip(0))
    hostile_count = math.ceil(HOSTILE_MEMBER_SHARE * len(weights))
    error = math.sqrt(RANK_VARIANCE * (weights**2 / counts.clip(1)).sum())
    false_loss = np.sort(max_false_losses)[-hostile_count:].sum()
    return float(losses.sum() - false_loss - MIN_STANDARD_ERRORS * error)


def _decode_ranks(data: bytes) -> NDArray[np.float64]:
    return np.frombuffer(data, np.float16).reshape(3, -1).astype(np.float64)
