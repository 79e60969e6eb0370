"""See journal/decisions/overfitting.md."""

import pytest

from fedauc.training.contract.settings import TrainingSettings
from testing.in_process import run_rounds
from tests.training.holder_jobs import SETTINGS
from tests.training.linear_consortium import create_linear_consortium


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="so few validation rows can miss it")
def test_job_with_120_fraud_rows_ends_near_its_best_version():
    for seed in range(8):
        consortium = create_linear_consortium(seed, size=0.05, column_count=40)
        settings = TrainingSettings(model=SETTINGS.model, boosting_rounds=0, seed=seed)
        aucs = [item.metrics.auc for item in run_rounds(consortium, settings)]
        assert aucs[-1] > max(aucs) - 0.005
