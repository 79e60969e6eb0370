import math

import pytest

from tests.replication.support import ScriptedCluster


def measure_next_commit_seconds(cluster):
    """Propose an entry to each leader in turn, until one commits."""
    start_time, terms = cluster.scheduler.now, set()

    def propose_to_new_leader():
        leader = cluster.find_leader()
        if leader and leader.store.commit_index >= leader.node.leader.first_index:
            if leader.store.metadata.term not in terms:
                leader.execute_action(leader.node.propose_entry, b"next")
            terms.add(leader.store.metadata.term)
        return any(entry.data == b"next" for entry in cluster.checker.committed)

    cluster.wait_until(propose_to_new_leader)
    return cluster.scheduler.now - start_time


@pytest.mark.parametrize("seed", range(3))
def test_leader_with_a_blocked_fsync_hands_over_so_that_followers_can_recover(seed):
    cluster = ScriptedCluster(5, seed)
    leader_id, *follower_ids = cluster.list_leader_first()
    cluster.conditions.disk_block_times[leader_id] = math.inf
    for replica_id in follower_ids[:2]:
        cluster.stop_replica(replica_id)
        cluster.start_replica(replica_id)
        cluster.scheduler.run_for(0.5)
    assert measure_next_commit_seconds(cluster) < 5
    assert "blocked" in cluster.get_status(leader_id).detail


@pytest.mark.parametrize("seed", range(5))
def test_one_election_replaces_the_leader_when_a_disk_takes_two_seconds_per_fsync(seed):
    cluster = ScriptedCluster(3, seed)
    leader_id, slow_id, _ = cluster.list_leader_first()
    cluster.conditions.slow_sync_seconds[slow_id] = 2.0
    for _ in range(20 + 4 * seed):
        cluster.commit_entry(b"data")
        cluster.scheduler.run_for(0.1)
    cluster.stop_replica(leader_id)
    assert measure_next_commit_seconds(cluster) < 9
    assert cluster.find_leader().store.metadata.term == 2


def test_follower_with_a_slow_fsync_receives_entries_as_they_commit():
    cluster = ScriptedCluster(3)
    slow_id = cluster.list_leader_first()[1]
    cluster.conditions.slow_sync_seconds[slow_id] = 2.0
    indexes = [cluster.commit_entry(bytes(1 << 20)) for _ in range(24)]
    cluster.scheduler.run_for(0.1)
    assert cluster.get_status(slow_id).last_index == indexes[-1]


def test_leader_whose_only_quorum_includes_a_blocked_disk_is_replaced():
    cluster = ScriptedCluster(5)
    leader_id, blocked_id, _, *unreachable_ids = cluster.list_leader_first()
    cluster.conditions.disk_block_times[blocked_id] = math.inf
    for replica_id in unreachable_ids:
        cluster.conditions.drop_times[leader_id, replica_id] = math.inf
    assert measure_next_commit_seconds(cluster) < 6
