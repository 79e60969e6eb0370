"""A request has one outcome, whichever of its copies the network delivers, and whenever."""

import asyncio
from contextlib import suppress
from random import Random
from types import SimpleNamespace

import msgspec
import pytest

from fedauc.client.operator.async_cluster import AsyncCluster
from fedauc.client.operator.connection import ClusterConnection, RequestError
from fedauc.coordinator.api.operator_api import OperatorApi
from fedauc.pki.identity import Enrollment, Identity
from fedauc.protocol import operator_messages as api
from testing.credentials import create_offline_config
from tests.rounds.harness import System
from tests.rounds.test_job_outcomes import finish_job

CHANGE_TYPES = api.Enroll | api.SubmitJob | api.CancelJob | api.PromoteVersion


class RecordingClient(ClusterConnection):
    """Connected in memory to the leader of a cluster with one finished job."""

    def __init__(self):
        super().__init__(create_offline_config(), timeout_seconds=600)
        self._leader_id, self.copies, self.is_delaying = 0, [], False
        self.system = system = System()
        system.start_job(rounds=2)
        finish_job(system, range(6))
        self.state = system.coordinator.get_model().state
        self.first_job = system.coordinator.get_model().archive.read_job(self.state.jobs[0])
        arguments = system.coordinator, None, system.log, system.engine, [], None, None
        self.api = OperatorApi(*arguments, self.advance_state)

    def advance_state(self):
        self.system.run_until_idle()
        self.api.wake_waiters()

    def _is_verified(self, replica_id):
        return True

    async def _get_connection(self, replica_id):
        return SimpleNamespace(send=self.send_call)

    def send_call(self, data):
        if is_change := isinstance(
            msgspec.msgpack.decode(data, type=api.Call).request, CHANGE_TYPES
        ):
            self.copies.append(data)
        if not (is_change and self.is_delaying):
            self.deliver_call(data)

    def deliver_call(self, data):
        identity = Identity("operator", "admin", 1000, 0)
        self.api.handle_message(
            SimpleNamespace(identity=identity, is_open=True, send=self._handle_response), data
        )

    async def deliver_copies(self, copies):
        for data in copies:
            self.deliver_call(data)
        await asyncio.gather(*self.api._tasks)

    def create_request(self, random):
        job, attempt_id = self.first_job, str(random.random())
        submission = api.SubmitJob(
            random.choice([attempt_id, "daily"]),
            job.spec,
            job.feature_spec,
            job.plan.probe_rows,
            job.chunk_digests,
            attempt_id=attempt_id,
            baseline=api.Baseline(random.choice([1, self.state.promoted_version]), error="none"),
        )
        return random.choice(
            [
                submission,
                api.Enroll([Enrollment("bank_0", 1, (random.randrange(50, 60), 200))]),
                api.CancelJob(len(self.state.jobs) + random.randrange(2)),
                api.PromoteVersion(random.choice([1, 2, self.state.version + 1]), attempt_id),
            ]
        )


@pytest.mark.parametrize("seed", range(8))
def test_copy_of_an_answered_request_changes_nothing(seed):
    async def run_requests():
        client, random = RecordingClient(), Random(seed)
        for _ in range(30):
            with suppress(RequestError):
                await client.call_leader(client.create_request(random), object)
            if random.random() < 0.3 and client.state.get_running_job():
                client.system.send_updates()
            entry_count = len(client.system.log.entries)
            await client.deliver_copies(client.copies)
            assert len(client.system.log.entries) == entry_count
        assert len(client.state.jobs) > 1 and client.state.manual_promotions

    asyncio.run(run_requests())


@pytest.mark.parametrize("is_concurrent", [False, True])
def test_unanswered_promotion_does_not_undo_a_later_one(is_concurrent):
    async def run_requests():
        client = RecordingClient()
        client.is_delaying = True
        for version in 1, 2:
            request = api.PromoteVersion(version, str(version))
            call = asyncio.create_task(client.call_leader(request, object))
            while len(client.copies) < version and not call.done():
                await asyncio.sleep(0)
            call.cancel()
        first, second = client.copies
        for copies in [[second, first]] if is_concurrent else [[second], [first]]:
            await client.deliver_copies(copies)
        assert [item.version for item in client.state.manual_promotions] == [2]

    asyncio.run(run_requests())


@pytest.mark.parametrize("delayed_type", [api.GetAppliedIndex, api.Enroll])
@pytest.mark.parametrize("delayed_ceilings", [(50, 200), (300, 3000)])
def test_delayed_roster_does_not_undo_a_later_enrollment(tmp_path, delayed_type, delayed_ceilings):
    async def run_requests():
        client, cluster = RecordingClient(), AsyncCluster.__new__(AsyncCluster)
        roster, send_to_leader = (
            [Enrollment("bank_0", 100, delayed_ceilings)],
            client._send_to_leader,
        )
        if delayed_ceilings == (50, 200):  # The other roster has never been published.
            await client.call_leader(api.Enroll(list(roster)), object)
        client.config.directory, client.config.read_roster = tmp_path, roster.copy
        cluster._connection = client

        async def send_after_enrollment(request, result_type):
            if isinstance(request, delayed_type):
                client._send_to_leader = send_to_leader
                roster[0] = Enrollment("bank_0", 101, (10, 100))
                await cluster.publish_roster()
            return await send_to_leader(request, result_type)

        client._send_to_leader = send_after_enrollment
        await cluster.publish_roster()
        assert client.state.roster[0] == Enrollment("bank_0", 101, (10, 100))

    asyncio.run(run_requests())
