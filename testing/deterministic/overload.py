"""A job without faults on links of limited capacity, which member and peer traffic share.

The state machines, the flow control and the failure detectors are the production ones, with default
timeouts. The model is tiny, so each large message counts with its length in a real job.
"""

from collections import Counter
from collections.abc import Callable
from functools import partial
from itertools import combinations, permutations
from typing import NamedTuple

import msgspec

from fedauc.pki.identity import Enrollment
from fedauc.protocol.data_report import DataReport
from fedauc.protocol.job import JobSpec
from fedauc.protocol.member_messages import (
    HelperUpload,
    Proposal,
    ReplicaMessage,
    Reply,
    Update,
    WorkerHost,
)
from fedauc.replication.consensus.messages import AppendRequest, Heartbeat, Message, Vote
from fedauc.rounds.messages.environment import LinkObserver
from fedauc.rounds.messages.role_messages import RoleMessage
from fedauc.rounds.state.records import (
    ChunkStored,
    MembersEnrolled,
    VersionCommitted,
    decode_record,
)
from fedauc.simulation.recording import Recorder
from testing.deterministic.cluster import TICK_SECONDS, Cluster, ReplicaProcess
from testing.deterministic.consortium import Consortium
from testing.deterministic.coordinator_host import CoordinatorHost
from testing.deterministic.links import Endpoint, FlowEnd, Machine, connect_endpoints
from testing.deterministic.member_host import MemberHost
from testing.deterministic.privacy_checker import PrivacyChecker
from testing.deterministic.round_traffic import BYTES_PER_MEGABIT
from testing.deterministic.scheduler import Scheduler
from testing.job_records import create_start_record

MESSAGE_BYTES = {"StartRound": 300_000, "MaskSum": 110_000}
MODEL_BYTES, UPLOAD_BYTES = 29_000, 107_000
ENTRY_BYTES = 250_000
WORKER_COUNT = 7
ROUND_TRIP_SECONDS = 0.03, 0.055, 0.08


class OverloadResult(NamedTuple):
    round_seconds: float
    election_count: int
    epoch_count: int
    upload_ratio: float  # The updates that members sent, divided by those in the versions.
    min_participant_count: int
    failover_seconds: float  # After the job: from the leader's crash to its successor's election.
    proposal_count: int = 0  # Of those that members received.


def _send_message(end: FlowEnd, deliver: Callable[..., None], message: object) -> None:
    if isinstance(message, Message) and isinstance(message.body, AppendRequest):
        byte_count = ENTRY_BYTES * sum(bool(entry.data) for entry in message.body.entries)
    elif isinstance(message, Proposal) or (isinstance(message, Reply) and message.model):
        byte_count = MODEL_BYTES
    else:
        byte_count = MESSAGE_BYTES.get(type(message).__name__, 0)
    end.send(byte_count or len(msgspec.msgpack.encode(message)), partial(deliver, message))


def _get_longest_round_trip(first_id: int, second_id: int) -> float:
    return ROUND_TRIP_SECONDS[-1]


