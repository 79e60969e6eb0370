"""Default jobs on about 2,400 fraud rows, whose log-odds are linear in a few of many columns."""

import numpy as np
import pytest
from scipy.special import expit
from sklearn.metrics import roc_auc_score

from fedauc.data.encoding.rows import MemberRows
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.holdout.parts import LabelledRows
from testing.in_process import Consortium, run_rounds

INFORMATIVE_COLUMN_COUNT = 8


def compute_log_odds(features):
    return 0.5 * features[:, :INFORMATIVE_COLUMN_COUNT].sum(axis=1) - 4


def create_linear_consortium(
    seed, sentinel_share=0.0, sentinel_value=0.0, size=1.0, column_count=20
):
    """A sentinel row has `sentinel_value` in every column, and the mean fraud rate."""
    generator = np.random.default_rng(seed)

    def draw_rows(row_count):
        features = generator.standard_normal((row_count, column_count), np.float32)
        labels = generator.random(row_count) < expit(compute_log_odds(features))
        features[generator.random(row_count) < sentinel_share] = sentinel_value
        return LabelledRows(features, labels, generator.bit_generator.random_raw(row_count))

    row_counts = [round(size * count) for count in (27_000, 15_000, 9000, 4800, 3000, 1200)]
    members = [
        MemberRows(features[labels], features[~labels], (int(labels.sum()), int((~labels).sum())))
        for features, labels, _ in map(draw_rows, row_counts)
    ]
    return Consortium(
        members,
        *draw_rows(40_000),
        tuple(range(column_count)),
        reference=draw_rows(round(size * 10_000)),
    )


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
