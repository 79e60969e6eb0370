"""The members' AUC, on which a promotion depends, with false scores from a large hostile set."""

from statistics import NormalDist

import numpy as np
import pytest
import torch

from fedauc.algorithms.allowed_modules import restrict_modules
from fedauc.algorithms.model import ModelSettings
from fedauc.algorithms.pool import Segment, decode_segment
from fedauc.rounds.state.member_evidence import estimate_member_auc
from tests.rounds import promotions
from tests.rounds.false_scores import encode_entries, falsify_histogram
from tests.rounds.harness import System
from tests.rounds.promotions import start_job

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


# A round whose fraud scores are voided must not skip the check on the members' rows.


ROUND_COUNT = 12


@pytest.mark.parametrize(
    ("voided_count", "hostile_count", "objection"),
    [
        (0, 1, "on the members' rows"),
        (1, 1, "on the members' rows"),
        (3, 1, "on the members' rows"),
        (5, 1, "on the members' rows"),
        (5, 8, "lack the members' scores"),  # No group of 32 rows is without them.
    ],
)
def test_model_that_only_fits_the_table_is_not_promoted(voided_count, hostile_count, objection):
    system = System([(4, 200)] * 15)  # All fraud scores are in one group.
    start_job(system, rounds=ROUND_COUNT)
    for round_index in range(ROUND_COUNT):
        if round_index == ROUND_COUNT - 6:
            for member in system.members:
                replace_fraud_scores(member)
        if round_index == ROUND_COUNT - voided_count:
            for member in system.members[:hostile_count]:
                member.change_update = falsify_histogram
        system.send_updates()
    promotion = system.get_status().job.promotion
    assert not promotion.is_promoted
    assert objection in promotion.reason


def replace_fraud_scores(member):
    """Make the member's fraud rows score below its legitimate rows."""
    compute_update = member.compute_update

    def compute_changed_update():
        update = compute_update()
        update.score_codes = update.score_codes[1][:4], update.score_codes[1]
        return update

    member.compute_update = compute_changed_update


# The noise of shared scores must not look like a difference between the members and the table.


class BoundedNetwork(torch.nn.Linear):
    """Its scores vary less than the noise of a shared score."""

    def __init__(self, input_width):
        super().__init__(input_width, 1)
        torch.nn.init.ones_(self.weight)
        torch.nn.init.constant_(self.bias, -1)

    def forward(self, rows):
        return super().forward(rows).sigmoid() / 2


@pytest.mark.parametrize("has_wrong_ranks", [False, True])
def test_module_with_bounded_scores_is_promoted_if_the_members_agree(monkeypatch, has_wrong_ranks):
    settings = ModelSettings(module=f"{__name__}:BoundedNetwork")
    monkeypatch.setattr(promotions, "ModelSettings", lambda **_: settings)
    with restrict_modules([settings.module]):
        system = System([(2000, 2000)] * 4)
        start_job(system, rounds=4, learning_rate=1e-9)
        for member in system.members * has_wrong_ranks:
            replace_fraud_scores(member)
        promotion = promotions.finish_with_promotion(system, range(4))
    assert ("on the members' rows" in promotion.reason) == has_wrong_ranks
    assert promotion.is_promoted != has_wrong_ranks
