"""Replica processes on simulated disks, joined by an unreliable network.

`ReplicaProcess` does for the consensus core what `LogService` does in production. Disks and
processes are listed by machine. A machine's index is its replica ID, unless `add_machine` made it.
"""

from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, NamedTuple, Protocol

from fedauc.replication.consensus.messages import GenerationNotice, Message
from fedauc.replication.consensus.node import ConsensusNode
from fedauc.replication.consensus.quorum import Trust
from fedauc.replication.contract import records
from fedauc.replication.contract.archive import ArchiveTask
from fedauc.replication.contract.filesystem import MissingFileError
from fedauc.replication.contract.generation import Generation, create_initial_generation
from fedauc.replication.contract.interface import HEARTBEATS_PER_TIMEOUT
from fedauc.replication.generations.participant import Participant
from fedauc.replication.generations.transfer import FetchTask, ForeignLogError
from fedauc.replication.storage.reported_commit import ObsoleteProcessError
from fedauc.replication.storage.scrub import verify_record
from fedauc.replication.storage.seal import SealResult, write_seal
from fedauc.replication.storage.store import LogStore, Operation, StoreLimits
from fedauc.replication.storage.voter_file import VoterState, load_voter_state, write_voter_state
from fedauc.timeouts import TIMEOUTS
from testing.deterministic.archive import SimulatedArchive
from testing.deterministic.disk import SimulatedDisk
from testing.deterministic.log_checker import LogChecker
from testing.deterministic.scheduler import Action, Process, Scheduler

ELECTION_TIMEOUT_SECONDS = 0.4
TICK_SECONDS = 0.05
FETCH_TIMEOUT_SECONDS = 1.0
CLUSTER_ID = "simulation"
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


class Backup(NamedTuple):
    log_files: dict[str, bytes]
    directory_files: dict[str, bytes]


class Application(Protocol):
    """What runs on top of the log in one replica process."""

    def handle_change(self) -> None: ...

    def stop(self) -> None: ...


class CheckedNode(ConsensusNode):
    """Reports its callers' requests to the checker."""

    checker: LogChecker

    def propose_entry(self, data: bytes) -> int:
        index = super().propose_entry(data)
        self.checker.record_proposal(self.state.generation, index, self.store.metadata.term, data)
        return index

    def confirm_leadership(self, callback: Callable[[], None]) -> None:
        super().confirm_leadership(self.checker.wrap_read(self, callback))


class CheckedParticipant(Participant):
    def __init__(self, cluster: "Cluster", machine_index: int) -> None:
        self._checker = cluster.checker
        voter_state, store = cluster.open_directory(machine_index)
        directory, random = cluster.directories[machine_index], cluster.scheduler.random
        super().__init__(directory, voter_state, store, ELECTION_TIMEOUT_SECONDS, random)

    def propose_generation(self, generation: Generation) -> None:
        index = self.store.last_index + 1
        super().propose_generation(generation)
        self._checker.record_generation(generation, index)

    def _create_node(self) -> ConsensusNode:
        node = CheckedNode(self.store, self.generation, ELECTION_TIMEOUT_SECONDS, self._random)
        node.checker = self._checker
        return node


