"""Partly false labels that bias the sum too little for a small reference to show."""

import numpy as np
import pytest

from fedauc.screening.cohort import Cohort
from tests.screening.synthetic_rounds import (
    MEMBER_COUNT,
    OFFSET,
    PARAMETER_COUNT,
    SHIFT_DIRECTION,
    Rounds,
)


def compute_first_weight(seed, legitimate_mass, first_score):
    """The first member's fraud rows have a mass of 1.5, which is far below the largest one."""
    rounds = Rounds()
    rounds.generator, rounds.reference_factor = np.random.default_rng(seed), 1 / 8
    rounds.class_weights[:3], rounds.fraud_score = ((600,), (100,), (100,)), 1
    offsets = np.zeros((MEMBER_COUNT, 2, PARAMETER_COUNT))
    offsets[0] = 0.5 * OFFSET + np.outer((-0.5, legitimate_mass - 1), SHIFT_DIRECTION)
    arguments = {"common_offset": offsets, "first_score": first_score}
    rounds.compute_mean_multipliers(20, **arguments)
    return rounds.compute_mean_multipliers(10, **arguments)[0]


@pytest.mark.parametrize("seed", range(3))
def test_member_with_overlapping_classes_and_high_loss_in_both_loses_weight(seed):
    assert compute_first_weight(seed, 1.8, (0, 0)) < 0.6


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("legitimate_mass", "first_score"), [(1, (0, 0)), (1.8, (1, 0))])
def test_new_pattern_or_separated_classes_keep_their_weight(seed, legitimate_mass, first_score):
    assert compute_first_weight(seed, legitimate_mass, first_score) > 0.8


def test_overlapping_classes_are_no_evidence_in_the_first_round(monkeypatch):
    """Random initial weights can give an honest member such scores and masses."""
    masks, find_mixed_labels = [], Cohort.find_mixed_labels

    def record_mask(cohort, multipliers):
        masks.append(find_mixed_labels(cohort, multipliers))
        return masks[-1]

    monkeypatch.setattr(Cohort, "find_mixed_labels", record_mask)
    compute_first_weight(0, 1.8, (0, 0))
    assert [mask[0] for mask in masks[:2]] == [False, True]
