"""Without an archive, these faults lose a confirmed entry. The cluster can only notice that."""

import pytest

from tests.replication.support import ScriptedCluster

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="there is no archive")


def assert_entry_is_kept(cluster, index, machine_indexes):
    cluster.scheduler.run_for(10)
    stores = [cluster.processes[key].store for key in machine_indexes]
    entries = [store.read_part(index, "data") for store in stores if store.commit_index >= index]
    assert set(entries) <= {b"confirmed"}


def test_replica_that_resumes_from_a_memory_snapshot_loses_no_entry():
    cluster = ScriptedCluster(3, archive_url="")
    leader_id, resumed_id, stale_id = cluster.list_leader_first()
    cluster.scheduler.run_for(2)
    with cluster.revert_to_memory_snapshot(resumed_id):
        cluster.isolate_replica(stale_id)
        index = cluster.commit_entry(b"confirmed")
    cluster.stop_replica(leader_id)
    cluster.intercept = None
    cluster.disable_invariant_checks()
    assert_entry_is_kept(cluster, index, [resumed_id, stale_id])


def test_copies_of_two_directories_lose_no_entry():
    cluster = ScriptedCluster(3, archive_url="")
    *copied_indexes, stale_index = cluster.list_leader_first()
    backups = list(map(cluster.copy_directory, copied_indexes))
    cluster.isolate_replica(stale_index)
    cluster.scheduler.run_for(0.01)
    cluster.stop_replica(stale_index)
    index = cluster.commit_entry(b"confirmed")
    machine_indexes = [stale_index, *map(cluster.add_machine, copied_indexes, backups)]
    cluster.separate_machines(machine_indexes)
    cluster.disable_invariant_checks()
    cluster.start_all_replicas()
    assert_entry_is_kept(cluster, index, machine_indexes)


def test_old_quorum_commits_nothing_after_a_restore():
    cluster = ScriptedCluster(3, archive_url="")
    old_leader = cluster.find_leader()
    backup = cluster.copy_directory(0)
    cluster.separate_machines(range(3))
    cluster.restore_backup(backup, range(3))
    cluster.disable_invariant_checks()
    index = cluster.propose_entry(b"lost", old_leader.machine_index)
    cluster.scheduler.run_for(10)
    assert old_leader.store.commit_index < index


def test_recovery_from_an_outdated_replica_loses_no_entry():
    cluster = ScriptedCluster(3, archive_url="")
    *lost_ids, stale_id = cluster.list_leader_first()
    cluster.stop_replica(stale_id)
    index = cluster.commit_entry(b"confirmed")
    cluster.stop_machines(lost_ids)
    cluster.recover_replicas([stale_id])
    cluster.disable_invariant_checks()
    assert_entry_is_kept(cluster, index, [stale_id])


def test_restore_from_a_copy_loses_no_later_entry():
    cluster = ScriptedCluster(3, archive_url="")
    backup = cluster.copy_directory(0)
    index = cluster.commit_entry(b"confirmed")
    cluster.stop_machines(range(3))
    machine_indexes = cluster.restore_backup(backup, range(3))
    cluster.disable_invariant_checks()
    assert_entry_is_kept(cluster, index, machine_indexes)
