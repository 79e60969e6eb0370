import pytest

from testing.deterministic.round_traffic import RoundTraffic, TrafficSettings


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a proxy's queue lowers the rate")
def test_queue_of_a_busy_proxy_does_not_collapse_the_link_estimate():
    settings = TrafficSettings(120, 300, 2, update_bytes=60_000, round_trip_seconds=(0.002,))
    traffic = RoundTraffic(settings)
    for end in traffic.connections:
        end.peer.delay_seconds += 0.3
    assert traffic.run_round()[-1] < traffic.compute_min_seconds() + 10
