"""Each test needs one factor.

journal/decisions/regularization-factors.md has each factor's AUC gain.
"""

import numpy as np
import pytest

from fedauc.algorithms.factory import create_model
from fedauc.algorithms.hyperparameters import BASIS_NETWORK
from fedauc.algorithms.model import ModelSettings
from fedauc.algorithms.regularization import Penalty, compute_noise_deviations


def compute_slopes(weights=(0.1,) * 60, moments=(1.0,), row_count=10_000, l1_scale=1.0):
    """Return the penalty's largest slope by input, and last that of the hidden layer's weights.

    `weights` and `moments` are by input. The last of `moments` also applies to all later inputs.
    """
    model = create_model(ModelSettings(hidden_sizes=(4,)), len(weights))
    moments = np.pad(moments, (0, len(weights) - len(moments)), "edge")
    vector, curvatures = (
        np.float32([*values, default])[model.input_indexes]
        for values, default in [(weights, 0.1), (moments, 1)]
    )
    ridge = Penalty(model, BASIS_NETWORK, 1).compute_ridge(vector, curvatures, row_count, l1_scale)
    indexes = [*range(len(weights)), -1]
    return np.array([(ridge * vector)[model.input_indexes == index].max() for index in indexes])


def compute_l1_slopes(**arguments):
    return compute_slopes(**arguments) - compute_slopes(**arguments, l1_scale=0)


def test_every_term_is_stronger_with_fewer_fraud_rows():
    few, many = (
        np.hstack(
            [
                compute_l1_slopes(row_count=row_count),
                compute_slopes(row_count=row_count, l1_scale=0),
                compute_noise_deviations(row_count, 0.08),
            ]
        )
        for row_count in (3000, 30_000)
    )
    assert (few > 1.5 * many).all()


def test_input_noise_leaves_the_signal_of_a_tiny_class():
    continuous, indicator, _ = compute_noise_deviations(32, 0.5)
    assert continuous < 0.5 and indicator < 0.2


def test_weak_signal_gets_more_noise_unless_the_rows_are_many():
    few, many = (
        compute_noise_deviations(row_count, 0.2)[0] / compute_noise_deviations(row_count, 0)[0]
        for row_count in (5000, 200_000)
    )
    assert many < 1.1 < 2 < few < 5


def test_l1_penalty_spares_large_weights_and_lets_zero_weights_grow():
    tiny, small, large = (compute_l1_slopes(weights=[value] * 60)[0] for value in (1e-4, 0.1, 3))
    assert tiny < small / 20 and large < small / 4


def test_rare_input_has_a_smaller_positive_l1_penalty():
    constant, rare, common = compute_l1_slopes(moments=(0, 0.01, 1))[:3]
    assert common / 20 < constant < rare < common / 4


def test_l1_penalty_grows_with_the_count_of_used_inputs_within_limits():
    slopes = [compute_l1_slopes(weights=[0.1] * count)[0] for count in (5, 20, 200, 800, 1600)]
    assert slopes[0] == pytest.approx(slopes[1], rel=1e-3)
    assert 2 * slopes[1] < slopes[2] < slopes[3] == pytest.approx(slopes[4], rel=1e-3)
    with_candidates = compute_l1_slopes(weights=[0.1] * 200 + [0] * 200)[0]
    assert with_candidates == pytest.approx(slopes[2], rel=1e-3)


def test_input_with_relatively_small_weights_has_a_larger_l1_penalty():
    assert compute_l1_slopes(weights=[0.1] + [1.0] * 59)[0] > 2 * compute_l1_slopes()[0]


def test_large_weights_of_a_constant_input_do_not_raise_other_penalties():
    normal, inflated = (
        compute_l1_slopes(weights=[value] + [0.1] * 59, moments=(0, 1))[1] for value in (0.1, 30)
    )
    assert inflated == pytest.approx(normal, rel=1e-3)


def test_excessive_weights_of_one_input_raise_only_its_own_penalty():
    normal, large, excessive = (
        compute_l1_slopes(weights=[value] + [0.1] * 59) for value in (0.1, 10, 40)
    )
    assert excessive[0] > 10 * max(normal[0], large[0])
    assert excessive[1] == pytest.approx(large[1], rel=1e-3)
