import itertools
from random import Random

import msgspec
import pytest

from fedauc.replication import records
from fedauc.replication.filesystem import StorageError
from fedauc.replication.offline import ReadOnlyLog
from fedauc.replication.store import LogStore, StoreLimits
from testing.deterministic.disk import SimulatedDisk

LIMITS = StoreLimits(segment_entry_count=3, cache_bytes=0, cached_segment_count=1)


def open_store(disk):
    return LogStore(disk, records.create_metadata("test", 0, 3), LIMITS)


def create_store():
    disk = SimulatedDisk()
    records.write_metadata(disk, records.create_metadata("test", 0, 3))
    return disk, open_store(disk)


def flush_store(store):
    if operations := store.take_batch():
        for operation in operations:
            operation()
        store.complete_batch()


def read_entries(store):
    indexes = range(1, store.last_index + 1)
    return [
        (store.read_part(index, "data"), store.read_part(index, "attachment")) for index in indexes
    ]


def append_entries(store, term, count):
    for _ in range(count):
        data = b"%d:%d" % (term, store.last_index + 1)
        store.append_entry(term, data, b"attachment " + data)


def create_committed_disk():
    disk, store = create_store()
    append_entries(store, 1, 8)
    flush_store(store)
    store.commit_index = 8
    store.save_commit_index()
    flush_store(store)
    return disk, read_entries(store)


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
            entries = read_entries(reopened)
            assert not reopened.metadata.has_lost_data
            assert len(entries) >= (8 if is_complete else 2)
            assert entries in (old_entries[: len(entries)], new_entries[: len(entries)])
        if is_complete:
            assert step_count > 20
            return


def test_entry_that_survived_a_failed_sync_in_the_page_cache_becomes_durable():
    disk, store = create_store()
    store.append_entry(1, b"data", None)
    disk.steps_until_failure, disk.is_failure_an_error = 1, True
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
            assert [problem.startswith(name) for problem in log.damage] == [True]
            store = open_store(disk)
            assert store.last_index == 8
            assert store.metadata.has_lost_data == (name == "metadata")


@pytest.mark.parametrize(("first_index", "last_index"), [(1, 0), (4, 3), (7, 6)])
def test_missing_segment_counts_as_lost_data(first_index, last_index):
    disk, entries = create_committed_disk()
    disk.delete(records.get_segment_name(first_index))
    log = ReadOnlyLog(disk)
    list(log)
    assert "are missing" in log.damage[0]
    store = open_store(disk)
    assert store.metadata.has_lost_data
    assert read_entries(store) == entries[:last_index]


def test_start_reads_no_sealed_segment_and_no_synced_data():
    disk, _ = create_committed_disk()
    reads, read_file = [], disk.read
    disk.read = lambda *arguments: reads.append(arguments) or read_file(*arguments)
    open_store(disk)
    segment_reads = {(name, rest[1]) for name, *rest in reads if name.endswith(".segment")}
    assert segment_reads == {(records.get_segment_name(7), records.RECORD_PREFIX_BYTES)}


def test_newer_format_is_refused():
    disk, store = create_store()
    records.write_metadata(disk, msgspec.structs.replace(store.metadata, format_version=2))
    with pytest.raises(StorageError, match="format version 2"):
        open_store(disk)
