"""Joins the real state machines and engine in memory, over a log that commits on demand."""

from collections import deque
from concurrent.futures import Future
from functools import partial
from itertools import chain
from random import Random

import numpy as np
import pytest

from fedauc.algorithms.model import ModelSettings
from fedauc.data.encoding.rows import MemberRows
from fedauc.data.features.spec import FeatureSpec, NumericFeature
from fedauc.member.session import MemberSession
from fedauc.pki.identity import Enrollment, Identity
from fedauc.protocol.job import JobSpec
from fedauc.protocol.member_messages import HelperKey, HelperUpload, Reply, Update
from fedauc.protocol.operator_messages import SubmitJob
from fedauc.replication.contract.interface import LogStatus
from fedauc.rounds.leader.submission import create_queue_record
from fedauc.rounds.messages.environment import Environment, LinkObserver
from fedauc.rounds.messages.worker_messages import SetRoster
from fedauc.rounds.replica.coordinator import Coordinator
from fedauc.rounds.roles.replica_roles import ReplicaRoles
from fedauc.rounds.state.records import (
    ChunkStored,
    MembersEnrolled,
    RoundRepeated,
    VersionCommitted,
    compute_digest,
    decode_record,
)
from fedauc.rounds.worker.member_link import MemberLink
from fedauc.rounds.worker.state_machine import WorkerStateMachine
from fedauc.training.contract.increments import join_broadcast
from fedauc.training.contract.masked_payload import Masker
from fedauc.training.engine import TrainingEngine
from fedauc.training.holdout.chunks import encode_holdout_chunks
from fedauc.training.holdout.parts import select_probe_rows
from fedauc.training.local import create_local_trainer
from testing.job_records import create_start_record

FEATURE_SPEC = FeatureSpec(tuple(NumericFeature(name, (-9.0, 9.0), (-9.0, 9.0)) for name in "ab"))


def generate_rows(seed, row_count, mean):
    shape = row_count, FEATURE_SPEC.input_width
    return np.random.default_rng(seed).normal(mean, 1, shape).astype(np.float32)


def create_roster(names):
    return SetRoster(names, {"default": {name: index for index, name in enumerate(names)}}, set())


class MemoryLog:
    def __init__(self):
        self.entries, self.reads = [b""], []
        self.term, self.commit_index, self.has_majority = 1, 1, True

    def get_status(self):
        return LogStatus("leader", self.term, 0, self.commit_index, len(self.entries))

    def propose_entry(self, data):
        self.entries.append(data)
        return len(self.entries)

    def read_entry(self, index):
        assert 1 <= index <= self.commit_index
        return self.entries[index - 1]

    def confirm_leadership(self, callback):
        self.reads.append(callback)

    def commit_entries(self):
        """Return whether anything changed."""
        if not self.has_majority or (self.commit_index == len(self.entries) and not self.reads):
            return False
        self.commit_index = len(self.entries)
        while self.reads:
            self.reads.pop()()
        return True


