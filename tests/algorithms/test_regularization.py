import numpy as np
import pytest

from fedauc.algorithms.descent import Descent, DescentState
from fedauc.algorithms.perceptron import MultilayerPerceptron
from fedauc.algorithms.regularization import (
    MAX_L1_GAIN,
    MIN_L1_GAIN,
    Penalties,
    compute_strengths,
    update_l1_gain,
)

MODEL = MultilayerPerceptron(20, (16, 16))
STRENGTHS = compute_strengths(10_000, 0.1, 20, 1, 1)
ROUND_COUNT = 100


def run_descent(target_nonzero_count):
    """Return the L1 gain and the nonzero input weight count after each step on random gradients."""
    generator = np.random.default_rng(0)
    weights = MODEL.initialize_weights(0).tobytes()
    descent = Descent(MODEL, ROUND_COUNT, weights, DescentState(0.15, weights))
    strengths = STRENGTHS._replace(target_nonzero_count=target_nonzero_count)
    gains, nonzero_counts = [], []
    for round_index in range(ROUND_COUNT):
        gradient = generator.standard_normal(MODEL.parameter_count, np.float32)
        descent.apply_gradient(gradient, round_index, strengths)
        gains.append(descent.finish_round().l1_gain)
        nonzero_counts.append(np.count_nonzero(descent.iterate[: 20 * 16]))
    return gains, nonzero_counts


def test_gain_moves_the_nonzero_count_towards_its_target():
    sparse_gains, sparse_counts = run_descent(target_nonzero_count=10)
    dense_gains, dense_counts = run_descent(target_nonzero_count=1000)
    assert dense_gains[70] < 1 < sparse_gains[70]
    assert 2 * sparse_counts[70] < dense_counts[70]


def test_gain_is_constant_while_the_rate_decays():
    gains, _ = run_descent(target_nonzero_count=1000)
    assert gains[70] != gains[71]
    assert len(set(gains[75:])) == 1


@pytest.mark.parametrize(
    ("nonzero_count", "expected_gain"),
    [(0, MIN_L1_GAIN), (500, 0.5**0.6), (1000, 1), (4000, 4**0.15), (2_000_000, MAX_L1_GAIN)],
)
def test_gain_converges_within_its_limits(nonzero_count, expected_gain):
    gain = 1.1
    for _ in range(200):
        gain = update_l1_gain(gain, nonzero_count, 1000)
    assert gain == pytest.approx(expected_gain)


@pytest.mark.parametrize(
    ("parameter_shapes", "expected_count"),
    [({"scale": (3,), "input": (3, 4), "bias": (4,), "output": (4, 1)}, 12), ({"bias": (4,)}, 0)],
)
def test_only_the_first_matrix_counts_as_input_weights(parameter_shapes, expected_count):
    weights = np.ones(sum(map(np.prod, parameter_shapes.values())), np.float32)
    assert Penalties(parameter_shapes).count_nonzero_input_weights(weights) == expected_count
