"""See journal/bugs/screening/correlation-screen-removes-a-pattern.md."""

import numpy as np
import pytest

from testing.boosted_jobs import run_pattern_job


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the pattern is as large an offset as an attack"
)
def test_holder_of_a_large_pattern_that_the_reference_lacks_keeps_its_weight():
    results = run_pattern_job(2400, seed=0)  # 4.8% of the fraud rows.
    assert np.mean([result.snapshot.multipliers[0] for result in results[-15:]]) >= 0.9 * 16
