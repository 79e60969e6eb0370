import numpy as np
import pytest

from fedauc.algorithms.scores import GRID, compute_histograms
from fedauc.screening.scores import limit_histograms

MEANS = np.array([[2], [-2]])


def draw_scores(seed, count):
    return MEANS + np.random.default_rng(seed).standard_normal((2, count))


def create_histograms(scores):
    count = scores.shape[1]
    return compute_histograms(
        scores.ravel(), np.full(2 * count, 1 / count), np.arange(2).repeat(count)
    )


@pytest.mark.parametrize("reference_count", [30, 4000])
def test_honest_histograms_are_almost_unchanged(reference_count):
    histograms = create_histograms(draw_scores(0, 50_000))
    limited = limit_histograms(histograms, tuple(draw_scores(1, reference_count)))
    assert np.abs(limited - histograms).sum(axis=1).max() < 2 / reference_count


def test_wrong_reference_labels_do_not_move_the_mean():
    histograms, reference = create_histograms(draw_scores(0, 50_000)), draw_scores(1, 4000)
    reference[0, :200] = reference[1, :200]
    assert limit_histograms(histograms, tuple(reference)) @ GRID == pytest.approx([2, -2], abs=0.02)


@pytest.mark.parametrize("shift", [-30, -3, -1, 1, 3, 30])
def test_a_third_of_the_scores_cannot_move_the_mean_far(shift):
    scores = draw_scores(0, 6000)
    scores[:, :2000] += shift
    limited = limit_histograms(create_histograms(scores), tuple(draw_scores(1, 4000)))
    assert limited.min() >= 0
    assert limited.sum(axis=1) == pytest.approx(1)
    assert limited @ GRID == pytest.approx([2, -2], abs=0.25)
