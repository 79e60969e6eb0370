import math

import pytest

from tests.replication.support import ScriptedCluster


@pytest.mark.parametrize("replica_count", [3, 5])
@pytest.mark.parametrize("seed", range(5))
def test_impaired_leader_hands_over_to_the_only_unimpaired_peer(replica_count, seed):
    cluster = ScriptedCluster(replica_count, seed)
    *impaired_ids, successor_id = cluster.list_leader_first()
    for replica_id in reversed(impaired_ids):
        cluster.processes[replica_id].node.set_impairment("it has no worker")
        cluster.scheduler.run_for(0.2)
    assert cluster.find_leader().replica_id == successor_id
    cluster.commit_entry(b"data")
    cluster.scheduler.run_for(10)
    assert list(cluster.checker.leader_logs) == [1, 2]
    status = cluster.get_status(impaired_ids[0])
    assert status.impairment == "it has no worker"
    assert status.detail == "cannot lead: it has no worker"


def test_impaired_replica_leads_only_while_no_peer_can():
    cluster = ScriptedCluster(3)
    for replica_id in reversed(cluster.list_leader_first()):
        cluster.processes[replica_id].node.set_impairment("it has no worker")
        cluster.scheduler.run_for(3)
    assert list(cluster.checker.leader_logs) == [1]
    cluster.stop_replica(cluster.find_leader().replica_id)
    cluster.commit_entry(b"data")
    (follower,) = [process for process in cluster.processes.values() if not process.node.leader]
    follower.node.set_impairment("")
    cluster.scheduler.run_for(0.5)
    assert cluster.find_leader() is follower


def test_follower_that_a_stalled_leader_cannot_hear_grants_pre_votes():
    cluster = ScriptedCluster(5)
    leader_id, unreachable_id, *restarted_ids, _ = cluster.list_leader_first()
    for link in ((leader_id, unreachable_id), (restarted_ids[0], leader_id)):
        cluster.conditions.drop_times[link] = math.inf
    for replica_id in restarted_ids:
        cluster.stop_replica(replica_id)
        cluster.start_replica(replica_id)
    cluster.scheduler.run_for(0.5)
    cluster.commit_entry(b"data")
    assert cluster.find_leader().replica_id != leader_id


def test_idle_leader_with_only_one_way_links_is_replaced():
    cluster = ScriptedCluster(3)
    leader_id, unreachable_id, unheard_id = cluster.list_leader_first()
    for link in ((leader_id, unreachable_id), (unheard_id, leader_id)):
        cluster.conditions.drop_times[link] = math.inf
    cluster.scheduler.run_for(3)
    assert cluster.find_leader().replica_id != leader_id


@pytest.mark.parametrize("replica_count", [3, 5])
@pytest.mark.parametrize("is_successor_healthy", [False, True])
def test_leadership_reaches_a_healthy_replica_through_an_impaired_peer(
    replica_count, is_successor_healthy
):
    cluster = ScriptedCluster(replica_count)
    leader_id, *peer_ids, successor_id = cluster.list_leader_first()
    cluster.scheduler.run_for(1)
    for link in ((leader_id, successor_id), (successor_id, leader_id)):
        cluster.conditions.drop_times[link] = math.inf
    cluster.commit_entry(b"the successor lacks this entry")
    for replica_id in [successor_id] * (not is_successor_healthy) + [*peer_ids, leader_id]:
        cluster.scheduler.run_for(1)
        cluster.processes[replica_id].node.set_impairment("the quorum cannot reach it")
    term = cluster.find_leader().store.metadata.term
    cluster.scheduler.run_for(30)
    leader = cluster.find_leader()
    expected = (successor_id, term + 2) if is_successor_healthy else (leader_id, term)
    assert (leader.replica_id, leader.store.metadata.term) == expected
