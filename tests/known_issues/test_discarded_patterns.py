"""See journal/decisions/recall-guard.md."""

import numpy as np
import pytest

from fedauc.training.contract.settings import TrainingSettings
from testing.coarse_patterns import create_consortium
from testing.in_process import run_rounds


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it lowers the validation AUC")
def test_job_publishes_a_pattern_that_all_members_hold_and_the_reference_lacks():
    for seed in range(2):
        consortium = create_consortium(np.random.default_rng(seed))
        *_, trained, published = run_rounds(consortium, TrainingSettings())
        assert published.metrics.auc > trained.metrics.auc - 0.005
