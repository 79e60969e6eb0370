"""Metrics assume independent rows with final labels."""

import numpy as np
import pytest

from fedauc.algorithms.comparison import estimate_auc
from fedauc.algorithms.metrics import compute_metrics


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="rows count as independent")
def test_interval_covers_the_auc_with_five_fraud_rows_per_card():
    generator, covered_count = np.random.default_rng(0), 0
    for _ in range(300):
        positive = generator.normal(generator.normal(2, 0.8, 100).repeat(5), 0.6)
        estimate = estimate_auc(positive, generator.normal(size=5000))
        covered_count += estimate.low <= 0.92135 <= estimate.high  # Phi(2 / sqrt(2)).
    assert covered_count >= 275


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="unreported fraud is legitimate")
def test_threshold_has_its_rate_with_unreported_fraud():
    generator = np.random.default_rng(0)
    fraud, legitimate = generator.normal(3, 1, 1000), generator.normal(size=1_000_000)
    metrics = compute_metrics(fraud[400:], np.r_[legitimate, fraud[:400]])
    (threshold,) = (item for item in metrics.thresholds if item.false_positive_rate == 0.001)
    assert np.mean(legitimate > threshold.score) == pytest.approx(0.001, rel=0.1)
