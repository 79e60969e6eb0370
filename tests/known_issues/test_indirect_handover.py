"""See journal/missing-handover.md."""

import math

import pytest

from tests.replication.support import ScriptedCluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a successor needs a direct link")
def test_impaired_leader_hands_over_to_a_replica_that_only_its_peer_reaches():
    cluster = ScriptedCluster(3)
    leader_id, peer_id, successor_id = cluster.list_leader_first()
    for link in ((leader_id, successor_id), (successor_id, leader_id)):
        cluster.conditions.drop_times[link] = math.inf
    for replica_id in (peer_id, leader_id):
        cluster.scheduler.run_for(1)
        cluster.processes[replica_id].node.set_impairment("the quorum cannot reach it")
    cluster.scheduler.run_for(30)
    assert cluster.find_leader().replica_id == successor_id