class ManualMember:
    """Answers a model only when the test calls `send_update`."""

    def __init__(self, system, index, row_counts, model_name="default"):
        self.model_name = model_name
        self.system, self.index, self.name = system, index, f"bank_{index}"
        positive, negative = (
            generate_rows(index, row_counts[0], 1),
            generate_rows(99, row_counts[1], 0),
        )
        self.rows = MemberRows(positive, negative, row_counts)
        self.link, self.receipts, self.close_reason = None, [], None
        self.helper_link = None  # To replica 1, after `connect_helper`.
        self.session = MemberSession(
            lambda _, message: self.send(message), **system.session_options
        )
        self.updates = []  # Those that were sent.
        self.change_update = lambda update: update

    def connect(self, worker_index=None):
        self.disconnect()
        self.worker = self.system.workers[self.index % 2 if worker_index is None else worker_index]
        self.link = link = MemberLink(
            Identity("member", self.name, self.index + 1, 0),
            lambda message: self.system.queue.append(lambda: self.receive_message(link, message)),
            lambda reason: setattr(self, "close_reason", reason),
            self.model_name,
        )
        self.worker.add_link(link)
        self.system.run_until_idle()

    def disconnect(self):
        if self.link:
            self.worker.remove_link(self.link)
            self.link = None
            self.session.handle_disconnect(0)

    def connect_helper(self):
        def send(message):
            self.system.call_soon(self.session.handle_message, 1, message)

        self.helper_link = MemberLink(
            Identity("member", self.name, self.index + 1, 0), send, pytest.fail
        )
        self.system.peers[1].workers[0].add_link(self.helper_link)
        self.system.run_until_idle()

    def upload_to_helper(self, message):
        self.system.peers[1].workers[0].handle_member_message(self.helper_link, message)

    def send(self, message):
        if isinstance(message, HelperUpload):
            self.upload_to_helper(message)
            return
        if isinstance(message, Update):
            message = self.change_update(message)
            self.updates.append(message)
        self.worker.handle_member_message(self.link, message)

    def receive_message(self, link, message):
        if link is self.link:
            if isinstance(message, Reply) and message.receipt:
                self.receipts.append(message.receipt)
            if isinstance(message, HelperKey):
                self.helper_key = message
            self.session.handle_message(0, message)

    def compute_update(self, model=None):
        model = model or self.session.get_epoch_model()
        trainer = create_local_trainer(self.session.assignment.plan, self.rows, noise_seed=0)
        broadcast = join_broadcast(model.broadcast, model.increments)
        return trainer.compute_update(broadcast, model.version)

    def create_update(self, model=None):
        """Return an update under a new mask key, without the session."""
        model, key = model or self.session.get_epoch_model(), self.helper_key
        payload = Masker(key.public_key, self.index, self.system.draw_secret).mask_for_leader(
            self.compute_update(model), model.version, model.gradient_norms
        )
        return Update(model.job_id, model.version, payload, key.public_key)

    def send_update(self):
        self.session.submit_update(self.session.get_task(), self.compute_update())


class Peer:
    """Another replica, reduced to its masking roles and two workers."""

    def __init__(self, system, replica_id):
        self.is_reachable = True
        self.received = []
        report = partial(system.call_soon, self.handle_worker_message)
        self.workers = [
            WorkerStateMachine(system.engine, report, system.draw_secret) for _ in range(2)
        ]

        def send(worker_indexes, message):
            for index in worker_indexes:
                system.call_soon(self.workers[index].handle_coordinator_message, message)

        self.roles = ReplicaRoles(system.create_environment(replica_id, 2, send))

    def handle_worker_message(self, message):
        self.roles.handle_worker_message(message)

    def handle_peer_message(self, sender_id, message):
        if self.is_reachable:
            self.received.append(message)
            self.roles.handle_request(sender_id, message)


def run_task(function):
    future = Future()
    future.set_result(function())
    return future


