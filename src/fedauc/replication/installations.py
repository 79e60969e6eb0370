"""Installation IDs, which distinguish two disks of one replica.

A disk that may have replaced another adds a random ID to a set that every message carries. It also
renews all IDs of its replica that it knows, by giving them a higher version, and does so again
whenever it adopts one. Replicas keep each ID's highest version. A renewal starts with an
incarnation, so the quorum that recovers the replica stores both. Every other disk of that replica
then lacks a version, as it may lack acknowledged entries, and counts as lost once it hears of it.
"""

from fedauc.replication.records import MIN_OVERRIDE_TERM_STEP, InstallationId
from fedauc.replication.state import ReplicaState
from fedauc.timeouts import TIMEOUTS

# A step is random, so that two copies of a disk draw different versions. A disk with trusted
# entries may have been replaced, so its steps are too small to exceed its replacement's version.
_MAX_VERSION_STEP = 1 << 36
_MAX_TRUSTED_VERSION_STEP = 1 << 10


class Installation:
    def __init__(self, state: ReplicaState) -> None:
        self._state = state
        self._metadata = state.metadata
        self._added_nonce: int | None = None  # A process adds at most one ID.
        self._is_starting = True
        self._outage_seconds = 0.0
        # Whether a restore may have replaced this process while it was paused or had no leader.
        self.has_had_outage = False

    @property
    def has_trusted_entries(self) -> bool:
        """False for an empty or lost log, which adopts the IDs of its predecessors."""
        return self._state.store.last_index > 0 and not self._metadata.has_lost_data

    def handle_tick(self, elapsed_seconds: float) -> None:
        """Unlike `ReplicaState.now`, `elapsed_seconds` includes a pause of this process."""
        if self._state.is_override_pending:
            return
        self._outage_seconds += elapsed_seconds
        self.has_had_outage |= self._outage_seconds >= TIMEOUTS.stall_seconds
        if self._state.leader_id is not None:
            self._outage_seconds = 0.0

    def merge_ids(self, ids: frozenset[InstallationId]) -> frozenset[InstallationId]:
        """Return those of `ids` that were unknown, or known in a lower version."""
        known_ids = self._metadata.installation_ids
        newest_ids = {(item.replica_id, item.nonce): item for item in sorted(known_ids | ids)}
        self._metadata.installation_ids = frozenset(newest_ids.values())
        return self._metadata.installation_ids - known_ids

    def is_added_by_process(self, installation_id: InstallationId) -> bool:
        return installation_id.nonce == self._added_nonce

    def has_missed_override(self, is_recovering: bool) -> bool:
        """Return whether a peer's `fedauc recover` requires a new incarnation with renewed IDs."""
        metadata = self._metadata
        if metadata.is_installation_pending:
            own_time = _get_override_time(self._get_own_ids())
            return own_time < _get_override_time(metadata.installation_ids)
        return is_recovering and self._precedes_override()

    def update_ids(self, nonce: int, trusts_disk: bool) -> None:
        """Prepare the incarnation with `nonce`. The caller saves the metadata."""
        state, metadata = self._state, self._metadata
        if not state.peer_ids:
            return
        is_first_start = metadata.incarnations[state.replica_id][0] == 0
        may_be_new = is_first_start or metadata.has_lost_data or self._precedes_override()
        # The starts of one recovery share an ID, but so do the copies of its disk.
        needs_id = not self._is_starting if metadata.is_installation_pending else may_be_new
        if needs_id and self._added_nonce is None:
            self._added_nonce = nonce
            metadata.installation_ids |= {InstallationId(state.replica_id, nonce)}
        metadata.is_installation_pending |= may_be_new
        self._is_starting = False
        # The process after `recover` ignores higher incarnations, so a copy of its disk renews too.
        if metadata.is_installation_pending or metadata.override_time:
            self._renew_ids(nonce)
        if not trusts_disk:
            metadata.override_time = 0

    def _renew_ids(self, nonce: int) -> None:
        metadata, own_ids = self._metadata, self._get_own_ids()
        known_ids = metadata.installation_ids if metadata.is_installation_pending else own_ids
        override_time = max(metadata.override_time, _get_override_time(known_ids))
        max_step = _MAX_TRUSTED_VERSION_STEP if self.has_trusted_entries else _MAX_VERSION_STEP
        metadata.installation_ids = (metadata.installation_ids - own_ids) | {
            item._replace(version=item.version + 1 + nonce % max_step, override_time=override_time)
            for item in own_ids
        }
        # If a peer stored the version before this disk, a power loss would count as a lost disk.
        self._state.is_syncing_installation_id = True

    def _get_own_ids(self) -> frozenset[InstallationId]:
        ids, replica_id = self._metadata.installation_ids, self._state.replica_id
        return frozenset(item for item in ids if item.replica_id == replica_id)

    def _precedes_override(self) -> bool:
        """A restore may install this replica's backup, and use `recover` only on its peers."""
        log_term = self._state.store.get_last_position()[0]
        return self._metadata.term >= log_term + MIN_OVERRIDE_TERM_STEP


def _get_override_time(ids: frozenset[InstallationId]) -> int:
    return max((item.override_time for item in ids), default=0)
