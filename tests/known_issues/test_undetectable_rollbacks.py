"""States in which the reachable replicas cannot tell a harmless fault from a loss."""

from copy import deepcopy

import pytest

from fedauc.replication import records
from tests.replication.support import ScriptedCluster
from tests.replication.test_override import roll_back_to_override
from tests.replication.test_repair import (
    create_cluster_with_history,
    create_cluster_with_torn_entry,
)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the fifth may hold it as committed")
def test_four_of_five_replicas_commit_after_a_torn_append():
    cluster, _ = create_cluster_with_torn_entry()
    assert len(cluster.checker.committed) > 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the third log may be stale")
def test_two_replicas_repair_their_newest_segment_and_index():
    cluster = create_cluster_with_history()
    for replica_id in (0, 1):
        cluster.stop_replica(replica_id)
        for name in (records.get_segment_name(25), records.get_index_name(25)):
            cluster.disks[replica_id].lose_file(name)
    cluster.start_all_replicas()
    cluster.scheduler.run_for(10)
    assert cluster.has_converged()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no reachable peer saw its first use")
def test_rollback_does_not_repeat_an_override_beside_an_uninformed_peer():
    assert roll_back_to_override(is_third_replica_informed=False) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like the end of a pause")
def test_replica_that_resumes_from_a_memory_snapshot_elects_no_stale_log():
    cluster = ScriptedCluster(3)
    leader_id, resumed_id, stale_id = cluster.list_leader_first()
    cluster.scheduler.run_for(2)
    process = cluster.processes[resumed_id]
    snapshot = deepcopy(process.node, {id(cluster.checker): cluster.checker})
    cluster.isolate_replica(stale_id)
    cluster.commit_entry(b"confirmed")
    cluster.scheduler.run_for(2)
    cluster.stop_replica(leader_id)
    process.node, process.store = snapshot, snapshot.store
    cluster.disks[resumed_id], cluster.intercept = snapshot.store.filesystem, None
    cluster.checker.check_election = cluster.checker.check_commit = lambda *_: None
    cluster.scheduler.run_for(5)
    assert cluster.find_leader() is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the missing replicas held it")
def test_recover_names_a_committed_entry_that_no_survivor_has_heard_of():
    cluster = ScriptedCluster(3)
    missing_id, wiped_id, stale_id = cluster.list_leader_first()
    cluster.scheduler.run_for(2)
    cluster.stop_replica(stale_id)
    index = cluster.commit_entry(b"confirmed")
    cluster.stop_replica(missing_id)
    cluster.replace_disk(wiped_id, {})
    cluster.checker.check_election = cluster.checker.check_commit = lambda *_: None
    for replica_id in (stale_id, wiped_id):
        cluster.start_replica(replica_id)
    cluster.scheduler.run_for(3)
    results = [cluster.override_recovery(replica_id) for replica_id in (stale_id, wiped_id)]
    assert any(item.required_index == index or index in item.discarded_indexes for item in results)
