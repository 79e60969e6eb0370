"""`fedauc erase` on replica processes. Every file is searched for the rows of each table."""

import re
import shutil
import time
from datetime import UTC, datetime

import pyarrow.parquet as pq
import pytest

from fedauc.api import FedaucError
from fedauc.deployment.archive_store import ArchiveStore
from fedauc.replication.contract.archive import find_last_index
from testing.erased_rows import list_files_with_rows, list_row_samples
from testing.live_directory import copy_live_directory
from tests.coordinator.runbook import SMALL_JOB, open_runbook
from tests.support import wait_until


def run_incomplete_erasure(runbook, pattern, *options):
    def has_pattern():
        result = runbook.cluster.run_command("erase", "--timeout", 1, *options)
        assert result.returncode == 1 and "not erased everywhere yet" in result.stderr
        return re.search(pattern, result.stdout)

    wait_until(has_pattern)


def export_versions(runbook, versions):
    path = runbook.root / "exported.safetensors"
    for version in versions:
        runbook.run_command("export", "--version", version, "--output", path)
        yield path.read_bytes()


def test_erased_table_leaves_every_replica_and_the_archive_and_versions_stay(tmp_path):
    with open_runbook(tmp_path) as runbook:
        client, directories = runbook.client, runbook.directories
        runbook.reconfigure_cluster("--archive", tmp_path / "archive")
        assert "no held-out table has been erased" in runbook.run_command("erase")
        table = pq.read_table(runbook.cluster.holdout)
        pq.write_table(table.take(list(range(0, len(table), 2))), runbook.cluster.holdout)
        digests = runbook.run_job()
        runbook.wait_for_replicas(range(3), 3)
        old_rows = list_row_samples(directories[0] / "log")
        models, report = list(export_versions(runbook, (1, 3))), client.get_job_report(1)
        date = datetime.now(UTC).isoformat()
        pq.write_table(table.take(list(range(1, len(table), 2))), runbook.cluster.holdout)
        runbook.run_job()
        runbook.wait_for_replicas(range(3), 6)
        new_rows = list_row_samples(directories[0] / "log") - old_rows
        assert len(list_files_with_rows(tmp_path, old_rows)) >= 3 + 3
        backup = copy_live_directory(directories[1], tmp_path.with_name(f"{tmp_path.name}-backup"))

        runbook.kill_replicas(directories[2])
        pattern = r"0 +complete *\n1 +complete *\n2 +unreachable"
        run_incomplete_erasure(runbook, pattern, "--before", date)
        assert {path.parents[1] for path in list_files_with_rows(tmp_path, old_rows)} == {
            directories[2]
        }
        runbook.start_replicas(directories[2])
        runbook.wait_for_replicas(range(3), 6)
        runbook.destroy_replicas(directories[1])
        runbook.start_replicas(shutil.move(backup, directories[1]))
        runbook.wait_for_replicas(range(3), 6)
        assert "are erased from every replica" in runbook.run_command("erase", "--timeout", 120)
        assert list_files_with_rows(tmp_path, old_rows) == []
        assert list_row_samples(directories[2] / "log") == new_rows

        for directory in directories:
            runbook.run_command("verify", directory)
        assert runbook.list_digests(1) == digests
        assert client.get_job_report(1).members == report.members
        assert list(export_versions(runbook, (1, 3))) == models
        event = client.list_audit_events()[-1]
        assert (event.name, event.action) == ("admin", "erase")
        assert event.subjects == [f"tables before {date[:19]}+00:00"]


def test_restore_from_an_erased_archive_in_s3_trains_on(s3_url, tmp_path):
    url = s3_url.format(prefix="erasure")
    with open_runbook(tmp_path) as runbook:
        runbook.reconfigure_cluster("--archive", url)
        digests = runbook.run_job()
        runbook.wait_for_replicas(range(3), 3)
        rows = list_row_samples(runbook.directories[0] / "log")
        runbook.run_command("erase", "--before", "2999-01-01", "--timeout", 120)
        store = ArchiveStore(url)
        for index in range(1, find_last_index(store) + 1):
            (tmp_path / f"object-{index}").write_bytes(store.read_object(index))
        runbook.destroy_replicas(*runbook.directories)
        runbook.start_replicas(*(runbook.enroll_replica(key, f"new-{key}") for key in range(3)))
        runbook.reconfigure_cluster("--force")
        runbook.wait_for_replicas(range(3), 3)
        assert list_files_with_rows(tmp_path, rows) == []
        assert runbook.list_digests(1) == digests
        runbook.run_job(warm_start_version="latest")  # It uploads the same table again.


def test_jobs_keep_their_tables_until_they_end_and_retention_needs_no_command(tmp_path):
    with open_runbook(tmp_path) as runbook:
        client, log_directory = runbook.client, runbook.directories[0] / "log"
        for days in 0, -1, float("nan"), float("inf"):
            with pytest.raises(FedaucError, match="retention period must be above 0"):
                client.set_retention(days)
        assert "a number or none" in runbook.run_failing_command("erase", "--retention-days", "x")
        running_job = runbook.start_endless_job()
        queued_job = runbook.cluster.submit_job(rounds=2, **SMALL_JOB)
        runbook.wait_for_replicas(range(3), 2)
        rows = list_row_samples(log_directory)
        run_incomplete_erasure(runbook, "waiting for the end of job 1", "--before", "2999-01-01")
        runbook.kill_replicas(
            leader := runbook.directories[runbook.cluster.get_leader().replica_id]
        )
        runbook.start_replicas(leader)
        version = client.get_job_status(running_job.job_id).job.last_version
        wait_until(lambda: client.get_job_status(running_job.job_id).job.last_version > version + 1)
        client.cancel_job(running_job.job_id)
        client.wait_for_job(queued_job.job_id)
        runbook.run_command("erase", "--timeout", 120)
        assert list_files_with_rows(tmp_path, rows) == []

        runbook.run_job()
        wait_until(lambda: list_files_with_rows(tmp_path, rows))
        time.sleep(1)  # The table is then older than the period.
        last_index = client.get_erasure().last_index
        assert client.set_retention(1e-5).last_index > last_index
        assert "period: 1e-05 days" in runbook.run_command(
            "erase", "--retention-days", 1e-5, "--timeout", 120
        )
        assert list_files_with_rows(tmp_path, rows) == []
        assert "period: none" in runbook.run_command(
            "erase", "--retention-days", "none", "--timeout", 120
        )
        events = [(event.role, event.action) for event in client.list_audit_events()]
        assert ("replica", "erase") in events and events[-1] == ("operator", "set retention")
