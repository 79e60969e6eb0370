"""Collects what members tell the leader about the running job, until it is in the log.

The leader proposes the collected changes before each version, repetition and abort, so they add
no commit to a round. A member repeats its report and its decline to each new leader.

The number of a member's recorded messages is bounded. The last two are reserved for its newest
message: before a version that has its update, and before the job's end.
"""

import math
from collections import Counter
from collections.abc import Iterable, Sequence

import msgspec

from fedauc.pki.identity import Enrollment
from fedauc.protocol.data_report import DataReport
from fedauc.protocol.member_messages import Decline
from fedauc.rounds.state.records import (
    EvaluationCommitted,
    JobAborted,
    MembersReported,
    VersionCommitted,
)

MAX_DELAY_SECONDS = 5.0  # Until a change is proposed in a round that stays open.
MAX_RECORDED_MESSAGES = 8  # Per member, message type and leader. Bounds a member's use of the log.
RESERVED_MESSAGE_COUNT = 2
MAX_RECORD_BYTES = 4 << 20  # A record ends with the message that reaches this size.

_Key = tuple[str, type]  # The member's name and the message type.


class ReportCollector:
    def __init__(self, job_id: int) -> None:
        self.job_id = job_id
        self.deadline = math.inf  # When `create_record` is due, on the monotonic clock.
        self._connected_members: set[str] = set()
        self._newest: dict[_Key, DataReport | Decline] = {}
        self._unrecorded: dict[_Key, DataReport | Decline] = {}
        self._deferred_keys: set[_Key] = set()  # Their newest message needs a reserved record.
        self._recorded_counts: Counter[_Key] = Counter()

    def add_message(self, name: str, message: DataReport | Decline, now: float) -> None:
        key = name, type(message)
        if message.job_id != self.job_id or message == self._newest.get(key):
            return
        self._newest[key] = message
        if self._recorded_counts[key] < MAX_RECORDED_MESSAGES - RESERVED_MESSAGE_COUNT:
            self._unrecorded[key] = message
            self.deadline = min(self.deadline, now + MAX_DELAY_SECONDS)
        else:
            self._deferred_keys.add(key)

    def get_report(self, name: str) -> DataReport | None:
        report = self._newest.get((name, DataReport))
        return report if isinstance(report, DataReport) else None

    def release_messages(
        self,
        record: VersionCommitted | EvaluationCommitted | JobAborted,
        roster: Sequence[Enrollment],
    ) -> None:
        """Pass the deferred messages that must precede `record` in the log to `create_record`."""
        if not self._deferred_keys:
            return
        is_final = not isinstance(record, VersionCommitted) or record.snapshot.is_final
        updates = [] if isinstance(record, JobAborted) else record.updates
        updated_names = {roster[update.member_index].name for update in updates}
        for key in sorted(self._deferred_keys, key=lambda key: (key[0], key[1].__name__)):
            has_update = key[0] in updated_names
            remaining_count = MAX_RECORDED_MESSAGES - self._recorded_counts[key]
            if has_update and key[1] is Decline:  # The update ends the decline.
                self._deferred_keys.remove(key)
            elif (is_final and remaining_count) or (has_update and remaining_count > 1):
                self._deferred_keys.remove(key)
                self._unrecorded[key] = self._newest[key]

    def create_record(self, subscribers: Iterable[str]) -> MembersReported | None:
        """Return the next part of the changes. Call this until it returns None."""
        connected_members = set(subscribers) - self._connected_members
        self._connected_members |= connected_members
        messages, byte_count = [], 0
        for key in list(self._unrecorded):
            if byte_count >= MAX_RECORD_BYTES:
                break
            messages.append((key[0], self._unrecorded.pop(key)))
            byte_count += len(msgspec.msgpack.encode(messages[-1]))
            self._recorded_counts[key] += 1
        self.deadline = math.inf
        if not (connected_members or messages):
            return None
        return MembersReported(
            self.job_id,
            sorted(connected_members),
            {name: item for name, item in messages if isinstance(item, DataReport)},
            {name: item.reason for name, item in messages if isinstance(item, Decline)},
        )
