"""Replica processes on simulated disks, joined by an unreliable network.

`ReplicaProcess` does for the consensus core what `LogService` does in production.
"""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Protocol

from fedauc.replication import records
from fedauc.replication.filesystem import MissingFileError
from fedauc.replication.interface import HEARTBEATS_PER_TIMEOUT
from fedauc.replication.messages import Message
from fedauc.replication.node import ConsensusNode
from fedauc.replication.scrub import verify_record
from fedauc.replication.store import LogStore, Operation, StoreLimits
from fedauc.timeouts import TIMEOUTS
from testing.deterministic.disk import SimulatedDisk
from testing.deterministic.log_checker import LogChecker
from testing.deterministic.scheduler import Process, Scheduler

ELECTION_TIMEOUT_SECONDS = 0.4
TICK_SECONDS = 0.05
# Small enough that a short schedule seals segments and reads entries back from disk.
SMALL_LIMITS = StoreLimits(
    segment_entry_count=8, cache_bytes=20_000, cached_segment_count=2, verification_bytes=1 << 20
)


@dataclass
class Conditions:
    max_delay_seconds: float = 0.002
    max_sync_seconds: float = 0.002
    loss_probability: float = 0.0
    duplication_probability: float = 0.0
    long_delay_probability: float = 0.0
    # By (sender, receiver): until when the link drops its messages, and until when it holds them.
    drop_times: dict[tuple[int, int], float] = field(default_factory=dict)
    hold_times: dict[tuple[int, int], float] = field(default_factory=dict)
    # By replica: until when its disk blocks, and the extra duration of each of its syncs.
    disk_block_times: dict[int, float] = field(default_factory=dict)
    slow_sync_seconds: dict[int, float] = field(default_factory=dict)


class Application(Protocol):
    """What runs on top of the log in one replica process."""

    def handle_change(self) -> None: ...

    def stop(self) -> None: ...


class CheckedNode(ConsensusNode):
    """Reports its callers' requests to the checker."""

    checker: LogChecker

    def propose_entry(self, data: bytes) -> int:
        index = super().propose_entry(data)
        self.checker.record_proposal(index, self.store.metadata.term, data)
        return index

    def confirm_leadership(self, callback: Callable[[], None]) -> None:
        super().confirm_leadership(self.checker.wrap_read(self, callback))


