import asyncio
import errno
import os
import shutil
import threading
from contextlib import asynccontextmanager

import pytest
from msgspec.structs import replace

from fedauc.replication.contract.archive import ArchiveTask
from fedauc.replication.contract.filesystem import StorageError
from fedauc.replication.contract.generation import GenerationError, Voter, create_initial_generation
from fedauc.replication.contract.interface import MAX_ENTRY_BYTES, GenerationHooks, LogUsageError
from fedauc.replication.generations.planning import plan_forced_generation, plan_generation
from fedauc.replication.service import LogService, bootstrap_log
from fedauc.replication.storage.offline import open_log_read_only
from fedauc.replication.storage.seal import seal_log
from tests.replication.services import run_cluster
from tests.support import wait_until_async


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


# Changes of generation on real files, under `LogService`.


def sign_generation(generation):
    return replace(generation, signature=b"valid")


def verify_generation(generation):
    if generation.signature != b"valid":
        raise GenerationError("bad signature")


def create_voter(report):
    return Voter(report.replica_id, report.voter_id)


@asynccontextmanager
async def run_services(directory):
    """Run replicas 0 and 1."""

    async def fetch_entries(voter, request):
        return services[voter.replica_id].answer_fetch(request)

    def send_message(peer_id, data):
        asyncio.get_running_loop().call_soon(services[peer_id].receive_message, 1 - peer_id, data)

    hooks = GenerationHooks(verify_generation, fetch_entries, print)
    services = [
        LogService(directory / str(key) / "log", "test", key, 1, send_message, int, hooks=hooks)
        for key in range(2)
    ]
    tasks = [asyncio.create_task(service.run()) for service in services]
    await asyncio.sleep(0)
    try:
        yield services
        assert not any(task.done() for task in tasks)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)


async def commit_entry(services, data):
    """A new leader may discard a proposal, so each term gets one."""
    indexes = {}

    def find_committed_index():
        for service in services:
            if (status := service.get_status()).role == "leader" and status.term not in indexes:
                indexes[status.term] = service.propose_entry(data)
        commit_index = min(service.get_status().commit_index for service in services)
        committed_indexes = (index for index in indexes.values() if index <= commit_index)
        return next((key for key in committed_indexes if services[0].read_entry(key) == data), 0)

    return await wait_until_async(find_committed_index)


def test_open_archive_request_cannot_delay_the_exit_of_the_process(tmp_path):
    async def run_test():
        async with run_services(tmp_path) as (service, _):
            threads = []
            task = ArchiveTask("url", lambda _: threading.current_thread(), threads.append, print)
            await service._execute_task(task)
            assert threads[0].daemon  # The interpreter joins every other thread.

    asyncio.run(run_test())


def test_unsigned_record_is_refused_from_every_source(tmp_path):
    async def run_test():
        async with run_services(tmp_path) as (voter, other):
            await commit_entry([voter], b"data")
            voters = [create_voter(other.prepare_generation(None))]
            generation = plan_generation(voter.generation, voter.get_status().term, voters, "")
            for call in (
                voter.propose_generation,
                voter.adopt_generation,
                voter.prepare_generation,
            ):
                with pytest.raises(GenerationError, match="bad signature"):
                    call(generation)
            with pytest.raises(GenerationError, match="invalid fetch request"):
                voter.answer_fetch(b"\xc1")
            other._participant.adopt_generation(generation)  # It sends a notice and a fetch.
            await wait_until_async(lambda: "bad signature" in other.get_report().error)
            assert voter.generation.number == 0
            await commit_entry([voter], b"later")

    bootstrap_log(tmp_path / "0" / "log", "test", 0, 1)
    asyncio.run(run_test())


def test_log_of_a_discarded_history_is_moved_aside(tmp_path):
    async def write_two_histories():
        async with run_services(tmp_path) as (voter, learner):
            index = await commit_entry([voter], bytes(9 << 20))
            learner.prepare_generation(create_initial_generation("test", {0: {}}))
            await wait_until_async(lambda: learner.get_report().commit_index == index)
            report = learner.prepare_generation(None)
            await commit_entry([voter], b"discarded")
            plan = plan_forced_generation([report], [create_voter(report)], [])
            learner.adopt_generation(sign_generation(plan.generation))
            return await commit_entry([learner], b"confirmed")

    async def add_old_voter(index):
        async with run_services(tmp_path) as services:
            await commit_entry(services[1:], b"data")
            parent, term = services[1].generation, services[1].get_status().term
            voters = [create_voter(service.prepare_generation(parent)) for service in services]
            services[1].propose_generation(
                sign_generation(plan_generation(parent, term, voters, ""))
            )
            await commit_entry(services, b"last")
            assert services[0].read_entry(index) == b"confirmed"

    bootstrap_log(tmp_path / "0" / "log", "test", 0, 1)
    confirmed_index = asyncio.run(write_two_histories())
    seal_log(tmp_path / "0" / "log", "test", 0, 1)
    asyncio.run(add_old_voter(confirmed_index))
    *_, (_, _, data) = open_log_read_only(tmp_path / "0" / "log.retired-1")
    assert data == b"discarded"
