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


@pytest.mark.parametrize(("rank_loss", "expected_version"), [(40, 0), (5, 2)])
def test_rejection_selects_the_fallback_only_after_a_decline(rank_loss, expected_version):
    weights = np.float32([*[ROW_COUNT / 2] * ROW_COUNT, *range(ROW_COUNT)])
    rows = np.split(np.arange(2 * ROW_COUNT), 2)
    state = ValidatorState(fallback_weights=weights.tobytes())
    validator, versions = Validator(ScoreLookup(), rows, weights, state), [weights]
    for version, loss in enumerate([10, rank_loss], 1):
        versions.append(versions[-1].copy())
        versions[-1][version] -= loss
        assert validator.validate_step(version, versions[-1], has_slow_members=False)
    assert not validator.validate_step(3, weights * (weights != 50), has_slow_members=False)
    assert state.selected_version == expected_version
    assert validator.get_selected_weights() == versions[expected_version].tobytes()
