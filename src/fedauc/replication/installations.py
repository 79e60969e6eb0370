"""Installation IDs, which distinguish two disks of one replica without an order or a clock.

A disk that may have replaced another adds a random ID to a set that every message carries, and that
replicas merge by union. The ID starts with an incarnation, so the quorum that recovers the replica
stores both. A disk that lacks an ID of its own replica may lack entries that the other
acknowledged, so it counts as lost.
"""

from fedauc.replication.records import MIN_OVERRIDE_TERM_STEP
from fedauc.replication.state import ReplicaState


def needs_installation_id(state: ReplicaState) -> bool:
    """Return whether the next incarnation adds an ID. One ID serves every start of one recovery."""
    metadata = state.metadata
    if metadata.is_installation_pending or not state.peer_ids:
        return False
    is_first_start = metadata.incarnations[state.replica_id][0] == 0
    # A restore may install this replica's backup, and use `fedauc recover` only on its peers.
    precedes_override = metadata.term >= state.store.get_last_position()[0] + MIN_OVERRIDE_TERM_STEP
    return is_first_start or metadata.has_lost_data or precedes_override


def add_installation_id(state: ReplicaState, nonce: int) -> None:
    """The caller saves the metadata."""
    state.metadata.installation_ids |= {(state.replica_id, nonce)}
    state.metadata.is_installation_pending = True
    # If a peer stored the ID before this disk, a power loss would count as a lost disk.
    state.is_syncing_installation_id = has_trusted_entries(state)


def has_trusted_entries(state: ReplicaState) -> bool:
    """Return False for an empty or lost log, which adopts the IDs of its predecessors."""
    return state.store.last_index > 0 and not state.metadata.has_lost_data