class ReplicaProcess(Process):
    def __init__(self, cluster: "Cluster", replica_id: int) -> None:
        super().__init__(cluster.scheduler, self._advance_node)
        self.replica_id = replica_id
        self.clock_offset_seconds = 0.0
        initial = records.create_metadata("simulation", replica_id, cluster.replica_count)
        self.store = LogStore(cluster.disks[replica_id], initial, SMALL_LIMITS)
        self.node = CheckedNode(self.store, ELECTION_TIMEOUT_SECONDS, self.scheduler.random)
        self.node.checker = cluster.checker
        self.application: Application | None = None
        self._cluster = cluster
        self._tick_time = self.get_time()
        self._checked_index = self._led_term = 0
        self._reported: object = None
        self._heartbeat_expiry_time = 0.0  # While the process is paused.
        self.call_later(0, self._handle_tick)
        self._repeat_heartbeats()

    def get_time(self) -> float:
        return self.scheduler.now + self.clock_offset_seconds

    def block_event_loop(self, seconds: float) -> None:
        """Pause everything but the heartbeat thread, as a long computation does."""
        self.pause()
        self._heartbeat_expiry_time = self.scheduler.now + min(seconds, TIMEOUTS.max_busy_seconds)
        self.scheduler.call_later(seconds, self.resume)

    def scrub_log(self) -> bool:
        """Return whether everything durable is intact."""
        store = self.store
        for name in records.METADATA_NAMES:
            store.filesystem.drop_cache(name)
        is_intact = store.scrub_metadata()
        for index in range(store.durable_index, 0, -1):
            if verify_record(store.filesystem, *store.locate_record(index)) is None:
                store.scrub_entry(index)
                is_intact = False
        return is_intact

    def _reopen_store(self) -> None:
        self._cluster.counts["log reopened"] += 1
        store = self.store
        try:
            self.store = LogStore(store.filesystem, store.metadata, SMALL_LIMITS, store)
        except MissingFileError:
            self._reopen_store()
        except OSError:
            self._cluster.handle_disk_failure(self.replica_id)
        else:
            self.node.replace_store(self.store)
            self._checked_index = 0

    def _repeat_heartbeats(self) -> None:
        if not self.is_running:
            return
        if not self.is_paused or self.scheduler.now < self._heartbeat_expiry_time:
            for peer_id, message in self.node.list_heartbeats():
                self._cluster.send(self.replica_id, peer_id, message)
        interval_seconds = ELECTION_TIMEOUT_SECONDS / HEARTBEATS_PER_TIMEOUT
        self.scheduler.call_later(interval_seconds, self._repeat_heartbeats)

    def _handle_tick(self) -> None:
        try:
            self.node.handle_tick(self.get_time() - self._tick_time)
        except MissingFileError:
            self._reopen_store()
        self._tick_time = self.get_time()
        self.call_later(
            TICK_SECONDS * (1 + 0.2 * self.scheduler.random.random()), self._handle_tick
        )

    def _advance_node(self) -> None:
        node, store, cluster = self.node, self.store, self._cluster
        messages, callbacks = node.advance_state()
        term = store.metadata.term
        if node.leader and self._led_term != term:
            self._led_term = term
            cluster.checker.check_election(node)
        while self._checked_index < store.commit_index:
            self._checked_index += 1
            cluster.checker.check_commit(node, self._checked_index)
        cluster.stored_indexes[self.replica_id] = store.durable_index, store.commit_index
        if operations := store.take_batch():
            self.scheduler.call_later(self._draw_sync_seconds(), self._execute_batch, operations)
        for peer_id, message in messages:
            cluster.send(self.replica_id, peer_id, message)
        report = (node.state.trust, term, node.state.leader_id, store.commit_index)
        if callbacks or report != self._reported:
            self._reported = report
            self.call_later(
                self.scheduler.random.random() * 0.001, self._notify_application, callbacks, term
            )

    def _notify_application(self, callbacks: list[Callable[[], None]], term: int) -> None:
        if self.node.leader and self.store.metadata.term == term:
            for callback in callbacks:
                callback()
        if self.application:
            self.application.handle_change()

    def _draw_sync_seconds(self) -> float:
        return self.scheduler.random.random() * self._cluster.conditions.max_sync_seconds / 2

    def _execute_batch(self, operations: list[Operation]) -> None:
        if not self.is_running:
            return
        conditions, disk = self._cluster.conditions, self._cluster.disks[self.replica_id]
        if self.scheduler.now < conditions.disk_block_times.get(self.replica_id, 0.0):
            self.scheduler.call_later(2 * TICK_SECONDS, self._execute_batch, operations)
            return
        previous_sync_count = disk.sync_count
        try:
            for operation in operations:
                operation()
        except MissingFileError:
            self.call_later(0, self._reopen_store)
        except OSError:
            self._cluster.handle_disk_failure(self.replica_id)
        else:
            self._finish_batch(disk.sync_count - previous_sync_count, self._draw_sync_seconds())

    def _finish_batch(self, sync_count: int, seconds: float) -> None:
        """A slow disk delays each of the `sync_count` syncs that starts while it is slow."""
        slow_seconds = self._cluster.conditions.slow_sync_seconds.get(self.replica_id, 0.0)
        if slow_seconds and sync_count:
            self.scheduler.call_later(slow_seconds, self._finish_batch, sync_count - 1, seconds)
            return
        self.call_later(seconds, self.store.complete_batch)
        disk = self._cluster.disks[self.replica_id]
        self.scheduler.call_later(2 * seconds + slow_seconds, disk.finish_background_syncs)


