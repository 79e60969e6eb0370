"""See journal/restore-elected-stale-machine.md. The replica with the backup has not started yet."""

import pytest

from tests.replication.support import ScriptedCluster


def create_cluster_with_paused_leader():
    """The paused leader lacks a committed entry. Both other replicas are stopped and empty."""
    cluster = ScriptedCluster(3)
    stale_id, *new_ids = cluster.list_leader_first()
    cluster.isolate_replica(stale_id)
    cluster.scheduler.run_for(0.01)
    cluster.processes[stale_id].pause()
    cluster.wait_until(lambda: len(cluster.checker.committed) > 1)
    for replica_id in new_ids:
        cluster.replace_disk(replica_id, {})
    cluster.checker.check_election = cluster.checker.check_commit = lambda *_: None
    cluster.intercept = None
    return cluster, stale_id, new_ids


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it equals the loss of two disks")
def test_stale_machine_with_the_id_of_the_backup_is_not_elected():
    cluster, stale_id, new_ids = create_cluster_with_paused_leader()
    cluster.processes[stale_id].resume()
    cluster.scheduler.run_for(3)
    for replica_id in new_ids:
        cluster.override_recovery(replica_id)
    cluster.scheduler.run_for(12)
    assert cluster.find_leader() is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="`recover` selects the copied log")
def test_log_that_a_resumed_leader_copied_to_a_new_replica_is_not_elected():
    cluster, stale_id, (new_id, _) = create_cluster_with_paused_leader()
    cluster.start_replica(new_id)
    cluster.processes[stale_id].resume()
    cluster.scheduler.run_for(3)
    cluster.override_recovery(new_id)
    cluster.scheduler.run_for(12)
    assert cluster.find_leader() is None
