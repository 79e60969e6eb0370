"""Restores that deviate from the manual's steps, while the old machines still exist."""

from tests.replication.support import ScriptedCluster


def disable_invariant_checks(cluster):
    cluster.checker.check_election = cluster.checker.check_commit = lambda *_: None


def test_old_machines_that_boot_during_a_partition_lose_no_confirmed_entry():
    """The partition separates the new replicas 1 and 2 from replica 0 and their old machines.

    The simulator has no TLS and one process per ID. So the two sides run one after the other.
    """
    cluster = ScriptedCluster(3)
    cluster.commit_entry(b"in the backup")
    cluster.scheduler.run_for(2)
    for replica_id in range(3):
        cluster.stop_replica(replica_id)
    old_disks = {i: cluster.disks[i].copy_durable_contents() for i in (1, 2)}
    for replica_id in old_disks:
        cluster.replace_disk(replica_id, {})
    for replica_id in (0, 1):
        cluster.override_recovery(replica_id)
    cluster.start_replica(2)
    cluster.read_from_all(cluster.commit_entry(b"after the restore"))

    cluster.isolate_replica(0)
    cluster.scheduler.run_for(5)
    confirmed_index = cluster.commit_entry(b"confirmed")
    disable_invariant_checks(cluster)
    for replica_id, contents in old_disks.items():
        cluster.replace_disk(replica_id, contents)
    cluster.scheduler.run_for(1)
    cluster.intercept = None
    for replica_id in old_disks:
        cluster.start_replica(replica_id)
    cluster.scheduler.run_for(10)
    if cluster.find_leader():
        for _ in range(confirmed_index):
            cluster.propose_entry(b"second history")
        cluster.scheduler.run_for(3)
    node = cluster.processes[0].node
    is_committed = node.get_status().commit_index >= confirmed_index
    assert not is_committed or node.read_entry(confirmed_index) == b"confirmed"
