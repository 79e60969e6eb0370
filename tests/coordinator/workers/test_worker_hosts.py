"""Worker hosts on a running cluster whose members were enrolled and started before any host."""

import socket
import subprocess
import sys
from contextlib import ExitStack

import psutil
import pytest

from fedauc.deployment.config import (
    load_worker_host_config,
    save_config,
)
from fedauc.simulation.cluster.local_cluster import reserve_port
from testing.credentials import enroll_copy
from tests.coordinator.live_cluster import run_cluster
from tests.support import wait_until

MEMBER_COUNT = 8


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("hosts")) as cluster:
        yield cluster


class Host:
    def __init__(self, cluster, stack, name, **overrides):
        self.name, self._cluster = name, cluster
        address = f"127.0.0.1:{reserve_port(stack)}"
        self.run_command("enroll", "--address", address)
        self.config = config = load_worker_host_config(cluster.directory / "workers" / name)
        for key, value in ({"worker_count": 2} | overrides).items():
            setattr(config, key, value)
        save_config(config)
        self.log_path = cluster.directory / f"{name}.log"
        command = [sys.executable, "-m", "fedauc", "worker", config.directory]
        with self.log_path.open("w") as log_file:
            self.process = stack.enter_context(subprocess.Popen(command, stderr=log_file))
        stack.callback(self.process.kill)

    def run_command(self, command, *arguments):
        directory = self._cluster.directory
        result = self._cluster.run_command(
            command, directory, self.name, "--role", "worker", *arguments
        )
        assert result.returncode == 0, result.stderr

    def wait_for_members(self):
        def has_every_member():
            status = self._cluster.client.get_replica_statuses()[self.config.replica_id]
            counts = {host.name: host.member_count for host in status.worker_hosts}
            return counts.get(self.name) == MEMBER_COUNT

        wait_until(has_every_member)

    def wait_for_log(self, text, count=1):
        wait_until(lambda: self.log_path.read_text().count(text) >= count)

    def is_listening(self):
        with socket.socket() as probe:
            return probe.connect_ex((self.config.listen_host, self.config.member_port)) == 0


@pytest.fixture
def stack():
    with ExitStack() as stack:
        yield stack


def run_job(cluster):
    job = cluster.submit_job(rounds=3, quorum_fraction=1.0)
    wait_until(lambda: cluster.client.get_job_status(job.job_id).job.state != "running")
    assert cluster.client.get_job_status(job.job_id).job.state == "finished"


def test_host_serves_through_a_worker_crash_and_a_renewal_until_it_is_revoked(cluster, stack):
    host = Host(cluster, stack, f"{cluster.get_leader().replica_id}.a")
    host.wait_for_members()
    run_job(cluster)
    assert f"{host.config.member_port} 2 8 serving" in " ".join(
        cluster.run_command("status").stdout.split()
    )

    (fork_server,) = psutil.Process(host.process.pid).children()
    fork_server.children()[0].kill()
    host.wait_for_log("serving replica", 2)
    host.run_command("enroll")
    host.wait_for_log("serving replica", 3)
    host.wait_for_members()

    host.run_command("revoke")
    host.wait_for_log(f"worker '{host.name}' is revoked")
    wait_until(lambda: not host.is_listening())
    run_job(cluster)
    assert str(host.config.member_port) not in cluster.run_command("status").stdout


def test_members_that_cannot_reach_their_host_use_the_replica(cluster, stack):
    host = Host(cluster, stack, f"{cluster.get_leader().replica_id}.b", listen_host="127.0.0.2")
    host.wait_for_log("serving replica")
    run_job(cluster)


def test_replica_refuses_the_host_of_another_replica(cluster, stack):
    host = Host(cluster, stack, "0.c", replica_id=1)
    host.wait_for_log("does not belong to replica 1")
    assert not host.is_listening()


def test_host_without_its_replica_answers_nobody(tmp_path, stack):
    cluster = stack.enter_context(run_cluster(tmp_path))
    host = Host(cluster, stack, "0.a")
    host.wait_for_members()
    assert host.is_listening()
    cluster.processes[0].kill()
    wait_until(lambda: not host.is_listening())
    assert host.process.poll() is None


def test_new_key_of_a_followers_host_replaces_the_connected_one(cluster, stack, tmp_path):
    replica_id = (cluster.get_leader().replica_id + 1) % 3
    host = Host(cluster, stack, f"{replica_id}.d")
    host.wait_for_log("serving replica")
    replacement = enroll_copy(cluster.directory, "worker", host.name, tmp_path)
    assert not cluster.is_revoked(replacement, replica_id)
    host.wait_for_log("another key has replaced its key")
    wait_until(lambda: not host.is_listening())


def test_replica_accepts_no_host_before_it_has_applied_its_log(tmp_path):
    with run_cluster(tmp_path) as cluster, ExitStack() as stack:
        for process in cluster.processes:
            process.kill()
            process.wait()
        command = [sys.executable, "-m", "fedauc", "coordinator"]
        host = Host(cluster, stack, "0.a")
        for directory in sorted((cluster.directory / "replicas").iterdir()):
            stack.callback(stack.enter_context(subprocess.Popen([*command, directory])).kill)
            host.wait_for_log("has not yet applied its log")
        host.wait_for_log("serving replica")