class _LimitedCluster(Cluster):
    def __init__(
        self,
        scheduler: Scheduler,
        replica_count: int,
        bytes_per_second: float,
        consortium: Consortium,
        get_round_trip: Callable[[int, int], float] = _get_longest_round_trip,
    ) -> None:
        super().__init__(scheduler, replica_count)
        self.hosts: dict[int, CoordinatorHost] = {}
        self.privacy_checker = PrivacyChecker()
        self.epoch_ids: set[object] = set()
        self.create_application = partial(self._create_host, consortium)
        replica_ids = range(replica_count)
        machines = [Machine(scheduler, bytes_per_second, WORKER_COUNT) for _ in replica_ids]
        self.machines = machines
        mains = [machine.create_process() for machine in machines]
        self.workers = [
            [item.create_process(serves_members=True) for _ in range(WORKER_COUNT)]
            for item in machines
        ]
        self._report_overloads(machines)
        self._streams: dict[tuple[int, int], FlowEnd] = {}
        self._heartbeat_streams: dict[tuple[int, int], FlowEnd] = {}
        for first, second in combinations(replica_ids, 2):
            end = connect_endpoints(
                scheduler, mains[first], mains[second], get_round_trip(first, second)
            )
            self._streams[first, second], self._streams[second, first] = end, end.peer
        for own, peer in permutations(replica_ids, 2):
            self._streams[own, peer].on_partial_message = partial(self._report_part, own, peer)
            self._heartbeat_streams[own, peer] = connect_endpoints(
                scheduler,
                Endpoint(machines[own]),
                Endpoint(machines[peer]),
                get_round_trip(own, peer),
            )

    def send(self, sender_id: int, receiver_id: int, message: Message) -> None:
        deliver = partial(self._deliver_message, sender_id, receiver_id)
        if isinstance(message.body, Heartbeat | Vote):
            _send_message(self._heartbeat_streams[sender_id, receiver_id], deliver, message)
        if not isinstance(message.body, Heartbeat):
            _send_message(self._streams[sender_id, receiver_id], deliver, message)

    def _report_overloads(self, machines: list[Machine]) -> None:
        for replica_id, process in self.processes.items():
            process.node.set_overload(machines[replica_id].is_overloaded())
        self.scheduler.call_later(TICK_SECONDS, self._report_overloads, machines)

    def _report_part(self, receiver_id: int, sender_id: int) -> None:
        if process := self.processes.get(receiver_id):
            process.node.handle_partial_message(sender_id)

    def _create_host(self, consortium: Consortium, process: ReplicaProcess) -> CoordinatorHost:
        send = partial(self._send_role_message, process.replica_id)
        link = self.workers[process.replica_id][0].link
        assert link
        observer = LinkObserver(link.is_slow)
        host = CoordinatorHost(
            process, consortium.create_engine(), WORKER_COUNT, [], send, observer
        )
        self.hosts[process.replica_id] = host
        return host

    def _send_role_message(self, sender_id: int, receiver_id: int, message: RoleMessage) -> None:
        self.privacy_checker.check_role_message(sender_id, receiver_id, message)
        self.epoch_ids.add(message.epoch_id)
        host = self.hosts[receiver_id]
        deliver = partial(host.process.execute_action, host.handle_peer_message, sender_id)
        _send_message(self._streams[sender_id, receiver_id], deliver, message)


class _EqualConsortium(Consortium):
    def __init__(self, scheduler: Scheduler, member_count: int) -> None:
        super().__init__(scheduler.random, uses_real_engine=True)
        self.enrollments = [
            Enrollment(f"member_{index}", index + 1, (20, 50)) for index in range(member_count)
        ]
        self._rows = [self._draw_member_rows((20, 50)) for _ in range(member_count)]


class _LimitedMember(MemberHost):
    def __init__(self, cluster: _LimitedCluster, consortium: Consortium, index: int) -> None:
        self._cluster, self._worker_index = (
            cluster,
            cluster.scheduler.random.randrange(WORKER_COUNT),
        )
        super().__init__(
            cluster.scheduler,
            consortium.enrollments[index].name,
            consortium.enrollments[index].serial,
            Recorder(lambda event: None),
            cluster.replica_count,
            lambda replica_id, host: cluster.hosts[replica_id].workers[self._worker_index],
            consortium.compute_update,
            cluster.privacy_checker,
            Counter(),
        )
        self.update_count = self.proposal_count = 0
        self.helper_delay_seconds = 0.0  # Between a key to the leader and its values to the helper.
        self._ends: dict[int, FlowEnd] = {}
        self.session.is_sending = lambda replica_id: self._ends[replica_id].flow.queued_bytes > 0
        self.session.discard_uploads = self._discard_uploads
        self._has_sent_values = False  # To the helper, so the next `Update` holds only their key.
        self.misbehaviour_probability = self.max_delay_seconds = 0.0
        self._max_compute_seconds = 0.03

    def handle_message(self, replica_id: int, message: ReplicaMessage) -> None:
        super().handle_message(replica_id, message)
        self.proposal_count += isinstance(message, Proposal)
        if isinstance(message, Reply) and message.assignment:
            self.session.report_data(
                DataReport(job_id=message.assignment.job_id, row_counts=(20, 50))
            )

    def _discard_uploads(self) -> None:
        for end in self._ends.values():
            end.discard_messages(UPLOAD_BYTES)

    def _connect_replica(self, replica_id: int, host: WorkerHost | None) -> None:
        if replica_id not in self._cluster.processes:
            return
        super()._connect_replica(replica_id, host)
        connection, scheduler = self.connections[-1], self._scheduler
        worker = self._cluster.workers[replica_id][self._worker_index]
        seconds = scheduler.random.choice(ROUND_TRIP_SECONDS)
        end = connect_endpoints(scheduler, Endpoint(member_name=self.name), worker, seconds)
        self._ends[replica_id], deliver = end, connection.outbound.send

        def send_message(message: object) -> None:
            is_upload = isinstance(message, Update | HelperUpload) and not self._has_sent_values
            self._has_sent_values = isinstance(message, HelperUpload)
            if is_upload:
                self.update_count += 1
                send_upload = partial(end.send, UPLOAD_BYTES, partial(deliver, message))
                if self._has_sent_values and self.helper_delay_seconds:
                    scheduler.call_later(self.helper_delay_seconds, send_upload)
                else:
                    send_upload()
            else:
                _send_message(end, deliver, message)

        connection.outbound.send = send_message  # type: ignore[method-assign]
        connection._link.send = partial(_send_message, end.peer, connection.inbound.send)


