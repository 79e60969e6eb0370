"""While members are lowered, hostile noise in one sum looks like their missing rows."""

import numpy as np
import pytest

from fedauc.algorithms.scores import GRID
from fedauc.trees.columns import list_plain_inputs
from fedauc.trees.grower import apply_sums, plan_round, start_growth
from fedauc.trees.missing_rows import StepMeans
from fedauc.trees.rows import ScoredRows
from fedauc.trees.state import decode_state
from fedauc.trees.sums import compute_mean_vector

ROW_COUNTS = 40_000, 40_000


def count_blocked_columns(noise_share):
    generator = np.random.default_rng(0)
    class_rows = list(generator.standard_normal((2, 4000, 20), np.float32))
    growth = start_growth(list_plain_inputs(20), class_rows, seed=0)
    step_rows = [ScoredRows(rows, np.zeros(4000, np.float32), True) for rows in class_rows]
    for rows in step_rows:
        rows.apply_increment(growth.increment)
    request = plan_round(growth.state, np.full((2, len(GRID)), 1 / len(GRID)), ROW_COUNTS)
    step_means = np.array(
        [compute_mean_vector(request, rows, i, generator) for i, rows in enumerate(step_rows)]
    )
    means = step_means * generator.normal(1, noise_share, step_means.shape)
    step = StepMeans(step_means, 0.9, np.full(2, 0.3))
    growth = apply_sums(growth.state, request, step_rows, means, ROW_COUNTS, (0, 0), step)
    return decode_state(growth.state).is_biased.sum()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the test expects only privacy noise")
def test_noise_in_all_cells_blocks_no_feature():
    if count_blocked_columns(0):
        pytest.fail("a sum without noise blocks a column")
    assert count_blocked_columns(0.3) == 0
