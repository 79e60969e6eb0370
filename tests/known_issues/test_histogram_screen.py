"""The boosting stage compares a member's cells with the other members' cells."""

import numpy as np
import pytest

from testing.boosted_jobs import create_rule_consortium, create_settings
from testing.hostile_members import create_hostile_factory
from testing.in_process import run_rounds


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the step rows' sampling error hides a weak offset"
)
def test_large_set_that_cancels_part_of_the_signal_loses_most_of_its_weight():
    consortium = create_rule_consortium([(6000, 9000)] * 2 + [(750, 1100)] * 38)
    create_trainer = create_hostile_factory(consortium, (0, 1), ["ipm_offset@1"], 6)
    for seed in range(6):
        settings = create_settings(rounds=18, boosting_rounds=12, seed=seed)
        results = run_rounds(
            consortium, settings, create_trainer=create_trainer, evaluation_interval=99
        )
        multipliers = [list(result.snapshot.multipliers[:2]) for result in results]
        assert np.mean(multipliers[-6:]) < 16 / 2


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="constant columns are an offset from the step rows"
)
def test_small_honest_member_with_constant_columns_keeps_its_weight():
    consortium = create_rule_consortium([(0, 1800)] + [(750, 3000)] * 40)
    rows = consortium.members[0].negative
    rows[:, 1:], rows[:, 2] = 0, 1  # Input 2 marks input 1 as missing.
    for seed in range(6):
        settings = create_settings(rounds=36, boosting_rounds=30, seed=seed)
        results = run_rounds(consortium, settings, evaluation_interval=99)
        multipliers = [result.snapshot.multipliers[0] for result in results]
        assert np.mean(multipliers[-30:]) >= 0.9 * 16
