import numpy as np
import pytest

from fedauc.algorithms.curvature import Curvature
from fedauc.algorithms.factory import create_model
from fedauc.algorithms.model import ModelSettings
from fedauc.algorithms.score_shift import find_shift_direction, remove_shift


@pytest.mark.parametrize("hidden_sizes", [None, (), (8, 8)])
def test_shift_direction_adds_one_to_every_score(hidden_sizes):
    model = create_model(ModelSettings(hidden_sizes=hidden_sizes), 5, (0, 1))
    weights = model.initialize_weights(0)
    rows = np.random.default_rng(0).standard_normal((100, 5), np.float32)
    jacobian = model.compute_jacobian(weights, rows)
    direction = find_shift_direction(jacobian)
    assert model.compute_scores(weights + direction, rows) - jacobian.scores == pytest.approx(
        1, 1e-5
    )

    ones = np.ones(len(rows), np.float32)
    curvature = Curvature(model.matrix_shapes, [jacobian], ones)
    assert np.abs(remove_shift(jacobian.sum_gradients(ones), direction, curvature)).max() < 1e-3
