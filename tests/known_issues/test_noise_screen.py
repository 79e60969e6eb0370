"""The noise screen starts late, and can blame an honest member."""

from functools import partial

import msgspec
import numpy as np
import pytest

from fedauc.screening.leader import ScreeningState
from tests.screening.synthetic_rounds import (
    MEMBER_COUNT,
    OFFSET,
    PARAMETER_COUNT,
    create_rounds,
    draw_noise,
    measure_lasting_noise,
)

expect_failure = partial(pytest.mark.xfail, strict=True, raises=AssertionError)
expect_warmup_failure = expect_failure(reason="the noise screen ignores the first three sums")


@expect_warmup_failure
def test_noise_of_the_second_round_is_evidence():
    rounds = create_rounds(0, gradients=False)
    rounds.run_round()
    rounds.leader._state.bias_z_score = 0  # The reference screen then leaves the weights.
    rounds.run_round(draw_noise(rounds))
    assert rounds.leader._state.missed_ratio > 1


@expect_warmup_failure
def test_lasting_noise_of_twelve_members_loses_nearly_all_of_its_weight(monkeypatch):
    """Other seeds pass in tests/screening/test_penalty_recovery.py."""
    assert measure_lasting_noise(12, 3, monkeypatch)[:12].mean() < 1 / 8


@expect_failure(reason="its lasting offset per row is as large as a coalition's noise")
def test_large_unusual_member_is_not_blamed_for_the_error_of_the_reference():
    for seed in range(4):
        rounds = create_rounds(seed, gradients=False, reference=False)
        rounds.class_weights[0], rounds.sampling_errors[0] = (1200, 0), 0.1
        offsets = np.zeros((MEMBER_COUNT, 2, PARAMETER_COUNT))
        offsets[0, 0] = OFFSET / 3
        state = ScreeningState(noise_limit=0.12, missed_ratio=3)
        rounds.restore_state(msgspec.msgpack.encode(state))
        assert rounds.compute_mean_multipliers(12, common_offset=offsets)[0] > 7 / 8
