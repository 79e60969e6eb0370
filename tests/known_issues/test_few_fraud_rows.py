"""See journal/decisions/overfitting.md."""

import pytest

from fedauc.training.contract.settings import TrainingSettings
from testing.in_process import run_rounds
from tests.training.linear_consortium import create_linear_consortium


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="ten validation rows can miss it")
def test_job_with_240_fraud_rows_ends_near_its_best_version():
    """Of seeds 0 to 14, these two have lost over 0.005."""
    for seed in 14, 13:
        consortium = create_linear_consortium(seed, size=0.1, column_count=40)
        aucs = [item.metrics.auc for item in run_rounds(consortium, TrainingSettings(seed=seed))]
        assert aucs[-1] > max(aucs) - 0.005
