"""See journal/bugs/replication/unelectable-successor.md."""

import math

import pytest

from tests.replication.support import DROP, ScriptedCluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a leader replicates entries")
def test_leader_is_elected_if_only_an_outdated_replica_reaches_a_majority():
    cluster = ScriptedCluster(5)
    leader_id, central_id, *_ = cluster.list_leader_first()
    cluster.isolate_replica(central_id)
    cluster.commit_entry(b"the central replica lacks this entry")
    cluster.scheduler.run_for(1)
    cluster.intercept = lambda *link: 0 if central_id in link[:2] else DROP
    cluster.conditions.drop_times[leader_id, central_id] = math.inf
    cluster.scheduler.run_for(30)
    assert cluster.find_leader()
