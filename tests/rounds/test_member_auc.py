"""The members' AUC, on which a promotion depends, with false scores from a large hostile set."""

from statistics import NormalDist

import numpy as np
import pytest

from fedauc.algorithms.pool import GROUP_DTYPE, Segment, decode_segment
from fedauc.algorithms.scores import quantize_scores
from fedauc.rounds.state.member_evidence import estimate_member_auc

SCORE_COUNTS = 8000, 16_000
# `sign` is 1 for the fraud class, and -1 for the legitimate one.
FALSE_SCORES = {
    "true": lambda scores, sign: scores,
    "one best": lambda scores, sign: np.full(1, 32.0 * sign),
    "one worst": lambda scores, sign: np.full(1, -32.0 * sign),
    "many best": lambda scores, sign: np.full(4096, 32.0 * sign),
    "better": lambda scores, sign: scores + sign,
    "worse": lambda scores, sign: scores - sign,
    "both extremes": lambda scores, sign: 32 * np.sign(scores - scores.mean()),
}


def encode_entries(shares, hostile_count, distance, falsify_scores, generator):
    """`shares` is [member_count, 2]. The hostile members come first, and declare their ceilings."""
    groups, codes = [], []
    for index, class_index in np.argwhere(shares):
        weight, sign = shares[index, class_index], 1 - 2 * class_index
        count = np.clip(round(weight * SCORE_COUNTS[class_index]), 1, 4096)
        scores = generator.normal(sign * distance / 2 + generator.normal(0, 0.1), 1, count)
        if index < hostile_count:
            weight, scores = 1.5 * weight, falsify_scores(scores, sign)
        groups.append((0, index, weight, len(scores), class_index))
        codes.append(quantize_scores(scores))
    return Segment(np.array(groups, GROUP_DTYPE), np.concatenate(codes)).encode_entries()


def estimate_distance(entries):
    return 2**0.5 * NormalDist().inv_cdf(estimate_member_auc(entries)[0])


@pytest.mark.parametrize("attack", FALSE_SCORES)
@pytest.mark.parametrize(("member_count", "hostile_count"), [(12, 1), (20, 1), (300, 15)])
def test_false_scores_barely_change_the_separation(member_count, hostile_count, attack):
    for seed, distance in enumerate([1, 1.5, 2, 2.5]):
        generator = np.random.default_rng(seed)
        shares = generator.lognormal(0, 1, (member_count, 2))
        shares *= 0.7 / shares[hostile_count:].sum(axis=0)
        shares[:hostile_count] = 0.3 / hostile_count
        entries = encode_entries(shares, hostile_count, distance, FALSE_SCORES[attack], generator)
        assert estimate_distance(entries) == pytest.approx(distance, rel=0.15)


@pytest.mark.parametrize("attack", FALSE_SCORES)
def test_hostile_majority_of_the_fraud_holders_does_not_decide(attack):
    shares = np.tile([0, 1 / 100], (100, 1))
    shares[:8, 0] = [0.06] * 5 + [0.7 / 3] * 3
    entries = encode_entries(shares, 5, 1.5, FALSE_SCORES[attack], np.random.default_rng(0))
    # No cap applies, so the hostile members keep 39% of the weight. An objection needs a 40% loss.
    assert estimate_distance(entries) == pytest.approx(1.5, rel=0.25)


@pytest.mark.parametrize("member_count", [3, 6, 12])
def test_unusual_honest_member_has_one_weight_in_both_compared_versions(member_count):
    shares = np.full((member_count, 2), 1 / member_count)
    for seed, shift in enumerate(np.linspace(0.1, 1.5, 30)):
        first = encode_entries(
            shares,
            1,
            1.5,
            lambda scores, sign, shift=shift: scores - shift * sign,
            np.random.default_rng(seed),
        )
        segment = decode_segment(first)
        groups = segment.groups.copy()
        groups["weight"][:2] /= 4
        second = Segment(groups, segment.codes).encode_entries()
        assert estimate_member_auc(first, second) == estimate_member_auc(second, first)


def test_three_members_all_count_however_they_differ():
    shares, generator = np.full((3, 2), 1 / 3), np.random.default_rng(0)
    entries = encode_entries(shares, 1, 2, FALSE_SCORES["worse"], generator)
    assert estimate_distance(entries) < 1.3
