"""Partial and one-way partitions of a `ScriptedCluster`."""

import math
from itertools import combinations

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
