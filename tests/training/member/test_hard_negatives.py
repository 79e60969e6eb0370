import numpy as np
import pytest

from fedauc.algorithms.factory import create_model
from fedauc.algorithms.model import ModelSettings
from fedauc.algorithms.objectives import compute_coefficients, has_tail_loss
from fedauc.algorithms.sampling import select_window
from fedauc.algorithms.scores import GRID, interpolate_table
from fedauc.training.contract.broadcast import decode_broadcast
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.member.hard_negatives import HardNegativeSampler
from tests.training.support import INPUT_WIDTH, Job, create_consortium

ROW_COUNT, BATCH_SIZE = 4096, 256


@pytest.mark.parametrize("means", [(3, -1), (-20, -30), (0, 0), (28, 20)])
def test_members_recognize_the_tail_loss_from_the_tables(means):
    histograms = np.exp(-np.square(GRID - np.array(means)[:, None]) / 4)
    histograms /= histograms.sum(axis=1, keepdims=True)
    assert has_tail_loss("pairwise-tail", compute_coefficients("pairwise-tail", histograms).tables)
    assert not has_tail_loss("pairwise-tail", compute_coefficients("pairwise", histograms).tables)


@pytest.mark.parametrize(("weight_seed", "max_variance_ratio"), [(0, 0.05), (1, 1.1)])
def test_weighted_mean_is_unbiased_with_fresh_and_stale_scores(weight_seed, max_variance_ratio):
    generator = np.random.default_rng(0)
    rows = generator.standard_normal((ROW_COUNT, INPUT_WIDTH), np.float32)
    model = create_model(ModelSettings(), INPUT_WIDTH)

    def create_table(weights):
        threshold = np.quantile(model.compute_scores(weights, rows), 0.98)
        return np.where(threshold < GRID, 16, 0.1).astype(np.float32)

    scoring_weights, weights = model.initialize_weights(0), model.initialize_weights(weight_seed)
    broadcast = decode_broadcast(
        Job(create_consortium(), TrainingSettings()).snapshots[0].broadcast
    )._replace(weights=scoring_weights, tables=np.stack([create_table(scoring_weights)] * 2))
    sampler, table = HardNegativeSampler(rows), create_table(weights)
    weighted_means, uniform_means = [], []
    for round_index in range(160):
        window = select_window(ROW_COUNT, BATCH_SIZE, round_index)
        indexes, row_weights = sampler.extend_batch(
            model, broadcast._replace(round_index=round_index), window, generator
        )
        np.testing.assert_array_equal(indexes[:BATCH_SIZE], window)
        coefficients = interpolate_table(table, model.compute_scores(weights, rows[indexes]))
        weighted_means.append((row_weights * coefficients).mean())
        uniform_means.append(coefficients[:BATCH_SIZE].mean())
    assert np.mean(weighted_means) == pytest.approx(np.mean(uniform_means), rel=0.02)
    assert np.var(weighted_means) < max_variance_ratio * np.var(uniform_means)
