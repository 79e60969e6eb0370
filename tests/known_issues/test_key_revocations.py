"""Revocations that are undone."""

import shutil
from functools import partial

import pytest

from testing.credentials import enroll_copy
from tests.coordinator.runbook import open_runbook
from tests.support import wait_until

expect_failure = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@expect_failure(reason="the restored directories are those of a lossless recovery")
def test_replaced_key_stays_refused_after_the_directory_returns_to_a_copy(tmp_path):
    with open_runbook(tmp_path, replica_count=1) as runbook:
        cluster, (directory,) = runbook.cluster, runbook.directories
        replaced = enroll_copy(cluster.directory, "member", "bank")
        runbook.client.publish_roster()
        runbook.kill_replicas(directory)
        shutil.copytree(directory, tmp_path / "copy")
        runbook.start_replicas(directory)
        successor = enroll_copy(cluster.directory, "member", "bank", tmp_path / "successor")
        wait_until(lambda: not cluster.is_revoked(successor, 0) and cluster.is_revoked(replaced, 0))
        runbook.kill_replicas(directory)
        shutil.rmtree(directory)
        shutil.copytree(tmp_path / "copy", directory)
        runbook.run_command("recover", directory, "--yes")
        runbook.start_replicas(directory)
        runbook.reconfigure_cluster("--force")
        assert cluster.is_revoked(replaced, 0)
