"""Delays that outlast the fault that caused them."""

from fedauc.protocol.job import JobSpec
from tests.rounds.test_timing import IS_FIRST, OTHERS, create_timer, reach_quorum


def test_outage_in_the_first_round_of_an_epoch_does_not_double():
    timer = create_timer(OTHERS, now=100)
    assert reach_quorum(timer, 120, ~IS_FIRST) <= 120 + JobSpec().slow_member_timeout_seconds
