import numpy as np
import pytest

from fedauc.algorithms.factory import create_model
from fedauc.algorithms.lookup import LOOKUP_SCALE
from fedauc.algorithms.model import ModelSettings
from fedauc.algorithms.noise import Correlations, Noise
from fedauc.algorithms.scores import GRID
from fedauc.training.contract.broadcast import Broadcast
from fedauc.training.member.local import compute_class_gradient


def test_single_fraud_rows_lookup_gradient_is_one_unbiased_bit():
    model = create_model(ModelSettings(hidden_sizes=(2,)), 2, lookup_inputs=[(1, 64)])
    noise = Noise(Correlations(np.empty(0, np.uint16), np.empty((0, 0))), np.zeros(2, "f4"), 0.2)
    tables = np.full((2, len(GRID)), 0.3, np.float32)
    broadcast = Broadcast(0, (1, 1), noise, tables, model.initialize_weights(0))
    row, generator = np.zeros((1, 2), np.float32), np.random.default_rng(0)
    gradients = [compute_class_gradient(model, broadcast, 0, row, 8, generator) for _ in range(999)]
    values = np.array([gradient[-64:] for _, gradient in gradients]) / -LOOKUP_SCALE
    assert set(values[:, 0]) == {0, 1} and not values[:, 1:].any()
    assert values[:, 0].mean() == pytest.approx(0.3, abs=0.05)
