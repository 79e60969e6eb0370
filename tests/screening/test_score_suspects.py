"""With two live replicas, unmasked scores take a small member out of its group of 512 rows."""

import numpy as np
import pytest

from tests.screening.consortia import create_overlapping_consortium
from tests.screening.score_attacks import (
    keep_update,
    report_extreme_scores,
    reverse_labels,
    run_attack,
)
from tests.training.support import create_consortium


@pytest.mark.parametrize("settings", [{}, {"sum_noise": 0}])
@pytest.mark.parametrize(
    ("change_update", "row_counts"),
    [
        (report_extreme_scores, (32, 32)),
        (report_extreme_scores, (60, 60)),
        (report_extreme_scores, (0, 32)),
        (reverse_labels, (32, 32)),
        (reverse_labels, (60, 60)),
    ],
)
def test_only_the_hostile_member_is_a_suspect_and_named(change_update, row_counts, settings):
    consortium = create_consortium([row_counts] + [(100, 200)] * 20)
    assert run_attack(consortium, change_update, **settings) == ({0}, {0})


@pytest.mark.parametrize("legitimate_row_count", [0, 60])
def test_holder_of_fraud_rows_that_score_as_legitimate_is_no_suspect(legitimate_row_count):
    consortium = create_consortium([(60, legitimate_row_count)] + [(100, 200)] * 20)
    np.copyto(consortium.members[0].positive, consortium.members[1].negative[:60])
    assert run_attack(consortium, keep_update) == (set(), set())


def test_fraud_unit_with_extreme_scores_is_named():
    consortium = create_consortium([(32, 0)] + [(100, 200)] * 20)
    assert run_attack(consortium, report_extreme_scores) == ({0}, {0})


def test_fraud_unit_with_extreme_scores_is_named_without_sum_noise():
    consortium = create_consortium([(32, 0)] + [(100, 200)] * 20)
    named, suspects = run_attack(consortium, report_extreme_scores, has_screener=True, sum_noise=0)
    assert named == suspects == {0}


@pytest.mark.parametrize("shift_factor", [2, 5])
def test_fraud_unit_with_true_extreme_scores_is_not_named(shift_factor):
    consortium = create_consortium([(32, 0)] + [(100, 200)] * 20)
    unit, bank = consortium.members[:2]
    unit.positive[:] += shift_factor * (bank.negative.mean(axis=0) - bank.positive.mean(axis=0))
    assert not run_attack(consortium, keep_update, has_screener=True, sum_noise=0)[0]


def test_fraud_unit_with_extreme_scores_is_named_if_the_classes_overlap():
    consortium = create_overlapping_consortium((32, 0), overlap_interval=2)
    assert run_attack(consortium, report_extreme_scores, has_screener=True, sum_noise=0)[0] == {0}
