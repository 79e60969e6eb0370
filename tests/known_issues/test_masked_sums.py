"""What masking still reveals, and what it still hides from screening."""

from dataclasses import asdict
from functools import partial

import pytest

from fedauc.masking.plan import MIN_GROUP_ROWS_WITHOUT_SCREENER
from fedauc.training.contract.payload import LocalUpdate
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.local import MemberTrainer
from testing.in_process import run_rounds
from tests.training.support import PERCEPTRON, create_consortium

expect_failure = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


def run_two_replica_job(spike, **settings):
    """Member 0 of 12 adds `spike` to one integer of its fraud gradient in every round."""

    class SpikedUpdate(LocalUpdate):
        def encode_gradients(self, codec, rounding_seed):
            values = super().encode_gradients(codec, rounding_seed)
            values[0, 0] += spike
            return values

    class Member(MemberTrainer):
        def compute_update(self, broadcast, base_version):
            update = super().compute_update(broadcast, base_version)
            return SpikedUpdate(**asdict(update))

    def create_trainer(plan, rows):
        return (MemberTrainer if plan.member_index else Member)(plan, rows, 1, noise_seed=0)

    return list(
        run_rounds(
            create_consortium([(60, 600)] * 12),
            TrainingSettings(model=PERCEPTRON, rounds=12, **settings),
            create_trainer=create_trainer,
            two_replica_versions=range(12),
        )
    )


@expect_failure(reason="two groups and no reference give screening nothing to compare")
def test_lasting_spike_stays_out_of_the_sums_with_two_replicas_and_no_reference():
    results = run_two_replica_job(2**13, reference_fraction=0)
    assert max(item.trace.opened.aggregate.coefficients[0, 0] for item in results[5:]) < 0.01


@expect_failure(reason="a liar makes its whole group suspects, whose products the helper then sees")
def test_liar_does_not_put_honest_members_into_small_groups_with_two_replicas():
    for result in run_two_replica_job(2**19):
        plan = result.trace.plan
        assert (
            plan.compute_group_totals(plan.row_counts)[1:, 0].min()
            >= MIN_GROUP_ROWS_WITHOUT_SCREENER
        )
