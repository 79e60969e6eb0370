"""A client that records its requests, and a replica inside the test's process."""

import asyncio
from types import SimpleNamespace

import msgspec

from fedauc.client.operator.connection import ClusterConnection
from fedauc.coordinator.api.operator_api import OperatorApi
from fedauc.deployment.config import ReplicaAddress, load_replica_config
from fedauc.deployment.provisioning import create_deployment
from fedauc.pki.identity import Enrollment, Identity
from fedauc.protocol import operator_messages as api
from fedauc.simulation.cluster.local_cluster import reserve_port
from testing.credentials import create_offline_config
from tests.rounds.harness import System
from tests.rounds.job_steps import finish_job
from tests.transport.support import HOST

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
        self.first_job = system.coordinator.get_model().record_reader.read_job(self.state.jobs[0])
        arguments = system.coordinator, None, system.log, system.engine, None, None
        self.api = OperatorApi(*arguments, self.advance_state)

    def advance_state(self):
        self.system.run_until_idle()
        self.api.leader_log.wake_waiters()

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
                api.PromoteVersion(
                    random.choice([1, 2, self.state.version + 1]), attempt_id, force=True
                ),
            ]
        )


def create_replica(directory, stack):
    create_deployment(directory, [ReplicaAddress(HOST, *(reserve_port(stack) for _ in range(3)))])
    return load_replica_config(directory / "replicas/0")
