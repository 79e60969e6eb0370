"""A connection that loses nothing does not count as stalled."""

import pytest

from tests.transport.support import count_stalled_seconds


@pytest.mark.parametrize("round_trip_seconds", [0.1, 1.4, 1.6, 2, 2.8, 3.2, 3.8, 4.4])
def test_long_round_trip_is_no_stall(round_trip_seconds):
    for seconds in 1, 5, 10, 13, 20, 60:
        assert count_stalled_seconds(round_trip_seconds, seconds) == 0
