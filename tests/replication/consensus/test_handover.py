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


# Handovers under lasting partial and one-way partitions.


@pytest.mark.parametrize("replica_count", [3, 5])
@pytest.mark.parametrize("seed", range(40))
def test_elections_end_with_an_unimpaired_leader_if_one_is_electable(replica_count, seed):
    random, cluster = Random(seed), ScriptedCluster(replica_count, seed)
    cuts = draw_partition(random, replica_count)
    cut_links(cluster, cuts)
    count_commits(cluster, 9)
    is_available = count_commits(cluster, 1) == 1  # False if only outdated replicas are electable.
    term = get_highest_term(cluster)
    healthy_ids = set(random.sample(range(replica_count), random.choice([0, 1, 1, 1, 2])))
    for replica_id in random.sample(range(replica_count), replica_count):
        if replica_id not in healthy_ids:
            cluster.processes[replica_id].node.set_impairment(REASON)
    count_commits(cluster, 5)
    final_term = get_highest_term(cluster)
    assert count_commits(cluster, 12) == 12 * is_available
    assert get_highest_term(cluster) == final_term
    successor_ids = healthy_ids & set(list_electable_replicas(replica_count, cuts))
    if is_available and successor_ids:
        assert cluster.find_leader().replica_id in successor_ids
    assert final_term - term <= (2 if successor_ids else 0)


@pytest.mark.parametrize("voter_fault", ["cut", "one-way cut", "restart", "blocked disk"])
def test_successor_without_a_quorum_causes_no_election(voter_fault):
    cluster = ScriptedCluster(5)
    leader_id, peer_id, other_id, voter_id, successor_id = cluster.list_leader_first()
    links = [(successor_id, leader_id), (successor_id, other_id)]
    if voter_fault == "cut":
        links.append((successor_id, voter_id))
    elif voter_fault == "restart":
        links += [(voter_id, replica_id) for replica_id in (leader_id, peer_id, other_id)]
    cut_links(cluster, links + [link[::-1] for link in links])
    if voter_fault == "one-way cut":
        cut_links(cluster, [(voter_id, successor_id)])
    elif voter_fault == "restart":
        cluster.stop_replica(voter_id)
        cluster.start_replica(voter_id)
    elif voter_fault == "blocked disk":
        cluster.conditions.disk_block_times[voter_id] = 1000
    count_commits(cluster, 6)
    term = get_highest_term(cluster)
    for replica_id in (peer_id, other_id, voter_id, leader_id):
        cluster.processes[replica_id].node.set_impairment(REASON)
    assert count_commits(cluster, 20) == 20
    assert get_highest_term(cluster) == term


def test_leadership_reaches_a_replica_that_does_not_hear_the_leader():
    cluster = ScriptedCluster(3)
    leader_id, peer_id, successor_id = cluster.list_leader_first()
    cut_links(cluster, [(leader_id, successor_id)])
    cluster.commit_entry(b"the successor lacks this entry")
    for replica_id in (peer_id, leader_id):
        cluster.processes[replica_id].node.set_impairment(REASON)
    cluster.scheduler.run_for(3)
    assert cluster.find_leader().replica_id == successor_id


def test_elections_end_if_the_successors_only_link_flaps():
    cluster = ScriptedCluster(3)
    leader_id, peer_id, successor_id = cluster.list_leader_first()
    cut_links(cluster, [(leader_id, successor_id), (successor_id, leader_id)])
    for replica_id in (leader_id, peer_id):
        cluster.processes[replica_id].node.set_impairment(REASON)
    links, terms = [(peer_id, successor_id), (successor_id, peer_id)], []
    for _ in range(20):
        cut_links(cluster, links)
        count_commits(cluster, 2)
        cluster.conditions.drop_times.update(dict.fromkeys(links, 0))
        count_commits(cluster, 4)
        terms.append(get_highest_term(cluster))
    assert terms[-1] - terms[9] <= 4
