"""The state that a replica's election, leader, follower and repair logic share.

Time is the replica's own running time: a stall advances it by at most a quarter of the election
timeout, so a replica that was paused does not blame its peers for the silence.
"""

from random import Random
from typing import NamedTuple

from fedauc.replication.failure_detector import FailureDetector
from fedauc.replication.messages import Body, Message
from fedauc.replication.quorum import Trust
from fedauc.replication.store import LogStore
from fedauc.timeouts import TIMEOUTS


class Contact(NamedTuple):
    """A peer's condition, as of its last valid message."""

    time: float
    trust: Trust
    is_impaired: bool
    write_seconds: float


class ReplicaState:
    def __init__(self, store: LogStore, election_timeout_seconds: float, random: Random) -> None:
        self.store = store
        self.metadata = store.metadata
        self.replica_id = store.metadata.replica_id
        self.replica_count = len(store.metadata.incarnations)
        self.peer_ids = [index for index in range(self.replica_count) if index != self.replica_id]
        self.election_timeout_seconds = election_timeout_seconds
        self.failure_detector = FailureDetector(election_timeout_seconds)
        self.random = random
        self.now = 0.0
        self.trust = Trust.RECOVERING
        self.leader_id: int | None = None
        self.contacts: dict[int, Contact] = {}
        self.host_impairment = ""
        self.current_write_seconds = 0.0
        self._previous_write_seconds = 0.0
        self._timed_batch_number = 0
        self.outbox: list[tuple[int, Message]] = []
        self._held_messages: list[tuple[int, Message]] = []

    @property
    def impairment(self) -> str:
        """Why this replica should not lead, or an empty string."""
        if self.current_write_seconds >= TIMEOUTS.stall_seconds:
            return f"a write to its log has been blocked for over {TIMEOUTS.stall_seconds:g} s"
        return self.host_impairment

    @property
    def write_seconds(self) -> float:
        return max(self._previous_write_seconds, self.current_write_seconds)

    def advance_time(self, elapsed_seconds: float) -> None:
        elapsed_seconds = min(max(elapsed_seconds, 0.0), self.election_timeout_seconds / 4)
        self.now += elapsed_seconds
        batch_number = self.store.completed_batch_number
        if batch_number != self._timed_batch_number:
            self._previous_write_seconds = self.current_write_seconds
            self._timed_batch_number, self.current_write_seconds = batch_number, 0.0
        elif self.store.is_writing:
            self.current_write_seconds += elapsed_seconds

    def send(self, peer_id: int, body: Body) -> None:
        self.outbox.append((peer_id, self.create_message(body)))

    def send_after_sync(self, peer_id: int, body: Body) -> None:
        """Send `body` once the current term and crash vector are durable."""
        self._held_messages.append((peer_id, self.create_message(body)))

    def take_messages(self) -> list[tuple[int, Message]]:
        if self._held_messages and self.store.is_metadata_durable:
            self.outbox += self._held_messages
            self._held_messages = []
        messages, self.outbox = self.outbox, []
        return messages

    def get_reachable_replicas(self, max_age_seconds: float) -> dict[int, Trust]:
        reachable = {self.replica_id: self.trust}
        for peer_id, contact in self.contacts.items():
            if self.now - contact.time <= max_age_seconds:
                reachable[peer_id] = contact.trust
        return reachable

    def finish_recovery(self) -> None:
        self.trust = Trust.ACTIVE
        if self.metadata.has_lost_data:
            self.metadata.has_lost_data = False
            self.store.save_metadata()

    def create_message(self, body: Body) -> Message:
        return Message(
            self.metadata.term,
            self.metadata.incarnations,
            self.trust,
            body,
            bool(self.impairment),
            self.write_seconds,
        )
