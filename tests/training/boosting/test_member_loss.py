"""See journal/bugs/trees/rules-undo-a-shared-burst.md."""

import numpy as np
import pytest

from fedauc.algorithms.pool import GROUP_DTYPE, Segment
from fedauc.algorithms.scores import quantize_scores
from fedauc.masking.plan import MIN_GROUP_ROWS
from fedauc.training.boosting.member_loss import compute_min_excess_loss, encode_member_ranks
from fedauc.training.member.shared_scores import hide_scores

MEMBER_COUNT, HOSTILE_COUNT, MAX_SCORE = 40, 2, 12.0
HONEST_COUNTS = np.full(MEMBER_COUNT, 100)


def encode_round(generator, counts, shifts=0.0, validation_shift=0.0, scale=1.0):
    """`counts` and `shifts` are by member, and apply to fraud scores."""
    scores = generator.normal(1.5, 1, counts.sum()) + (shifts + 0 * counts).repeat(counts)
    is_mixed = (counts < MIN_GROUP_ROWS).repeat(counts)
    scores[is_mixed] = generator.permutation(scores[is_mixed])
    groups = np.zeros(np.count_nonzero(counts), GROUP_DTYPE)
    groups["member_index"] = np.flatnonzero(counts)
    groups["weight"] = groups["score_count"] = counts[counts > 0]
    member_scores = np.split(hide_scores(scale * scores, MAX_SCORE, generator), counts.cumsum())
    segment = Segment(groups, np.concatenate(list(map(quantize_scores, member_scores))))
    fraud, legitimate = scale * np.random.default_rng(0).standard_normal((2, 2000))
    validation_scores = [fraud + scale * (1.5 + validation_shift), legitimate]
    return encode_member_ranks(segment, validation_scores, MAX_SCORE, MEMBER_COUNT)


@pytest.mark.parametrize("score_count", [20, 100])
def test_loss_that_most_members_share_is_found(score_count):
    generator, counts = np.random.default_rng(0), np.full(MEMBER_COUNT, score_count)
    earlier, later = (encode_round(generator, counts, shift) for shift in (0, -1))
    assert 0.05 < compute_min_excess_loss(earlier, later) < 0.22


@pytest.mark.parametrize("counts", [(20, 31), (20, 500), (100, 31), (100, 1000)])
def test_hostile_members_cannot_forge_a_loss(counts):
    honest_count, hostile_count = counts
    is_hostile = np.arange(MEMBER_COUNT) < HOSTILE_COUNT
    counts = np.where(is_hostile, hostile_count, honest_count)
    for seed in range(20):
        generator = np.random.default_rng(seed)
        earlier, later = (encode_round(generator, counts, shift * is_hostile) for shift in (9, -9))
        assert compute_min_excess_loss(earlier, later) < 0


@pytest.mark.parametrize("changes", [{"scale": 0.4}, {"shifts": -1, "validation_shift": -1}])
def test_change_that_the_validation_rows_share_is_no_excess(changes):
    generator = np.random.default_rng(0)
    earlier = encode_round(generator, HONEST_COUNTS)
    assert compute_min_excess_loss(earlier, encode_round(generator, HONEST_COUNTS, **changes)) < 0


def test_slow_members_with_low_scores_are_no_loss():
    generator, is_slow = np.random.default_rng(0), np.arange(MEMBER_COUNT) < 20
    earlier = encode_round(generator, HONEST_COUNTS * ~is_slow)
    later = encode_round(generator, HONEST_COUNTS, -2 * is_slow)
    assert compute_min_excess_loss(earlier, later) < 0


def test_round_without_fraud_scores_is_no_loss():
    generator = np.random.default_rng(0)
    full, empty = (encode_round(generator, factor * HONEST_COUNTS) for factor in (1, 0))
    assert max(compute_min_excess_loss(full, empty), compute_min_excess_loss(empty, full)) < 0
