"""See journal/bugs/replication/transient-read-error-persisted.md."""

import asyncio
import errno
from contextlib import suppress

import pytest

from fedauc.replication.contract import records
from fedauc.replication.contract.filesystem import BLOCK_BYTES, LocalFileSystem, lock_directory
from fedauc.replication.storage import scrub
from fedauc.replication.storage.offline import open_log_read_only
from fedauc.replication.storage.store import LogStore, StoreLimits
from tests.replication.test_service import run_cluster
from tests.replication.test_store import append_entries, flush_store, read_entries
from tests.replication.test_unreadable_block import inject_bad_blocks
from tests.support import wait_until_async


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
