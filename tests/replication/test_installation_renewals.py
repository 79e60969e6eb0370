"""See journal/installation-id-faults.md."""

import pytest

from fedauc.replication.quorum import Trust
from testing.deterministic.cluster import Cluster
from testing.deterministic.disk import SimulatedDisk
from testing.deterministic.machine_schedule import Machine, switch_machine
from testing.deterministic.scheduler import Scheduler
from tests.replication.support import ScriptedCluster
from tests.replication.test_discarded_histories import restore_majority
from tests.replication.test_installations import exchange_disks
from tests.replication.test_restore_with_old_machines import disable_invariant_checks


@pytest.mark.parametrize("is_peer_running", [False, True])
def test_power_loss_at_first_starts_needs_no_override(is_peer_running):
    cluster = Cluster(Scheduler(0), 5)
    if is_peer_running:
        cluster.start_replica(4)
    for replica_id in range(3):
        cluster.conditions.disk_block_times[replica_id] = 2
        cluster.start_replica(replica_id)
    cluster.scheduler.run_for(1)
    for replica_id in range(5):
        cluster.stop_replica(replica_id, loses_power=True)
    cluster.scheduler.run_for(2)
    for replica_id in range(5):
        cluster.start_replica(replica_id)
        cluster.scheduler.run_for(10)
    assert cluster.has_converged()


def check_old_machine_after_restores(is_repeated, seed=0, first_clock_offset_seconds=0):
    cluster = ScriptedCluster(5, seed)
    cluster.scheduler.run_for(2)
    backup = cluster.disks[0].copy_durable_contents()
    disable_invariant_checks(cluster)
    for replica_count in (5, 4) if is_repeated else (4,):
        old_disk = cluster.disks[4].copy_durable_contents()
        for replica_id in range(5):
            cluster.replace_disk(replica_id, {})
        cluster.scheduler.run_for(1 if seed % 2 else 1000)
        offset_seconds = first_clock_offset_seconds if replica_count == 5 else 0
        restore_majority(cluster, [0, 1, 2], backup, offset_seconds)
        for replica_id in range(2, replica_count):
            cluster.start_replica(replica_id)
            cluster.scheduler.run_for(10)
    for replica_id in range(2):
        cluster.stop_replica(replica_id)
        cluster.start_replica(replica_id)
        cluster.scheduler.run_for(5)
    cluster.replace_disk(4, old_disk)
    cluster.start_replica(4)
    cluster.processes[4].node.receive_message = lambda *_: None  # Its links are one-way.
    cluster.scheduler.run_for(2)
    exchange_disks(cluster, {4: {}})
    cluster.scheduler.run_for(10)
    assert cluster.find_leader() is not None


@pytest.mark.parametrize("seed", range(10))
def test_one_machine_from_before_a_restore_stops_no_majority(seed):
    check_old_machine_after_restores(is_repeated=False, seed=seed)


@pytest.mark.parametrize("follows_override", [False, True])
def test_running_old_machine_counts_as_lost(follows_override):
    cluster = ScriptedCluster(3)
    leader_id, replaced_id, stale_id = cluster.list_leader_first()
    if follows_override:
        cluster.override_recovery(replaced_id)
        cluster.scheduler.run_for(10)
    old_process = cluster.processes.pop(replaced_id)
    old_process.pause()
    old_disk = cluster.disks[replaced_id]
    exchange_disks(cluster, {replaced_id: {}})
    cluster.wait_for_convergence()
    cluster.isolate_replica(stale_id)
    cluster.scheduler.run_for(5)
    cluster.commit_entry(b"confirmed")
    disable_invariant_checks(cluster)
    cluster.stop_replica(leader_id)
    cluster.stop_replica(replaced_id)
    cluster.scheduler.run_for(1)
    cluster.processes[replaced_id], cluster.disks[replaced_id] = old_process, old_disk
    cluster.intercept = None
    old_process.resume()
    cluster.scheduler.run_for(10)
    assert cluster.find_leader() is None


@pytest.mark.parametrize("has_started", [False, True])
def test_old_machines_count_as_lost_after_a_copy_is_installed(has_started):
    cluster = Cluster(Scheduler(0), 3)
    if has_started:
        cluster.start_replica(2)
    cluster.scheduler.run_for(1)
    copied_disk = cluster.disks[2].copy_durable_contents()
    cluster.start_all_replicas()
    cluster.scheduler.run_for(5)
    disks = [disk.copy_durable_contents() for disk in cluster.disks]
    cluster.replace_disk(2, copied_disk)
    restore_majority(cluster, [0, 1], disks[0], 0)
    cluster.scheduler.run_for(10)
    cluster.start_replica(2)
    cluster.scheduler.run_for(5)
    disable_invariant_checks(cluster)
    exchange_disks(cluster, {1: disks[1], 2: disks[2]})
    cluster.scheduler.run_for(10)
    assert cluster.find_leader() is None


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("switch_seconds", [0.01, 0.1, 1.0])
@pytest.mark.parametrize("switch_count", [2, 4, 40])
def test_machine_that_ran_beside_its_replacement_counts_as_lost(seed, switch_seconds, switch_count):
    cluster, machine = ScriptedCluster(3, seed), Machine(SimulatedDisk())
    for _ in range(switch_count):
        machine = switch_machine(cluster, 2, machine)
        cluster.scheduler.run_for(switch_seconds)
    cluster.scheduler.run_for(1)
    cluster.wait_for_convergence()
    cluster.scheduler.run_for(0.1)
    cluster.stop_replica(2)
    old_machine = switch_machine(cluster, 2, machine)
    cluster.scheduler.run_for(3)
    cluster.read_from_all(cluster.commit_entry(b"confirmed"))
    for replica_id in (1, 2):
        cluster.stop_replica(replica_id)
    switch_machine(cluster, 2, old_machine)
    cluster.scheduler.run_for(3)
    assert cluster.processes[2].node.state.trust is Trust.LOST
    assert len(cluster.processes[0].store.metadata.installation_ids) == 5  # One more per process.


@pytest.mark.parametrize("seed", range(5))
def test_process_after_an_override_counts_as_lost_once_a_copy_of_its_disk_has_run(seed):
    cluster = ScriptedCluster(3, seed)
    cluster.override_recovery(2)
    cluster.scheduler.run_for(10)
    cluster.processes[2].pause()
    disk_copy = SimulatedDisk(cluster.disks[2].copy_durable_contents())
    old_machine = switch_machine(cluster, 2, Machine(disk_copy))
    cluster.scheduler.run_for(3)
    cluster.read_from_all(cluster.commit_entry(b"confirmed"))
    for replica_id in (1, 2):
        cluster.stop_replica(replica_id)
    switch_machine(cluster, 2, old_machine)
    cluster.scheduler.run_for(3)
    assert cluster.processes[2].node.state.trust is Trust.LOST
