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


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(
    ("added_seconds", "jitter_seconds", "is_two_way"),
    [(0.3, 0, False), (1.0, 0, False), (0.3, 0.04, False), (0.3, 0.04, True)],
)
def test_queue_of_a_busy_proxy_does_not_collapse_the_link_estimate(
    added_seconds, jitter_seconds, is_two_way, seed
):
    settings = TrafficSettings(120, 300, 2, update_bytes=60_000, round_trip_seconds=(0.002,))
    traffic = RoundTraffic(settings, seed)
    for connection in traffic.connections:
        for end in [connection.peer, connection][: 1 + is_two_way]:
            end.delay_seconds += added_seconds
            end.jitter_seconds = jitter_seconds
    assert traffic.run_round()[-1] < traffic.compute_min_seconds() + 10
    assert traffic.run_round()[-1] < traffic.compute_min_seconds() + 4
