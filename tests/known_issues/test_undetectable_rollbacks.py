"""States in which the reachable replicas cannot tell a harmless fault from a loss."""

import pytest

from fedauc.replication import records
from tests.replication.support import ScriptedCluster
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like the end of a pause")
def test_replica_that_resumes_from_a_memory_snapshot_elects_no_stale_log():
    cluster = ScriptedCluster(3)
    leader_id, resumed_id, stale_id = cluster.list_leader_first()
    cluster.scheduler.run_for(2)
    with cluster.revert_to_memory_snapshot(resumed_id):
        cluster.isolate_replica(stale_id)
        cluster.commit_entry(b"confirmed")
    cluster.stop_replica(leader_id)
    cluster.intercept = None
    cluster.disable_invariant_checks()
    cluster.scheduler.run_for(5)
    assert cluster.find_leader() is None
