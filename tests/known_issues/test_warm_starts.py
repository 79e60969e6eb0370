"""What one warm start loses, or fails to learn."""

import numpy as np
import pytest

from fedauc.training.leader.validation import Validator
from tests.training.holder_jobs import train_weights
from tests.training.rare_pattern import compute_pattern_recall, create_consortia
from tests.training.score_lookup import ROW_COUNT, ScoreLookup


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="one warm start learns it only in part"
)
def test_warm_start_learns_a_rare_new_pattern_as_well_as_a_cold_start():
    consortium, other_members = create_consortia(30)
    cold, warm = train_weights(consortium), train_weights(consortium, train_weights(other_members))
    assert compute_pattern_recall(warm) > 0.9 * compute_pattern_recall(cold)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each job has the whole tolerance")
def test_selection_limits_the_total_loss_of_ten_warm_starts():
    """Each job's step loses 0.001 validation AUC, as in the month data's chain."""
    weights = np.float32([*[ROW_COUNT / 2] * ROW_COUNT, *range(ROW_COUNT)])
    rows, aucs = np.split(np.arange(2 * ROW_COUNT), 2), []
    for job_index in range(11):
        validator = Validator(ScoreLookup(), rows, weights, None)
        aucs.append(validator.get_auc())
        stepped = weights - np.float32(10) * (np.arange(len(weights)) == job_index)
        if validator.validate_step(stepped):
            validator.select_version(1)
        weights = np.frombuffer(validator.get_selected_weights(), np.float32)
    assert aucs[-1] > aucs[0] - 0.002


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the loss is within sampling error")
def test_slow_decline_with_few_validation_rows_selects_the_parent():
    """In each of four steps, three fraud rows lose ranks and two gain as many."""
    weights = np.float32([*[ROW_COUNT / 2] * ROW_COUNT, *range(ROW_COUNT)])
    rows = np.split(np.arange(2 * ROW_COUNT), 2)
    validator = Validator(ScoreLookup(), rows, weights, None)
    parent_auc = validator.get_auc()
    for version in range(1, 5):
        weights = weights.copy()
        weights[5 * version : 5 * version + 5] += [-20, -20, -20, 20, 20]
        if validator.validate_step(weights):
            validator.select_version(version)
    selected = np.frombuffer(validator.get_selected_weights(), np.float32)
    assert Validator(ScoreLookup(), rows, selected, None).get_auc() > parent_auc - 0.002
