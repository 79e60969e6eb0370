"""The traffic of a leader's rounds on one limited link, without the state machines behind it."""

from dataclasses import dataclass
from functools import partial

from fedauc.rounds.worker.member_link import MESSAGES_PER_MODEL
from fedauc.simulation.network.bottleneck import Stream
from testing.deterministic.false_reports import FALSE_REPORTS, FalseReports, start_hostile_member
from testing.deterministic.links import Endpoint, FlowEnd, Machine, connect_endpoints
from testing.deterministic.scheduler import Scheduler

BYTES_PER_MEGABIT = 125_000
STEP_SECONDS = 0.2


@dataclass(frozen=True)
class TrafficSettings:
    megabits_per_second: float = 1000
    member_count: int = 1000
    worker_count: int = 7
    model_bytes: int = 29_000
    update_bytes: int = 107_000
    record_bytes: int = 600_000
    round_trip_seconds: tuple[float, ...] = (0.03, 0.055, 0.08)  # Members take these in turn.
    jitter_seconds: float = 0.0
    max_compute_seconds: float = 0.03
    slow_link_count: int = 0  # So many members have a link of 2 Mbit/s.
    foreign_stream_count: int = 0  # Endless downloads of other programs on the same link.
    hostile_count: int = 0  # Further members, which send `false_reports`.
    false_reports: FalseReports = FALSE_REPORTS["false demands"]


class RoundTraffic:
    def __init__(self, settings: TrafficSettings, seed: int = 0) -> None:
        self.settings = settings
        self.scheduler = scheduler = Scheduler(seed)
        bytes_per_second = settings.megabits_per_second * BYTES_PER_MEGABIT
        self.machine = Machine(scheduler, bytes_per_second, settings.worker_count)
        main, *workers = (
            self.machine.create_process(serves_members=index > 0)
            for index in range(1 + settings.worker_count)
        )
        self._followers = [
            connect_endpoints(
                scheduler, main, Machine(scheduler, bytes_per_second, 1).create_process(), 0.055
            )
            for _ in range(2)
        ]
        self.compute_seconds: dict[FlowEnd, float] = {}  # Of the members that take a fixed time.
        self.connections: list[FlowEnd] = []  # The workers' ends.
        for index in range(settings.member_count):
            is_slow = index < settings.slow_link_count
            member = Endpoint(
                Machine(scheduler, 2 * BYTES_PER_MEGABIT, 1) if is_slow else None,
                member_name=f"member_{index}",
            )
            seconds = settings.round_trip_seconds[index % len(settings.round_trip_seconds)]
            end = connect_endpoints(scheduler, scheduler.random.choice(workers), member, seconds)
            end.jitter_seconds = end.peer.jitter_seconds = settings.jitter_seconds
            self.connections.append(end)
        scheduler.random.shuffle(self.connections)
        for index in range(settings.hostile_count):
            start_hostile_member(scheduler, f"hostile_{index}", workers, settings.false_reports)
        self._workers = workers
        scheduler.run_for(2.0)
        for _ in range(settings.foreign_stream_count):
            stream = Stream([self.machine.downlink], lambda: scheduler.now, scheduler.call_later)
            stream.write_bytes(1 << 62, lambda start, end: None)

    def start_flood(self, member_count: int, message_bytes: int, is_inbound: bool) -> None:
        """Add members whose queue of messages, or of answers to them, never becomes empty."""

        def send_message(sender: FlowEnd) -> None:
            sender.send(message_bytes, partial(send_message, sender))

        for index in range(member_count):
            member = Endpoint(member_name=f"flooding_{index}")
            worker = self._workers[index % len(self._workers)]
            end = connect_endpoints(self.scheduler, worker, member, 0.03)
            for _ in range(MESSAGES_PER_MODEL):
                send_message(end.peer if is_inbound else end)

    def compute_min_seconds(self) -> float:
        """Return the time that a round's larger direction needs on the link."""
        settings = self.settings
        byte_count = settings.member_count * max(settings.update_bytes, settings.model_bytes)
        return byte_count / self.machine.downlink.bytes_per_second

    def count_lost_packets(self) -> int:
        return self.machine.uplink.lost_packet_count + self.machine.downlink.lost_packet_count

    def run_round(self, timeout_seconds: float = 1e3) -> list[float]:
        """Return the seconds from the model's publication to each update's arrival, ascending."""
        scheduler, settings = self.scheduler, self.settings
        start_time, arrivals, copies = scheduler.now, list[float](), list[None]()

        def answer_model(end: FlowEnd) -> None:
            seconds = scheduler.random.random() * settings.max_compute_seconds
            seconds = self.compute_seconds.get(end, seconds)
            scheduler.call_later(seconds, end.peer.send, settings.update_bytes, record_arrival)

        def record_arrival() -> None:
            arrivals.append(scheduler.now - start_time)

        for end in self.connections:
            end.send(settings.model_bytes, partial(answer_model, end))
        scheduler.run_until(
            lambda: len(arrivals) == len(self.connections), "a round", timeout_seconds, 0.01
        )
        scheduler.run_for(STEP_SECONDS)
        for end in self._followers:
            end.send(settings.record_bytes, partial(copies.append, None))
        scheduler.run_until(lambda: copies, "a commit", 1e3, 0.01)
        return arrivals
