"""The election that simultaneous TLS handshakes cause, in the deterministic simulator.

The links, heartbeats and failure detectors are those of the overload tests. A handshake is modelled
as its four flights, without credit. `test_handshakes_wait_for_the_capacity_of_the_link` shows that
the real listener sends them so. A fix that paces handshakes must change this model too.
"""

import math

import pytest

from fedauc.simulation.network.bottleneck import Stream
from testing.deterministic.overload import _EqualConsortium, _LimitedCluster
from testing.deterministic.round_traffic import BYTES_PER_MEGABIT
from testing.deterministic.scheduler import Scheduler

FLIGHT_BYTES = 500, 2500, 2500, 500  # Alternately from the member and from the replica.
ONE_WAY_DELAY_SECONDS = 0.0275
MEMBER_COUNT, REPLICA_COUNT = 1000, 3


def count_elections(seed, duration_seconds):
    """Each member dials all replicas at a random time within `duration_seconds`."""
    scheduler = Scheduler(seed)
    consortium = _EqualConsortium(scheduler, member_count=3)
    cluster = _LimitedCluster(scheduler, REPLICA_COUNT, 5 * BYTES_PER_MEGABIT, consortium)
    cluster.start_all_replicas()
    scheduler.run_for(5)
    initial_leader_count, completed_count = len(cluster.checker.leader_logs), 0

    def send_flight(streams, flight_index):
        nonlocal completed_count
        if flight_index == len(FLIGHT_BYTES):
            completed_count += 1
            return

        def deliver_range(start, end):
            if end == FLIGHT_BYTES[flight_index]:
                scheduler.call_later(ONE_WAY_DELAY_SECONDS, send_flight, streams, flight_index + 1)

        streams[flight_index % 2].write_bytes(FLIGHT_BYTES[flight_index], deliver_range)

    workers = [items[0] for items in cluster.workers]
    for worker in workers:  # The best case: the longest election timeout applies throughout.
        worker.link.inbound.rate.record_overload(math.inf)
    for _ in range(MEMBER_COUNT):
        delay_seconds = duration_seconds * scheduler.random.random()
        for worker in workers:
            streams = [
                Stream([bottleneck], lambda: scheduler.now, scheduler.call_later)
                for bottleneck in (worker.machine.downlink, worker.machine.uplink)
            ]
            scheduler.call_later(delay_seconds, send_flight, streams, 0)
    scheduler.run_until(lambda: completed_count == MEMBER_COUNT * REPLICA_COUNT, "the handshakes")
    scheduler.run_for(3)
    return len(cluster.checker.leader_logs) - initial_leader_count


def test_handshakes_within_20_seconds_cause_no_election():
    assert not any(count_elections(seed, 20) for seed in range(3))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="TLS handshakes need no credit")
def test_handshakes_within_one_second_cause_no_election():
    assert not any(count_elections(seed, 1) for seed in range(12))
