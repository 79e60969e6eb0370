"""Measure the commit gap after faults that leave every replica's main process running.

    python -m benchmarks.faults.availability [--data DATA_DIR] [--trials 3] [--faults NAME ...]

Every connection passes a `FaultyLink`. A fault stays until commits have resumed. The run starts
with `--healthy-seconds` without a fault. The exit status is 1 if that period has an election or a
new connection, or if a gap exceeds `--limit`.
"""

import argparse
import asyncio
import os
import signal
import sys
import time
from collections.abc import AsyncIterator, Iterator
from contextlib import ExitStack, asynccontextmanager, closing, contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from itertools import pairwise
from pathlib import Path
from tempfile import TemporaryDirectory

import psutil
import uvloop
from msgspec.structs import replace

from benchmarks.faults.faulty_link import BOTH_DIRECTIONS, FaultyLink
from benchmarks.local_deployment import (
    ENDLESS_ROUND_COUNT,
    SMALL_JOB,
    TIMEOUT_SECONDS,
    LocalDeployment,
    write_small_consortium,
)
from fedauc.client.operator.async_cluster import AsyncCluster
from fedauc.data.partitions.loading import find_holdout, list_member_files
from fedauc.deployment.config import load_member_config, load_replica_config, save_config
from fedauc.protocol.operator_messages import ReplicaStatus
from fedauc.simulation.cluster.local_cluster import LocalCluster
from fedauc.simulation.cluster.local_members import LocalMembers
from fedauc.simulation.processes.process_groups import supervise_groups
from fedauc.simulation.scenario import Scenario
from fedauc.simulation.settings import SimulationSettings

RESUMED_VERSION_COUNT = 5


@dataclass
class LinkedDeployment(LocalDeployment):
    member_count: int
    member_links: list[FaultyLink]  # By replica ID.
    peer_links: dict[tuple[int, int], FaultyLink]  # By the IDs of the client and the server.

    def list_links(self) -> list[FaultyLink]:
        return [*self.member_links, *self.peer_links.values()]

    async def wait_until_repaired(self) -> ReplicaStatus:
        """Return the leader's status once it has every member and no replica reports a problem."""
        for link in self.list_links():
            link.repair_connections()
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while True:
                leader = await self.wait_until_healthy(0)
                statuses = await self.cluster.get_statuses(self.cluster.replica_ids)
                has_problem = any(status.log.detail for status in statuses.values())
                if leader.connected_member_count == self.member_count and not has_problem:
                    return leader
                await asyncio.sleep(0.2)


@asynccontextmanager
async def run_linked_deployment(
    directory: Path, data_directory: Path, peer_bytes_per_second: float | None = None
) -> AsyncIterator[LinkedDeployment]:
    with ExitStack() as stack:
        start_group = stack.enter_context(supervise_groups())
        cluster = LocalCluster(directory, 3, start_group, stack)
        member_links, member_addresses, peer_links = [], [], {}
        for replica_id in cluster.replica_ids:
            config = load_replica_config(cluster.get_replica_directory(replica_id))
            for peer_id, address in enumerate(config.replicas):
                is_self = peer_id == replica_id
                link = (
                    FaultyLink(address.member_port)
                    if is_self
                    else FaultyLink(address.control_port, peer_bytes_per_second)
                )
                port = await link.open()
                stack.callback(link.close)
                if is_self:
                    member_links.append(link)
                    member_addresses.append(replace(address, member_port=port))
                else:
                    peer_links[replica_id, peer_id] = link
                    config.replicas[peer_id] = replace(address, control_port=port)
            save_config(config)
        await cluster.start(Scenario(), 2, ["benchmarks.faults.endless_loop:unused"])
        files = list_member_files(data_directory)
        members = LocalMembers(directory, cluster.deployment_directory, files, start_group)
        members.enroll_members(SMALL_JOB)
        for name in files:
            member_config = load_member_config(cluster.deployment_directory / "members" / name)
            member_config.replicas = member_addresses
            save_config(member_config)
        members.start(SimulationSettings(data_directory, directory), SMALL_JOB, False, None)
        await asyncio.wait_for(members.wait_until_connected(), TIMEOUT_SECONDS)
        client = stack.enter_context(closing(AsyncCluster(cluster.operator_directory, 120)))
        spec = replace(SMALL_JOB, holdout=str(find_holdout(data_directory)))
        yield LinkedDeployment(cluster, client, spec, len(files), member_links, peer_links)


@contextmanager
def add_unknown_key(deployment: LinkedDeployment, target: ReplicaStatus) -> Iterator[None]:
    path = deployment.cluster.get_replica_directory(target.replica_id) / "replica.toml"
    text = path.read_text()
    path.write_text(f"unknown_key = 1\n{text}")
    os.kill(target.worker_pids[0], signal.SIGKILL)
    yield
    path.write_text(text)


def find_fork_server(deployment: LinkedDeployment, target: ReplicaStatus) -> psutil.Process:
    replica = psutil.Process(deployment.cluster.groups[target.replica_id].process.pid)
    return max(replica.children(), key=psutil.Process.create_time)


@contextmanager
def limit_descriptors(deployment: LinkedDeployment, target: ReplicaStatus) -> Iterator[None]:
    """Each new worker gets its two descriptors, has too few to load its key, and exits."""
    fork_server = find_fork_server(deployment, target)
    limits = fork_server.rlimit(psutil.RLIMIT_NOFILE)
    fork_server.rlimit(psutil.RLIMIT_NOFILE, (fork_server.num_fds() + 2, limits[1]))
    os.kill(target.worker_pids[0], signal.SIGKILL)
    try:
        yield
    finally:
        with suppress(psutil.NoSuchProcess):
            fork_server.rlimit(psutil.RLIMIT_NOFILE, limits)


