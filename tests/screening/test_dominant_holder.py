"""A member that holds so many of the fraud rows that no sum can be opened without it."""

from contextlib import suppress

import pytest

from fedauc.training.contract.interface import TrainingError
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.local import MemberTrainer
from testing.in_process import run_rounds
from tests.screening.consortia import create_dominant_consortium


def test_job_finishes_if_its_dominant_holder_has_a_new_fraud_pattern():
    results = []
    with suppress(TrainingError):
        results = list(run_rounds(create_dominant_consortium(), TrainingSettings()))
    assert results and all(result.snapshot.multipliers[0] for result in results)
    assert results[-1].metrics.auc > results[0].metrics.auc + 0.05


def test_holder_is_excluded_if_the_other_members_suffice_for_a_sum():
    results = list(run_rounds(create_dominant_consortium(400), TrainingSettings(rounds=8)))
    assert any(
        result.trace.opened.aggregate.coefficients.any(axis=0).all()
        for result in results
        if not result.snapshot.multipliers[0]
    )


def test_impossible_gradients_of_a_dominant_holder_fail_the_job_with_that_cause():
    class ReversingTrainer(MemberTrainer):
        def compute_update(self, broadcast, base_version):
            update = super().compute_update(broadcast, base_version)
            update.gradients *= -1
            return update

    def create_trainer(plan, rows):
        trainer_class = MemberTrainer if plan.member_index else ReversingTrainer
        return trainer_class(plan, rows, 1, noise_seed=0)

    consortium, settings = create_dominant_consortium(), TrainingSettings(rounds=4)
    with pytest.raises(TrainingError) as error:
        list(run_rounds(consortium, settings, create_trainer=create_trainer))
    assert "excluded by screening" in str(error.value)
