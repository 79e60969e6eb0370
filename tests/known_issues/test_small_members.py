"""Members with very few rows."""

import pytest

from tests.screening.synthetic_rounds import OFFSET, PARAMETER_COUNT, Rounds


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they are excluded, but not named")
def test_colluding_members_with_four_rows_are_named():
    rounds = Rounds()
    rounds.class_weights[:3] = 4
    signs = rounds.generator.choice([-1, 1], (1, PARAMETER_COUNT))
    *_, decision = (rounds.run_round(50 * signs * OFFSET) for _ in range(5))
    assert len(decision.findings) == 3
