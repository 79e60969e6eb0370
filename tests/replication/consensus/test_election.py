import pytest

from tests.replication.support import DROP, ScriptedCluster


def isolate_replica(cluster, replica_id):
    cluster.intercept = lambda *link: DROP if replica_id in link[:2] else 0


@pytest.mark.parametrize("replica_count", [3, 5])
@pytest.mark.parametrize("seed", range(10))
def test_commits_resume_within_two_virtual_seconds_at_80_ms_round_trips(replica_count, seed):
    cluster = ScriptedCluster(replica_count, seed)
    cluster.intercept = lambda *_: 0.04
    index = cluster.commit_entry(b"data")
    start_time = cluster.scheduler.now
    cluster.stop_replica(cluster.find_leader().replica_id)
    cluster.wait_until(lambda: len(cluster.checker.committed) > index)
    assert cluster.scheduler.now - start_time < 2


def test_isolated_follower_does_not_depose_the_leader():
    cluster = ScriptedCluster(3)
    isolate_replica(cluster, cluster.list_leader_first()[1])
    cluster.scheduler.run_for(10)
    cluster.intercept = None
    cluster.scheduler.run_for(2)
    assert {cluster.get_status(replica_id).term for replica_id in range(3)} == {1}


def test_follower_that_only_lost_the_leader_does_not_depose_it():
    cluster = ScriptedCluster(3)
    a, b, _ = cluster.list_leader_first()
    cluster.intercept = lambda *link: DROP if set(link[:2]) == {a, b} else 0
    cluster.scheduler.run_for(10)
    assert list(cluster.checker.leader_logs) == [1]


def test_isolated_leader_confirms_no_read_and_steps_down():
    cluster = ScriptedCluster(3)
    leader, reads = cluster.find_leader(), []
    isolate_replica(cluster, leader.replica_id)
    cluster.scheduler.run_for(0.01)
    leader.execute_action(leader.node.confirm_leadership, lambda: reads.append(True))
    cluster.scheduler.run_for(1.5)
    assert leader.node.get_status().role == "follower"
    cluster.intercept = None
    cluster.wait_for_convergence()
    assert not reads


def test_stall_of_every_replica_causes_no_election():
    cluster = ScriptedCluster(5)
    for process in cluster.processes.values():
        process.pause()
    cluster.scheduler.run_for(30)
    for process in cluster.processes.values():
        process.resume()
    cluster.commit_entry(b"data")
    cluster.scheduler.run_for(3)
    assert list(cluster.checker.leader_logs) == [1]


def test_slow_syncs_cause_no_election():
    cluster = ScriptedCluster(3)
    cluster.conditions.max_sync_seconds = 8.0
    for _ in range(5):
        cluster.commit_entry(b"data")
    assert list(cluster.checker.leader_logs) == [1]


def test_backoff_elects_a_leader_when_syncs_exceed_the_timeout():
    cluster = ScriptedCluster(3)
    index = cluster.commit_entry(b"data")
    cluster.conditions.max_sync_seconds = 3.0
    cluster.stop_replica(cluster.find_leader().replica_id)
    cluster.wait_until(lambda: len(cluster.checker.committed) > index)
    assert cluster.find_leader() is not None


def test_long_transfer_causes_no_election():
    cluster = ScriptedCluster(3)
    leader_id, *follower_ids = cluster.list_leader_first()
    cluster.intercept = lambda sender_id, *_: DROP if sender_id == leader_id else 0
    for _ in range(50):
        cluster.scheduler.run_for(0.1)
        for process in map(cluster.processes.get, follower_ids):
            process.execute_action(process.node.handle_partial_message, leader_id)
    assert (cluster.get_status(leader_id).role, cluster.get_status(leader_id).term) == ("leader", 1)


@pytest.mark.parametrize("seed", range(10))
def test_recently_restarted_replica_leaves_the_election_to_its_peers(seed):
    cluster = ScriptedCluster(3, seed)
    leader_id, restarted_id, other_id = cluster.list_leader_first()
    cluster.stop_replica(restarted_id)
    cluster.start_replica(restarted_id)
    cluster.scheduler.run_for(5)
    cluster.stop_replica(leader_id)
    cluster.wait_until(cluster.find_leader)
    assert cluster.find_leader().replica_id == other_id
