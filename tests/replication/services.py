"""A cluster of `LogService`s on real files."""

import asyncio
from contextlib import asynccontextmanager, suppress

from fedauc.replication.contract.filesystem import StorageError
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


VERSIONS = [b"version %02d " % number * 100 for number in range(1, 61)]


async def commit_versions(cluster):
    leader = await wait_until_async(cluster.find_leader)
    await cluster.wait_for_commit(max(map(leader.propose_entry, VERSIONS)))
    await wait_for_intact_logs(cluster.directories)


async def wait_for_intact_logs(directories):
    def is_intact(directory):
        with suppress(StorageError):
            log = open_log_read_only(directory)
            committed = [data for index, _, data in log if data and index <= log.commit_index]
            return committed[: len(VERSIONS)] == VERSIONS and not log.damage

    await wait_until_async(lambda: all(map(is_intact, directories)))
