"""Changes of generation on real files, under `LogService`."""

import asyncio
from contextlib import asynccontextmanager

import pytest
from msgspec.structs import replace

from fedauc.replication.contract.generation import GenerationError, Voter, create_initial_generation
from fedauc.replication.contract.interface import GenerationHooks
from fedauc.replication.generations.planning import plan_forced_generation, plan_generation
from fedauc.replication.service import LogService, bootstrap_log
from fedauc.replication.storage.offline import open_log_read_only
from fedauc.replication.storage.seal import seal_log
from tests.support import wait_until_async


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
