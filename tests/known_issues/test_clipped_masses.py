"""An honest bank's legitimate rows can have a large mass that the step rows lack."""

import numpy as np
import pytest

from fedauc.screening.interface import MULTIPLIER_DENOMINATOR
from testing.boosted_jobs import create_rule_consortium, create_settings
from testing.boosting import draw_rule_rows
from testing.in_process import run_rounds

NETWORK_ROUND_COUNT, BOOSTING_ROUND_COUNT = 12, 20


def shift_fraud_rows(rows):
    """Raise the network's AUC to about 0.99, so that most rows have a small loss coefficient."""
    rows[:, 1] += 3 * (rows[:, 2] == 0)
    rows[:, 3] -= 1.5
    return rows


def measure_mean_multiplier(unusual_row_count):
    """Member 0 has that many legitimate rows that differ from fraud only in input 0."""
    consortium = create_rule_consortium([(150, 5000)] * 6)
    shift_fraud_rows(consortium.holdout_features[: consortium.holdout_labels.sum()])
    for rows in consortium.members:
        shift_fraud_rows(rows.positive)
    unusual_rows = shift_fraud_rows(draw_rule_rows(unusual_row_count, True, seed=100))
    unusual_rows[:, 0] += 2.5
    consortium.members[0].negative[:unusual_row_count] = unusual_rows
    settings = create_settings(
        rounds=NETWORK_ROUND_COUNT + BOOSTING_ROUND_COUNT, boosting_rounds=BOOSTING_ROUND_COUNT
    )
    results = list(run_rounds(consortium, settings, evaluation_interval=99))[NETWORK_ROUND_COUNT:]
    return np.mean([result.snapshot.multipliers[0] for result in results]) / MULTIPLIER_DENOMINATOR


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its mass resembles an inflated one")
def test_bank_with_unusual_legitimate_rows_keeps_its_weight_in_the_boosting_stage():
    if measure_mean_multiplier(0) < 1:
        pytest.fail("a member without unusual rows loses weight")
    assert measure_mean_multiplier(600) > 0.9
