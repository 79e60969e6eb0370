"""Following one leader for one term.

A response never waits for the disk, so a slow sync cannot look like a dead replica. It reports
only what is durable, and another response follows when the sync completes.
"""

from fedauc.replication.consensus.archive_watch import ArchiveProbe
from fedauc.replication.consensus.messages import AppendRejection, AppendRequest, AppendResponse
from fedauc.replication.consensus.quorum import Trust
from fedauc.replication.consensus.state import ReplicaState
from fedauc.replication.contract.filesystem import StorageError
from fedauc.timeouts import TIMEOUTS


class Follower:
    def __init__(self, state: ReplicaState, leader_id: int, archive_probe: ArchiveProbe) -> None:
        self._state = state
        self._store = state.store
        self._leader_id = leader_id
        self.matched_index = 0
        self.recovery_index: int | None = None
        self._archive_probe = archive_probe
        archive_probe.set_leader_waiting(False)
        self._majority_index = 0
        self._round_number = 0
        self._durable_round_number = 0  # The last round whose term and crash vector are on disk.
        self._reported: tuple[int, int, Trust] | None = None
        self._report_time = self._progress_time = state.now

    @property
    def is_leader_stalled(self) -> bool:
        """Whether the leader has long neither replicated what is stored here nor sent the rest.

        A wait for the archive is no stall, because a successor may have to wait as well.
        """
        return self.stalled_seconds >= TIMEOUTS.stall_seconds

    @property
    def stalled_seconds(self) -> float:
        return self._state.now - self._progress_time

    def handle_request(self, request: AppendRequest) -> int | None:
        """Return the index of a conflicting entry if the gaps before it may conflict too."""
        store = self._store
        self._round_number = max(self._round_number, request.round_number)
        if request.recovery_index is not None:
            self.recovery_index = request.recovery_index
        self._archive_probe.set_leader_waiting(request.awaits_archive)
        index, term = request.previous_index, request.previous_term
        is_match = self._compare_entry(index, term)
        if is_match is False or (is_match is None and not request.entries):
            index = store.find_last_index(index, term)
            rejection = AppendRejection(index, store.get_term(index), request.rewind_count)
            self._state.send(self._leader_id, rejection)
            return None
        for entry in request.entries:
            index += 1
            previous_term, term = term, entry.term
            follows_match, is_match = is_match, self._compare_entry(index, entry.term)
            if is_match is not False:
                continue
            if not follows_match:
                return index
            if index <= store.last_index:
                if index <= store.commit_index:
                    raise StorageError(
                        f"committed log entries {index} to {store.commit_index} differ from those "
                        f"of leader {self._leader_id}: a second lost disk has "
                        "discarded them, and this log directory may hold their last copy. To keep "
                        "them, restore the cluster from this replica as from a backup. "
                        "Move this log directory away only to rejoin the cluster without them"
                    )
                store.truncate_log(index)
            store.append_entry(entry.term, entry.data, previous_term)
            is_match = True
        if is_match:
            self.matched_index = max(self.matched_index, index)
        majority_index = min(request.majority_index, self.matched_index)
        has_advanced = majority_index > max(self._majority_index, store.commit_index)
        if has_advanced or not self._is_waiting_for_leader(request):
            self._progress_time = self._state.now
        self._majority_index = max(self._majority_index, majority_index)
        store.commit_index = max(store.commit_index, min(request.commit_index, self.matched_index))
        self._reported = None
        return None

    def repeat_response(self) -> None:
        """Keep the leader's quorum check satisfied while its heartbeats are queued."""
        self._progress_time = self._state.now
        if self._state.now - self._report_time > self._state.election_timeout_seconds / 4:
            self._reported = None

    def advance_state(self) -> None:
        state = self._state
        durable_index = self._get_durable_index()
        if self._store.is_metadata_durable:
            self._durable_round_number = self._round_number
            if self.recovery_index is not None and durable_index >= self.recovery_index:
                state.finish_recovery()
        report = (durable_index, self._durable_round_number, state.trust)
        if report != self._reported:
            self._reported, self._report_time = report, state.now
            response = AppendResponse(
                self.matched_index,
                durable_index,
                self._durable_round_number,
                self._archive_probe.duration_seconds,
                bool(self._archive_probe.requests.error),
            )
            state.send(self._leader_id, response)
            position = state.metadata.term, durable_index
            state.acknowledged_position = max(state.acknowledged_position, position)

    def _is_waiting_for_leader(self, request: AppendRequest) -> bool:
        store, durable_index = self._store, self._get_durable_index()
        term = store.metadata.term
        if durable_index > request.majority_index and store.get_term(durable_index) == term:
            return True
        is_idle = request.previous_index == request.majority_index >= request.last_index
        return not (is_idle or request.entries or store.has_pending_writes)

    def _compare_entry(self, index: int, term: int) -> bool | None:
        """Return whether this log has the leader's entry, or None if a gap leaves that open."""
        store = self._store
        if index > store.last_index:
            return False
        if (stored_term := store.get_term(index)) == term or not store.is_gap(index):
            return stored_term == term
        if index <= store.commit_index:
            return True
        return None if term < stored_term else False

    def _get_durable_index(self) -> int:
        return min(self.matched_index, self._store.durable_index)
