"""Reconnections for which a waiting round does not wait."""

import pytest

from tests.rounds.job_steps import is_reconnection_awaited, open_second_round


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a handshake counts as an absence")
def test_waiting_round_waits_for_a_reconnection_of_four_round_trips_of_two_seconds():
    system = open_second_round()
    system.run_until_idle(8)
    assert system.count_rounds() == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the count of elections is limited")
def test_waiting_round_waits_for_a_reconnection_after_its_fifth_election():
    assert is_reconnection_awaited(election_count=5, version_count=1)
