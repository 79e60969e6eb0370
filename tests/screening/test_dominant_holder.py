"""A member that holds so many of the fraud rows that no sum can be opened without it."""

from contextlib import suppress

import numpy as np
import pytest

from fedauc.data.encoding.rows import MemberRows
from fedauc.training.contract.interface import TrainingError
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.member.local import MemberTrainer
from testing.in_process import Consortium, run_rounds


def create_dominant_consortium(dominant_fraud_count=3000):
    """70% of the first member's fraud rows have a pattern that the held-out table lacks."""
    generator = np.random.default_rng(2)

    def draw_classes(fraud_count, legitimate_count):
        fraud_rows = generator.normal([0.9, -0.6, 0.4, 0.2, 0, 0], 1, (fraud_count, 6))
        return np.float32(fraud_rows), np.float32(generator.normal(0, 1, (legitimate_count, 6)))

    row_counts = [(dominant_fraud_count, 10_000)] + [(20, 3000)] * 8
    members = [MemberRows(*draw_classes(*counts), counts) for counts in row_counts]
    members[0].positive[: round(0.7 * dominant_fraud_count)] += [-1.5, 1, 0, 0, 0, 2.5]
    features, labels = np.vstack(draw_classes(2000, 20_000)), np.arange(22_000) < 2000
    return Consortium(members, features, labels, continuous_inputs=tuple(range(6)))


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
