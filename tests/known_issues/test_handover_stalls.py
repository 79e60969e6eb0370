"""See journal/decline-handover-loop.md and journal/stalled-leader-not-replaced.md."""

import math

import pytest

from tests.coordinator.test_handover_declines import MEMBER_INDEXES, MonitoredCluster, create_system
from tests.replication import test_stalled_leader
from tests.replication.support import ScriptedCluster
from tests.replication.test_handover_partitions import REASON, count_commits, get_highest_term

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


def test_connected_member_without_updates_does_not_prevent_the_handover():
    system = create_system([])
    system.send_updates(MEMBER_INDEXES - {0})
    system.run_until_idle(600)
    successor_id = ScriptedCluster(3).list_leader_first()[-1]
    heard_indexes = [MEMBER_INDEXES if key == successor_id else {0, 3, 4, 5} for key in range(3)]
    cluster = MonitoredCluster(system, heard_indexes)
    cluster.run_monitors(60)
    assert cluster.find_leader().replica_id == successor_id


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


def test_elections_end_with_five_partitioned_replicas_and_a_slow_disk():
    for seed in range(30):
        test_stalled_leader.test_elections_end_after_the_leaders_disk_stalls(5, seed, "slow")


def test_blocked_leader_is_replaced_if_all_followers_are_impaired():
    cluster, leader_id, lagging_id = test_stalled_leader.create_cluster_with_lagging_follower()
    cluster.processes[lagging_id].node.set_impairment(REASON)
    cluster.conditions.disk_block_times[leader_id] = math.inf
    assert count_commits(cluster, 60)
