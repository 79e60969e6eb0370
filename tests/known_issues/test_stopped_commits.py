"""Faults after which a majority of the replicas runs, but commits nothing."""

import math
from functools import partial

import pytest

from fedauc.replication.contract import records
from tests.replication.support import ScriptedCluster, create_cluster_with_torn_entry

expect_failure = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@expect_failure(reason="an entry commits only once it is in the archive")
def test_three_replicas_commit_during_an_outage_of_the_archive():
    cluster = ScriptedCluster(3, archive_url="archive")
    cluster.archives["archive"].outage_end_time = math.inf
    index = cluster.propose_entry(b"data")
    cluster.scheduler.run_for(60)
    assert max(process.store.commit_index for process in cluster.processes.values()) >= index


@expect_failure(reason="those two may have committed an entry that the third lacks")
def test_commits_resume_after_two_replicas_have_lost_their_newest_segment():
    cluster = ScriptedCluster(3)
    for number in range(30):
        index = cluster.commit_entry(b"data %02d" % number)
    cluster.scheduler.run_for(1)
    for replica_id in 0, 1:
        first_index, _ = cluster.processes[replica_id].store.locate_record(index)
        cluster.stop_replica(replica_id)
        for name in records.get_segment_name(first_index), records.get_index_name(first_index):
            cluster.disks[replica_id].lose_file(name)
    cluster.start_all_replicas()
    cluster.scheduler.run_for(60)
    assert max(process.store.commit_index for process in cluster.processes.values()) > index


@expect_failure(reason="the absent replica may hold that entry as committed")
def test_four_of_five_replicas_commit_after_a_restart_with_a_torn_entry():
    cluster, _ = create_cluster_with_torn_entry()
    assert len(cluster.checker.committed) > 1


@expect_failure(reason="the restarted leader may have been rolled back")
def test_two_of_three_replicas_commit_after_their_leader_has_restarted():
    cluster = ScriptedCluster(3)
    index = cluster.commit_entry(b"data")
    leader_id, _, destroyed_id = cluster.list_leader_first()
    cluster.stop_machines([destroyed_id, leader_id])
    cluster.start_replica(leader_id)
    cluster.scheduler.run_for(60)
    assert len(cluster.checker.committed) > index
