import numpy as np
import pytest

from fedauc.algorithms.metrics import compute_metrics
from fedauc.training.leader.recall_guard import estimate_recalls, has_recall_loss


def draw_scores(generator, fraud_count, legitimate_count):
    return [
        generator.normal(mean, 1, count).astype(np.float32)
        for mean, count in ((2, fraud_count), (0, legitimate_count))
    ]


def test_recalls_equal_the_recorded_metrics():
    scores = draw_scores(np.random.default_rng(0), 3000, 20_000)
    metrics = compute_metrics(*scores)
    expected = metrics.recall_at_0_1_percent, metrics.recall_at_1_percent
    assert [recall.value for recall in estimate_recalls(*scores)] == pytest.approx(expected, 0.005)


def test_tied_rows_with_the_highest_score_count_in_proportion():
    """A cell with half of the fraud and 2% of the legitimate rows belongs at the top."""
    positive, negative = (np.float32(np.arange(10_000) < count) for count in (5000, 200))
    negative[:100] += 1e-6
    assert estimate_recalls(positive, negative)[1].value == pytest.approx(0.25, abs=0.005)


@pytest.mark.parametrize("row_counts", [(16, 16), (100, 1000), (400, 10_000), (5000, 32_000)])
def test_equally_good_models_rarely_show_a_loss(row_counts):
    generator, loss_count = np.random.default_rng(0), 0
    for _ in range(100):
        scores = draw_scores(generator, *row_counts)
        earlier, later = (
            estimate_recalls(*(generator.normal(values, 0.3) for values in scores))
            for _ in range(2)
        )
        loss_count += has_recall_loss(earlier, later, 0.2)
    assert loss_count <= 1
