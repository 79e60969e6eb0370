"""`fedauc recover`: a replica counts as recovered without a quorum, and the newest log still wins.

Until such a replica has caught up with a leader, its own log may be empty or stale. So it supports
only a candidate that reaches every log of which it has heard, also before a restart. It supports
none before it has heard from all replicas, or from a majority of recovered ones that has a log.

`recover` on an empty log selects no history: a running peer may be a stale machine from before a
restore. For such a replica, that majority also needs a log on which `recover` was used.
"""

import time
from pathlib import Path
from random import Random
from typing import NamedTuple

from fedauc.replication import records
from fedauc.replication.filesystem import StorageError, lock_directory
from fedauc.replication.quorum import Trust, count_majority
from fedauc.replication.records import Position
from fedauc.replication.state import ReplicaState
from fedauc.replication.store import LogStore, StoreLimits

_PEER_WAIT_SECONDS = 5.0  # After a start, a peer that is running connects within this time.
SELECTION_ADVICE = (
    "In a restore, start the replica that has the backup. Otherwise, use `fedauc recover` on the "
    "replica with the newest surviving log too"
)


class OverrideResult(NamedTuple):
    last_index: int
    discarded_indexes: range
    required_index: int  # The end of a newer log that a peer must supply, or 0.
    unreadable_index: int  # The first entry up to `last_index` that a peer must supply, or 0.


def override_recovery(
    directory: Path,
    cluster_id: str,
    replica_id: int,
    replica_count: int,
    discard_index: int = 0,
    first_discard_index: int = 0,
) -> OverrideResult:
    initial = records.create_metadata(cluster_id, replica_id, replica_count)
    with lock_directory(directory) as filesystem:
        store = LogStore(filesystem, initial, StoreLimits())
        return write_override(store, time.time(), Random(), discard_index, first_discard_index)


def write_override(
    store: LogStore,
    wall_time: float,
    random: Random,
    discard_index: int = 0,
    first_discard_index: int = 0,
) -> OverrideResult:
    """Make a stopped replica trust its disk at its next start.

    `discard_index` confirms the loss of entries that may be committed, by naming the last of them.
    Intact entries are discarded only after the unreadable entry that `first_discard_index` names.
    """
    metadata, stored_index = store.metadata, store.last_index
    last_index = stored_index
    if first_discard_index:
        if not discard_index:
            raise StorageError("--discard-from requires --discard-through")
        if first_discard_index > stored_index or _is_readable(store, first_discard_index):
            raise StorageError(
                f"--discard-from is {first_discard_index}, which is not an unreadable log entry"
            )
        last_index = first_discard_index
    while last_index and not _is_readable(store, last_index):
        last_index -= 1
    required_index = 0
    if metadata.required_position > store.get_last_position():
        required_index = metadata.required_position[1]
    has_synced_loss = last_index < max(store.durable_index, store.commit_index)
    expected_index = required_index or (
        stored_index if has_synced_loss or first_discard_index else 0
    )
    if discard_index and expected_index not in (0, discard_index):
        raise StorageError(
            f"--discard-through is {discard_index}, but the entries that this replica lacks "
            f"end at {expected_index}"
        )
    if discard_index:
        metadata.required_position, required_index = (0, 0), 0
    elif has_synced_loss or (required_index and len(metadata.incarnations) == 1):
        raise StorageError(
            f"log entries {last_index + 1} to {expected_index} may be committed, and are missing "
            "or unreadable. Start this replica, so that a peer can repair them. If no copy "
            f"survives, confirm their loss with --discard-through {expected_index}"
        )
    unreadable_index = next(
        (index for index in range(1, last_index) if not _is_readable(store, index)), 0
    )
    store.truncate_log(last_index + 1)
    for operation in store.take_batch():
        operation()
    if metadata.commit_index > last_index:
        metadata.commit_index = metadata.commit_term = 0
    log_term = max(store.get_last_position(), metadata.required_position)[0]
    metadata.override_recovery(log_term, wall_time, random)
    records.write_metadata(store.filesystem, metadata)
    discarded_indexes = range(
        last_index + 1, max(stored_index, expected_index and discard_index) + 1
    )
    return OverrideResult(last_index, discarded_indexes, required_index, unreadable_index)


def _is_readable(store: LogStore, index: int) -> bool:
    first_index, record = store.locate_record(index)
    stored = record.stored_record
    return (
        stored is not None and records.read_data(store.filesystem, first_index, stored) is not None
    )


def can_support_candidate(state: ReplicaState, position: Position) -> bool:
    """Return whether this replica may vote for a log that ends at `position`, also its own."""
    if not state.is_override_pending:
        return True
    return position >= state.metadata.required_position and not _describe_missing_peers(state)


def describe_pending_override(state: ReplicaState) -> str:
    """Return why this replica supports no candidate, or an empty string."""
    if not state.is_override_pending:
        return ""
    newest_position = max(_get_reachable_positions(state).values())
    if newest_position >= state.metadata.required_position:
        return _describe_missing_peers(state)
    index = state.metadata.required_position[1]
    return (
        f"waiting for the replica whose log ends at entry {index}; the newest reachable log is "
        f"older, and ends at entry {newest_position[1]}. If that replica cannot return, confirm "
        f"the loss of its entries with `fedauc recover --discard-through {index}`"
    )


def _describe_missing_peers(state: ReplicaState) -> str:
    positions = _get_reachable_positions(state)
    missing_ids = [peer_id for peer_id in state.peer_ids if peer_id not in positions]
    if not missing_ids:
        return ""
    active_positions = [
        position
        for replica_id, position in positions.items()
        if replica_id == state.replica_id or state.contacts[replica_id].trust is Trust.ACTIVE
    ]
    majority = count_majority(state.replica_count)
    if len(active_positions) < majority or max(active_positions) == (0, 0):
        return (
            f"waiting for replicas {missing_ids}, or for `fedauc recover` on a majority of "
            f"{majority} that includes the newest log"
        )
    if state.awaits_selected_log:
        return (
            f"waiting for replicas {missing_ids}, because this replica's log is empty. "
            + SELECTION_ADVICE
        )
    return f"waiting for replicas {missing_ids}" if state.now < _PEER_WAIT_SECONDS else ""


def _get_reachable_positions(state: ReplicaState) -> dict[int, Position]:
    positions = state.peer_positions | {state.replica_id: state.store.get_last_position()}
    reachable = state.get_reachable_replicas(_PEER_WAIT_SECONDS)
    return {key: position for key, position in positions.items() if key in reachable}