class ReplicaProcess(Process):
    def __init__(self, cluster: "Cluster", machine_index: int) -> None:
        super().__init__(cluster.scheduler, self._advance_node)
        self.machine_index = machine_index
        self.replica_id = cluster.replica_ids[machine_index]
        self.clock_offset_seconds = 0.0
        self.log = CheckedParticipant(cluster, machine_index)
        self.application: Application | None = None
        self._cluster = cluster
        self._tick_time = self.get_time()
        self._checked_node: ConsensusNode | None = None
        self._checked_index = self._led_term = 0
        self._reported: object = None
        self._heartbeat_expiry_time = 0.0  # While the process is paused.
        self.call_later(0, self._handle_tick)
        self._repeat_heartbeats()

    @property
    def store(self) -> LogStore:
        return self.log.store

    @property
    def node(self) -> ConsensusNode:
        assert self.log.node, f"machine {self.machine_index} does not vote"
        return self.log.node

    @property
    def is_active(self) -> bool:
        return self.log.node is not None and self.node.state.trust is Trust.ACTIVE

    @property
    def is_leader(self) -> bool:
        return self.log.node is not None and self.node.leader is not None

    def execute_action(self, action: Action, *arguments: object) -> None:
        try:
            super().execute_action(action, *arguments)
        except ForeignLogError:
            self.execute_action(self._retire_log)
        except ObsoleteProcessError:
            if not self.log.generation.history_id:
                raise  # Only a forced generation can discard what a process has applied.
            self._cluster.stop_replica(self.machine_index)
            self._cluster.start_replica(self.machine_index)
        except OSError:
            self._cluster.handle_disk_failure(self.machine_index)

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

    def _retire_log(self) -> None:
        cluster, index = self._cluster, self.machine_index
        cluster.counts["retired log"] += 1
        cluster.retired_disks[index].append(cluster.disks[index])
        cluster.disks[index] = SimulatedDisk()
        self.log.replace_store(cluster.open_directory(index)[1])

    def _reopen_store(self) -> None:
        self._cluster.counts["log reopened"] += 1
        store = self.store
        try:
            store = LogStore(store.filesystem, store.metadata, SMALL_LIMITS, store)
        except MissingFileError:
            self._reopen_store()
        except OSError:
            self._cluster.handle_disk_failure(self.machine_index)
        else:
            self.log.replace_store(store)

    def _repeat_heartbeats(self) -> None:
        if not self.is_running:
            return
        is_sending = not self.is_paused or self.scheduler.now < self._heartbeat_expiry_time
        if is_sending and self.log.node:
            for peer_id, message in self.node.list_heartbeats():
                self._cluster.send(self.machine_index, peer_id, message)
        interval_seconds = ELECTION_TIMEOUT_SECONDS / HEARTBEATS_PER_TIMEOUT
        self.scheduler.call_later(interval_seconds, self._repeat_heartbeats)

    def _handle_tick(self) -> None:
        try:
            self.log.handle_tick(self.get_time() - self._tick_time)
        except MissingFileError:
            self._reopen_store()
        self._tick_time = self.get_time()
        self.call_later(
            TICK_SECONDS * (1 + 0.2 * self.scheduler.random.random()), self._handle_tick
        )

    def _advance_node(self) -> None:
        previous_node, store, cluster = self.log.node, self.store, self._cluster
        messages, callbacks = self.log.advance_state()
        term, node = store.metadata.term, self.log.node
        if checked_node := previous_node or node:
            self._check_node(checked_node)
        cluster.stored_indexes[self.machine_index] = store.durable_index, store.commit_index
        if operations := store.take_batch():
            self.scheduler.call_later(self._draw_sync_seconds(), self._execute_batch, operations)
        for peer_id, message in messages:
            cluster.send(self.machine_index, peer_id, message)
        for task in self.log.take_tasks():
            self._start_task(task)
        report = node and (node.state.trust, term, node.state.leader_id, store.commit_index)
        if callbacks or report != self._reported:
            self._reported = report
            self.call_later(
                self.scheduler.random.random() * 0.001, self._notify_application, callbacks, term
            )

    def _check_node(self, node: ConsensusNode) -> None:
        store, checker = node.store, self._cluster.checker
        if node is not self._checked_node:
            self._checked_node, self._checked_index, self._led_term = node, 0, 0
        if node.leader and self._led_term != store.metadata.term:
            self._led_term = store.metadata.term
            checker.check_election(node)
        while self._checked_index < store.commit_index and not node.state.awaits_archive:
            self._checked_index += 1
            checker.check_commit(node, self._checked_index, self.log.read_entry)

    def _start_task(self, task: FetchTask | ArchiveTask) -> None:
        """A request takes effect even if this process has stopped, and has exactly one outcome."""
        cluster, scheduler, is_open = self._cluster, self.scheduler, True

        def finish_task(handler: Action, outcome: object) -> None:
            nonlocal is_open
            if is_open:
                is_open = False
                self.execute_action(handler, outcome)

        def transmit_fetch(link: tuple[int, int], *action: Any) -> None:
            notice = Message(0, {}, Trust.LOST, GenerationNotice(self.log.generation))
            cluster.transmit(link, notice, *action)  # `intercept` sees a fetch as a notice.

        def answer_fetch(source_index: int, task: FetchTask) -> None:
            response = cluster.processes[source_index].log.answer_fetch(task.request)
            link = source_index, self.machine_index
            transmit_fetch(link, finish_task, task.handle_result, response)

        def deliver_request(source_index: int, task: FetchTask) -> None:
            if source := cluster.processes.get(source_index):
                source.execute_action(answer_fetch, source_index, task)

        def call_archive(task: ArchiveTask) -> None:
            archive = cluster.archives[task.url]
            request_count = archive.request_count
            try:
                if self.machine_index in archive.excluded_machines:
                    raise OSError("simulated archive failure")
                outcome = task.handle_result, task.execute(archive)
            except OSError as error:
                outcome = task.handle_failure, str(error)
            seconds = (archive.request_count - request_count) * archive.request_seconds
            archive.answer_time = max(archive.answer_time, scheduler.now + seconds)
            scheduler.call_later(seconds + cluster.draw_delay_seconds(), finish_task, *outcome)

        if isinstance(task, ArchiveTask):
            scheduler.call_later(cluster.draw_delay_seconds(), call_archive, task)
            return
        source_index = task.source.address["machine"]
        transmit_fetch((self.machine_index, source_index), deliver_request, source_index, task)
        scheduler.call_later(FETCH_TIMEOUT_SECONDS, finish_task, task.handle_failure, "timeout")

    def _notify_application(self, callbacks: list[Callable[[], None]], term: int) -> None:
        if self.is_leader and self.store.metadata.term == term:
            for callback in callbacks:
                callback()
        if self.application:
            self.application.handle_change()

    def _draw_sync_seconds(self) -> float:
        return self.scheduler.random.random() * self._cluster.conditions.max_sync_seconds / 2

    def _execute_batch(self, operations: list[Operation]) -> None:
        if not self.is_running:
            return
        conditions, disk = self._cluster.conditions, self._cluster.disks[self.machine_index]
        if self.scheduler.now < conditions.disk_block_times.get(self.machine_index, 0.0):
            self.scheduler.call_later(2 * TICK_SECONDS, self._execute_batch, operations)
            return
        previous_sync_count = disk.sync_count
        try:
            for operation in operations:
                operation()
        except MissingFileError:
            self.call_later(0, self._reopen_store)
        except OSError:
            self._cluster.handle_disk_failure(self.machine_index)
        else:
            self._finish_batch(disk.sync_count - previous_sync_count, self._draw_sync_seconds())

    def _finish_batch(self, sync_count: int, seconds: float) -> None:
        """A slow disk delays each of the `sync_count` syncs that starts while it is slow."""
        slow_seconds = self._cluster.conditions.slow_sync_seconds.get(self.machine_index, 0.0)
        if slow_seconds and sync_count:
            self.scheduler.call_later(slow_seconds, self._finish_batch, sync_count - 1, seconds)
            return
        self.call_later(seconds, self.store.complete_batch)
        disk = self._cluster.disks[self.machine_index]
        self.scheduler.call_later(2 * seconds + slow_seconds, disk.finish_background_syncs)


