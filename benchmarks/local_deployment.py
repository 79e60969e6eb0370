"""Three replica processes and a member host on this machine, for benchmarks that drive them."""

import asyncio
import time
from collections.abc import AsyncIterator, Sequence
from contextlib import ExitStack, asynccontextmanager, closing
from dataclasses import dataclass
from pathlib import Path

import msgspec
import psutil

from fedauc.client.operator.async_cluster import AsyncCluster
from fedauc.data.partitions.loading import find_holdout, list_member_files
from fedauc.data.synthetic.writing import SyntheticSettings, write_consortium
from fedauc.deployment.provisioning import enroll_members
from fedauc.protocol.job import JobSpec
from fedauc.protocol.operator_messages import Job, ReplicaStatus
from fedauc.simulation.cluster.local_cluster import POLL_SECONDS, LocalCluster, find_leader
from fedauc.simulation.cluster.local_members import LocalMembers
from fedauc.simulation.processes.process_groups import supervise_groups
from fedauc.simulation.scenario import load_scenario
from fedauc.simulation.settings import SimulationSettings

TIMEOUT_SECONDS = 300.0
ENDLESS_ROUND_COUNT = 1_000_000
# The default model on so few rows that a round takes milliseconds.
SMALL_CONSORTIUM = SyntheticSettings(
    member_count=4, row_count=20_000, fraud_rate=0.05, holdout_row_counts=(200, 2000)
)
SMALL_JOB = JobSpec(positive_batch_rows=200, negative_batch_rows=400)


@dataclass
class LocalDeployment:
    cluster: LocalCluster
    client: AsyncCluster
    spec: JobSpec

    async def submit_job(self, round_count: int) -> Job:
        return await self.client.submit_job(msgspec.structs.replace(self.spec, rounds=round_count))

    async def get_version(self) -> int:
        return (await self.client.list_jobs())[-1].last_version

    async def wait_for_version(self, version: int) -> None:
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while await self.get_version() < version:
                await asyncio.sleep(POLL_SECONDS)

    async def wait_until_healthy(self, version: int) -> ReplicaStatus:
        """Return the leader's status once every replica has `version`."""
        async with asyncio.timeout(TIMEOUT_SECONDS):
            leader = find_leader(await self.cluster.wait_until_healthy(version))
        assert leader is not None
        return leader

    async def kill_replica(self, replica_id: int) -> None:
        self.cluster.groups[replica_id].kill()
        await asyncio.to_thread(self.cluster.groups[replica_id].wait_for_exit)

    async def measure_restart(self, replica_ids: Sequence[int], version: int) -> float:
        """Start the replicas, and return the seconds until every replica has `version`."""
        start_time = time.monotonic()
        for replica_id in replica_ids:
            self.cluster.start_replica(replica_id)
        await self.wait_until_healthy(version)
        return round(time.monotonic() - start_time, 2)

    async def read_commit_times(
        self, job: Job, first_version: int, last_version: int
    ) -> list[float]:
        times: list[float] = []
        while len(times) <= last_version - first_version:
            progress = await self.client.get_progress(job.job_id, first_version + len(times) - 1)
            times += [summary.created_at for summary in progress.versions]
        return times[: last_version - first_version + 1]


def measure_resident_mib(pids: Sequence[int]) -> int:
    return sum(psutil.Process(pid).memory_info().rss for pid in pids) >> 20


def write_small_consortium(directory: Path) -> Path:
    write_consortium(directory / "data", SMALL_CONSORTIUM)
    return directory / "data"


@asynccontextmanager
async def run_deployment(
    directory: Path,
    data_directory: Path,
    spec: JobSpec,
    worker_count: int,
    idle_member_names: Sequence[str] = (),
    replica_count: int = 3,
    scenario_path: Path | None = None,
) -> AsyncIterator[LocalDeployment]:
    """The members in `idle_member_names` are enrolled, but the member host does not run them."""
    with ExitStack() as stack:
        start_group = stack.enter_context(supervise_groups())
        cluster = LocalCluster(directory, replica_count, start_group, stack)
        await cluster.start(load_scenario(scenario_path), worker_count, [])
        files = list_member_files(data_directory)
        members = LocalMembers(directory, cluster.deployment_directory, files, start_group)
        members.enroll_members(spec)
        if idle_member_names:
            idle_members = [(name, (10, 10)) for name in idle_member_names]
            enroll_members(cluster.deployment_directory, idle_members)
        settings = SimulationSettings(data_directory, directory, scenario_path=scenario_path)
        members.start(settings, spec, False, None)
        await asyncio.wait_for(members.wait_until_connected(), TIMEOUT_SECONDS)
        client = stack.enter_context(closing(AsyncCluster(cluster.operator_directory)))
        holdout = str(find_holdout(data_directory))
        yield LocalDeployment(cluster, client, msgspec.structs.replace(spec, holdout=holdout))
