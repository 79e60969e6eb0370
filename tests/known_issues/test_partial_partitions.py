"""See journal/unelectable-successor.md."""

import math
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from fedauc.coordinator.worker import Worker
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="reports need the committed roster")
def test_worker_without_a_roster_reports_its_connected_members():
    """A restarted replica has no roster until a leader recovers it."""

    def create_report(member_name):
        identity = SimpleNamespace(name=member_name)
        connection = Mock(identity=identity, is_stalled=False, receive_time=math.inf)
        return Worker._create_heartbeat(Mock(_connections={connection}, _member_indexes={}))

    assert create_report("large-holder") != create_report("small-holder")
