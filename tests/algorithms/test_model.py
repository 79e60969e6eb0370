import numpy as np
import pytest

from fedauc.algorithms.factory import create_model
from fedauc.algorithms.model import MAX_PARAMETER_COUNT, ModelError, ModelSettings
from fedauc.data.features.spec import (
    MAX_INPUT_WIDTH,
)
from fedauc.protocol.member_messages import MAX_UPDATE_BYTES


def test_a_model_above_the_parameter_limit_is_refused():
    with pytest.raises(ModelError, match="has 279,041 parameters; the limit is 262,144"):
        create_model(ModelSettings(hidden_sizes=(512, 512)), input_width=30)


def test_a_model_is_refused_before_any_array_of_its_size_is_allocated():
    with pytest.raises(ModelError, match="the limit is 262,144"):  # The array would need 512 PiB.
        create_model(ModelSettings(hidden_sizes=(2**28, 2**28)), input_width=30)


def test_the_largest_gradients_use_at_most_half_of_a_message():
    class_count, bytes_per_value = 2, 2
    assert class_count * bytes_per_value * MAX_PARAMETER_COUNT <= MAX_UPDATE_BYTES / 2


@pytest.mark.parametrize("hidden_sizes", [None, (), (6, 5)])
def test_jacobian_products_match_finite_differences(hidden_sizes):
    settings = ModelSettings(unit_count=5, head_size=3, hidden_sizes=hidden_sizes)
    model, generator = create_model(settings, 4, (0, 2)), np.random.default_rng(0)
    weights, rows = model.initialize_weights(0), generator.standard_normal((7, 4), np.float32)
    weights += 0.1  # Biases of 0 would put some ReLU inputs exactly on the kink.

    def compute_jacobian(vector):
        uniform = np.random.default_rng(1).random
        return model.compute_jacobian(vector, rows, lambda *shape: 2 * uniform(shape, np.float32))

    expected = np.transpose(
        [
            (compute_jacobian(weights + step).scores - compute_jacobian(weights - step).scores)
            / 2e-3
            for step in 1e-3 * np.eye(len(weights), dtype=np.float32)
        ]
    )
    jacobian, coefficients = compute_jacobian(weights), rows[:, 0]
    assert np.allclose(jacobian.sum_gradients(coefficients), coefficients @ expected, atol=2e-3)
    assert np.allclose(jacobian.multiply_vector(weights), expected @ weights, atol=2e-3)
    scores = model.compute_jacobian(weights, rows).scores
    assert np.allclose(model.compute_scores(weights, rows), scores, atol=1e-6)


def test_default_network_fits_the_widest_table():
    model = create_model(ModelSettings(hidden_sizes=None), MAX_INPUT_WIDTH, range(MAX_INPUT_WIDTH))
    assert model.parameter_count <= MAX_PARAMETER_COUNT
