"""See journal/bugs/coordinator/decline-handover-loop.md.

See also journal/bugs/replication/stalled-leader-not-replaced.md.
"""

import math
from random import Random

import pytest

from tests.coordinator.test_handover_declines import (
    MEMBER_INDEXES,
    QUORUM_SIZE,
    MonitoredCluster,
    create_system,
)
from tests.replication import test_stalled_leader
from tests.replication.support import ScriptedCluster
from tests.replication.test_handover_partitions import (
    REASON,
    count_commits,
    cut_links,
    draw_partition,
    get_highest_term,
    list_electable_replicas,
)

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


def test_blocked_leader_is_replaced_if_all_followers_are_impaired():
    cluster, leader_id, lagging_id = test_stalled_leader.create_cluster_with_lagging_follower()
    cluster.processes[lagging_id].node.set_impairment(REASON)
    cluster.conditions.disk_block_times[leader_id] = math.inf
    assert count_commits(cluster, 60)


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


def test_declining_member_causes_one_handover_to_the_replica_with_the_quorum():
    successor_id = max(ScriptedCluster(3).list_leader_first()[1:])
    heard_indexes = [MEMBER_INDEXES if key == successor_id else {0, 3, 4, 5} for key in range(3)]
    cluster = MonitoredCluster(create_system([0]), heard_indexes)
    term = get_highest_term(cluster)
    cluster.run_monitors(30)
    assert get_highest_term(cluster) - term <= 1
    assert cluster.find_leader().replica_id == successor_id


def require_final_leader(replica_count, seed):
    random = Random(seed)
    declining_indexes = set(range(random.choice([1, 1, 2])))
    system = create_system(declining_indexes)
    silent_indexes = set(random.sample(range(2, 6), random.choice([0, 1])))
    system.send_updates(MEMBER_INDEXES - declining_indexes - silent_indexes)
    heard_indexes = [
        set(random.sample(range(6), random.choice([1, 4, 4, 4, 5, 6])))
        for _ in range(replica_count)
    ]
    cluster = MonitoredCluster(system, heard_indexes, seed)
    cuts = draw_partition(random, replica_count) if seed % 2 else set()
    cut_links(cluster, cuts)
    cluster.scheduler.run_for(5)
    term = get_highest_term(cluster)
    cluster.run_monitors(15)
    final_term = get_highest_term(cluster)
    cluster.run_monitors(12)
    assert get_highest_term(cluster) == final_term
    assert final_term - term < replica_count
    successor_ids = [
        key
        for key in list_electable_replicas(replica_count, cuts)
        if len(heard_indexes[key] - declining_indexes) >= QUORUM_SIZE
    ]
    if successor_ids and (leader := cluster.find_leader()):
        assert leader.replica_id in successor_ids


def test_elections_end_with_declining_and_silent_members():
    for seed in range(40):
        for replica_count in 3, 5:
            require_final_leader(replica_count, seed)
