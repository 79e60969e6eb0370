"""A log that lacks synced entries says so at a start, in `recover` and in `verify`."""

import errno
import os
from contextlib import suppress

import pytest

from fedauc.coordinator.storage.verification import verify_log
from fedauc.replication.contract import records
from fedauc.replication.contract.filesystem import LocalFileSystem, StorageError, lock_directory
from fedauc.replication.storage.seal import seal_log, write_seal
from fedauc.replication.storage.store import LogStore
from fedauc.replication.storage.voter_file import load_voter_state
from testing.deterministic.disk import SimulatedDisk
from tests.replication.stores import (
    LIMITS,
    append_entries,
    create_committed_disk,
    flush_store,
    open_store,
    read_entries,
)


def seal_disk(disk, *discard_indexes):
    directory, store = SimulatedDisk(), open_store(disk)
    voter_state = load_voter_state(directory, disk, store.metadata)
    return write_seal(directory, voter_state, store, *discard_indexes)


def damage_entry(disk, index):
    first_index, record = open_store(disk).locate_record(index)
    disk.flip_bit(records.get_segment_name(first_index), record.end_offset - 1, 0)


@pytest.mark.parametrize("term", [1, 2])
@pytest.mark.parametrize("entry_count", [1, 4, 12])
@pytest.mark.parametrize("unsynced_count", [0, 7])
def test_deleted_log_requires_its_last_synced_entry(term, entry_count, unsynced_count):
    disk, _ = create_committed_disk()
    store = open_store(disk)
    append_entries(store, term, entry_count)
    flush_store(store)
    append_entries(store, term, unsynced_count)
    for name in disk.list_files():
        disk.lose_file(name)
    LogStore(disk, store.metadata, LIMITS, store)
    assert records.read_metadata(disk).required_position == (term, 8 + entry_count)
    assert seal_disk(disk).required_index == 8 + entry_count


@pytest.mark.parametrize("index", range(1, 8))
def test_recover_names_an_unreadable_entry_before_an_intact_tail(index):
    disk, _ = create_committed_disk()
    damage_entry(disk, index)
    for discard_index in (0, 8):
        result = seal_disk(disk, discard_index)
        assert result == (8, range(0), 0, index)


@pytest.mark.parametrize("index", range(1, 8))
def test_discarding_from_an_unreadable_entry_needs_both_indexes(index):
    disk, entries = create_committed_disk()
    if index == 4:
        disk.lose_file(records.get_segment_name(index))
        disk.lose_file(records.get_index_name(index))
    else:
        damage_entry(disk, index)
    for indexes in [(0, index), (7, index), (8, 8), (8, 9)]:
        with pytest.raises(StorageError, match="--discard-"):
            seal_disk(disk, *indexes)
        assert open_store(disk).last_index == 8
    result = seal_disk(disk, 8, index)
    assert result == (index - 1, range(index, 9), 0, 0)
    store = open_store(disk)
    store.advance_verification()
    assert read_entries(store) == entries[: index - 1]
    assert store.is_complete
    assert store.metadata.required_position == (0, 0)


@pytest.mark.parametrize(
    ("entry_count", "required_position"), [(0, (0, 0)), (0, (1, 5)), (3, (1, 5)), (3, (2, 2))]
)
def test_verify_reports_a_lost_log_after_recover(tmp_path, entry_count, required_position):
    with lock_directory(tmp_path / "log") as filesystem:
        store = open_store(filesystem)
        for _ in range(entry_count):
            store.append_entry(1, b"")
        store.metadata.required_position = required_position
        store.save_metadata()
        flush_store(store)
    seal_log(tmp_path / "log", "test", 0, 3)
    assert any("had lost its log" in problem for problem in verify_log(tmp_path / "log").problems)
    if entry_count:
        seal_log(tmp_path / "log", "test", 0, 3, required_position[1])
        assert verify_log(tmp_path / "log").problems == []


@pytest.mark.parametrize("index", range(1, 9))
def test_upgrade_finds_an_unfinished_repair(index):
    disk, _ = create_committed_disk()
    damage_entry(disk, index)
    metadata = records.read_metadata(disk)
    metadata.format_version = 2
    records.write_metadata(disk, metadata)
    assert not open_store(disk).is_complete
    store = open_store(disk)
    store.advance_verification()
    assert list(store.damaged_parts) == [(index, "data")]


@pytest.mark.parametrize("slot_count", range(3))
def test_read_error_deletes_no_entry_that_the_index_lacks(tmp_path, monkeypatch, slot_count):
    read_range = LocalFileSystem._read_range

    def fail_to_read_segment(filesystem, name, offset, length):
        if name.endswith(".segment"):
            raise OSError(errno.EIO, "transient error")
        return read_range(filesystem, name, offset, length)

    with lock_directory(tmp_path / "log") as filesystem:
        store = open_store(filesystem)
        append_entries(store, 1, 6)
        flush_store(store)
        entries = read_entries(store)
    # No acknowledgement waits for the sync of an index.
    os.truncate(tmp_path / "log" / records.get_index_name(4), slot_count * records.INDEX_SLOT_BYTES)
    with monkeypatch.context() as patch, suppress(StorageError):
        patch.setattr(LocalFileSystem, "_read_range", fail_to_read_segment)
        seal_log(tmp_path / "log", "test", 0, 3)
    with lock_directory(tmp_path / "log") as filesystem:
        assert read_entries(open_store(filesystem)) == entries
