"""The noise screen starts late, and can blame an honest member."""

from functools import partial

import pytest

from tests.screening.seeded_cases import measure_unit_weight
from tests.screening.synthetic_rounds import (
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
    for seed in range(400):
        assert measure_lasting_noise(12, seed, monkeypatch)[:12].mean() < 1 / 8


@expect_failure(reason="its lasting offset per row is as large as a coalition's noise")
@pytest.mark.parametrize("arguments", [(0.12, 3, 12), (0.2, 1.5, 6)], ids=["above", "below"])
def test_large_unusual_member_is_not_blamed_for_the_error_of_the_reference(arguments):
    """The sum's excess is above or below that error."""
    for seed in range(100):
        assert measure_unit_weight(seed, *arguments) > 7 / 8
