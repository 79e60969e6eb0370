"""See journal/installation-version-faults.md."""

import pytest

from fedauc.replication.quorum import Trust
from testing.deterministic.disk import SimulatedDisk
from testing.deterministic.machine_schedule import Machine, switch_machine
from testing.deterministic.override_schedule import stop_and_override
from tests.replication.support import DROP, ScriptedCluster
from tests.replication.test_discarded_histories import restore_majority
from tests.replication.test_restore_with_old_machines import disable_invariant_checks


def override_replicas(cluster, clock_offset_seconds=0):
    for replica_id in range(3):
        stop_and_override(cluster, replica_id, clock_offset_seconds=clock_offset_seconds)
    cluster.start_all_replicas()
    cluster.scheduler.run_for(10)


def restart_replica(cluster, replica_id):
    """Return a machine with a copy of the stopped replica's disk."""
    cluster.stop_replica(replica_id)
    machine = Machine(SimulatedDisk(cluster.disks[replica_id].copy_durable_contents()))
    cluster.start_replica(replica_id)
    cluster.scheduler.run_for(5)
    return machine


def check_old_machines_are_lost(clock_offset_seconds, restarted_ids, seed=0, outage="pause"):
    cluster = ScriptedCluster(3, seed)
    cluster.scheduler.run_for(2)
    backup = cluster.disks[0].copy_durable_contents()
    disable_invariant_checks(cluster)
    override_replicas(cluster, clock_offset_seconds)
    for replica_id in restarted_ids:
        restart_replica(cluster, replica_id)
    cluster.stop_replica(0)
    if outage == "partition":
        cluster.isolate_replica(1)
        cluster.scheduler.run_for(10)
        cluster.intercept = None
    pause_time = cluster.scheduler.now
    for replica_id in (1, 2):
        cluster.processes[replica_id].pause()
    cluster.scheduler.run_for(1)
    machines = {key: switch_machine(cluster, key, Machine(SimulatedDisk())) for key in (1, 2)}
    restore_majority(cluster, [0, 1], backup, 0)
    cluster.scheduler.run_for(15)
    for replica_id in machines:
        cluster.stop_replica(replica_id)
    cluster.scheduler.run_for(1)
    cluster.intercept = lambda *link: 0 if 0 in link[:2] else DROP
    for replica_id, machine in machines.items():
        if outage != "pause":  # The process does not measure the pause.
            machine.process.clock_offset_seconds = pause_time - cluster.scheduler.now
        switch_machine(cluster, replica_id, machine)
    cluster.scheduler.run_for(5)
    assert [cluster.processes[key].node.state.trust for key in machines] == [Trust.LOST] * 2


@pytest.mark.parametrize("clock_offset_seconds", [-3600, 0, 3600])
def test_old_machines_count_as_lost_after_a_restore(clock_offset_seconds):
    check_old_machines_are_lost(clock_offset_seconds, restarted_ids=(1, 2))


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("outage", ["pause", "partition"])
@pytest.mark.parametrize("clock_offset_seconds", [0, 3600])
def test_old_processes_after_an_override_count_as_lost(clock_offset_seconds, outage, seed):
    check_old_machines_are_lost(clock_offset_seconds, (), seed, outage)