@contextmanager
def signal_fork_server(
    signal_number: int, deployment: LinkedDeployment, target: ReplicaStatus
) -> Iterator[None]:
    fork_server = find_fork_server(deployment, target)
    fork_server.send_signal(signal_number)
    os.kill(target.worker_pids[0], signal.SIGKILL)
    yield
    with suppress(psutil.NoSuchProcess):
        fork_server.resume()


@contextmanager
def signal_worker(
    signal_number: int, deployment: LinkedDeployment, target: ReplicaStatus
) -> Iterator[None]:
    worker = psutil.Process(target.worker_pids[0])
    worker.send_signal(signal_number)
    yield
    with suppress(psutil.NoSuchProcess):
        worker.kill()


@contextmanager
def break_member_link(
    break_link, deployment: LinkedDeployment, target: ReplicaStatus
) -> Iterator[None]:
    break_link(deployment.member_links[target.replica_id])
    yield


@contextmanager
def drop_all_bytes(deployment: LinkedDeployment, target: ReplicaStatus) -> Iterator[None]:
    for link in deployment.list_links():
        link.drop_bytes(*BOTH_DIRECTIONS)
    yield


@contextmanager
def drop_peer_bytes(
    direction, deployment: LinkedDeployment, target: ReplicaStatus
) -> Iterator[None]:
    for link in deployment.peer_links.values():
        link.drop_bytes(direction)
    yield


# The target is the helper if the name starts with "helper", and otherwise the leader.
FAULTS = {
    "unknown_key": add_unknown_key,
    "paused_fork_server": partial(signal_fork_server, signal.SIGSTOP),
    "killed_fork_server": partial(signal_fork_server, signal.SIGKILL),
    "paused_worker": partial(signal_worker, signal.SIGSTOP),
    "spinning_worker": partial(signal_worker, signal.SIGUSR1),
    "leader_refuses_members": partial(break_member_link, FaultyLink.refuse_connections),
    "leader_drops_members": partial(break_member_link, FaultyLink.drop_connections),
    "leader_reaches_no_member": partial(
        break_member_link, lambda link: link.drop_connections(("downstream",))
    ),
    "member_upstream_loss": partial(break_member_link, lambda link: link.drop_bytes("upstream")),
    "member_downstream_loss": partial(
        break_member_link, lambda link: link.drop_bytes("downstream")
    ),
    "peer_upstream_loss": partial(drop_peer_bytes, "upstream"),
    "peer_downstream_loss": partial(drop_peer_bytes, "downstream"),
    "total_loss": drop_all_bytes,
    "helper_spinning_worker": partial(signal_worker, signal.SIGUSR1),
    "helper_crash_loop": limit_descriptors,
    "worker_crash_loop": limit_descriptors,
}


async def count_disruptions(deployment: LinkedDeployment, seconds: float) -> int:
    before = await deployment.wait_until_repaired()
    connection_count = -sum(link.connection_count for link in deployment.list_links())
    await asyncio.sleep(seconds)
    after = await deployment.wait_until_repaired()
    connection_count += sum(link.connection_count for link in deployment.list_links())
    election_count = after.log.term - before.log.term
    print(
        f"healthy for {seconds:g} s: {after.version - before.version} versions, "
        f"{election_count} elections, {connection_count} new connections",
        flush=True,
    )
    return election_count + connection_count


async def measure_faults(directory: Path, arguments: argparse.Namespace) -> bool:
    data_directory = arguments.data or write_small_consortium(directory)
    async with run_linked_deployment(directory, data_directory, arguments.peer_rate) as deployment:
        job = await deployment.submit_job(ENDLESS_ROUND_COUNT)
        is_met = await count_disruptions(deployment, arguments.healthy_seconds) == 0
        await deployment.wait_for_version(1)
        for name in arguments.faults * arguments.trials:
            leader = await deployment.wait_until_repaired()
            version = await deployment.get_version()
            target = leader
            if name.startswith("helper"):
                progress = await deployment.client.get_progress(job.job_id, version - 1)
                statuses = await deployment.cluster.wait_until_healthy(0)
                target = statuses[progress.versions[-1].helper]
            with FAULTS[name](deployment, target):
                start_time = time.monotonic()
                await deployment.wait_for_version(version + RESUMED_VERSION_COUNT)
                seconds = time.monotonic() - start_time
                election_count = (await deployment.wait_until_healthy(0)).log.term - leader.log.term
            times = await deployment.read_commit_times(
                job, version, version + RESUMED_VERSION_COUNT
            )
            gap = max(new - old for old, new in pairwise(times))
            is_met &= gap <= arguments.limit
            print(
                f"{name}: gap {gap:.1f} s, {RESUMED_VERSION_COUNT} versions after {seconds:.1f} s, "
                f"{election_count} elections",
                flush=True,
            )
    return is_met


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--data", type=Path, help="default: a consortium of four members")
    parser.add_argument("--faults", nargs="*", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--peer-rate", type=float, help="bytes per second between replicas")
    parser.add_argument("--trials", type=int, default=3)
    parser.add_argument("--healthy-seconds", type=float, default=10.0)
    parser.add_argument("--limit", type=float, default=10.0, help="the longest accepted gap")
    arguments = parser.parse_args()
    with TemporaryDirectory() as directory:
        sys.exit(not uvloop.run(measure_faults(Path(directory), arguments)))


if __name__ == "__main__":
    main()
