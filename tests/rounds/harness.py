"""Joins the real state machines and engine in memory, over a log that commits on demand."""

from collections import deque

import numpy as np

from fedauc.algorithms.model import ModelSettings
from fedauc.data.rows import MemberRows
from fedauc.data.spec import FeatureSpec, NumericFeature
from fedauc.member.session import MemberSession
from fedauc.pki.identity import Enrollment
from fedauc.protocol.job import JobSpec
from fedauc.protocol.member_messages import Reply
from fedauc.protocol.operator_messages import SubmitJob
from fedauc.replication.interface import LogStatus
from fedauc.rounds.coordinator import Coordinator
from fedauc.rounds.environment import Environment
from fedauc.rounds.ingest import Ingest, MemberLink
from fedauc.rounds.records import (
    ChunkStored,
    MembersEnrolled,
    VersionCommitted,
    compute_digest,
    decode_record,
)
from fedauc.rounds.submission import create_job_record
from fedauc.training.engine import TrainingEngine
from fedauc.training.holdout import encode_holdout_chunks, select_probe_rows
from fedauc.training.local import create_local_trainer

FEATURE_SPEC = FeatureSpec(tuple(NumericFeature(name, (-9.0, 9.0), (-9.0, 9.0)) for name in "ab"))


def generate_rows(seed, row_count, mean):
    shape = row_count, FEATURE_SPEC.input_width
    return np.random.default_rng(seed).normal(mean, 1, shape).astype(np.float32)


class MemoryLog:
    def __init__(self):
        self.entries, self.attachments, self.reads = [b""], {}, []
        self.term, self.commit_index, self.has_majority = 1, 1, True

    def get_status(self):
        return LogStatus("leader", self.term, 0, self.commit_index, len(self.entries))

    def propose_entry(self, data, attachment=None):
        self.entries.append(data)
        if attachment is not None:
            self.attachments[len(self.entries)] = attachment
        return len(self.entries)

    def read_entry(self, index):
        assert 1 <= index <= self.commit_index
        return self.entries[index - 1]

    def read_attachment(self, index):
        return self.attachments[index]

    def release_attachments(self, last_index):
        self.attachments = {i: data for i, data in self.attachments.items() if i > last_index}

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

    def __init__(self, system, index, row_counts):
        self.system, self.index, self.name = system, index, f"bank_{index}"
        positive, negative = (
            generate_rows(index, row_counts[0], 1),
            generate_rows(99, row_counts[1], 0),
        )
        self.rows = MemberRows(positive, negative, row_counts)
        self.link, self.receipts, self.close_reason = None, [], None
        self.session = MemberSession(lambda replica_id, message: self.send(message))

    def connect(self, worker_index=None):
        self.disconnect()
        self.ingest = self.system.ingests[self.index % 2 if worker_index is None else worker_index]
        self.link = link = MemberLink(
            self.name,
            self.index + 1,
            lambda message: self.system.queue.append(lambda: self.receive_message(link, message)),
            lambda reason: setattr(self, "close_reason", reason),
        )
        self.ingest.add_link(link)
        self.system.run_until_idle()

    def disconnect(self):
        if self.link:
            self.ingest.remove_link(self.link)
            self.link = None
            self.session.handle_disconnect(0)

    def send(self, message):
        self.ingest.handle_member_message(self.link, message)

    def receive_message(self, link, message):
        if link is self.link:
            if isinstance(message, Reply) and message.receipt:
                self.receipts.append(message.receipt)
            self.session.handle_message(0, message)

    def compute_payload(self):
        trainer = create_local_trainer(self.session.assignment.plan, self.rows, noise_seed=0)
        return trainer.compute_update(self.session.model.broadcast, self.session.model.version)

    def send_update(self):
        self.session.submit_update(self.session.get_task(), self.compute_payload())


class System:
    def __init__(self, row_counts=((50, 200),) * 6):
        self.now, self.log, self.queue, self.engine = 0.0, MemoryLog(), deque(), TrainingEngine()
        self.members = [
            ManualMember(self, index, counts) for index, counts in enumerate(row_counts)
        ]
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
        self.ingests = [self.create_ingest(index) for index in range(2)]

        def send(worker_indexes, message):
            for ingest in [self.ingests[index] for index in worker_indexes]:
                self.queue.append(lambda ingest=ingest: ingest.handle_coordinator_message(message))

        environment = Environment(0, self.engine, 2, send, lambda: self.now, lambda: self.now)
        self.coordinator = Coordinator(environment, self.log, checkpoint)
        self.run_until_idle()

    def create_ingest(self, index):
        def deliver_message(message):
            if self.ingests[index] is ingest:
                self.coordinator.handle_worker_message(index, message)

        ingest = Ingest(
            self.engine, lambda message: self.queue.append(lambda: deliver_message(message))
        )
        return ingest

    def replace_worker(self, worker_index):
        for member in self.members[worker_index::2]:
            member.disconnect()
        self.ingests[worker_index] = self.create_ingest(worker_index)
        self.coordinator.handle_worker_restart(worker_index)

    def run_until_idle(self, seconds=0.0):
        self.now += seconds
        while True:
            while self.queue:
                self.queue.popleft()()
            for ingest in self.ingests:
                ingest.flush_updates()
            self.coordinator.advance_state()
            if not (
                self.queue
                or self.log.commit_entries()
                or self.coordinator.get_deadline() <= self.now
            ):
                return

    def start_job(self, **settings):
        features = np.concatenate([generate_rows(7, 50, 1), generate_rows(8, 200, 0)])
        chunks = encode_holdout_chunks(features, np.arange(250) < 50)
        for chunk in chunks:
            self.coordinator.propose_record(ChunkStored(chunk))
        self.run_until_idle()
        spec = JobSpec(model=ModelSettings(hidden_sizes=(4,)), **settings)
        digests = [compute_digest(chunk) for chunk in chunks]
        request = SubmitJob("request", spec, FEATURE_SPEC, select_probe_rows(features), digests)
        coordinator = self.coordinator
        coordinator.propose_record(
            create_job_record(request, coordinator.state, coordinator.archive, self.engine, 0.0)
        )
        self.run_until_idle()

    def send_updates(self, member_indexes=None):
        for member in self.members:
            if member_indexes is None or member.index in member_indexes:
                member.send_update()
        self.run_until_idle()

    def list_records(self, record_type=VersionCommitted):
        records = map(decode_record, self.log.entries[: self.log.commit_index])
        return [record for record in records if isinstance(record, record_type)]

    def list_participants(self):
        return [
            [update.member_index for update in record.updates] for record in self.list_records()
        ]

    def get_status(self):
        return self.coordinator.get_job_status(self.coordinator.state.jobs[-1])
