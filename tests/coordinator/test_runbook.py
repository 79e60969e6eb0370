"""The procedures of docs/operations.md and docs/jobs.md, on replica processes."""

import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from fedauc.deployment.config import ReplicaAddress, load_replica_config, save_config
from fedauc.member import member
from fedauc.simulation.local_cluster import reserve_port
from tests.coordinator.live_cluster import run_cluster, wait_until

SMALL_JOB = {"positive_batch_rows": 200, "negative_batch_rows": 400}
ENDLESS_ROUND_COUNT = 1_000_000


class Runbook:
    def __init__(self, cluster, stack):
        self.cluster, self.client, self.stack = cluster, cluster.client, stack
        self.directories = sorted((cluster.directory / "replicas").iterdir())

    def run_command(self, *arguments):
        result = self.cluster.run_command(*arguments)
        assert result.returncode == 0, result.stderr

    def start_process(self, directory):
        log_file = self.stack.enter_context((directory / "stderr.log").open("a"))
        command = [sys.executable, "-m", "fedauc", "coordinator", directory]
        process = self.stack.enter_context(subprocess.Popen(command, stderr=log_file))
        self.stack.callback(process.kill)
        return process

    def start_replica(self, replica_id):
        self.cluster.processes[replica_id] = self.start_process(self.directories[replica_id])

    def kill_replica(self, replica_id):
        self.cluster.processes[replica_id].kill()
        self.cluster.processes[replica_id].wait()

    def enroll_replacement(self, replica_id):
        directory = self.cluster.directory.parent / f"replacement-{replica_id}"
        key_directory = directory.with_name(f"new-key-{replica_id}")
        self.run_command("enroll", key_directory, "--create-request")
        request = key_directory / "request.pem"
        options = "--role", "replica", "--output", directory, "--request", request
        self.run_command("enroll", self.cluster.directory, replica_id, *options)
        (key_directory / "key.pem").rename(directory / "key.pem")
        config = load_replica_config(directory)
        config.worker_count = 1
        save_config(config)
        self.directories[replica_id] = directory

    def run_job(self):
        job = self.cluster.submit_job(rounds=5, **SMALL_JOB)
        self.client.wait_for_job(job.job_id)
        digests = [summary.digest for summary in self.client.list_versions(job.job_id)]
        assert len(digests) == 5
        return digests

    def wait_for_version(self, replica_ids, version):
        def have_caught_up():
            statuses = self.client.get_replica_statuses()
            return all(
                not isinstance(status, str)
                and status.log.role != "recovering"
                and status.version >= version
                for status in [statuses[replica_id] for replica_id in replica_ids]
            )

        wait_until(have_caught_up)


@pytest.fixture
def runbook(tmp_path):
    with run_cluster(tmp_path) as cluster, ExitStack() as stack:
        yield Runbook(cluster, stack)


def test_rolling_restart_keeps_the_versions(runbook):
    cluster = runbook.cluster
    cluster.submit_job(rounds=ENDLESS_ROUND_COUNT, **SMALL_JOB)
    cluster.wait_for_versions(3)
    reported = runbook.client.list_versions()[:3]
    for replica_id in range(3):
        cluster.processes[replica_id].terminate()
        assert cluster.processes[replica_id].wait() == 0
        runbook.start_replica(replica_id)
        runbook.wait_for_version([replica_id], 3)
        cluster.wait_for_versions(3)
    runbook.client.cancel_job(1)
    assert runbook.client.list_versions()[:3] == reported


def test_submission_during_a_leader_crash_starts_one_job(runbook):
    cluster = runbook.cluster
    for job_id in (1, 2, 3):
        runbook.wait_for_version(range(3), 0)
        leader = cluster.get_leader()
        with ThreadPoolExecutor(1) as executor:
            submission = executor.submit(cluster.submit_job, rounds=2, **SMALL_JOB)
            while cluster.get_leader().log.last_index == leader.log.last_index:
                pass
            runbook.kill_replica(leader.replica_id)
            assert submission.result().job_id == job_id
        runbook.client.wait_for_job(job_id)
        assert len(runbook.client.list_jobs()) == job_id
        runbook.start_replica(leader.replica_id)


def test_member_joins_a_running_job_once_its_file_exists(runbook, tmp_path, monkeypatch):
    monkeypatch.setattr(member, "LOAD_RETRY_SECONDS", 0.1)
    client, path = runbook.client, tmp_path / "data" / "members" / "member_0007.parquet"
    path.rename(tmp_path / "late.parquet")
    runbook.cluster.submit_job(rounds=ENDLESS_ROUND_COUNT, **SMALL_JOB)
    wait_until(lambda: path.stem in client.get_job_status().declined_members)
    runbook.cluster.wait_for_versions(2)
    (tmp_path / "late.parquet").rename(path)
    wait_until(lambda: any(summary.participant_count == 8 for summary in client.list_versions()))
    assert not client.get_job_status().declined_members


def test_restore_of_a_backup_continues_from_its_version(runbook, tmp_path):
    kept_digests = runbook.run_job()
    runbook.wait_for_version(range(3), 5)
    shutil.copytree(runbook.directories[0], tmp_path / "backup")
    runbook.run_command("verify", tmp_path / "backup")
    runbook.client.revoke([1])  # An entry that the backup lacks.

    for replica_id in range(3):
        runbook.kill_replica(replica_id)
    runbook.directories[0] = tmp_path / "backup"
    for replica_id in (1, 2):
        runbook.enroll_replacement(replica_id)
    for replica_id in (0, 1):
        runbook.run_command("recover", runbook.directories[replica_id], "--yes")
    for replica_id in (0, 1):
        runbook.start_replica(replica_id)
    runbook.wait_for_version([0, 1], 5)
    runbook.start_replica(2)
    runbook.run_job()
    runbook.wait_for_version(range(3), 10)
    assert [summary.digest for summary in runbook.client.list_versions(1)] == kept_digests


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no command revokes a replica")
def test_revoked_machine_is_refused_by_a_replica_that_is_still_recovering(runbook):
    runbook.run_job()
    runbook.kill_replica(2)
    old_directory = runbook.directories[2]
    runbook.run_command("revoke", runbook.cluster.directory, 2, "--role", "replica")
    runbook.enroll_replacement(2)
    runbook.start_replica(2)
    runbook.run_job()
    runbook.wait_for_version(range(3), 10)

    # The old machine returns under another address, while its replacement is down.
    config = load_replica_config(old_directory)
    ports = [reserve_port(runbook.stack) for _ in range(3)]
    config.replicas[2] = ReplicaAddress("127.0.0.1", *ports)
    save_config(config)
    for replica_id in range(3):
        runbook.kill_replica(replica_id)
    runbook.start_process(old_directory)
    for replica_id in (0, 1):
        runbook.start_replica(replica_id)
    log_path = old_directory / "stderr.log"
    wait_until(lambda: log_path.read_text().count("is revoked") >= 2)
    time.sleep(2)
    roles = [status.log.role for status in runbook.client.get_replica_statuses()[:2]]
    assert roles == ["recovering", "recovering"]

    runbook.start_replica(2)
    runbook.run_job()
    runbook.wait_for_version(range(3), 15)
