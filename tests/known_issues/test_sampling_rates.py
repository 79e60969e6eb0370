"""The held-out table bounds a member's share of the legitimate rows only from above, and
a member corrects only a share that is also far above its share of the fraud rows.
"""

import pytest

from tests.training.sampled_banks import create_consortium, run_job


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it resembles another fraud rate")
@pytest.mark.parametrize("rate_factor", [0.05, 1.8])
def test_member_with_an_undeclared_rate_gets_its_true_weight(rate_factor):
    counts, _ = run_job(create_consortium({0: rate_factor}))
    assert counts[0] / counts.sum() == pytest.approx(900 / 2600, abs=0.08)
