import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from sklearn.metrics import average_precision_score, roc_auc_score, roc_curve

from fedauc.algorithms.metrics import compute_metrics


@settings(derandomize=True, deadline=None, max_examples=40)
@given(
    seed=st.integers(0, 2**32),
    positive_count=st.integers(1, 300),
    negative_count=st.sampled_from([1, 7, 1000, 3333]),
    resolution=st.sampled_from([0, 1, 8, 1e6]),  # Lower values give more ties; 0 ties everything.
)
def test_metrics_match_scikit_learn(seed, positive_count, negative_count, resolution):
    labels = np.arange(positive_count + negative_count) < positive_count
    scores = np.random.default_rng(seed).normal(2 * labels)
    scores = np.round(scores * resolution).astype(np.float32)
    metrics = compute_metrics(scores[labels], scores[~labels])

    assert metrics.auc == pytest.approx(roc_auc_score(labels, scores), abs=1e-12)
    assert metrics.average_precision == pytest.approx(average_precision_score(labels, scores))
    # scikit-learn rescales the partial area so that a random ranking gives 0.5.
    standardized = 0.5 * (1 + (metrics.partial_auc - 0.005) / 0.995)
    assert standardized == pytest.approx(roc_auc_score(labels, scores, max_fpr=0.01))
    rates, recalls, _ = roc_curve(labels, scores, drop_intermediate=False)
    assert metrics.recall_at_0_1_percent == pytest.approx(recalls[rates <= 0.001].max())
    assert metrics.recall_at_1_percent == pytest.approx(recalls[rates <= 0.01].max())
    assert sum(metrics.positive_histogram) == positive_count
    assert sum(metrics.negative_histogram) == negative_count