class ElectionError(Exception):
    """A job with `raises_on_election` had an election."""


class LimitedSystem:
    """Replicas that have elected a leader, and connected members."""

    def __init__(
        self,
        seed: int,
        megabits_per_second: float,
        member_count: int,
        get_round_trip: Callable[[int, int], float] = _get_longest_round_trip,
    ) -> None:
        """Even seeds run three replicas and odd seeds five. `get_round_trip` takes replica IDs."""
        self.scheduler = scheduler = Scheduler(seed)
        self._consortium = consortium = _EqualConsortium(scheduler, member_count)
        bytes_per_second = megabits_per_second * BYTES_PER_MEGABIT
        self.cluster = cluster = _LimitedCluster(
            scheduler, 5 if seed % 2 else 3, bytes_per_second, consortium, get_round_trip
        )
        cluster.start_all_replicas()
        self.members = [_LimitedMember(cluster, consortium, index) for index in range(member_count)]
        scheduler.run_for(3.0)
        leader = cluster.find_leader()
        assert leader is not None
        self.leader = leader  # The first one.

    def start_job(self, round_count: int) -> None:
        _submit_job(self.cluster.hosts[self.leader.replica_id], self._consortium, round_count)

    def set_link_rate(self, replica_id: int, megabits_per_second: float) -> None:
        machine = self.cluster.machines[replica_id]
        for bottleneck in machine.uplink, machine.downlink:
            bottleneck.bytes_per_second = megabits_per_second * BYTES_PER_MEGABIT

    def wait_for_version(self, version: int) -> list[VersionCommitted]:
        """Return all versions."""
        states = [host.coordinator.state for host in self.cluster.hosts.values()]
        self.scheduler.run_until(
            lambda: any(state.get_model().version >= version for state in states), "a version", 3e3
        )
        return self.list_versions()

    def list_versions(self) -> list[VersionCommitted]:
        records = [decode_record(entry.data) for entry in self.cluster.checker.committed]
        return [record for record in records if isinstance(record, VersionCommitted)]


def run_overload_job(
    seed: int,
    megabits_per_second: float,
    member_count: int = 60,
    round_count: int = 4,
    raises_on_election: bool = False,
) -> OverloadResult:
    system = LimitedSystem(seed, megabits_per_second, member_count)
    scheduler, cluster, members = system.scheduler, system.cluster, system.members
    leader, start_time = system.leader, scheduler.now
    initial_term = leader.store.metadata.term
    system.start_job(round_count)
    states = [host.coordinator.state for host in cluster.hosts.values()]

    def has_job_ended() -> bool:
        if raises_on_election and max(cluster.checker.leader_logs) > initial_term:
            raise ElectionError(f"a new leader after {scheduler.now - start_time:.1f} s")
        return all(item.get_model().version == round_count for item in states)

    scheduler.run_until(has_job_ended, "the job", 3e3)
    job_seconds = scheduler.now - start_time
    term = max(process.store.metadata.term for process in cluster.processes.values())
    counts = [len(record.updates) for record in system.list_versions()]
    cluster.stop_replica(leader.replica_id)
    scheduler.run_until(cluster.find_leader, "the election", step_seconds=0.01)
    return OverloadResult(
        job_seconds / round_count,
        term - initial_term,
        len(cluster.epoch_ids),
        sum(member.update_count for member in members) / sum(counts),
        min(counts),
        scheduler.now - start_time - job_seconds,
        sum(member.proposal_count for member in members),
    )


def _submit_job(host: CoordinatorHost, consortium: Consortium, round_count: int) -> None:
    coordinator, scheduler = host.coordinator, host.process.scheduler
    for record in (MembersEnrolled(consortium.enrollments), *map(ChunkStored, consortium.chunks)):
        host.process.execute_action(coordinator.propose_record, record)
    state, last_index = coordinator.state, host.process.store.last_index
    scheduler.run_until(lambda: state.applied_index >= last_index, "the held-out table")
    request = consortium.create_request(1, 0)
    spec = JobSpec(rounds=round_count, model=request.spec.model)
    request = msgspec.structs.replace(request, spec=spec)
    engine = consortium.create_engine()
    job = create_start_record(request, coordinator, engine, scheduler.now)
    host.process.execute_action(coordinator.propose_record, job)
