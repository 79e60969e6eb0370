"""See journal/decisions/overfitting.md."""

import pytest

from fedauc.training.contract.settings import TrainingSettings
from testing.in_process import run_rounds
from tests.training.linear_consortium import create_linear_consortium


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="ten validation rows can miss it")
def test_job_with_240_fraud_rows_ends_near_its_best_version():
    """Of seeds 0 to 14, this one and the next lose over 0.005."""
    consortium = create_linear_consortium(13, size=0.1, column_count=40)
    aucs = [result.metrics.auc for result in run_rounds(consortium, TrainingSettings(seed=13))]
    assert aucs[-1] > max(aucs) - 0.005
