"""With two live replicas, unmasked scores take a small member out of its group of 512 rows."""

import numpy as np
import pytest

from fedauc.algorithms.scores import MAX_SCORE_CODE
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.member.local import MemberRows, MemberTrainer
from testing.in_process import run_rounds
from tests.training.support import create_consortium
from tests.training.test_local import MODEL

START_VERSION, MAX_NAMING_ROUND_COUNT = 4, 5


def report_extreme_scores(update, swapped_update):
    update.score_codes[0][:], update.score_codes[1][:] = -MAX_SCORE_CODE, MAX_SCORE_CODE
    return update


def reverse_labels(update, swapped_update):
    return swapped_update


def keep_update(update, swapped_update):
    return update


def run_attack(consortium, change_update, has_screener=False, **settings):
    """Return the named members and the suspects, after five hostile rounds of member 0."""

    class Member(MemberTrainer):
        def __init__(self, plan, rows):
            super().__init__(plan, rows, min_class_rows=1, noise_seed=0)
            self.is_hostile = plan.member_index == 0
            swapped_rows = MemberRows(rows.negative, rows.positive, rows.row_counts[::-1])
            self.swapped_trainer = MemberTrainer(plan, swapped_rows, min_class_rows=1, noise_seed=0)

        def compute_update(self, broadcast, base_version):
            update = super().compute_update(broadcast, base_version)
            if self.is_hostile and base_version >= START_VERSION:
                swapped_update = self.swapped_trainer.compute_update(broadcast, base_version)
                return change_update(update, swapped_update)
            return update

    round_count = START_VERSION + MAX_NAMING_ROUND_COUNT
    results = run_rounds(
        consortium,
        TrainingSettings(model=MODEL, rounds=round_count, **settings),
        create_trainer=Member,
        two_replica_versions=() if has_screener else range(round_count),
    )
    snapshots = [result.snapshot for result in results]
    named = {finding.member_index for item in snapshots for finding in item.findings}
    return named, {index for item in snapshots for index in item.suspects}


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