class System:
    """Replica 0 leads. Replica 1 is the helper and replica 2 the screener, until one fails."""

    clock_offset_seconds = 0.0  # Of the wall clock.

    def __init__(self, row_counts=((50, 200),) * 6, replica_count=3, allow_single_replica=False):
        self.replica_count, self.draw_secret = replica_count, Random(0).randbytes
        self.session_options = {
            "verify_key": lambda key, signature: signature[0],
            "allow_single_replica": allow_single_replica,
            "draw_secret": self.draw_secret,
        }
        self.handshake_time = -1e9  # See `LinkObserver`.
        self.now, self.log, self.queue, self.engine = 0.0, MemoryLog(), deque(), TrainingEngine()
        self.members = [
            ManualMember(self, index, counts) for index, counts in enumerate(row_counts)
        ]
        self.peers = {index: Peer(self, index) for index in range(1, replica_count)}
        self.restart()
        roster = [Enrollment(m.name, m.index + 1, m.rows.row_counts) for m in self.members]
        self.coordinator.propose_record(MembersEnrolled(roster))
        for member in self.members:
            member.connect()

    def restart(self, checkpoint=None):
        """Start a new leader from the committed log. Every member is disconnected."""
        for member in self.members:
            member.disconnect()
        self.queue.clear()
        self.log.term += 1
        self.log.entries[self.log.commit_index :] = [b""]
        self.log.reads = []
        self.workers = [self.create_worker(index) for index in range(2)]

        def send(worker_indexes, message):
            for worker in [self.workers[index] for index in worker_indexes]:
                self.queue.append(lambda worker=worker: worker.handle_coordinator_message(message))

        environment = self.create_environment(0, 2, send)
        self.coordinator = Coordinator(environment, self.log, checkpoint)
        self.run_until_idle()

    def call_soon(self, function, *arguments):
        self.queue.append(partial(function, *arguments))

    def create_environment(self, replica_id, worker_count, send):
        def deliver_message(peer_id, message):
            self.peers.get(peer_id, self.coordinator).handle_peer_message(replica_id, message)

        return Environment(
            replica_id=replica_id,
            replica_ids=range(self.replica_count),
            engine=self.engine,
            worker_count=worker_count,
            send=send,
            send_to_peer=partial(self.call_soon, deliver_message),
            peer_timeout_seconds=0.4,
            create_task_queue=lambda: run_task,
            draw_secret=self.draw_secret,
            sign_key=lambda key: bytes([replica_id]),
            get_monotonic_time=lambda: self.now,
            get_wall_time=lambda: self.now + self.clock_offset_seconds,
            link_observer=LinkObserver(get_handshake_time=lambda: self.handshake_time),
        )

    def create_worker(self, index):
        def deliver_message(message):
            if self.workers[index] is worker:
                self.coordinator.handle_worker_message(index, message)

        worker = WorkerStateMachine(
            self.engine, lambda message: self.queue.append(lambda: deliver_message(message))
        )
        return worker

    def replace_worker(self, worker_index):
        for member in self.members[worker_index::2]:
            member.disconnect()
        self.workers[worker_index] = self.create_worker(worker_index)
        self.coordinator.handle_worker_restart(worker_index)

    def run_until_idle(self, seconds=0.0):
        """`seconds` pass while the replicas run. Adding to `now` instead is a pause of them all."""
        self.now += seconds
        self.coordinator._due_time += seconds
        while True:
            while self.queue:
                self.queue.popleft()()
            for worker in chain(self.workers, *(peer.workers for peer in self.peers.values())):
                worker.flush_updates()
            self.coordinator.advance_state()
            if not (
                self.queue
                or self.log.commit_entries()
                or self.coordinator.get_deadline() <= self.now
            ):
                return

    def create_request(self, hidden_sizes=(4,), reference_chunks=(), **settings):
        """Store the job's chunks, and return its request."""
        spec = JobSpec(model=ModelSettings(hidden_sizes=hidden_sizes), **settings)
        features = np.concatenate([generate_rows(7, 50, 1), generate_rows(8, 200, 0)])
        chunks = [*reference_chunks, *encode_holdout_chunks(features, np.arange(250) < 50)]
        for chunk in chunks:
            self.coordinator.propose_record(ChunkStored(chunk, spec.model_name))
        self.run_until_idle()
        digests = [compute_digest(chunk) for chunk in chunks]
        return SubmitJob(
            "request",
            spec,
            FEATURE_SPEC,
            select_probe_rows(features.__getitem__, len(features)),
            digests,
        )

    def queue_job(self, **settings):
        request, state = self.create_request(**settings), self.coordinator.state
        model = state.get_model(request.spec.model_name)
        self.coordinator.propose_record(create_queue_record(request, state.next_job_id, model, 0.0))
        self.run_until_idle()

    def start_job(self, *arguments, **settings):
        request, coordinator = self.create_request(*arguments, **settings), self.coordinator
        coordinator.propose_record(create_start_record(request, coordinator, self.engine, 0.0))
        self.run_until_idle()

    def send_updates(self, member_indexes=None):
        for member in self.members:
            if member_indexes is None or member.index in member_indexes:
                member.send_update()
        self.run_until_idle()

    def count_rounds(self):
        """Return the count of rounds that have closed, including the repeated ones."""
        return len(self.list_records(VersionCommitted | RoundRepeated))

    def count_steps(self):
        """Return the count of versions that opened both classes' sums."""
        snapshots = [record.snapshot for record in self.list_records()]
        coefficients = [np.frombuffer(item.coefficients, np.float32) for item in snapshots]
        return sum(values.reshape(-1, 2).any(axis=0).all() for values in coefficients)

    def list_records(self, record_type=VersionCommitted):
        records = map(decode_record, self.log.entries[: self.log.commit_index])
        return [record for record in records if isinstance(record, record_type)]

    def list_participants(self):
        return [
            [update.member_index for update in record.updates] for record in self.list_records()
        ]

    def get_status(self):
        return self.coordinator.get_job_status(self.coordinator.get_model().state.jobs[-1])
