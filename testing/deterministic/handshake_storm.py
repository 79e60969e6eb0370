"""Simultaneous TLS handshakes on a cluster's limited links.

The links, heartbeats and failure detectors are those of the overload tests. A handshake is its four
flights, of which the replica's first waits for the production pacer.
"""

from functools import partial

from fedauc.simulation.network.bottleneck import Stream
from testing.deterministic.links import Endpoint
from testing.deterministic.overload import _EqualConsortium, _LimitedCluster
from testing.deterministic.round_traffic import BYTES_PER_MEGABIT
from testing.deterministic.scheduler import Scheduler

FLIGHT_BYTES = 500, 2500, 2500, 500  # Alternately from the member and from the replica.
ONE_WAY_DELAY_SECONDS = 0.0275
MEMBER_COUNT, REPLICA_COUNT, MEGABITS_PER_SECOND = 1000, 3, 5


def count_elections(seed: int, duration_seconds: float, measured_rate: float = 0.0) -> int:
    """Each member dials all replicas at a random time within `duration_seconds`.

    `measured_rate` is the result of `LinkRate.get_measured_rate` after an earlier job.
    """
    scheduler = Scheduler(seed)
    consortium = _EqualConsortium(scheduler, member_count=3)
    bytes_per_second = MEGABITS_PER_SECOND * BYTES_PER_MEGABIT
    cluster = _LimitedCluster(scheduler, REPLICA_COUNT, bytes_per_second, consortium)
    cluster.start_all_replicas()
    scheduler.run_for(5)
    initial_leader_count, completions = len(cluster.checker.leader_logs), list[None]()

    def send_flight(worker: Endpoint, streams: list[Stream], flight_index: int) -> None:
        if flight_index == len(FLIGHT_BYTES):
            completions.append(None)
            return
        send_next = partial(send_flight, worker, streams, flight_index + 1)

        def deliver_range(start: int, end: int) -> None:
            assert worker.link
            if end == FLIGHT_BYTES[flight_index]:
                add_handshake = partial(worker.link.handshakes.add_handshake, send_next)
                callback = send_next if flight_index else add_handshake
                scheduler.call_later(ONE_WAY_DELAY_SECONDS, callback)

        streams[flight_index % 2].write_bytes(FLIGHT_BYTES[flight_index], deliver_range)

    delays = [duration_seconds * scheduler.random.random() for _ in range(MEMBER_COUNT)]
    for workers in cluster.workers:
        machine = workers[0].machine
        assert machine
        machine._state.member_rates[0].measured_rate = measured_rate
        for index, delay_seconds in enumerate(delays):
            streams = [
                Stream([bottleneck], lambda: scheduler.now, scheduler.call_later)
                for bottleneck in (machine.downlink, machine.uplink)
            ]
            worker = workers[index % len(workers)]
            scheduler.call_later(delay_seconds, send_flight, worker, streams, 0)
    scheduler.run_until(lambda: len(completions) == MEMBER_COUNT * REPLICA_COUNT, "the handshakes")
    scheduler.run_for(3)
    return len(cluster.checker.leader_logs) - initial_leader_count
