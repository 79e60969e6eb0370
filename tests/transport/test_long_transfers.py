"""No disturbance leaves a link overloaded for the rest of a long collection or broadcast.

Streams retransmit after one round trip here, as real ones do, so they keep a full queue full.
"""

from dataclasses import replace
from functools import partial

import pytest

from fedauc.simulation.network import bottleneck
from testing.deterministic.round_traffic import RoundTraffic, TrafficSettings

SETTINGS = TrafficSettings(200, 600, model_bytes=2000, update_bytes=50_000, record_bytes=100)
LONG_MESSAGE_BYTES = 600_000


@pytest.fixture(autouse=True)
def fast_retransmissions(monkeypatch):
    monkeypatch.setattr(bottleneck, "MIN_RETRANSMISSION_SECONDS", 0.06)
    monkeypatch.setattr(bottleneck, "MAX_RETRANSMISSION_SECONDS", 0.25)
    monkeypatch.setattr(bottleneck, "WINDOW_PACKETS", 3)


def stall_workers(traffic):
    """The workers read nothing for up to 0.3 s at a time."""
    scheduler, end_time = traffic.scheduler, 0.0

    def start_stall():
        nonlocal end_time
        end_time = scheduler.now + scheduler.random.uniform(0.02, 0.3)
        scheduler.call_later(scheduler.random.uniform(0.4, 1), start_stall)

    def receive_after_stall(receive, *arguments):
        scheduler.call_at(max(end_time, scheduler.now), receive, *arguments)

    start_stall()
    for end in traffic.connections:
        end._receive_report = partial(receive_after_stall, end._receive_report)
        end._receive_slice = partial(receive_after_stall, end._receive_slice)


def tolerate_full_queue(traffic):
    """For 2 s, the link's own queue is mistaken for other traffic's."""
    for index in range(200):
        for state in traffic.machine._state.member_rates:
            traffic.scheduler.call_later(1 + index / 100, setattr, state, "tolerated_delay", 0.5)


def reduce_capacity(traffic):
    for link in traffic.machine.uplink, traffic.machine.downlink:
        for seconds, rate in (2, link.bytes_per_second / 4), (4, link.bytes_per_second):
            traffic.scheduler.call_later(seconds, setattr, link, "bytes_per_second", rate)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("field_name", ["update_bytes", "model_bytes"])
@pytest.mark.parametrize("disturb_link", [stall_workers, tolerate_full_queue, reduce_capacity])
def test_long_round_loses_few_packets(disturb_link, field_name, seed):
    traffic = RoundTraffic(replace(SETTINGS, model_bytes=40_000), seed)
    for _ in range(2):
        traffic.run_round()
    traffic.settings = replace(SETTINGS, **{field_name: LONG_MESSAGE_BYTES})
    initial_count = traffic.count_lost_packets()
    disturb_link(traffic)
    seconds = traffic.run_round()[-1]
    packet_count = SETTINGS.member_count * LONG_MESSAGE_BYTES / traffic.machine.uplink.packet_bytes
    assert traffic.count_lost_packets() - initial_count < 0.4 * packet_count
    assert seconds < 1.3 * traffic.compute_min_seconds() + 1.5  # What `reduce_capacity` removes.
