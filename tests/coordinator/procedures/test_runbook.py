"""The procedures of operations.md and jobs.md in docs/operators, on replica processes."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from fedauc.member import member
from tests.coordinator.runbook import ENDLESS_ROUND_COUNT, SMALL_JOB, open_runbook
from tests.support import wait_until


@pytest.fixture
def runbook(tmp_path):
    with open_runbook(tmp_path) as runbook:
        yield runbook


def test_rolling_restart_keeps_the_versions(runbook):
    cluster = runbook.cluster
    cluster.submit_job(rounds=ENDLESS_ROUND_COUNT, **SMALL_JOB)
    cluster.wait_for_versions(3)
    reported = runbook.client.list_versions()[:3]
    for replica_id in range(3):
        runbook.restart_replica(runbook.directories[replica_id])
        runbook.wait_for_replicas(range(3), 3)
        cluster.wait_for_versions(3)
    runbook.client.cancel_job(1)
    assert runbook.client.list_versions()[:3] == reported


def test_submission_during_a_leader_crash_starts_one_job(runbook):
    cluster = runbook.cluster
    for job_id in (1, 2, 3):
        runbook.wait_for_replicas(range(3))
        leader = cluster.get_leader()
        with ThreadPoolExecutor(1) as executor:
            submission = executor.submit(cluster.submit_job, rounds=2, **SMALL_JOB)
            while cluster.get_leader().log.last_index == leader.log.last_index:
                pass
            runbook.kill_replicas(runbook.directories[leader.replica_id])
            assert submission.result().job_id == job_id
        runbook.client.wait_for_job(job_id)
        assert len(runbook.client.list_jobs()) == job_id
        runbook.start_replicas(runbook.directories[leader.replica_id])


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


def test_revoked_machine_is_refused_by_a_replica_that_is_still_recovering(runbook):
    runbook.run_job()
    *kept_directories, old_directory = runbook.directories
    runbook.kill_replicas(old_directory)
    runbook.run_command("revoke", runbook.cluster.directory, 2, "--role", "replica")
    replacement = runbook.enroll_replica(2, "replacement")
    runbook.start_replicas(replacement)
    runbook.reconfigure_cluster()

    runbook.kill_replicas(*kept_directories, replacement)
    runbook.start_replicas(*kept_directories)
    runbook.wait_for_log_line(runbook.start_old_machine(old_directory), '"role": "sealed"')

    def list_roles():
        statuses = runbook.client.get_replica_statuses()[:2]
        return str not in map(type, statuses) and [status.log.role for status in statuses]

    assert wait_until(list_roles) == ["recovering", "recovering"]

    runbook.start_replicas(replacement)
    runbook.run_job()
    runbook.wait_for_replicas(range(3), 6)
