"""The validator's choice of a job's final weights, with a model whose weights are its scores."""

import numpy as np
import pytest

from fedauc.training.validation import Validator, ValidatorState

ROW_COUNT = 100  # Of each class.


class ScoreLookup:
    def compute_scores(self, weights, rows):
        return weights[rows]


@pytest.mark.parametrize(
    ("rank_changes", "expected_version"),
    [
        ([-10], 1),  # Within the fixed tolerance.
        ([-25], 0),
        ([-40, -40], 0),  # No row gains, although the loss is under 1.5 standard errors.
        ([-40] * 6 + [40] * 4, 1),  # The same loss, among changes in both directions.
    ],
)
def test_loss_is_tolerated_only_if_it_is_small_or_may_be_chance(rank_changes, expected_version):
    weights = np.float32([*[ROW_COUNT / 2] * ROW_COUNT, *range(ROW_COUNT)])
    rows = np.split(np.arange(2 * ROW_COUNT), 2)
    validator = Validator(ScoreLookup(), rows, weights.copy(), ValidatorState())
    weights[: len(rank_changes)] += rank_changes
    assert validator.validate_step(1, weights, has_slow_members=False)
    assert validator.state.selected_version == expected_version
