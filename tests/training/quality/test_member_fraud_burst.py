"""A clipped sum must teach a burst of equal fraud rows that the reference lacks."""

import pytest

from fedauc.training.contract.settings import TrainingSettings
from testing.in_process import run_rounds
from tests.training.burst_jobs import (
    CONTINUOUS_INPUTS,
    DENSE_BURST_ROW,
    MAX_CLIPPING_LOSS,
    MEMBER_COUNT,
    ROW_COUNTS,
    create_consortium,
)


def measure_auc(consortium, **options):
    *_, last = run_rounds(consortium, TrainingSettings(**options), evaluation_interval=1000)
    return last.metrics.auc


def measure_clipping_loss(
    member_count=MEMBER_COUNT, row_counts=ROW_COUNTS, continuous_inputs=CONTINUOUS_INPUTS
):
    consortium = create_consortium(member_count, row_counts, continuous_inputs)
    return measure_auc(consortium, sum_noise=0) - measure_auc(consortium, sum_noise=1)


def test_clipping_costs_little_auc_with_a_burst_that_the_reference_lacks():
    assert measure_clipping_loss() < MAX_CLIPPING_LOSS


def test_clipping_costs_little_auc_with_a_burst_without_continuous_inputs():
    assert measure_clipping_loss(continuous_inputs=()) < MAX_CLIPPING_LOSS


def test_clipping_costs_little_auc_with_a_burst_that_many_small_members_share():
    assert measure_clipping_loss(member_count=30, row_counts=(50, 1000)) < MAX_CLIPPING_LOSS


@pytest.mark.parametrize("seed", [0, 1])
def test_rules_do_not_undo_a_burst_that_many_small_members_share(seed):
    consortium = create_consortium(30, (50, 1000), CONTINUOUS_INPUTS, DENSE_BURST_ROW, seed)
    assert measure_auc(consortium) > measure_auc(consortium, boosting_rounds=0) - MAX_CLIPPING_LOSS
