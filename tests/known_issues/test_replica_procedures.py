"""Changes of the replicas while a replica or a member is offline."""

import pytest

from testing.live_directory import copy_live_directory
from tests.coordinator.runbook import open_runbook


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a first election needs 3 of 3")
def test_archive_is_set_up_while_one_of_three_replicas_is_down(tmp_path):
    with open_runbook(tmp_path) as runbook:
        runbook.kill_replicas(runbook.directories[2])
        arguments = "reconfigure", runbook.cluster.directory, "--timeout=3"
        result = runbook.cluster.run_command(*arguments, "--archive", tmp_path / "archive")
        assert result.returncode == 0, result.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it knows only the old addresses")
def test_member_that_was_offline_finds_the_moved_replicas(tmp_path):
    with open_runbook(tmp_path, replica_count=1) as runbook:
        member = runbook.cluster.directory / "members/member_0000"
        offline_member = copy_live_directory(member, tmp_path / "offline")
        runbook.start_replicas(runbook.enroll_replica(0, "moved", runbook.reserve_address()))
        runbook.reconfigure_cluster()
        runbook.kill_replicas(runbook.directories[0])
        options = "--check", "--data", tmp_path / "data/members/member_0000.parquet"
        result = runbook.cluster.run_command("member", offline_member, *options)
        assert "is unreachable" not in result.stdout + result.stderr
