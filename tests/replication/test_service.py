import asyncio
import errno
import os
import shutil
from contextlib import asynccontextmanager

import pytest

from fedauc.replication.consensus.node import MAX_ENTRY_BYTES
from fedauc.replication.contract.filesystem import StorageError
from fedauc.replication.contract.interface import LogUsageError
from fedauc.replication.service import LogService, bootstrap_log
from fedauc.replication.storage.offline import open_log_read_only
from tests.support import wait_until_async


class Cluster:
    def __init__(self, directory, replica_count):
        self.directories = [directory / str(index) for index in range(replica_count)]
        self.services = {}
        self.tasks = {}
        for replica_id, log_directory in enumerate(self.directories):
            bootstrap_log(log_directory, "test", replica_id, replica_count)

    def start_replica(self, replica_id):
        def deliver_message(peer_id, data):
            if peer_id in self.services:
                self.services[peer_id].receive_message(replica_id, data)

        def send_message(peer_id, data):
            asyncio.get_running_loop().call_soon(deliver_message, peer_id, data)

        directory, replica_count = self.directories[replica_id], len(self.directories)
        service = LogService(
            directory, "test", replica_id, replica_count, send_message, lambda: None
        )
        self.services[replica_id] = service
        self.tasks[replica_id] = asyncio.create_task(service.run())

    async def stop_replica(self, replica_id):
        del self.services[replica_id]
        task = self.tasks.pop(replica_id)
        task.cancel()
        await asyncio.wait([task])

    def find_leader(self):
        services = self.services.values()
        return next((item for item in services if item.get_status().role == "leader"), None)

    async def commit_entry(self, data):
        index = (await wait_until_async(self.find_leader)).propose_entry(data)
        await self.wait_for_commit(index)
        return index

    async def wait_for_commit(self, index):
        services = self.services.values()
        await wait_until_async(
            lambda: all(item.get_status().commit_index >= index for item in services)
        )


@asynccontextmanager
async def run_cluster(directory, replica_count):
    cluster = Cluster(directory, replica_count)
    for replica_id in range(replica_count):
        cluster.start_replica(replica_id)
    try:
        yield cluster
    finally:
        for replica_id in list(cluster.tasks):
            await cluster.stop_replica(replica_id)


@pytest.mark.parametrize("replica_count", [1, 3, 5])
def test_entries_survive_a_restart_of_all_replicas(tmp_path, replica_count):
    async def run_test():
        async with run_cluster(tmp_path, replica_count) as cluster:
            index = await cluster.commit_entry(b"data")
            for replica_id in range(replica_count):
                await cluster.stop_replica(replica_id)
            for replica_id in range(replica_count):
                cluster.start_replica(replica_id)
            await cluster.commit_entry(b"later")
            for service in cluster.services.values():
                assert service.read_entry(index) == b"data"
            confirmed = asyncio.Event()
            cluster.find_leader().confirm_leadership(confirmed.set)
            assert not confirmed.is_set()
            await wait_until_async(confirmed.is_set)

    asyncio.run(run_test())


def test_small_entry_shares_the_sync_of_the_next_one(tmp_path):
    async def run_test():
        async with run_cluster(tmp_path, 1) as cluster:
            await cluster.commit_entry(b"first")
            service, commit_indexes = cluster.services[0], []
            service._on_change = lambda: commit_indexes.append(service.get_status().commit_index)
            service.propose_entry(b"small")
            index = service.propose_entry(bytes(1 << 20))
            await wait_until_async(lambda: index in commit_indexes)
            assert index - 1 not in commit_indexes

    asyncio.run(run_test())


def test_stop_records_the_commit_index(tmp_path):
    async def run_test():
        async with run_cluster(tmp_path, 1) as cluster:
            return await cluster.commit_entry(b"data")

    index = asyncio.run(run_test())
    assert open_log_read_only(tmp_path / "0").commit_index == index


def test_wiped_replica_catches_up(tmp_path):
    async def run_test():
        async with run_cluster(tmp_path, 3) as cluster:
            entries = [bytes([number]) * (3 << 20) for number in range(8)]
            indexes = [await cluster.commit_entry(data) for data in entries]
            await cluster.stop_replica(1)
            shutil.rmtree(cluster.directories[1])
            cluster.start_replica(1)
            assert cluster.services[1].get_status().role == "recovering"
            await cluster.wait_for_commit(indexes[-1])
            assert [cluster.services[1].read_entry(index) for index in indexes] == entries

    asyncio.run(run_test())


def test_scrub_repairs_a_bit_flip(tmp_path):
    async def run_test():
        async with run_cluster(tmp_path, 3) as cluster:
            await cluster.commit_entry(b"original")
            directory = cluster.directories[2]
            index = await cluster.commit_entry(b"later")
            await wait_until_async(lambda: open_log_read_only(directory).commit_index >= index)
            await cluster.stop_replica(2)
            (segment,) = directory.glob("*.segment")
            segment.write_bytes(segment.read_bytes().replace(b"original", b"nriginal"))
            log = open_log_read_only(directory)
            assert b"original" not in [data for _, _, data in log]
            assert "data checksum mismatch" in log.damage[0]
            cluster.start_replica(2)
            await wait_until_async(lambda: b"original" in segment.read_bytes())

    asyncio.run(run_test())


@pytest.mark.parametrize(
    ("function", "code"), [("fdatasync", errno.EIO), ("pwritev", errno.ENOSPC)]
)
def test_disk_failure_stops_the_replica_without_a_commit(tmp_path, monkeypatch, function, code):
    def raise_error(*arguments):
        raise OSError(code, os.strerror(code))

    async def run_test():
        async with run_cluster(tmp_path, 1) as cluster:
            index = await cluster.commit_entry(b"durable")
            monkeypatch.setattr(os, function, raise_error)
            cluster.services[0].propose_entry(b"lost")
            with pytest.raises(StorageError, match=os.strerror(code)):
                await cluster.tasks[0]
            assert cluster.services[0].get_status().commit_index == index

    asyncio.run(run_test())


def test_invalid_use_is_refused(tmp_path):
    async def run_test():
        async with run_cluster(tmp_path, 1) as cluster:
            leader = await wait_until_async(cluster.find_leader)
            with pytest.raises(StorageError, match="locked by a running replica"):
                cluster.start_replica(0)
            with pytest.raises(LogUsageError, match="exceeds the limit"):
                leader.propose_entry(bytes(MAX_ENTRY_BYTES + 1))
            with pytest.raises(LogUsageError, match="not committed"):
                leader.read_entry(99)
            leader.receive_message(0, b"\xc1 not a message")
            await cluster.commit_entry(b"data")

    asyncio.run(run_test())
    with pytest.raises(StorageError, match="not empty"):
        bootstrap_log(tmp_path / "0", "test", 0, 1)
    with pytest.raises(StorageError, match="belongs to replica 0 in cluster 'test'"):
        LogService(tmp_path / "0", "test", 1, 3, print, print)
    with pytest.raises(StorageError, match="belongs to cluster 'test'"):
        LogService(tmp_path / "0", "other", 0, 1, print, print)
    with pytest.raises(StorageError, match="must be at most 5"):
        bootstrap_log(tmp_path / "new", "test", 0, 6)
