"""See journal/transient-read-error-persisted.md."""

import asyncio
import errno

from fedauc.replication import records
from fedauc.replication.filesystem import BLOCK_BYTES, LocalFileSystem, lock_directory
from fedauc.replication.store import LogStore, StoreLimits
from tests.replication.test_service import run_cluster
from tests.replication.test_store import flush_store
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
