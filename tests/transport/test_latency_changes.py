"""A longer route is not a queue."""

from statistics import median

import pytest

from testing.deterministic.round_traffic import RoundTraffic, TrafficSettings


def measure_round_seconds(traffic):
    """Return the median time, with its commit, of the rounds in the last 10 of 90 s."""
    scheduler, seconds = traffic.scheduler, []
    end_time = scheduler.now + 90
    while (start_time := scheduler.now) < end_time:
        traffic.run_round()
        if scheduler.now > end_time - 10:
            seconds.append(scheduler.now - start_time)
    return median(seconds)


@pytest.mark.parametrize("added_seconds", [0.025, 0.05, 0.3])
@pytest.mark.parametrize("routes", ["members", "half of the members", "peers"])
@pytest.mark.parametrize("member_count", [4, 12])
def test_added_latency_costs_only_its_round_trips(member_count, routes, added_seconds):
    settings = TrafficSettings(100, member_count, 1, round_trip_seconds=(0.002,))
    traffic = RoundTraffic(settings)
    for _ in range(10):
        start_time = traffic.scheduler.now
        traffic.run_round()
    expected_seconds = traffic.scheduler.now - start_time + 4 * added_seconds
    ends = {
        "members": traffic.connections,
        "half of the members": traffic.connections[::2],
        "peers": traffic._followers,
    }
    for end in ends[routes]:
        end.delay_seconds += added_seconds
        end.peer.delay_seconds += added_seconds
    assert measure_round_seconds(traffic) < 1.5 * expected_seconds
