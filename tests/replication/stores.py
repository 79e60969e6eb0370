"""A `LogStore` on a simulated disk."""

from fedauc.replication.contract import records
from fedauc.replication.storage.store import LogStore, StoreLimits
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
    return [store.read_part(index, "data") for index in indexes]


def append_entries(store, term, count):
    for _ in range(count):
        data = b"%d:%d" % (term, store.last_index + 1)
        store.append_entry(term, data)


def delete_last_slot(disk):
    """An append that a power loss interrupts has no slot."""
    name = records.get_index_name(1)
    disk.damage_file(name, (disk.get_size(name) - records.INDEX_SLOT_BYTES, None))


def create_committed_disk():
    disk, store = create_store()
    append_entries(store, 1, 8)
    flush_store(store)
    store.commit_index = 8
    store.save_commit_index()
    flush_store(store)
    disk.finish_background_syncs()
    return disk, read_entries(store)
