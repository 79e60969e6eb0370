"""Erases entries of a log that was moved aside, and that no process opens otherwise."""

from pathlib import Path

from fedauc.replication.consensus.erasure import advance_erasure
from fedauc.replication.contract import records
from fedauc.replication.contract.filesystem import StorageError, lock_directory
from fedauc.replication.contract.interface import EntrySelector
from fedauc.replication.storage.store import LogStore, StoreLimits

RETIRED_SUFFIX = ".retired-"  # And a number.


def erase_retired_logs(log_directory: Path, is_erasable: EntrySelector) -> None:
    """Erase every selected entry, because their indexes are those of another history. Blocks."""
    for path in sorted(log_directory.parent.glob(f"{log_directory.name}{RETIRED_SUFFIX}*")):
        try:
            _erase_log(path, is_erasable)
        except (OSError, StorageError) as error:
            raise StorageError(f"{path} cannot be erased, so delete it: {error}") from error


def _erase_log(directory: Path, is_erasable: EntrySelector) -> None:
    with lock_directory(directory) as filesystem:
        metadata = records.read_metadata(filesystem) or records.create_metadata("", 0, 1)
        store, previous_index = LogStore(filesystem, metadata, StoreLimits()), -1
        while store.checked_erasure_index > previous_index:
            _flush_store(store)
            previous_index = store.checked_erasure_index
            advance_erasure(store, store.last_index, is_erasable)
        if (index := store.get_erased_index()) < store.last_index:
            raise StorageError(f"entry {index + 1} is damaged")


def _flush_store(store: LogStore) -> None:
    if operations := store.take_batch():
        for operation in operations:
            operation()
        store.complete_batch()
