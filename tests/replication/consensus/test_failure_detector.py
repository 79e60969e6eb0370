import math

import pytest

from tests.replication.support import ScriptedCluster


def hold_messages(cluster, sender_id, seconds):
    for receiver_id in range(cluster.replica_count):
        cluster.conditions.hold_times[sender_id, receiver_id] = cluster.scheduler.now + seconds


def measure_failover(cluster):
    start_time = cluster.scheduler.now
    cluster.stop_replica(cluster.find_leader().replica_id)
    cluster.wait_until(cluster.find_leader)
    return cluster.scheduler.now - start_time


@pytest.mark.parametrize(("quiet_seconds", "max_failover_seconds"), [(0, 3), (90, 0.8)])
def test_timeout_backs_off_despite_commits_until_the_delays_end(
    quiet_seconds, max_failover_seconds
):
    cluster, election_counts = ScriptedCluster(3), []
    for _ in range(30):
        cluster.commit_entry(b"data")
        hold_messages(cluster, cluster.find_leader().replica_id, 1.0)
        cluster.scheduler.run_for(4)
        election_counts.append(len(cluster.checker.leader_logs))
    assert election_counts[5] == election_counts[-1]
    cluster.scheduler.run_for(quiet_seconds)
    assert measure_failover(cluster) < max_failover_seconds


@pytest.mark.parametrize("is_overloaded", [False, True])
def test_overloaded_leader_keeps_its_role_through_a_retransmission(is_overloaded):
    cluster = ScriptedCluster(3)
    leader = cluster.find_leader()
    leader.node.set_overload(is_overloaded)
    cluster.scheduler.run_for(1)
    hold_messages(cluster, leader.replica_id, 1.2)
    cluster.scheduler.run_for(3)
    assert (cluster.find_leader() is leader) == is_overloaded


@pytest.mark.parametrize(("busy_seconds", "keeps_role"), [(1.9, True), (math.inf, False)])
def test_leader_outlasts_a_long_computation_but_not_an_endless_one(busy_seconds, keeps_role):
    cluster = ScriptedCluster(3)
    leader = cluster.find_leader()
    leader.block_event_loop(busy_seconds)
    cluster.scheduler.run_for(3)
    assert (cluster.find_leader() is leader) == keeps_role


def test_leader_whose_heartbeats_alone_arrive_is_replaced():
    cluster = ScriptedCluster(3)
    leader = cluster.find_leader()

    def intercept_message(sender_id, receiver_id, message):
        is_heartbeat = type(message.body).__name__ == "Heartbeat"
        return math.inf if sender_id == leader.replica_id and not is_heartbeat else 0

    cluster.intercept = intercept_message
    cluster.scheduler.run_for(6)
    assert cluster.find_leader() not in (leader, None)


@pytest.mark.parametrize("seed", range(10))
def test_crashed_leader_is_replaced_without_a_timeout(seed):
    cluster = ScriptedCluster(3, seed)
    leader_id = cluster.find_leader().replica_id
    cluster.stop_replica(leader_id)
    cluster.scheduler.run_for(0.01)
    for process in cluster.processes.values():
        process.execute_action(process.node.handle_disconnect, leader_id)
    cluster.scheduler.run_for(0.2)
    assert cluster.find_leader()


def test_new_leader_does_not_wait_for_its_crashed_predecessor():
    """Otherwise its first round would wait a whole timeout for that replica as the screener."""
    cluster = ScriptedCluster(3)
    old_leader_id, *follower_ids = cluster.list_leader_first()
    cluster.stop_replica(old_leader_id)
    cluster.scheduler.run_until(cluster.find_leader, "an election", step_seconds=0.01)
    cluster.scheduler.run_for(0.1)
    leader = cluster.find_leader()
    follower_ids.remove(leader.replica_id)
    assert leader.node.is_peer_responsive(follower_ids[0])
    assert not leader.node.is_peer_responsive(old_leader_id)


def test_one_closed_connection_causes_no_election():
    cluster = ScriptedCluster(3)
    leader_id, follower_id, _ = cluster.list_leader_first()
    for own_id, peer_id in [(leader_id, follower_id), (follower_id, leader_id)]:
        cluster.processes[own_id].node.handle_disconnect(peer_id)
        cluster.conditions.drop_times[own_id, peer_id] = cluster.scheduler.now + 0.3
    cluster.scheduler.run_for(3)
    assert list(cluster.checker.leader_logs) == [1]
    assert cluster.find_leader().node.is_peer_responsive(follower_id)


def test_leader_that_needs_a_blocked_disk_to_confirm_a_read_steps_down():
    cluster = ScriptedCluster(5)
    leader_id, blocked_id, restarted_id, cut_id, _ = cluster.list_leader_first()
    leader = cluster.find_leader()
    cluster.conditions.disk_block_times[blocked_id] = math.inf
    for peer_id in (restarted_id, cut_id):
        cluster.conditions.drop_times[leader_id, peer_id] = math.inf
    cluster.stop_replica(restarted_id)
    cluster.start_replica(restarted_id)  # The blocked disk cannot store the new crash vector.
    cluster.scheduler.run_for(1)
    leader.execute_action(leader.node.confirm_leadership, pytest.fail)
    cluster.scheduler.run_for(3)
    assert leader.node.leader
    cluster.scheduler.run_for(2)
    assert not leader.node.leader


def test_read_that_waits_behind_a_long_transfer_causes_no_election():
    cluster = ScriptedCluster(3)
    leader = cluster.find_leader()
    hold_messages(cluster, leader.replica_id, 10)
    leader.execute_action(leader.node.confirm_leadership, lambda: None)
    for _ in range(90):
        cluster.scheduler.run_for(0.1)
        for process in cluster.processes.values():
            process.execute_action(process.node.handle_partial_message, leader.replica_id)
    assert leader.node.leader and list(cluster.checker.leader_logs) == [1]


@pytest.mark.parametrize("seed", range(5))
def test_backoff_does_not_delay_the_campaign_after_a_leader_steps_down(seed):
    cluster = ScriptedCluster(3, seed)
    leader = cluster.find_leader()
    for replica_id, process in cluster.processes.items():
        process.node.set_overload(True)
        cluster.conditions.drop_times[replica_id, leader.replica_id] = math.inf
    cluster.conditions.drop_times[leader.replica_id, cluster.list_leader_first()[1]] = math.inf
    cluster.wait_until(lambda: not leader.node.leader)
    cluster.scheduler.run_for(1.1)
    assert cluster.find_leader()
