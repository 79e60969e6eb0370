"""Blocks whose reads fail, for good or for a time."""

import asyncio
import errno
from contextlib import suppress
from random import Random

import pytest

from fedauc.replication.contract import records
from fedauc.replication.contract.filesystem import BLOCK_BYTES, LocalFileSystem, lock_directory
from fedauc.replication.storage import scrub
from fedauc.replication.storage.offline import open_log_read_only
from fedauc.replication.storage.store import LogStore, StoreLimits
from tests.replication.services import commit_versions, run_cluster, wait_for_intact_logs
from tests.replication.stores import append_entries, flush_store, read_entries
from tests.support import wait_until_async

# A bad block fails every read and partial write, until one write replaces all of it.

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


# See journal/bugs/replication/transient-read-error-persisted.md.


def raise_read_error(*arguments):
    raise OSError(errno.EIO, "transient error")


def test_entry_is_available_again_after_a_transient_read_error(tmp_path, monkeypatch):
    with lock_directory(tmp_path) as filesystem:
        metadata = records.create_metadata("test", 0, 1)
        store = LogStore(filesystem, metadata, StoreLimits(cache_bytes=0))
        store.append_entry(1, b"data")
        flush_store(store)
        with monkeypatch.context() as patch:
            patch.setattr(LocalFileSystem, "_read_range", raise_read_error)
            store.scrub_entry(1)
        store.scrub_entry(1)
        assert not store.damaged_parts


@pytest.mark.parametrize("entries_per_term", [1, 3, 100])
@pytest.mark.parametrize("segment_entry_count", [2, 5])
def test_headers_are_available_again_after_a_transient_error_in_both_files(
    tmp_path, monkeypatch, segment_entry_count, entries_per_term
):
    async def reread_entries(store):
        def is_repaired():
            flush_store(store)
            return task.done() or not store.damaged_parts

        task = asyncio.create_task(scrub.reread_damaged_entries(store))
        with suppress(TimeoutError):
            await wait_until_async(is_repaired)
        assert task.cancel(), task.exception()

    monkeypatch.setattr(scrub, "_RETRY_INTERVAL_SECONDS", 0.01)
    metadata = records.create_metadata("test", 0, 1)
    limits = StoreLimits(segment_entry_count=segment_entry_count)
    entries = [b"entry %d" % index for index in range(16)]
    with lock_directory(tmp_path) as filesystem:
        store = LogStore(filesystem, metadata, limits)
        for index, data in enumerate(entries):
            store.append_entry(1 + index // entries_per_term, data)
            flush_store(store)
        store = LogStore(filesystem, metadata, limits)
        with monkeypatch.context() as patch:
            patch.setattr(LocalFileSystem, "_read_range", raise_read_error)
            store.scrub_entry(1)
        assert store.is_gap(1)
        asyncio.run(reread_entries(store))
        assert not store.damaged_parts and read_entries(store) == entries
    log = open_log_read_only(tmp_path)
    assert [data for _, _, data in log] == entries and not log.damage


def test_reread_does_not_accept_the_headers_of_a_copied_backup(tmp_path, monkeypatch):
    metadata, limits = records.create_metadata("test", 0, 3), StoreLimits(segment_entry_count=2)
    paths = [tmp_path / records.get_segment_name(1), tmp_path / records.get_index_name(1)]
    with lock_directory(tmp_path) as filesystem:
        store = LogStore(filesystem, metadata, limits)
        append_entries(store, 1, 2)
        flush_store(store)
        backup = {path: path.read_bytes() for path in paths}
        store.truncate_log(1)
        append_entries(store, 2, 4)
        flush_store(store)
        store = LogStore(filesystem, metadata, limits)
        with monkeypatch.context() as patch:
            patch.setattr(LocalFileSystem, "_read_range", raise_read_error)
            store.scrub_entry(1)
        for path, content in backup.items():
            path.write_bytes(content)
        store.reread_headers(1)
        assert store.is_gap(1) and store.is_gap(2)


def test_single_replica_rereads_a_damaged_entry(tmp_path, monkeypatch):
    async def run_test():
        async with run_cluster(tmp_path, 1) as cluster:
            data = b"x" * (5 * BLOCK_BYTES)
            index = await cluster.commit_entry(data)
            await cluster.commit_entry(data)
            await cluster.stop_replica(0)
            bad_offsets = {2 * BLOCK_BYTES}
            inject_bad_blocks(monkeypatch, cluster.directories[0], bad_offsets)
            cluster.start_replica(0)
            service = cluster.services[0]
            await wait_until_async(lambda: "damaged data" in service.get_status().detail)
            bad_offsets.clear()
            await wait_until_async(lambda: not service.get_status().impairment)
            await cluster.wait_for_commit(index)
            assert service.read_entry(index) == data

    asyncio.run(run_test())
