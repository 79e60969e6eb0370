"""Full disks and workers that cannot start, on replica processes."""

import os
import socket
import sys
from types import SimpleNamespace
from unittest.mock import Mock

import psutil
import pytest

from fedauc.api import FedaucError
from fedauc.coordinator.monitoring import disk_guard
from fedauc.coordinator.monitoring.disk_guard import BALLAST_BYTES, BALLAST_NAME, DiskLevel
from fedauc.deployment.config import load_replica_config, save_config
from tests.coordinator import runbook as runbook_module
from tests.coordinator.runbook import ENDLESS_ROUND_COUNT, SMALL_JOB, open_runbook
from tests.support import wait_until

# A replica's disk has as many free megabytes as its directory's file `free` says.
SMALL_DISK_SCRIPT = """
import os, shutil
usage = shutil.disk_usage("/")._replace(total=10**12)
shutil.disk_usage = lambda path: usage._replace(free=int(os.readlink(path / "free")) * 10**6)
from fedauc.cli.main import main
main()
"""
NORMAL_MEGABYTES, LOW_MEGABYTES, CRITICAL_MEGABYTES = 5000, 900, 100


def set_free_space(runbook, replica_ids, megabytes):
    for replica_id in replica_ids:
        (path := runbook.directories[replica_id] / "free.new").symlink_to(str(megabytes))
        path.replace(path.with_name("free"))


def wait_for_refusal(runbook, is_expected=True):
    wait_until(lambda: ("refused" in runbook.cluster.get_leader().disk_warning) == is_expected)


def test_cluster_refuses_jobs_before_its_disks_fill_and_still_serves_reads(tmp_path, monkeypatch):
    with open_runbook(tmp_path) as runbook:
        client, cluster = runbook.client, runbook.cluster
        set_free_space(runbook, range(3), NORMAL_MEGABYTES)
        runbook.kill_replicas(*runbook.directories)
        monkeypatch.setattr(runbook_module, "FEDAUC", [sys.executable, "-c", SMALL_DISK_SCRIPT])
        runbook.start_replicas(*runbook.directories)
        runbook.wait_for_replicas(range(3))
        set_free_space(runbook, [0], CRITICAL_MEGABYTES)
        wait_until(lambda: "has 100 MB free, of a reserve of 1,074 MB" in runbook.read_status())
        runbook.run_job()  # A majority has space.

        running_job = runbook.start_endless_job()
        queued_job = cluster.submit_job(rounds=ENDLESS_ROUND_COUNT, **SMALL_JOB)
        set_free_space(runbook, [1], LOW_MEGABYTES)
        wait_for_refusal(runbook)
        with pytest.raises(FedaucError, match=r"disks of replicas \[0, 1\] are nearly full; free"):
            cluster.submit_job(rounds=1)
        assert client.get_job_status(running_job.job_id).job.state == "running"

        set_free_space(runbook, [1], CRITICAL_MEGABYTES)
        for job in running_job, queued_job:
            with pytest.raises(FedaucError, match=r"failed: the disks of replicas \[0, 1\]"):
                client.wait_for_job(job.job_id)
        assert not client.list_jobs()[-1].has_started
        runbook.run_command("export", "--version", 3, "--output", tmp_path / "model.safetensors")
        runbook.run_command("erase", "--before", "2999-01-01", "--timeout", 120)

        set_free_space(runbook, range(3), NORMAL_MEGABYTES)
        wait_for_refusal(runbook, is_expected=False)
        runbook.run_job()


def test_absent_replica_counts_against_the_majority_only_after_a_minute(monkeypatch):
    monkeypatch.setattr(disk_guard, "time", clock := Mock(monotonic=Mock(return_value=0)))
    peers = SimpleNamespace(peer_ids=[1, 2], handlers={})
    guard = disk_guard.DiskGuard(SimpleNamespace(replica_id=0), Mock(), peers)
    (handle_level,) = peers.handlers.values()
    for now, is_short in (1, False), (59, False), (61, True):
        clock.monotonic.return_value = now
        handle_level(1, bytes([DiskLevel.CRITICAL]))
        assert bool(guard._describe_shortage(DiskLevel.CRITICAL)) == is_short
    handle_level(2, bytes([DiskLevel.NORMAL]))
    guard.require_space()


