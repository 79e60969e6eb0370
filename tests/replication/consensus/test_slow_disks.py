"""A leader's disk blocks or is slow, under partial partitions and with impaired followers."""

import math
from random import Random

import pytest

from tests.replication.partitions import (
    REASON,
    count_commits,
    cut_links,
    draw_partition,
    get_highest_term,
    list_electable_replicas,
)
from tests.replication.support import ScriptedCluster


def create_cluster_with_lagging_follower():
    cluster = ScriptedCluster(3)
    leader_id, impaired_id, lagging_id = cluster.list_leader_first()
    cluster.scheduler.run_for(1)
    cut_links(cluster, [(leader_id, lagging_id), (lagging_id, leader_id)])
    cluster.commit_entry(b"one follower lacks this entry")
    cluster.processes[impaired_id].node.set_impairment(REASON)
    return cluster, leader_id, lagging_id


def test_impaired_follower_with_the_newest_log_replaces_a_stalled_leader():
    cluster, leader_id, lagging_id = create_cluster_with_lagging_follower()
    cluster.conditions.disk_block_times[leader_id] = math.inf
    index = cluster.propose_entry(b"the leader cannot sync this entry")
    cluster.scheduler.run_for(8)
    assert cluster.get_status(lagging_id).commit_index >= index
    assert cluster.get_status(lagging_id).role == "leader"


def test_slow_leader_is_not_replaced_if_all_followers_are_impaired():
    cluster, leader_id, lagging_id = create_cluster_with_lagging_follower()
    cluster.processes[lagging_id].node.set_impairment(REASON)
    cluster.conditions.slow_sync_seconds[leader_id] = 10
    term = get_highest_term(cluster)
    count_commits(cluster, 60)
    assert get_highest_term(cluster) == term


def test_elections_end_if_the_only_unimpaired_replica_has_a_slow_disk():
    cluster = ScriptedCluster(3)
    *impaired_ids, slow_id = cluster.list_leader_first()
    cluster.conditions.slow_sync_seconds[slow_id] = 5.3
    for replica_id in impaired_ids:
        cluster.processes[replica_id].node.set_impairment(REASON)
    count_commits(cluster, 30)
    term = get_highest_term(cluster)
    count_commits(cluster, 30)
    assert get_highest_term(cluster) == term


def test_replica_becomes_a_successor_again_after_one_slow_write():
    cluster = ScriptedCluster(3)
    *impaired_ids, slow_id = cluster.list_leader_first()
    cluster.conditions.disk_block_times[slow_id] = cluster.scheduler.now + 6
    cluster.scheduler.run_for(7)  # The write stores the commit index, and no entry follows.
    assert cluster.processes[slow_id].node.state.is_disk_slow
    for replica_id in impaired_ids:
        cluster.processes[replica_id].node.set_impairment(REASON)
    cluster.scheduler.run_for(30)
    assert cluster.find_leader().replica_id == slow_id


@pytest.mark.parametrize("disk_fault", ["blocked", "slow"])
@pytest.mark.parametrize("replica_count", [3, 5])
@pytest.mark.parametrize("seed", range(30))
def test_elections_end_after_the_leaders_disk_stalls(replica_count, seed, disk_fault):
    random, cluster = Random(seed), ScriptedCluster(replica_count, seed)
    cuts = draw_partition(random, replica_count)
    cut_links(cluster, cuts)
    count_commits(cluster, 9)
    if not count_commits(cluster, 1):
        return  # Only outdated replicas are electable.
    leader_id, *follower_ids = cluster.list_leader_first()
    healthy_ids = set(random.sample(follower_ids, random.choice([0, 1, 1, 1, 2])))
    for replica_id in set(follower_ids) - healthy_ids:
        cluster.processes[replica_id].node.set_impairment(REASON)
    cuts_with_leader = cuts | {(leader_id, replica_id) for replica_id in follower_ids}
    electable_ids = set(list_electable_replicas(replica_count, cuts_with_leader))
    has_current_candidate = any((leader_id, key) not in cuts for key in electable_ids)
    if disk_fault == "blocked":
        cluster.conditions.disk_block_times[leader_id] = math.inf
    else:
        cluster.conditions.slow_sync_seconds[leader_id] = random.uniform(4, 12)
    term = get_highest_term(cluster)
    count_commits(cluster, 25)
    final_term = get_highest_term(cluster)
    commit_count = count_commits(cluster, 25)
    assert get_highest_term(cluster) == final_term
    assert final_term - term <= 4
    if disk_fault == "blocked" and has_current_candidate and healthy_ids & electable_ids:
        assert commit_count == 25
        # A blocked leader may remain if its followers are a majority and commit without it.
        assert cluster.find_leader().replica_id in {leader_id, *healthy_ids}


def test_blocked_leader_is_replaced_if_all_followers_are_impaired():
    cluster, leader_id, lagging_id = create_cluster_with_lagging_follower()
    cluster.processes[lagging_id].node.set_impairment(REASON)
    cluster.conditions.disk_block_times[leader_id] = math.inf
    assert count_commits(cluster, 60)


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
