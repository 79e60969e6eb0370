"""Handovers under lasting partial and one-way partitions."""

import math
from itertools import combinations
from random import Random

import pytest

from tests.replication.support import ScriptedCluster

REASON = "most members cannot reach it"


def cut_links(cluster, links):
    cluster.conditions.drop_times.update(dict.fromkeys(links, math.inf))


def get_highest_term(cluster):
    return max(process.store.metadata.term for process in cluster.processes.values())


def list_electable_replicas(replica_count, cuts):
    replica_ids = range(replica_count)
    return [
        first
        for first in replica_ids
        if 2 * sum(not {(first, second), (second, first)} & cuts for second in replica_ids)
        > replica_count
    ]


def draw_partition(random, replica_count):
    """Return directed cuts that leave at least one replica electable."""
    while True:
        cuts, probability = set(), random.uniform(0.2, 0.7)
        for link in combinations(range(replica_count), 2):
            if random.random() < probability:
                cuts.update(random.choice([[link], [link[::-1]], [link, link[::-1]]]))
        if cuts and list_electable_replicas(replica_count, cuts):
            return cuts


def count_commits(cluster, duration_seconds):
    """Propose one entry per second, and return the number of those that commit within it."""
    commit_count = 0
    for _ in range(duration_seconds):
        index = cluster.propose_entry(b"data") if cluster.find_leader() else math.inf
        cluster.scheduler.run_for(1)
        commit_count += len(cluster.checker.committed) >= index
    return commit_count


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
