"""Partly false labels that bias the sum too little for a small reference to show."""

import numpy as np
import pytest

from fedauc.screening.cohort import Cohort
from tests.screening.seeded_cases import compute_first_weight


def test_member_with_overlapping_classes_and_high_loss_in_both_usually_loses_weight():
    assert np.median([compute_first_weight(seed, 1.8, (0, 0)) for seed in range(12)]) < 0.6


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
