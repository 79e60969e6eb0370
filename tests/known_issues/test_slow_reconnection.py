"""A reconnection that takes longer than the default `connect_timeout_seconds`."""

import pytest

from tests.rounds.test_reconnection import open_second_round


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a handshake counts as an absence")
def test_waiting_round_waits_for_a_reconnection_of_four_round_trips_of_two_seconds():
    system = open_second_round()
    system.run_until_idle(8)
    assert system.count_rounds() == 1
