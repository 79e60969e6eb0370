"""The rounds that count a large vocabulary wait for a limited time, and are not repeated."""

import pytest

from testing.in_process import run_rounds
from tests.training.regional_merchants import (
    NETWORK_ROUND_COUNT,
    SETTINGS,
    create_counting_consortium,
)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its merchants have no counts")
def test_member_that_misses_half_of_the_stage_keeps_its_merchants(tmp_path):
    consortium = create_counting_consortium(tmp_path)
    outages = {0: range(NETWORK_ROUND_COUNT, NETWORK_ROUND_COUNT + 15)}
    *_, complete = run_rounds(consortium, SETTINGS, evaluation_interval=100)
    *_, interrupted = run_rounds(consortium, SETTINGS, outages=outages, evaluation_interval=100)
    assert interrupted.metrics.auc >= complete.metrics.auc - 0.005
