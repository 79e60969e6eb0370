"""The tests of terms find effects, but neither their noisy copies nor the privacy noise."""

import numpy as np

from fedauc.algorithms.initial_terms import select_initial_terms
from fedauc.algorithms.model import ModelSettings
from fedauc.algorithms.network import BasisNetwork
from fedauc.algorithms.optimizer import LocalProblem
from fedauc.algorithms.term_tests import MIN_Z_SCORE, TermTest

ROW_COUNT, COLUMN_COUNT = 4000, 40
NETWORK = BasisNetwork(ModelSettings(unit_count=8, head_size=4), COLUMN_COUNT, range(COLUMN_COUNT))


def draw_rows(generator):
    """Column 1 is a noisy copy of column 0."""
    rows = generator.standard_normal((ROW_COUNT, COLUMN_COUNT), np.float32)
    rows[:, 1] = rows[:, 0] + 0.5 * rows[:, 1]
    return rows


def create_test(rows):
    weights = NETWORK.initialize_weights(0)
    weights[NETWORK.list_term_coordinates()] = 0
    jacobian = NETWORK.compute_jacobian(weights, rows)
    row_weights = np.full(ROW_COUNT, 1 / ROW_COUNT, np.float32)
    problem = LocalProblem(None, rows, jacobian.scores, row_weights, ROW_COUNT)
    return TermTest(NETWORK, weights, problem), jacobian


def test_effect_is_significant_but_neither_its_copy_nor_the_privacy_noise():
    generator = np.random.default_rng(0)
    test, jacobian = create_test(rows := draw_rows(generator))
    residuals = 0.5 * rows[:, 0] + generator.standard_normal(ROW_COUNT, np.float32)
    noise, noise_sample = 0.02 * generator.standard_normal((2, NETWORK.parameter_count), np.float32)
    gradient = jacobian.sum_gradients(residuals / ROW_COUNT)

    def find_significant_terms(gradient, noise_sample):
        return test.compute_z_scores(gradient, 1 / ROW_COUNT, noise_sample) >= MIN_Z_SCORE

    is_significant = find_significant_terms(gradient, 0 * noise)
    assert is_significant[:2].tolist() == [True, False]
    assert is_significant.mean() < 0.1
    is_significant = find_significant_terms(gradient + noise, noise_sample)
    assert is_significant[:2].any()
    assert is_significant.mean() < 0.1
    assert find_significant_terms(gradient + noise, 0 * noise).mean() > 0.5


def test_removed_term_is_replaced_by_its_regression():
    test, _ = create_test(draw_rows(np.random.default_rng(0)))
    weights = np.zeros(NETWORK.parameter_count, np.float32)
    source, copy = NETWORK.list_term_coordinates()[:2]
    weights[copy] = 1
    weights = test.create_removal_map(np.arange(len(NETWORK.term_inputs)) == 0)(weights)
    assert not weights[copy].any()
    np.testing.assert_allclose(weights[source], 1, atol=0.05)


def test_initial_terms_have_a_pair_without_main_effects_unless_the_limit_is_reached():
    generator = np.random.default_rng(0)
    positive, negative = draw_rows(generator), draw_rows(generator)
    positive[:, :2] += 0.5
    positive[:, 7] = np.copysign(positive[:, 7], positive[:, 20])
    for max_term_count, expected_inputs in ((100, {0, 7, 20}), (5, {0})):
        terms = select_initial_terms(NETWORK, positive, negative, max_term_count)
        assert set(NETWORK.term_inputs[terms]) == expected_inputs
