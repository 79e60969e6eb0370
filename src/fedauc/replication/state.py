"""The state that a replica's election, leader, follower and repair logic share.

Time is the replica's own running time: a stall advances it by at most a quarter of the election
timeout, so a replica that was paused does not blame its peers for the silence.
"""

from random import Random
from typing import NamedTuple

from fedauc.replication.failure_detector import FailureDetector
from fedauc.replication.messages import Body, Message
from fedauc.replication.quorum import Trust
from fedauc.replication.records import Position
from fedauc.replication.store import LogStore
from fedauc.timeouts import TIMEOUTS

INCOMPLETE_LOG = "its log is being repaired"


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
        self.peer_positions: dict[int, Position] = {}  # From the peers' last election messages.
        self.diverged_peer_ids: set[int] = set()  # Their newer logs lack entries committed here.
        # From a start after `fedauc recover` until this replica leads or has caught up.
        self.is_override_pending = False
        self._start_log_term = store.get_last_position()[0]
        # For a pending override of an empty log: until it votes, or hears a peer's overridden log.
        self.awaits_selected_log = not self._start_log_term
        self.is_syncing_installation_id = False  # No message is sent meanwhile.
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
        if self.is_syncing_installation_id and not self.store.is_metadata_durable:
            return []
        self.is_syncing_installation_id = False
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
        """A replica that may be stale remembers a newer log, so that `recover` cannot skip it."""
        self.peer_positions[peer_id] = position
        may_be_stale = self.trust is not Trust.ACTIVE or self.is_override_pending
        known_position = max(self.metadata.required_position, self.store.get_last_position())
        if may_be_stale and position > known_position:
            self.metadata.required_position = position
            self.store.save_metadata_in_background()

    def finish_recovery(self) -> None:
        self.trust, self.is_override_pending = Trust.ACTIVE, False
        is_behind = self.metadata.required_position > self.store.get_last_position()
        if is_behind or self.metadata.is_installation_pending:
            self.store.save_metadata_in_background()
        self.metadata.required_position = (0, 0)
        self.metadata.is_installation_pending = False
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
            self._start_log_term if self.is_override_pending else 0,
            self.metadata.installation_ids,
        )
