"""Reconnections for which a waiting round does not wait."""

import pytest

from tests.rounds.job_steps import is_reconnection_awaited


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the count of elections is limited")
def test_waiting_round_waits_for_a_reconnection_after_its_fifth_election():
    assert is_reconnection_awaited(election_count=5, version_count=1)
