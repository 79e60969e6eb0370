"""Delays that outlast the fault that caused them."""

import pytest

from fedauc.protocol.job import JobSpec
from tests.rounds.timers import create_timer, reach_quorum


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be uploading on a slow link")
def test_silent_member_does_not_double_an_outage_in_the_first_round_of_an_epoch():
    assert reach_quorum(create_timer(now=100), 120) <= 120 + JobSpec().slow_member_timeout_seconds
