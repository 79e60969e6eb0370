import itertools
import re
import sys
from random import Random

import msgspec
import pytest

from fedauc.replication.contract import records
from fedauc.replication.contract.filesystem import MissingFileError, StorageError
from fedauc.replication.contract.interface import EntryUnavailableError
from fedauc.replication.storage.offline import ReadOnlyLog
from fedauc.replication.storage.store import LogStore, StoreLimits
from testing.deterministic.disk import SimulatedDisk
from tests.replication.stores import (
    append_entries,
    create_committed_disk,
    create_store,
    delete_last_slot,
    flush_store,
    open_store,
    read_entries,
)


def read_durable_entry(store, index):
    """Only a torn header before a later term may keep an intact entry from being served."""
    first_index, record = store.locate_record(index)
    if not record.is_gap:
        return store.read_part(index, "data")
    assert store.get_stored_header(store.durable_index + 1) is None
    assert store.get_stored_header(index).term < store.get_last_position()[0]
    return records.read_data(store.filesystem, first_index, record.stored_record)


def test_power_loss_at_every_step_leaves_a_prefix_of_the_old_or_the_new_log():
    for step_count in itertools.count():
        for seed in range(6):
            disk, store = create_store()
            append_entries(store, 1, 8)
            flush_store(store)
            old_entries = read_entries(store)
            store.truncate_log(3)
            append_entries(store, 2, 6)
            new_entries = read_entries(store)
            disk.steps_until_failure = step_count
            try:
                flush_store(store)
            except OSError:
                is_complete = False
            else:
                is_complete, disk.steps_until_failure = True, None
            disk.lose_power(Random(seed))
            reopened = open_store(disk)
            entries = [
                read_durable_entry(reopened, index + 1) for index in range(reopened.durable_index)
            ]
            reopened.truncate_log(reopened.durable_index + 1)  # As the node discards a torn tail.
            reopened.restore_candidates()
            assert read_entries(reopened) == entries
            assert not reopened.metadata.has_lost_data
            assert len(entries) >= (8 if is_complete else 2)
            assert entries in (old_entries[: len(entries)], new_entries[: len(entries)])
        if is_complete:
            assert step_count > 20
            return


def test_entry_that_survived_a_failed_sync_in_the_page_cache_becomes_durable():
    disk, store = create_store()
    store.append_entry(1, b"data")
    disk.steps_until_failure, disk.is_failure_an_error = 2, True
    with pytest.raises(OSError, match="simulated"):
        flush_store(store)
    assert open_store(disk).durable_index == 1
    disk.lose_power(Random(0))
    assert open_store(disk).read_part(1, "data") == b"data"


def test_every_bit_flip_is_reported_and_discards_no_entry():
    original, _ = create_committed_disk()
    contents = original.copy_durable_contents()
    for name, content in contents.items():
        for offset in range(0, len(content), 3):
            disk = SimulatedDisk(contents)
            disk.flip_bit(name, offset, offset % 8)
            log = ReadOnlyLog(disk)
            list(log)
            assert [re.split("[,:]", problem)[0] for problem in log.damage] == [name]
            store = open_store(disk)
            assert store.last_index == 8
            assert not store.metadata.has_lost_data


@pytest.mark.parametrize("indexes", [[1, 2, 3], [4, 5, 6], [7, 8]])
def test_missing_segment_is_queued_for_repair_and_later_entries_stay(indexes):
    disk, entries = create_committed_disk()
    disk.delete(records.get_segment_name(indexes[0]))
    log = ReadOnlyLog(disk)
    list(log)
    assert log.damage == [f"entries {indexes[0]} to {indexes[-1]} are missing"]
    store = open_store(disk)
    assert list(store.damaged_parts) == [(index, "data") for index in indexes]
    for index in set(range(1, 9)) - set(indexes):
        assert store.read_part(index, "data") == entries[index - 1]


def test_loss_of_both_files_of_the_last_segment_counts_as_lost_data():
    disk, entries = create_committed_disk()
    disk.delete(records.get_segment_name(7))
    disk.delete(records.get_index_name(7))
    store = open_store(disk)
    assert store.metadata.has_lost_data
    assert read_entries(store) == entries[:6]


@pytest.mark.parametrize(("change", "expected_last_index"), [(None, 1), (b"x", 2)])
def test_short_last_entry_is_deleted_but_a_damaged_one_is_kept(change, expected_last_index):
    disk, store = create_store()
    append_entries(store, 1, 2)
    flush_store(store)
    delete_last_slot(disk)
    name = records.get_segment_name(1)
    disk.damage_file(name, (disk.get_size(name) - 1, change))
    store = open_store(disk)
    assert (store.last_index, store.durable_index) == (expected_last_index, 1)