def test_ballast_is_deleted_only_from_a_full_disk_and_returns(tmp_path, monkeypatch):
    config = SimpleNamespace(directory=tmp_path, reserved_disk_megabytes=None)
    for free_bytes, has_ballast in (10**9, True), (BALLAST_BYTES, True), (0, False), (10**9, True):
        usage = SimpleNamespace(total=10**10, free=free_bytes)
        monkeypatch.setattr(disk_guard.shutil, "disk_usage", lambda path, usage=usage: usage)
        assert disk_guard.update_ballast(config) == (free_bytes, 5 * 10**8)
        assert (tmp_path / BALLAST_NAME).exists() == has_ballast
    assert (tmp_path / BALLAST_NAME).stat().st_blocks * 512 >= BALLAST_BYTES
    config.reserved_disk_megabytes = 7
    assert disk_guard.update_ballast(config)[1] == 7_000_000


def test_version_exports_from_one_stopped_replica_and_from_the_archive(tmp_path):
    def export_file(*options):
        runbook.run_command("export", *options, "--output", tmp_path / "model.safetensors")
        return (tmp_path / "model.safetensors").read_bytes()

    with open_runbook(tmp_path) as runbook:
        runbook.reconfigure_cluster("--archive", archive := tmp_path / "archive")
        runbook.run_job()
        runbook.client.promote_version(2, force=True)
        runbook.run_command("erase", "--before", "2999-01-01", "--timeout", 120)
        selections = [(), ("--version", 3)]
        expected = [export_file(*selection) for selection in selections]
        for process in runbook.processes.values():
            process.terminate()
            process.wait()
        for source in ("--replica", runbook.directories[1]), ("--archive", archive):
            assert [export_file(*source, *selection) for selection in selections] == expected
            options = "export", *source, "--output", tmp_path / "absent.safetensors"
            assert "the versions are 1 to 3" in runbook.run_failing_command(
                *options, "--version", 4
            )
        (archive / f"entries/{2:016d}").unlink()
        assert "entry 2 of the archive is missing" in runbook.run_failing_command(*options)
        assert "only one of" in runbook.run_failing_command(*options, "--replica", tmp_path)


# Each fails in the fork server or in a worker, which have the variable, and not in their replica.
CHILD_FAILURES = {
    "import fedauc_missing_module": "ModuleNotFoundError: No module named 'fedauc_missing_module'",
    "os.kill(os.getpid(), 9)": "the fork server was ended by signal 9",
    "os._exit(3)": "the fork server exited with status 3",
    "os.register_at_fork(after_in_child=os.abort)": "was ended by signal 6",
    "os.fork = lambda: os.close(-1)": "Bad file descriptor",
}


@pytest.fixture(scope="module")
def runbook(tmp_path_factory):
    with open_runbook(tmp_path_factory.mktemp("children"), replica_count=1) as runbook:
        runbook.kill_replicas(runbook.directories[0])
        yield runbook


def wait_for_cause(runbook, cause):
    def has_cause():
        (status,) = runbook.client.get_replica_statuses()
        text = "" if isinstance(status, str) else status.log.detail
        return "cannot start: " in text and cause in text

    wait_until(has_cause)
    assert cause in runbook.get_log_path(runbook.directories[0]).read_text()


@pytest.mark.parametrize("statement", CHILD_FAILURES)
def test_status_names_why_a_child_process_cannot_start(runbook, tmp_path, monkeypatch, statement):
    condition = "import os\nif 'FEDAUC_FAILURE_DESCRIPTOR' in os.environ:"
    (tmp_path / "child_module.py").write_text(f"{condition} {statement}")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    config = load_replica_config(directory := runbook.directories[0])
    config.allowed_modules = ["child_module:create_model"]
    save_config(config)
    runbook.start_replicas(directory)
    try:
        wait_for_cause(runbook, CHILD_FAILURES[statement])
    finally:
        runbook.kill_replicas(directory)
        config.allowed_modules = []
        save_config(config)


def test_workers_start_once_the_cause_has_ended(runbook):
    config = load_replica_config(directory := runbook.directories[0])
    with wait_until(lambda: try_listen(config.member_port)):
        runbook.start_replicas(directory)
        wait_for_cause(runbook, "ddress already in use")
    runbook.wait_for_replicas([0])
    psutil.Process(*runbook.cluster.get_leader().worker_pids).kill()
    runbook.wait_for_log_line(directory, "worker 0 has ended")
    runbook.kill_replicas(directory)


def try_listen(port):
    """A killed replica's workers release the port a moment later."""
    try:
        return socket.create_server(("127.0.0.1", port))
    except OSError:
        return None
