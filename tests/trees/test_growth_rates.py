import numpy as np

from fedauc.trees.growth_rates import RATES, compute_growth_rates


def test_rates_are_monotonic_and_stay_between_their_limits():
    row_counts = np.append(0, np.geomspace(1, 1e9, 200))
    rates = np.array([compute_growth_rates(row_count) for row_count in row_counts])
    assert (np.diff(rates, axis=0) * np.subtract(RATES[1], RATES[0]) >= 0).all()
    assert (tuple(rates[0]), tuple(rates[-1])) == RATES


def test_leaves_step_is_damped_for_every_row_count():
    for row_count in np.geomspace(1, 1e9, 50):
        rates = compute_growth_rates(row_count)
        assert rates.learning_rate < rates.joint_rate < 1
