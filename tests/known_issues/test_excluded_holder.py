"""The error of a job whose dominant holder the norm screen excludes."""

import pytest

from fedauc.training.interface import TrainingError
from fedauc.training.local import MemberTrainer
from fedauc.training.settings import TrainingSettings
from testing.in_process import run_rounds
from tests.screening.test_dominant_holder import create_dominant_consortium


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it names only min_sum_rows")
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