class Cluster:
    def __init__(self, scheduler: Scheduler, replica_count: int) -> None:
        self.scheduler = scheduler
        self.replica_count = replica_count  # Of generation 0.
        self.initial_generation = create_initial_generation(
            CLUSTER_ID, {index: {"machine": index} for index in range(replica_count)}
        )
        self.conditions = Conditions()
        self.replica_ids: list[int] = []
        self.disks: list[SimulatedDisk] = []  # The log directories.
        self.directories: list[SimulatedDisk] = []  # Their parents, with `voter.json`.
        self.retired_disks: defaultdict[int, list[SimulatedDisk]] = defaultdict(list)
        self.archives = defaultdict[str, SimulatedArchive](lambda: SimulatedArchive(scheduler))
        self.reconnection_probability = 0.0  # Per role message.
        self.checker = LogChecker(self.disks, self.archives)
        self.processes: dict[int, ReplicaProcess] = {}
        self.stored_indexes: list[tuple[int, int]] = []  # The last durable and commit indexes.
        self.counts: Counter[str] = Counter()  # What happened, to show what schedules cover.
        self.create_application: Callable[[ReplicaProcess], Application] | None = None
        # Sees each message as it is sent, and returns an extra delay in seconds.
        self.intercept: Callable[[int, int, Message], float] | None = None
        for replica_id in range(replica_count):
            self.add_machine(replica_id)
            metadata = records.create_metadata(CLUSTER_ID, replica_id, replica_count)
            records.write_metadata(self.disks[-1], metadata)
            write_voter_state(self.directories[-1], VoterState("voter", self.initial_generation))

    def add_machine(self, replica_id: int, backup: Backup | None = None) -> int:
        """Return the index of a stopped machine, whose directory is empty or a copy of `backup`."""
        log_files, directory_files = backup or ({}, {})
        self.replica_ids.append(replica_id)
        self.disks.append(SimulatedDisk(log_files))
        self.directories.append(SimulatedDisk(directory_files))
        self.stored_indexes.append((0, 0))
        self.checker.damaged_entries.append(set())
        if backup:
            self.checker.outdated_machine_indexes.add(len(self.disks) - 1)
        return len(self.disks) - 1

    def copy_directory(self, machine_index: int) -> Backup:
        disks = self.disks[machine_index], self.directories[machine_index]
        return Backup(*(disk.copy_durable_contents() for disk in disks))

    def open_directory(self, machine_index: int) -> tuple[VoterState, LogStore]:
        replica_id, disk = self.replica_ids[machine_index], self.disks[machine_index]
        initial = records.create_metadata(CLUSTER_ID, replica_id, self.replica_count)
        voter_state = load_voter_state(self.directories[machine_index], disk, initial)
        return voter_state, LogStore(disk, initial, SMALL_LIMITS)

    def seal_directory(self, machine_index: int, *discard_indexes: int) -> SealResult:
        """Stop the replica and run `fedauc recover`."""
        self.stop_replica(machine_index)
        self.counts["recover"] += 1
        directory = self.directories[machine_index]
        return write_seal(directory, *self.open_directory(machine_index), *discard_indexes)

    def start_replica(self, machine_index: int) -> None:
        if machine_index in self.processes:
            return
        try:
            process = self.processes[machine_index] = ReplicaProcess(self, machine_index)
        except (OSError, MissingFileError):
            self.handle_disk_failure(machine_index)
            return
        if self.create_application:
            process.application = self.create_application(process)

    def start_all_replicas(self) -> None:
        for machine_index in range(len(self.disks)):
            self.start_replica(machine_index)

    def stop_replica(self, machine_index: int, loses_power: bool = False) -> None:
        if process := self.processes.pop(machine_index, None):
            process.is_running = False
            if process.application:
                process.application.stop()
        if loses_power:
            self.disks[machine_index].lose_power(self.scheduler.random)
            if self.directories[machine_index].has_unsynced_changes:
                self.directories[machine_index].lose_power(self.scheduler.random)

    def replace_disk(self, machine_index: int, contents: dict[str, bytes]) -> None:
        """Replace the log directory alone."""
        self.stop_replica(machine_index)
        self.disks[machine_index] = SimulatedDisk(contents)
        self.stored_indexes[machine_index] = (0, 0)
        self.checker.lost_replica_id = machine_index
        self.checker.outdated_machine_indexes.add(machine_index)

    def restore_directory(self, machine_index: int, backup: Backup) -> None:
        self.replace_disk(machine_index, backup.log_files)
        self.directories[machine_index] = SimulatedDisk(backup.directory_files)

    def handle_disk_failure(self, machine_index: int) -> None:
        is_error = self.disks[machine_index].is_failure_an_error
        self.counts["disk error" if is_error else "crash between two disk operations"] += 1
        self.stop_replica(machine_index, loses_power=self.scheduler.draw_boolean(0.5))
        delay_seconds = self.scheduler.draw_duration(0.01, 1.0)
        self.scheduler.call_later(delay_seconds, self.start_replica, machine_index)

    def find_leader(self, generation: Generation | None = None) -> ReplicaProcess | None:
        """Return the leader with the highest term in `generation`, by default in the newest."""
        leaders = [
            process
            for process in self.processes.values()
            if process.is_leader
            and (generation is None or process.log.generation.digest == generation.digest)
        ]
        return max(
            leaders,
            key=lambda process: (process.log.generation.number, process.store.metadata.term),
            default=None,
        )

    def has_converged(self, generation: Generation | None = None) -> bool:
        """Return whether every voter has recovered and stores every entry as committed."""
        generation = generation or self.initial_generation
        index = len(self.checker.get_history(generation))
        return all(
            process
            and index == process.log.get_status().commit_index == process.store.durable_index
            and index == process.store.last_index
            and index > process.store.metadata.generation_start.record_index
            and not process.store.damaged_parts
            and process.log.generation.digest == generation.digest
            for process in map(self.processes.get, list_machines(generation))
        )

    def send(self, sender_index: int, receiver_id: int, message: Message) -> None:
        """Every machine with the replica ID gets the message, as safety needs no routing."""
        for receiver_index, replica_id in enumerate(self.replica_ids):
            if replica_id == receiver_id:
                link = sender_index, receiver_index
                self.transmit(link, message, self._deliver_message, *link, message)

    def transmit(
        self, link: tuple[int, int], message: Message, deliver: Action, *arguments: object
    ) -> None:
        scheduler, conditions = self.scheduler, self.conditions
        extra_seconds = self.intercept(*link, message) if self.intercept else 0.0
        if scheduler.now < conditions.drop_times.get(link, 0.0):
            return
        if scheduler.draw_boolean(conditions.loss_probability):
            return
        time = max(scheduler.now + extra_seconds, conditions.hold_times.get(link, 0.0))
        for _ in range(1 + scheduler.draw_boolean(conditions.duplication_probability)):
            scheduler.call_at(time + self.draw_delay_seconds(), deliver, *arguments)

    def draw_delay_seconds(self) -> float:
        delay_seconds = self.scheduler.random.random() * self.conditions.max_delay_seconds
        if self.scheduler.draw_boolean(self.conditions.long_delay_probability):
            return self.scheduler.draw_duration(0.05, 4.0)
        return delay_seconds

    def _deliver_message(self, sender_index: int, receiver_index: int, message: Message) -> None:
        if process := self.processes.get(receiver_index):
            sender_id = self.replica_ids[sender_index]
            process.execute_action(process.log.receive_message, sender_id, message)


def list_machines(generation: Generation) -> list[int]:
    """A migrated directory has no addresses for generation 0."""
    return [voter.address.get("machine", voter.replica_id) for voter in generation.voters]
