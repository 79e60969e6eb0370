"""No version depends on whether, or on how many threads, a process computes."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from fedauc.algorithms import parallel
from fedauc.algorithms.model import ModelSettings
from fedauc.algorithms.network import BasisNetwork
from fedauc.algorithms.noise import LossBatch, Noise, compute_correlations
from fedauc.algorithms.scores import GRID
from testing.boosted_jobs import create_rule_consortium, create_settings
from testing.in_process import run_rounds

LARGE_MODEL = ModelSettings(unit_count=400, head_size=40)


@pytest.mark.parametrize("model", [ModelSettings(unit_count=8), LARGE_MODEL])
def test_threads_change_no_version(monkeypatch, model):
    consortium = create_rule_consortium([(900, 7000), (600, 1500), (300, 40)])
    settings = create_settings(model=model, rounds=8, boosting_rounds=6)

    def run_job():
        return [(result.snapshot, result.metrics) for result in run_rounds(consortium, settings)]

    monkeypatch.setattr(parallel, "_executor", None)
    expected = run_job()
    with ThreadPoolExecutor(3) as executor:
        monkeypatch.setattr(parallel, "_executor", executor)
        assert run_job() == expected


@pytest.mark.parametrize("row_counts", [(1, 1), (3072, 3072), (4000, 5000)])
def test_parallel_blocks_sum_each_row_once_and_have_independent_noise(monkeypatch, row_counts):
    monkeypatch.setattr("fedauc.algorithms.noise.MIN_ROW_DEVIATION", 0)
    model = BasisNetwork(LARGE_MODEL, 8, ())
    assert model.has_parallel_blocks and model.parallel_row_count == 3072
    weights, generator = model.initialize_weights(0), np.random.default_rng(0)
    rows = [generator.standard_normal((count, 8), np.float32) for count in row_counts]
    table = np.ones(len(GRID), np.float32)
    noise = Noise(compute_correlations(np.ones((1, 8), np.float32)), np.zeros(8, np.float32), 0)
    batches = [LossBatch(item, table) for item in rows]
    results = noise.sum_gradients(model, weights, batches, generator)
    for item, (scores, gradient) in zip(rows, results, strict=True):
        jacobian = model.compute_jacobian(weights, item)
        expected = jacobian.sum_gradients(np.ones(len(item), np.float32))
        np.testing.assert_allclose(scores, jacobian.scores, atol=1e-4)
        np.testing.assert_allclose(gradient, expected, atol=1e-4 * abs(expected).max())

    noise = noise._replace(input_deviations=np.ones(8, np.float32))
    batches = [LossBatch(np.zeros_like(item), table) for item in rows]
    results = noise.sum_gradients(model, weights, batches, generator)
    scores = np.concatenate([scores for scores, _ in results])
    assert len(np.unique(scores)) > 0.99 * len(scores)
