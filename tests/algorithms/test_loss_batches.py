import numpy as np
import pytest

from fedauc.algorithms import noise as noise_module
from fedauc.algorithms.factory import create_model
from fedauc.algorithms.model import ModelSettings
from fedauc.algorithms.noise import LossBatch, Noise, compute_correlations
from fedauc.algorithms.scores import GRID, interpolate_table

INPUT_WIDTH = 5


@pytest.mark.parametrize("lookup_inputs", [(), ((4, 10),)])
@pytest.mark.parametrize("row_counts", [(1, 32), (500, 30), (512, 1), (700, 1100)])
def test_shared_forward_passes_give_each_batch_its_own_gradient(
    row_counts, lookup_inputs, monkeypatch
):
    monkeypatch.setattr(noise_module, "MIN_ROW_DEVIATION", 0)
    generator = np.random.default_rng(0)
    model = create_model(ModelSettings(), INPUT_WIDTH, range(3), lookup_inputs)
    weights = model.initialize_weights(0)
    batches = [
        LossBatch(
            generator.standard_normal((row_count, INPUT_WIDTH), np.float32),
            np.sin(GRID + row_count).astype(np.float32),
            *generator.random((2, row_count), np.float32),
        )
        for row_count in row_counts
    ]
    noise = Noise(compute_correlations(np.eye(INPUT_WIDTH)), np.zeros(INPUT_WIDTH, np.float32), 0)
    results = noise.sum_gradients(model, weights, batches, generator)
    for (rows, table, row_weights, limits, _), result in zip(batches, results, strict=True):
        jacobian = model.compute_jacobian(weights, rows)
        coefficients = row_weights * interpolate_table(table, jacobian.scores)
        expected = jacobian.sum_gradients(coefficients.clip(-limits, limits))
        np.testing.assert_allclose(result[0], jacobian.scores, atol=1e-5)
        np.testing.assert_allclose(result[1], expected, atol=1e-3)
