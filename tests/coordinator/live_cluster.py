"""Three replica processes and their members, for tests that need real connections."""

import asyncio
import os
import subprocess
import sys
import threading
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

import msgspec
import uvloop

from fedauc.api import Cluster, JobSpec
from fedauc.data.partitions.loading import list_member_files
from fedauc.data.synthetic.writing import SyntheticSettings, write_consortium
from fedauc.deployment.config import (
    ReplicaAddress,
    load_member_config,
    load_operator_config,
    load_replica_config,
    save_config,
)
from fedauc.deployment.provisioning import create_deployment, enroll_members
from fedauc.member.member import Member
from fedauc.protocol.stored_model import create_member_spec
from fedauc.simulation.cluster.local_cluster import reserve_port
from testing.credentials import is_refused_as_revoked
from tests.support import wait_until

TIMEOUT_SECONDS = 120
SMALL_CONSORTIUM = SyntheticSettings(
    member_count=8, row_count=20_000, fraud_rate=0.05, holdout_row_counts=(200, 2000)
)


@dataclass
class LiveCluster:
    directory: Path
    client: Cluster
    holdout: str
    processes: list[subprocess.Popen]  # By replica ID.

    def get_leader(self):
        def find_leader():
            statuses = self.client.get_replica_statuses()
            return next((s for s in statuses if not isinstance(s, str) and s.is_serving), None)

        return wait_until(find_leader)

    def is_revoked(self, credentials, replica_id=None):
        """Return whether a replica, by default the leader, refuses `credentials` as revoked."""
        replica_id = self.get_leader().replica_id if replica_id is None else replica_id
        address = load_operator_config(self.directory / "operator").get_addresses()[replica_id]
        return is_refused_as_revoked(credentials, replica_id, address)

    def submit_job(self, request_id=None, **settings):
        spec = JobSpec(holdout=self.holdout, connect_timeout_seconds=0, **settings)
        return self.client.submit_job(spec, request_id)

    def wait_for_versions(self, count):
        version = self.client.get_job_status().job.last_version + count
        wait_until(lambda: self.client.get_job_status().job.last_version >= version)

    def run_command(self, *arguments):
        command = [sys.executable, "-m", "fedauc", *map(str, arguments)]
        environment = os.environ | {"FEDAUC_OPERATOR": str(self.directory / "operator")}
        return subprocess.run(command, capture_output=True, text=True, env=environment)


@contextmanager
def run_members(directory, member_files):
    loop = uvloop.new_event_loop()
    stopped = asyncio.Event()

    async def run_until_stopped():
        members = []
        for name, path in member_files.items():
            config = load_member_config(directory / "members" / name)
            config.data, config.allow_single_replica = str(path), len(config.replicas) == 1
            members.append(Member(config))
        tasks = [asyncio.create_task(member.run()) for member in members]
        await stopped.wait()
        for member, task in zip(members, tasks, strict=True):
            for connection in member.connections.values():
                connection.abort("the test has ended")
            task.cancel()
        await asyncio.wait(tasks)

    thread = threading.Thread(target=loop.run_until_complete, args=[run_until_stopped()])
    thread.start()
    try:
        yield
    finally:
        loop.call_soon_threadsafe(stopped.set)
        thread.join()
        loop.close()


@contextmanager
def run_cluster(
    root, idle_member_names=(), host="127.0.0.1", settings=SMALL_CONSORTIUM, replica_count=3
):
    """The members in `idle_member_names` are enrolled, but no process runs them."""
    data_directory, directory = root / "data", root / "deployment"
    write_consortium(data_directory, settings)
    member_files = list_member_files(data_directory)
    with ExitStack() as stack:
        ports = [[reserve_port(stack) for _ in range(3)] for _ in range(replica_count)]
        create_deployment(directory, [ReplicaAddress(host, *triple) for triple in ports])
        members = [(name, (5000, 50_000)) for name in member_files]
        enroll_members(directory, members + [(name, (10, 10)) for name in idle_member_names])
        processes = []
        for replica_directory in sorted((directory / "replicas").iterdir()):
            config = load_replica_config(replica_directory)
            config.worker_count = 2
            save_config(config)
            log_file = stack.enter_context((root / f"replica_{config.replica_id}.log").open("w"))
            command = [sys.executable, "-m", "fedauc", "coordinator", replica_directory]
            process = stack.enter_context(subprocess.Popen(command, stderr=log_file))
            stack.callback(process.kill)
            processes.append(process)
        stack.enter_context(run_members(directory, member_files))
        client = stack.enter_context(Cluster(directory / "operator", TIMEOUT_SECONDS))
        cluster = LiveCluster(directory, client, str(data_directory / "holdout.parquet"), processes)
        wait_until(lambda: cluster.get_leader().connected_member_count == len(member_files))
        yield cluster


def get_member_model(cluster, version):
    model = cluster.client.get_model(version)
    return msgspec.structs.replace(model, feature_spec=create_member_spec(model.feature_spec))
