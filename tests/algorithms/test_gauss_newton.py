import numpy as np
import pytest
from msgspec.structs import replace
from scipy.linalg import block_diag

from fedauc.algorithms import curvature as curvature_module
from fedauc.algorithms import gauss_newton
from fedauc.algorithms.curvature import Curvature
from fedauc.algorithms.factory import create_model
from fedauc.algorithms.hyperparameters import BASIS_NETWORK, select_hyperparameters
from fedauc.algorithms.model import ModelSettings, split_blocks, split_matrices
from fedauc.algorithms.optimizer import Gradient, LocalProblem

ROW_COUNT = 600  # More than one block.


class DenseProblem:
    """A small problem, with G and K built element by element from each row's gradient."""

    def __init__(self, hidden_sizes=None, input_scales=1, lookup_inputs=()):
        settings = ModelSettings(
            unit_count=4, head_size=2, negative_head_size=2, hidden_sizes=hidden_sizes
        )
        self.model = model = create_model(settings, 3, (0, 1), lookup_inputs)
        self.hyperparameters = select_hyperparameters(model)
        generator = np.random.default_rng(0)
        rows = generator.standard_normal((ROW_COUNT, 3), np.float32) * np.float32(input_scales)
        row_weights = generator.random(ROW_COUNT, np.float32) / ROW_COUNT
        self.weights = weights = model.initialize_weights(0)
        jacobians = [model.compute_jacobian(weights, block) for block in split_blocks(rows)]
        self.curvature = Curvature(model.matrix_shapes, jacobians, row_weights)
        scores = model.compute_scores(weights, rows)
        self.problem = LocalProblem(self.curvature, rows, scores, row_weights, 5000)

        self.jacobian = np.array(
            [model.compute_gradient(weights, row[None], np.ones_like)[1] for row in rows], float
        )
        self.exact = self.jacobian.T * row_weights @ self.jacobian
        self.factors = []
        for indexes in split_matrices(np.arange(len(weights)), model.matrix_shapes):
            block = self.exact[indexes[:, :, None, None], indexes]
            left, right = np.einsum("ijkj->ik", block), np.einsum("ijil->jl", block)
            self.factors.append((left / np.trace(left), right))
        self.kronecker = block_diag(*(np.kron(*pair) for pair in self.factors))

    def draw_gradient(self, seed, scale=0.1):
        coefficients = np.random.default_rng(seed).standard_normal(ROW_COUNT)
        return (scale / ROW_COUNT * coefficients @ self.jacobian).astype(np.float32)


@pytest.mark.parametrize("hidden_sizes", [None, (5, 4)])
@pytest.mark.parametrize(
    ("iteration_count", "tolerance"), [(60, 0.005), (BASIS_NETWORK.iteration_count, 0.1)]
)
def test_steps_match_a_dense_solution(hidden_sizes, iteration_count, tolerance):
    dense = DenseProblem(hidden_sizes)
    dense.hyperparameters = replace(dense.hyperparameters, iteration_count=iteration_count)
    optimizer = gauss_newton.GaussNewton(
        dense.model, dense.hyperparameters, gauss_newton.DEFAULT_LEARNING_RATE, 1
    )
    state, step = optimizer.create_state(dense.weights, False), np.zeros_like(dense.weights)
    for seed in range(3):
        damping, ridge = optimizer.compute_diagonals(state, dense.problem)
        metric = damping * np.eye(len(ridge)) + BASIS_NETWORK.kronecker_damping * dense.kronecker
        gradient = dense.draw_gradient(seed)
        expected = np.linalg.solve(
            dense.exact + metric + np.diag(ridge),
            dense.hyperparameters.momentum * metric @ step - gradient - ridge * dense.weights,
        )
        state = optimizer.prepare_step(state, dense.problem)(Gradient(gradient, False))
        step, state = state.iterate - dense.weights, state._replace(iterate=dense.weights)
        assert np.linalg.norm(step - expected) < tolerance * np.linalg.norm(expected)


def test_damping_does_not_fall_above_the_nominal_row_count():
    dense = DenseProblem()
    optimizer = gauss_newton.GaussNewton(
        dense.model, dense.hyperparameters, gauss_newton.DEFAULT_LEARNING_RATE, 1
    )
    state = optimizer.create_state(dense.weights, False)
    few, nominal, many = (
        optimizer.compute_diagonals(state, dense.problem._replace(rare_row_count=row_count))[0]
        for row_count in (4000, 40_000, 1_200_000)
    )
    assert few > nominal == many


