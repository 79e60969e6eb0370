"""`fedauc recover`: a sealed directory has no voter ID, so its log changes by no further vote.

A forced generation names only such directories, and starts from the newest of their logs.
"""

from contextlib import closing
from pathlib import Path
from typing import NamedTuple

from fedauc.replication.contract import records
from fedauc.replication.contract.filesystem import (
    FileSystem,
    LocalFileSystem,
    StorageError,
    lock_directory,
)
from fedauc.replication.storage.generation_entries import (
    create_start,
    find_last_data_index,
    list_generations,
)
from fedauc.replication.storage.store import LogStore, StoreLimits
from fedauc.replication.storage.voter_file import VoterState, load_voter_state, write_voter_state


class SealResult(NamedTuple):
    last_index: int
    discarded_indexes: range
    required_index: int  # The end of a newer log that a peer must supply, or 0.
    unreadable_index: int  # The first entry up to `last_index` that a peer must supply, or 0.


def seal_log(
    log_directory: Path,
    cluster_id: str,
    replica_id: int,
    replica_count: int,
    discard_index: int = 0,
    first_discard_index: int = 0,
) -> SealResult:
    initial = records.create_metadata(cluster_id, replica_id, replica_count)
    with (
        lock_directory(log_directory) as filesystem,
        closing(LocalFileSystem(log_directory.parent)) as directory,
    ):
        voter_state = load_voter_state(directory, filesystem, initial)
        store = LogStore(filesystem, initial, StoreLimits())
        return write_seal(directory, voter_state, store, discard_index, first_discard_index)


def write_seal(
    directory: FileSystem,
    voter_state: VoterState,
    store: LogStore,
    discard_index: int = 0,
    first_discard_index: int = 0,
) -> SealResult:
    """Seal a stopped replica's directory, and drop the unreadable end of its log.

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
    elif has_synced_loss or (required_index and len(voter_state.generation.voters) == 1):
        raise StorageError(
            f"log entries {last_index + 1} to {expected_index} may be committed, and are missing "
            "or unreadable. Start this replica, so that a peer can repair them. If no copy "
            f"survives, confirm their loss with --discard-through {expected_index}"
        )
    unreadable_index = next(
        (index for index in range(1, last_index) if not _is_readable(store, index)), 0
    )
    write_voter_state(directory, voter_state.seal_directory())
    if discard_index:
        metadata.has_lost_data = not last_index  # The operator has accepted the loss.
    store.discard_entries(last_index + 1)
    _add_missing_starts(store)
    for operation in store.take_batch():
        operation()
    records.write_metadata(store.filesystem, metadata)
    discarded_indexes = range(
        last_index + 1, max(stored_index, expected_index and discard_index) + 1
    )
    return SealResult(last_index, discarded_indexes, required_index, unreadable_index)


def _is_readable(store: LogStore, index: int) -> bool:
    first_index, record = store.locate_record(index)
    stored = record.stored_record
    return stored is not None and (
        store.metadata.find_tombstone(stored.header) is not None
        or records.read_data(store.filesystem, first_index, stored) is not None
    )


def _add_missing_starts(store: LogStore) -> None:
    """Lost metadata, or a backup's that was copied over this log, lacks its newest generations."""
    starts = store.metadata.generation_starts
    first_index = store.metadata.generation_start.record_index + 1
    last_index = find_last_data_index(store, 0)
    for index, generation in list_generations(store, range(first_index, last_index + 1)).items():
        if index < last_index or generation.is_forced:
            starts += (create_start(index, generation),)
    store.set_generation_starts(starts)
