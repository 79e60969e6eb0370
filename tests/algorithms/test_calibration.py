import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedauc.algorithms.metrics import compute_metrics

score_lists = st.lists(st.floats(-(2.0**100), 2.0**100, width=32), min_size=1, max_size=30)


def draw_scores(generator, positive_count, negative_count):
    """A tenth of the fraud is indistinguishable, so the log odds are not linear in the score."""
    positive = generator.normal(3.0 * (generator.random(positive_count) > 0.1))
    return positive.astype(np.float32), generator.standard_normal(negative_count, np.float32)


def test_probabilities_and_thresholds_hold_on_traffic_with_another_fraud_rate():
    generator = np.random.default_rng(0)
    metrics = compute_metrics(*draw_scores(generator, 5000, 100_000))
    positive, negative = draw_scores(generator, 10_000, 1_990_000)
    probabilities = metrics.calibration.compute_probabilities(np.r_[positive, negative], 0.005)
    bins = np.digitize(probabilities, [0.001, 0.01, 0.1, 0.5])
    expected_counts = np.bincount(bins, probabilities)
    assert np.bincount(bins[: len(positive)]) == pytest.approx(expected_counts, rel=0.2)

    assert metrics.thresholds[0].false_positive_rate == 0.0001
    threshold = metrics.thresholds[3]
    assert np.mean(negative > threshold.score) == pytest.approx(0.001, rel=0.25)
    assert threshold.recall == metrics.recall_at_0_1_percent


@given(score_lists, score_lists, st.sampled_from([1, 100]))
def test_any_scores_give_monotonic_probabilities_and_valid_thresholds(positive, negative, copies):
    positive, negative = (np.tile(np.float32(scores), copies) for scores in (positive, negative))
    metrics = compute_metrics(positive, negative)
    scores = np.sort(np.r_[positive, negative])
    probabilities = metrics.calibration.compute_probabilities(scores, 0.001)
    assert np.all(np.diff(probabilities, prepend=0, append=1) >= 0)
    for threshold in metrics.thresholds:
        assert np.mean(negative > threshold.score) <= threshold.false_positive_rate
        assert np.mean(positive > threshold.score) == threshold.recall