class Cluster:
    def __init__(self, scheduler: Scheduler, replica_count: int) -> None:
        self.scheduler = scheduler
        self.replica_count = replica_count
        self.conditions = Conditions()
        self.disks = [SimulatedDisk() for _ in range(replica_count)]
        self.checker = LogChecker(self.disks)
        self.processes: dict[int, ReplicaProcess] = {}
        self.stored_indexes = [(0, 0)] * replica_count  # The last durable and commit indexes.
        self.counts: Counter[str] = Counter()  # What happened, to show what schedules cover.
        self.create_application: Callable[[ReplicaProcess], Application] | None = None
        # Sees each message as it is sent, and returns an extra delay in seconds.
        self.intercept: Callable[[int, int, Message], float] | None = None
        for replica_id, disk in enumerate(self.disks):
            metadata = records.create_metadata("simulation", replica_id, replica_count)
            records.write_metadata(disk, metadata)

    def start_replica(self, replica_id: int) -> None:
        if replica_id in self.processes:
            return
        try:
            process = self.processes[replica_id] = ReplicaProcess(self, replica_id)
        except (OSError, MissingFileError):
            self.handle_disk_failure(replica_id)
            return
        if self.create_application:
            process.application = self.create_application(process)

    def start_all_replicas(self) -> None:
        for replica_id in range(self.replica_count):
            self.start_replica(replica_id)

    def stop_replica(self, replica_id: int, loses_power: bool = False) -> None:
        if process := self.processes.pop(replica_id, None):
            process.is_running = False
            if process.application:
                process.application.stop()
        if loses_power:
            self.disks[replica_id].lose_power(self.scheduler.random)

    def replace_disk(self, replica_id: int, contents: dict[str, bytes]) -> None:
        self.stop_replica(replica_id)
        self.disks[replica_id] = SimulatedDisk(contents)
        self.stored_indexes[replica_id] = (0, 0)
        self.checker.lost_replica_id = replica_id

    def handle_disk_failure(self, replica_id: int) -> None:
        is_error = self.disks[replica_id].is_failure_an_error
        self.counts["disk error" if is_error else "crash between two disk operations"] += 1
        self.stop_replica(replica_id, loses_power=self.scheduler.draw_boolean(0.5))
        delay_seconds = self.scheduler.draw_duration(0.01, 1.0)
        self.scheduler.call_later(delay_seconds, self.start_replica, replica_id)

    def find_leader(self) -> ReplicaProcess | None:
        """Return the leader with the highest term."""
        leaders = [process for process in self.processes.values() if process.node.leader]
        return max(leaders, key=lambda process: process.store.metadata.term, default=None)

    def has_converged(self) -> bool:
        """Return whether every replica has recovered and stores every entry as committed."""
        index = len(self.checker.committed)
        return len(self.processes) == self.replica_count and all(
            0 < index == process.node.get_status().commit_index == process.store.durable_index
            and index == process.store.last_index
            and not process.store.damaged_parts
            for process in self.processes.values()
        )

    def send(self, sender_id: int, receiver_id: int, message: Message) -> None:
        scheduler, conditions, link = self.scheduler, self.conditions, (sender_id, receiver_id)
        draw = scheduler.random.random
        time = scheduler.now + (self.intercept(*link, message) if self.intercept else 0.0)
        if scheduler.now < conditions.drop_times.get(link, 0.0):
            return
        if draw() < conditions.loss_probability:
            return
        time = max(time, conditions.hold_times.get(link, 0.0))
        for _ in range(1 + (draw() < conditions.duplication_probability)):
            delay_seconds = draw() * conditions.max_delay_seconds
            if draw() < conditions.long_delay_probability:
                delay_seconds = scheduler.draw_duration(0.05, 4.0)
            scheduler.call_at(
                time + delay_seconds, self._deliver_message, sender_id, receiver_id, message
            )

    def _deliver_message(self, sender_id: int, receiver_id: int, message: Message) -> None:
        if process := self.processes.get(receiver_id):
            process.execute_action(process.node.receive_message, sender_id, message)
