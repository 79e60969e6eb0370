"""Default jobs on about 2,400 fraud rows, whose log-odds are linear in a few of many columns."""

import pytest
from sklearn.metrics import roc_auc_score

from fedauc.training.contract.settings import TrainingSettings
from testing.in_process import run_rounds
from tests.training.linear_consortium import compute_log_odds, create_linear_consortium


@pytest.mark.parametrize("seed", range(3))
def test_default_job_ends_near_the_auc_of_the_true_log_odds(seed):
    consortium = create_linear_consortium(seed)
    *_, last = run_rounds(consortium, TrainingSettings(seed=seed), evaluation_interval=1000)
    log_odds = compute_log_odds(consortium.holdout_features)
    assert last.metrics.auc > roc_auc_score(consortium.holdout_labels, log_odds) - 0.008


@pytest.mark.parametrize("seed", range(3))
def test_job_with_40_reference_fraud_rows_ends_near_its_best_version(seed):
    consortium = create_linear_consortium(seed, size=0.1, column_count=40)
    results = run_rounds(consortium, TrainingSettings(seed=seed))
    aucs = [result.metrics.auc for result in results]
    assert aucs[-1] > max(aucs) - 0.005


@pytest.mark.parametrize(("seed", "share", "value"), [(0, 0.06, -2), (1, 0.03, 2), (2, 0.15, -2.5)])
def test_no_version_ranks_equal_rows_of_average_risk_first(seed, share, value):
    results = run_rounds(create_linear_consortium(seed, share, value), TrainingSettings(seed=seed))
    assert min(result.metrics.recall_at_1_percent for result in results) > 0.01
