"""A bad block fails every read and partial write, until one write replaces all of it."""

import asyncio
import errno
from random import Random

import pytest

from fedauc.replication.contract import records
from fedauc.replication.contract.filesystem import LocalFileSystem, lock_directory
from fedauc.replication.storage.offline import open_log_read_only
from fedauc.replication.storage.store import LogStore, StoreLimits
from tests.replication.test_damaged_files import commit_versions, wait_for_intact_logs
from tests.replication.test_service import run_cluster
from tests.replication.test_store import flush_store

BLOCK_BYTES = 4096
SEGMENT_NAME = records.get_segment_name(1)


def inject_bad_blocks(monkeypatch, directory, bad_offsets, file_name=SEGMENT_NAME):
    """A write, truncation or rename removes the blocks that it replaces from `bad_offsets`."""
    read_range, write_buffers = LocalFileSystem._read_range, LocalFileSystem.write
    truncate_file, rename_file = LocalFileSystem.truncate, LocalFileSystem.rename

    def list_bad_offsets(filesystem, name, start, end):
        is_affected = (filesystem._directory, name) == (directory, file_name)
        return [
            item for item in list(bad_offsets) if is_affected and start - BLOCK_BYTES < item < end
        ]

    def read_or_fail(filesystem, name, offset, length):
        end_offset = 1 << 60 if length is None else offset + length
        has_bytes = offset < min(end_offset, filesystem.get_size(name) or 0)
        if has_bytes and list_bad_offsets(filesystem, name, offset, end_offset):
            raise OSError(errno.EIO, "bad sector")
        return read_range(filesystem, name, offset, length)

    def write_or_fail(filesystem, name, offset, buffers):
        end_offset = offset + sum(map(len, buffers))
        for bad_offset in list_bad_offsets(filesystem, name, offset, end_offset):
            if bad_offset < offset or end_offset < bad_offset + BLOCK_BYTES:
                raise OSError(errno.EIO, "bad sector")
            bad_offsets.remove(bad_offset)
        write_buffers(filesystem, name, offset, buffers)

    def truncate_and_free(filesystem, name, size):
        offsets = list_bad_offsets(filesystem, name, size, 1 << 60)
        bad_offsets.difference_update(offset for offset in offsets if offset >= size)
        truncate_file(filesystem, name, size)

    def rename_and_free(filesystem, name, new_name):
        bad_offsets.difference_update(list_bad_offsets(filesystem, new_name, 0, 1 << 60))
        rename_file(filesystem, name, new_name)

    monkeypatch.setattr(LocalFileSystem, "truncate", truncate_and_free)
    monkeypatch.setattr(LocalFileSystem, "rename", rename_and_free)
    monkeypatch.setattr(LocalFileSystem, "_read_range", read_or_fail)
    monkeypatch.setattr(LocalFileSystem, "write", write_or_fail)


def check_block_repair(directory, monkeypatch, seed, select_offsets, is_transient=False):
    random, filesystem, bad_offsets = Random(seed), LocalFileSystem(directory), set()
    store = LogStore(filesystem, records.create_metadata("test", 0, 3), StoreLimits(cache_bytes=0))
    entries = [random.randbytes(random.choice((0, 30, 3000, 9000))) for _ in range(40)]
    for data in entries:
        store.append_entry(1, data)
    flush_store(store)
    expected = (directory / SEGMENT_NAME).read_bytes()
    inject_bad_blocks(monkeypatch, directory, bad_offsets)
    bad_offsets.update(select_offsets(random, range(0, len(expected), BLOCK_BYTES)))
    for index in range(len(entries), 0, -1):
        store.scrub_entry(index)
    if is_transient:
        bad_offsets.clear()
    try:
        for index, part in random.sample(list(store.damaged_parts), len(store.damaged_parts)):
            if (index, part) in store.damaged_parts:
                store.repair_part(index, part, entries[index - 1])
            flush_store(store)
            assert store.read_part(index, part) == entries[index - 1]
            assert (directory / SEGMENT_NAME).read_bytes() == expected
    except OSError as error:
        raise AssertionError("the repair's write failed") from error
    finally:
        filesystem.close()
    assert not bad_offsets and not store.damaged_parts


