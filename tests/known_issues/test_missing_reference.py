"""See journal/decisions/no-central-rows.md."""

from dataclasses import replace

import pytest

from fedauc.training.contract.settings import TrainingSettings
from testing.in_process import run_rounds
from tests.training.holder_jobs import SETTINGS
from tests.training.linear_consortium import create_linear_consortium


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no rows validate a step")
def test_job_without_reference_rows_reaches_the_auc_of_one_with_them():
    settings = TrainingSettings(model=SETTINGS.model, rounds=24, reference_fraction=0)
    for seed in range(3):
        consortium = create_linear_consortium(seed, size=0.2, column_count=40)
        expected, actual = (
            list(run_rounds(item, settings, evaluation_interval=99))[-1].metrics.auc
            for item in (consortium, replace(consortium, reference=None))
        )
        assert actual > expected - 0.005
