import numpy as np

from fedauc.algorithms.noise import MAX_CORRELATED_COLUMNS, Noise, compute_correlations


def draw_noise(probe_rows, deviations):
    noise = Noise(
        compute_correlations(probe_rows.astype(np.float32)),
        np.full(probe_rows.shape[1], deviations, np.float32),
        0,
    )
    zeros = np.zeros((512, probe_rows.shape[1]), np.float32)
    return noise.perturb_rows(zeros, np.random.default_rng(0))


def test_noise_keeps_the_difference_of_correlated_columns_in_a_wide_table():
    rows = np.random.default_rng(0).normal(size=(512, MAX_CORRELATED_COLUMNS + 20))
    rows[:, -1] = rows[:, 3] + 0.05 * rows[:, -1]
    rows[:, 0] = rows[:, 0] > 1
    noise = draw_noise(rows, np.where(np.arange(rows.shape[1]), 0.5, 0.1))
    np.testing.assert_allclose(noise[:, [0, 3, -1]].std(axis=0), [0.1, 0.5, 0.5], rtol=0.15)
    np.testing.assert_allclose((noise[:, -1] - noise[:, 3]).std(), 0.5 * 0.05, rtol=0.15)


def test_table_without_continuous_columns_gets_independent_noise():
    np.testing.assert_allclose(draw_noise(np.ones((1, 3)), 0.1).std(axis=0), 0.1, rtol=0.15)
