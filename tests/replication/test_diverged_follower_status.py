"""See journal/diverged-follower-reported-ready.md."""

from fedauc.replication.messages import AppendRejection, AppendRequest
from tests.replication.support import ScriptedCluster
from tests.replication.test_discarded_histories import restore_majority, stop_on_storage_error


def create_cluster_with_diverged_replica():
    """Replica 2 has discarded committed entries, and is isolated."""
    cluster = ScriptedCluster(3)
    cluster.override_recovery(0)
    cluster.scheduler.run_for(8)
    backup = cluster.disks[0].copy_durable_contents()
    for _ in range(10):
        cluster.read_from_all(cluster.commit_entry(b"discarded"))
    cluster.checker.check_election = cluster.checker.check_commit = lambda *_: None
    cluster.isolate_replica(2)
    restore_majority(cluster, [0, 1], backup, 600)
    cluster.scheduler.run_for(10)
    stop_on_storage_error(cluster, 2)
    return cluster


def test_leader_sends_a_diverged_follower_no_entries_before_the_confirmation():
    cluster = create_cluster_with_diverged_replica()
    confirmations, isolate_link = [], cluster.intercept

    def record_confirmation(sender_id, receiver_id, message):
        body = message.body
        if receiver_id == 2 and isinstance(body, AppendRequest) and body.entries:
            confirmations.append(body.is_divergence_confirmed)
        return isolate_link(sender_id, receiver_id, message)

    cluster.intercept = record_confirmation
    process = cluster.find_leader()
    leader = process.node.leader
    rewind_count = leader.progress[2].rewind_count
    rejection = AppendRejection(1, process.store.get_term(1), rewind_count, has_diverged=True)
    process.execute_action(leader.handle_rejection, 2, rejection)
    cluster.scheduler.run_for(1)
    assert confirmations and all(confirmations)


def test_follower_with_discarded_commits_does_not_meet_the_readiness_conditions():
    cluster = create_cluster_with_diverged_replica()
    cluster.intercept = lambda *link: 0.1 if 2 in link[:2] else 0
    node = cluster.processes[2].node
    cluster.wait_until(
        lambda: 2 not in cluster.processes or (node.follower and node.follower._has_diverged)
    )
    status = node.get_status()
    assert 2 not in cluster.processes or status.role != "follower" or status.impairment