def test_possibly_torn_entry_is_durable_only_after_its_repair():
    disk, store = create_store()
    append_entries(store, 1, 1)
    flush_store(store)
    delete_last_slot(disk)
    disk.damage_file(records.get_segment_name(1), (records.RECORD_PREFIX_BYTES, b"x"))
    store = open_store(disk)
    append_entries(store, 1, 4)
    flush_store(store)
    assert store.durable_index == 0
    store.repair_part(1, "data", b"1:1")
    flush_store(store)
    assert store.durable_index == 5


def test_misdirected_record_is_not_taken_for_the_original():
    disk, entries = create_committed_disk()
    name = records.get_segment_name(4)
    record_bytes = disk.get_size(name) // 3
    disk.delete(records.get_index_name(4))
    second_record = disk.read(name, record_bytes, record_bytes)
    disk.damage_file(name, (0, second_record + bytes(record_bytes)))
    store = open_store(disk)
    with pytest.raises(EntryUnavailableError):
        store.read_part(5, "data")
    assert store.read_part(6, "data") == entries[5]


@pytest.mark.parametrize("is_reopened", [False, True])
@pytest.mark.parametrize("first_index", [1, 4, 7])
@pytest.mark.parametrize("kept_fraction", [0.0, 0.5, 0.999])
def test_truncation_of_any_segment_is_noticed(is_reopened, first_index, kept_fraction):
    disk, store = create_store()
    append_entries(store, 1, 8)
    flush_store(store)
    store = open_store(disk) if is_reopened else store
    store.check_files()
    name = records.get_segment_name(first_index)
    disk.damage_file(name, (int(kept_fraction * disk.get_size(name)), None))
    with pytest.raises(MissingFileError, match="was truncated"):
        store.check_files()


@pytest.mark.parametrize("entry_count", [2, 3])
@pytest.mark.parametrize("is_truncated", [False, True])
def test_append_to_a_vanished_segment_never_becomes_durable(entry_count, is_truncated):
    disk, store = create_store()
    append_entries(store, 1, entry_count)
    flush_store(store)
    if is_truncated:
        disk.damage_file(records.get_segment_name(1), (10, None))
    else:
        disk.lose_file(records.get_segment_name(1))
    with pytest.raises(MissingFileError):
        store.check_files()
    append_entries(store, 1, 1)
    with pytest.raises(MissingFileError):
        flush_store(store)
    assert store.durable_index == entry_count


def test_start_reads_no_synced_data_but_the_last_byte():
    disk, _ = create_committed_disk()
    reads, read_file = [], disk.read
    disk.read = lambda *arguments: reads.append(arguments) or read_file(*arguments)
    open_store(disk)
    _, name = max(records.list_files_by_index(disk, ".segment"))
    data_reads = [read for read in reads if read[0].endswith(".segment") and read_file(*read)]
    assert data_reads == [(name, disk.get_size(name) - 1, 1)]


def test_newer_format_is_refused():
    disk, store = create_store()
    records.write_metadata(disk, msgspec.structs.replace(store.metadata, format_version=5))
    with pytest.raises(StorageError, match="format version 5"):
        open_store(disk)


def test_segment_does_not_exceed_its_size_limit():
    disk = SimulatedDisk()
    store = LogStore(disk, records.create_metadata("test", 0, 3), StoreLimits(segment_bytes=1000))
    for size in range(0, 800, 37):
        store.append_entry(1, bytes(size))
    flush_store(store)
    assert (
        max(disk.get_size(name) for _, name in records.list_files_by_index(disk, ".segment"))
        <= 1000
    )


# Logs with hundreds of segments.


@pytest.mark.parametrize("suffixes", [(".index",), (".index", ".segment")])
def test_entries_are_read_if_every_segment_loses_its_first_slot(suffixes):
    disk, store = create_store()
    for _ in range(sys.getrecursionlimit() // 2):
        append_entries(store, 1, 3)
        flush_store(store)
    store = open_store(disk)
    for _, name in records.list_files_by_index(disk, suffixes):
        disk.damage_file(name, (0, bytes(records.RECORD_PREFIX_BYTES)))
    for index in range(3, store.last_index, 3):
        assert store.read_part(index, "data") == b"1:%d" % index
        assert store.is_gap(index - 2) == ((index - 2, "header") in store.damaged_parts)
    assert store.is_gap(1) == (".segment" in suffixes)
