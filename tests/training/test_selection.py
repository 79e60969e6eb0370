"""The validator's choice of a job's final weights, with a model whose weights are its scores."""

import msgspec
import numpy as np
import pytest

from fedauc.training.leader.validation import Validator, ValidatorState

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
    assert validator.validate_step(1, weights, prefers_newest=False)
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
        assert validator.validate_step(version, versions[-1], prefers_newest=False)
    assert not validator.validate_step(3, weights * (weights != 50), prefers_newest=False)
    assert state.selected_version == expected_version
    assert validator.get_selected_weights() == versions[expected_version].tobytes()


def create_scores(alerted_count, other_rank=0.9):
    """Return 1,000 fraud scores, `alerted_count` of them above all 10,000 legitimate scores."""
    fraud_scores = np.where(np.arange(1000) < alerted_count, 10_000, 9850)
    fraud_scores[500:] = other_rank * 10_000
    return np.float32([*fraud_scores, *range(10_000)])


def create_recall_validator(weights, state):
    """The validation rows alone are too few to show a loss of recall."""
    class_rows = np.split(np.arange(11_000), [1000])
    step_rows = [rows[rows % 50 > 0] for rows in class_rows]
    return Validator(ScoreLookup(), [rows[::50] for rows in class_rows], weights, state, step_rows)


@pytest.mark.parametrize(("alerted_count", "is_accepted"), [(0, False), (200, False), (300, True)])
def test_step_that_halves_the_recall_is_rejected(alerted_count, is_accepted):
    validator = create_recall_validator(create_scores(500), ValidatorState())
    assert validator.validate_step(1, create_scores(alerted_count, 0.91), False) == is_accepted


@pytest.mark.parametrize(("last_rank", "expected_version"), [(0.904, 2), (0.98, 5)])
def test_slow_loss_of_recall_is_selected_only_with_a_clear_gain_of_auc(last_rank, expected_version):
    """Each version has a new leader. All but the last have nearly the same AUC."""
    versions = [create_scores(500 - 40 * index, 0.9 + 0.001 * index) for index in range(5)]
    versions.append(create_scores(300, last_rank))
    state = ValidatorState()
    for version in range(1, 6):
        state = msgspec.msgpack.decode(msgspec.msgpack.encode(state), type=ValidatorState)
        validator = create_recall_validator(versions[version - 1], state)
        assert validator.validate_step(version, versions[version], prefers_newest=False)
    assert state.selected_version == expected_version
    assert validator.get_selected_weights() == versions[expected_version].tobytes()
