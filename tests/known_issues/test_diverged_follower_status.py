"""See journal/diverged-follower-reported-ready.md."""

import pytest

from tests.replication.support import ScriptedCluster
from tests.replication.test_discarded_histories import restore_majority, stop_on_storage_error


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the status omits the divergence")
def test_follower_with_discarded_commits_does_not_meet_the_readiness_conditions():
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
    cluster.intercept = lambda *link: 0.1 if 2 in link[:2] else 0
    node = cluster.processes[2].node
    cluster.wait_until(
        lambda: 2 not in cluster.processes or (node.follower and node.follower._has_diverged)
    )
    status = node.get_status()
    assert 2 not in cluster.processes or status.role != "follower" or status.impairment
