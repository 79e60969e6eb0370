import numpy as np
import pytest

from fedauc.algorithms.curvature import MAX_BIN_STEP, sample_curvature_rows
from fedauc.algorithms.objectives import compute_coefficients
from fedauc.algorithms.scores import GRID

CLUSTER_SHARE = 0.05


@pytest.mark.parametrize("cluster_score", [-40, -8, 8, 40])
def test_cluster_outside_the_pools_scores_has_a_bounded_newton_step(cluster_score):
    """The loss is linear there, with a slope of `CLUSTER_SHARE`."""
    generator, is_fraud = np.random.default_rng(0), np.arange(20_000) < 4000
    histograms = np.exp(-((GRID - [[2], [0]]) ** 2) / 2)
    histograms /= histograms.sum(axis=1, keepdims=True)
    is_in_cluster = generator.random(len(is_fraud)) < CLUSTER_SHARE
    scores = np.float32(np.where(is_in_cluster, cluster_score, generator.normal(2 * is_fraud)))
    tables = compute_coefficients("pairwise", histograms).tables
    indexes, loss_weights, weights = sample_curvature_rows(
        scores, np.array([is_fraud, ~is_fraud]), histograms, tables, generator
    )
    assert CLUSTER_SHARE / (weights @ is_in_cluster[indexes]) < 1.5 * MAX_BIN_STEP
    assert weights @ ~is_in_cluster[indexes] == pytest.approx(loss_weights.sum(), 0.02)
