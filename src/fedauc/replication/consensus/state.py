"""The state that a replica's election, leader, follower and repair logic share.

Time is the replica's own running time: a stall advances it by at most a quarter of the election
timeout, so a replica that was paused does not blame its peers for the silence.
"""

from contextlib import suppress
from random import Random
from typing import NamedTuple

from fedauc.replication.consensus.failure_detector import FailureDetector
from fedauc.replication.consensus.messages import Body, Message
from fedauc.replication.consensus.quorum import Trust
from fedauc.replication.contract.generation import Generation
from fedauc.replication.contract.interface import EntryUnavailableError
from fedauc.replication.contract.records import Position
from fedauc.replication.storage.generation_entries import read_generation
from fedauc.replication.storage.store import LogStore
from fedauc.timeouts import TIMEOUTS

INCOMPLETE_LOG = "its log is being repaired"


class Contact(NamedTuple):
    """A peer's condition, as of its last valid message."""

    time: float
    trust: Trust
    is_impaired: bool
    write_seconds: float


class ReplicaState:
    def __init__(
        self,
        store: LogStore,
        generation: Generation,
        election_timeout_seconds: float,
        random: Random,
    ) -> None:
        self.store = store
        self.metadata = store.metadata
        self.replica_id = store.metadata.replica_id
        self.generation = generation
        self.replica_count = len(generation.voters)
        self.peer_ids = [key for key in generation.replica_ids if key != self.replica_id]
        known = store.metadata.incarnations
        self.metadata.incarnations = {key: known.get(key, (0, 0)) for key in generation.replica_ids}
        self.election_timeout_seconds = election_timeout_seconds
        self.failure_detector = FailureDetector(election_timeout_seconds)
        self.random = random
        self.now = 0.0
        self.trust = Trust.RECOVERING
        self.leader_id: int | None = None
        self.contacts: dict[int, Contact] = {}
        self.acknowledged_position: Position = (0, 0)  # The newest (leader's term, index) sent.
        self.checked_index = 0  # No entry up to this committed one is the next generation's record.
        self.host_impairment = ""
        self._complete_time = 0.0  # When the log was last complete.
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
        return self.service_impairment

    @property
    def service_impairment(self) -> str:
        """The part of `impairment` that a successor avoids, whatever the speed of its disk."""
        if self.now - self._complete_time >= TIMEOUTS.stall_seconds and not self.store.is_complete:
            return INCOMPLETE_LOG
        return self.host_impairment

    @property
    def write_seconds(self) -> float:
        return max(self._previous_write_seconds, self.current_write_seconds)

    @property
    def is_disk_slow(self) -> bool:
        return self.write_seconds >= TIMEOUTS.stall_seconds

    @property
    def awaits_archive(self) -> bool:
        """Until this generation's first commit, its archive may lack the entries before it."""
        record_index = self.metadata.generation_start.record_index
        return bool(self.generation.archive_url) and self.store.commit_index <= record_index

    def advance_time(self, elapsed_seconds: float) -> None:
        elapsed_seconds = min(max(elapsed_seconds, 0.0), self.election_timeout_seconds / 4)
        self.now += elapsed_seconds
        if self.store.is_complete:
            self._complete_time = self.now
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

    def record_peer_position(self, peer_id: int, position: Position) -> None:
        """A replica that may be stale remembers a newer log, which a forced record needs."""
        known_position = max(self.metadata.required_position, self.store.get_last_position())
        if self.trust is not Trust.ACTIVE and position > known_position:
            self.metadata.required_position = position
            self.store.save_metadata_in_background()

    def finish_recovery(self) -> None:
        self.trust = Trust.ACTIVE
        if self.metadata.required_position > self.store.get_last_position():
            self.store.save_metadata_in_background()
        self.metadata.required_position = (0, 0)
        if self.metadata.has_lost_data:
            self.metadata.has_lost_data = False
            self.store.save_metadata()

    def create_message(self, body: Body) -> Message:
        return Message(
            self.metadata.term,
            self.metadata.incarnations,
            self.trust,
            body,
            bool(self.impairment) or not self.store.is_complete,
            self.write_seconds,
            self.generation.digest,
        )

    def read_next_generation(self, index: int) -> Generation | None:
        """Return the entry if it is that record. Raise `EntryUnavailableError` if it may be."""
        if index <= max(self.checked_index, self.metadata.generation_start.record_index):
            return None
        return read_generation(self.store, index)

    def find_committed_generation(self) -> Generation | None:
        """No leader commits past the next generation's record, so only one entry can be that."""
        if (index := self.store.commit_index) > self.checked_index:
            with suppress(EntryUnavailableError):
                if generation := self.read_next_generation(index):
                    return generation
                self.checked_index = index
        return None
