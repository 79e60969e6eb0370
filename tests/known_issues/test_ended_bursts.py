"""A job cannot distinguish a burst that has ended from one that only the reference lacks."""

import numpy as np
import pytest

from fedauc.training.contract.settings import TrainingSettings
from testing.in_process import run_rounds
from tests.training import burst_jobs


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the members' rows lose more AUC")
def test_job_keeps_its_rules_after_a_shared_burst_has_ended():
    arguments = 30, (50, 1000), burst_jobs.CONTINUOUS_INPUTS, burst_jobs.DENSE_BURST_ROW
    consortium = burst_jobs.create_consortium(*arguments)
    holdout = burst_jobs.draw_labelled_rows(np.random.default_rng(99), burst_share=0)
    consortium.holdout_features, consortium.holdout_labels, consortium.holdout_hashes = holdout
    *_, previous, last = run_rounds(consortium, TrainingSettings())
    if not previous.snapshot.rule_count:
        pytest.fail("the boosting stage has no rules")
    assert last.metrics.auc > previous.metrics.auc - 0.01