@pytest.mark.parametrize("is_transient", [False, True])
@pytest.mark.parametrize("seed", range(20))
def test_repair_replaces_unreadable_blocks_and_keeps_every_entry(
    tmp_path, monkeypatch, seed, is_transient
):
    def select_offsets(random, offsets):
        return random.sample(offsets[:-1], random.randint(1, 8))

    check_block_repair(tmp_path, monkeypatch, seed, select_offsets, is_transient)


def test_repair_replaces_the_unreadable_last_block_of_a_segment(tmp_path, monkeypatch):
    check_block_repair(tmp_path, monkeypatch, 0, lambda random, offsets: offsets[-1:])


def scrub_entries(store):
    for index in range(store.last_index, 0, -1):
        store.scrub_entry(index)


@pytest.mark.parametrize("is_scrubbed", [False, True])
@pytest.mark.parametrize("is_synced", [False, True])
@pytest.mark.parametrize(
    "file_name",
    [
        *records.METADATA_NAMES,
        *map(records.get_index_name, (1, 151)),
        *map(records.get_segment_name, (1, 151)),
    ],
)
@pytest.mark.parametrize("block_position", [0.0, 0.5, 0.999])
def test_log_opens_appends_and_is_repaired_with_any_unreadable_block(
    tmp_path, monkeypatch, file_name, block_position, is_synced, is_scrubbed
):
    metadata, limits = records.create_metadata("test", 0, 3), StoreLimits(segment_entry_count=150)
    entries = [b"entry %d" % index for index in range(260)]
    with lock_directory(tmp_path) as filesystem:
        store = LogStore(filesystem, metadata, limits)
        for batch in (entries[:200], entries[200:-1]):
            for data in batch:
                store.append_entry(1, data)
            flush_store(store)
        if not is_synced:  # The next start rewrites the entries of the second batch.
            filesystem.write(
                records.get_index_name(151),
                50 * records.INDEX_SLOT_BYTES,
                [
                    records.encode_index_slot(store.locate_record(index)[1], is_synced=False)
                    for index in range(201, 260)
                ],
            )
    block_number = int((tmp_path / file_name).stat().st_size * block_position) // BLOCK_BYTES
    bad_offsets = {block_number * BLOCK_BYTES}
    inject_bad_blocks(monkeypatch, tmp_path, bad_offsets, file_name)
    with lock_directory(tmp_path) as filesystem:
        try:
            store = LogStore(filesystem, metadata, limits)
            if is_scrubbed:
                scrub_entries(store)
            store.append_entry(1, entries[-1])
            flush_store(store)
            if not is_scrubbed:
                scrub_entries(store)
            for index, part in list(store.damaged_parts):
                if store.needs_copy(index, part):
                    store.repair_part(index, part, entries[index - 1])
            flush_store(store)
        except OSError as error:
            raise AssertionError("a write into the bad block failed") from error
    log = open_log_read_only(tmp_path)
    assert [data for _, _, data in log] == entries
    assert not (log.damage or bad_offsets or store.damaged_parts)


@pytest.mark.parametrize("is_scrubbed", [False, True])
def test_first_append_avoids_an_unreadable_last_block(tmp_path, monkeypatch, is_scrubbed):
    metadata = records.create_metadata("test", 0, 3)
    with lock_directory(tmp_path) as filesystem:
        store = LogStore(filesystem, metadata, StoreLimits())
        store.append_entry(1, b"data" * BLOCK_BYTES)
        flush_store(store)
    size = (tmp_path / SEGMENT_NAME).stat().st_size
    inject_bad_blocks(monkeypatch, tmp_path, {size - size % BLOCK_BYTES})
    with lock_directory(tmp_path) as filesystem:
        store = LogStore(filesystem, metadata, StoreLimits())
        if is_scrubbed:
            store.scrub_entry(1)
        store.append_entry(1, b"next")
        try:
            flush_store(store)
        except OSError as error:
            raise AssertionError("the append wrote into the bad block") from error
        assert store.durable_index == 2


def test_replica_repairs_unreadable_blocks_from_its_peers(tmp_path, monkeypatch):
    async def run_test():
        async with run_cluster(tmp_path, 3) as cluster:
            await commit_versions(cluster)
            await cluster.stop_replica(0)
            bad_offsets = {BLOCK_BYTES * index for index in (0, 5, 6, 9)}
            inject_bad_blocks(monkeypatch, cluster.directories[0], bad_offsets)
            cluster.start_replica(0)
            await wait_for_intact_logs(cluster.directories)
            assert not bad_offsets and not cluster.tasks[0].done()

    asyncio.run(run_test())
