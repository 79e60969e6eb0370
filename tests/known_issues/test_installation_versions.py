"""See journal/installation-version-faults.md."""

import pytest

from testing.deterministic.machine_schedule import switch_machine
from tests.replication.support import ScriptedCluster
from tests.replication.test_installations_after_override import (
    check_old_machines_are_lost,
    override_replicas,
    restart_replica,
)


def expect_failure(*values, reason):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.param(*values, marks=mark)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the process adopts unknown IDs")
def test_old_processes_after_an_override_count_as_lost_if_their_clocks_stopped():
    check_old_machines_are_lost(0, restarted_ids=(), outage="suspension")


@pytest.mark.parametrize(
    "follows_override", [False, expect_failure(True, reason="each copy renews the ID")]
)
def test_old_machines_of_moved_disks_stop_no_majority(follows_override):
    cluster = ScriptedCluster(3)
    if follows_override:
        override_replicas(cluster)
    machines = {replica_id: restart_replica(cluster, replica_id) for replica_id in (1, 2)}
    for seconds in (3, 20):
        machines = {key: switch_machine(cluster, key, item) for key, item in machines.items()}
        for machine in machines.values():
            machine.process.pause()
        cluster.scheduler.run_for(seconds)
    assert cluster.find_leader() is not None