def test_step_on_a_value_that_the_curvature_rows_lack_does_not_grow_with_the_row_count():
    dense = DenseProblem(input_scales=(1, 1, 0), lookup_inputs=[(2, 64)])
    optimizer = gauss_newton.GaussNewton(
        dense.model, dense.hyperparameters, gauss_newton.DEFAULT_LEARNING_RATE, 1
    )
    state, gradient = optimizer.create_state(dense.weights, True), np.zeros_like(dense.weights)
    gradient[-1] = 1e-3
    nominal, many = (
        optimizer.prepare_step(state, dense.problem._replace(rare_row_count=row_count))(
            Gradient(gradient, False)
        ).iterate[-1]
        for row_count in (40_000, 1_200_000)
    )
    assert 0 < many / nominal < 2


def test_step_from_a_huge_gradient_stays_in_the_trust_region():
    dense = DenseProblem()
    optimizer = gauss_newton.GaussNewton(
        dense.model, dense.hyperparameters, gauss_newton.DEFAULT_LEARNING_RATE, 1
    )
    apply_gradient = optimizer.prepare_step(
        optimizer.create_state(dense.weights, False), dense.problem
    )
    state = apply_gradient(Gradient(dense.draw_gradient(0, scale=1e4), False))
    changes = dense.model.compute_scores(state.iterate, dense.problem.rows) - dense.problem.scores
    change = np.average(changes**2, weights=dense.problem.row_weights) ** 0.5
    assert 0.1 < change <= gauss_newton.MAX_SCORE_CHANGE


def test_discrepancy_limits_the_step_on_an_input_that_the_curvature_rows_lack():
    dense = DenseProblem(input_scales=(1, 1, 0))
    members = dense.problem.rows + np.float32([0, 0, 1])
    jacobian = dense.model.compute_jacobian(dense.weights, members)
    class_gradient = jacobian.sum_gradients(dense.problem.row_weights)
    discrepancy = np.float32(class_gradient - dense.problem.row_weights @ dense.jacobian)
    optimizer = gauss_newton.GaussNewton(
        dense.model, dense.hyperparameters, gauss_newton.DEFAULT_LEARNING_RATE, 1
    )
    apply_gradient = optimizer.prepare_step(
        optimizer.create_state(dense.weights, False), dense.problem
    )

    def measure_change(class_discrepancies):
        state = apply_gradient(Gradient(0.1 * class_gradient, False, class_discrepancies))
        return abs(dense.model.compute_scores(state.iterate, members) - jacobian.scores).mean()

    # With the members' own curvature, the Newton step changes their scores by 0.1.
    assert measure_change(np.stack([-discrepancy, discrepancy])) < 0.2 < 1 < measure_change(None)


def test_whitening_is_the_inverse_root_of_the_damped_kronecker_matrix():
    dense = DenseProblem()
    blocks = [np.kron(*pair) for pair in dense.factors]
    damped = block_diag(*(block + np.diag(block).mean() * np.eye(len(block)) for block in blocks))
    identity = np.eye(len(damped), dtype=np.float32)
    whitening = dense.curvature.kronecker.create_whitening(1.0)
    root, rotated = whitening(identity), whitening.map_to_eigenbasis(identity)
    for square in (rotated @ rotated.T, whitening.map_from_eigenbasis(rotated)):
        np.testing.assert_allclose(square, root @ root, atol=1e-4 * abs(root @ root).max())
    np.testing.assert_allclose(root @ root @ damped, identity, atol=1e-3)


def test_large_factor_keeps_its_diagonal_blocks(monkeypatch):
    monkeypatch.setattr(curvature_module, "MAX_BLOCK_SIZE", 8)
    dense = DenseProblem()  # Its input factors have the sizes 12 and 16.
    expected = block_diag(
        *(
            np.kron(left * np.kron(np.eye(2), np.ones((len(left) // 2,) * 2)), right)
            for left, right in dense.factors
        )
    )
    actual = dense.curvature.kronecker.multiply_vector(dense.weights)
    np.testing.assert_allclose(actual, expected @ dense.weights, atol=1e-5)
