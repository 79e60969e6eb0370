"""The held-out table bounds a member's share of the legitimate rows only from above."""

import pytest

from tests.training.sampled_banks import create_consortium, run_job


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it resembles an investigation unit")
def test_member_with_a_lower_undeclared_rate_gets_its_true_weight():
    counts, _ = run_job(create_consortium({0: 0.05}))
    assert counts[0] / counts.sum() == pytest.approx(900 / 2600, abs=0.08)
