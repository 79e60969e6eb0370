"""A history of the real state machines, and edits that falsify one aspect of it."""

import hashlib
import itertools
from dataclasses import dataclass

import msgspec

from fedauc.protocol.member_messages import Update
from fedauc.rounds.state.records import VersionCommitted, decode_record, encode_record
from fedauc.simulation.checker.events import ModelReceived, VersionObserved
from fedauc.simulation.checker.history import check_history
from fedauc.simulation.members.simulated_member import create_conflicting_update
from fedauc.simulation.recording import RecordedSession, Recorder
from tests.rounds.harness import System
from tests.rounds.job_steps import set_ceilings

ROW_COUNTS = [(400, 100), (40, 200), (50, 300), (20, 200), (0, 400), (30, 100)]


@dataclass
class History:
    events: list
    entries: list
    payloads: list

    def list_violations(self, **options):
        return check_history(
            self.events, self.entries, lambda location: self.payloads[location[1]], **options
        )

    def find_violated_rules(self, **options):
        return {violation.partition(":")[0] for violation in self.list_violations(**options)}

    def find_event(self, event_type, **fields):
        return next(
            event
            for event in self.events
            if isinstance(event, event_type)
            and all(getattr(event, name) == value for name, value in fields.items())
        )

    def replace_event(self, event, **changes):
        self.events[self.events.index(event)] = msgspec.structs.replace(event, **changes)

    def find_record(self, record_type=VersionCommitted, **fields):
        return next(
            record
            for record in map(decode_record, self.entries)
            if isinstance(record, record_type)
            and all(getattr(record, name) == value for name, value in fields.items())
        )

    def replace_record(self, record, **changes):
        """Edit a record as a faulty leader would: its children and its clients get its digest."""
        edited_index = self.entries.index(encode_record(record))
        digests = {}
        for index, entry in list(enumerate(self.entries))[edited_index:]:
            current = decode_record(entry)
            if index == edited_index:
                current = msgspec.structs.replace(current, **changes)
            elif isinstance(current, VersionCommitted):
                parent_digest = digests.get(current.parent_digest, current.parent_digest)
                current = msgspec.structs.replace(current, parent_digest=parent_digest)
            else:
                continue
            self.entries[index] = encode_record(current)
            digests[hashlib.sha256(entry).digest()] = hashlib.sha256(self.entries[index]).digest()
        for index, event in enumerate(self.events):
            if isinstance(event, ModelReceived | VersionObserved):
                digest = bytes.fromhex(event.digest)
                new_digest = digests.get(digest, digest).hex()
                self.events[index] = msgspec.structs.replace(event, digest=new_digest)

    def replace_snapshot(self, record, **changes):
        self.replace_record(record, snapshot=msgspec.structs.replace(record.snapshot, **changes))


class MemoryRecorder(Recorder):
    """Keeps the events and payloads in lists. Each event takes one second."""

    def __init__(self):
        self.events, self.payloads = [], []
        super().__init__(self.events.append, itertools.count().__next__, self._append_payload)

    def start_member(self, member):
        member.disconnect()
        member.session = RecordedSession(
            member.name, lambda _, data: member.send(data), self, **member.system.session_options
        )
        member.connect()

    def _append_payload(self, payload):
        self.payloads.append(payload)
        return "", len(self.payloads) - 1, len(payload)


def record_history(row_counts=ROW_COUNTS, pool_capacity=4000, row_ceilings=None, **settings):
    """Return four versions and a cancellation."""
    recorder = MemoryRecorder()

    def send_extra_update(member, update):
        recorder.record_sent(member.name, 0, update, member.session.get_mask_key())
        member.send(update)
        system.run_until_idle()

    system = System(row_counts)
    if row_ceilings:
        set_ceilings(system, row_ceilings)
    members = system.members
    for member in members:
        recorder.start_member(member)
    system.start_job(rounds=10, max_score_age=3, pool_capacity=pool_capacity, **settings)
    system.send_updates()

    # Version 2: member 0 computes again after a failover and equivocates. Member 5 is absent.
    system.send_updates([0])
    system.restart()
    for member in members[:5]:
        member.connect()
    system.send_updates([0])
    send_extra_update(members[0], create_conflicting_update(members[0].updates[-1]))
    system.send_updates([1, 2, 3, 4])
    system.run_until_idle(1)

    # Version 3: member 1 restarts, and member 2 first sends a malformed payload.
    recorder.start_member(members[1])
    send_extra_update(members[2], Update(1, 2, b"malformed", members[2].updates[-1].helper_key))
    members[5].send_update()  # Expires.
    members[5].connect()
    system.send_updates()
    system.send_updates()

    state = system.coordinator.get_model().state
    auc = system.list_records()[-1].metrics.auc
    recorder.events.append(
        VersionObserved(recorder.get_time(), 1, state.version, state.digest.hex(), auc)
    )
    system.send_updates([3])
    system.run_until_idle(3)
    system.coordinator.abort_job(1, "cancelled", "")
    system.run_until_idle()
    return History(recorder.events, system.log.entries, recorder.payloads)
