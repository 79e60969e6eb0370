"""Machines from before a restore or a replacement return, and every message reaches them."""

import pytest
from msgspec.structs import replace

from fedauc.replication.consensus.quorum import count_majority
from fedauc.replication.contract import records
from fedauc.replication.contract.generation import GenerationError
from fedauc.replication.storage.offline import ReadOnlyLog
from testing.deterministic.cluster import Backup, Cluster, list_machines
from testing.deterministic.operator import Operator
from testing.deterministic.schedule import run_schedule
from testing.deterministic.scheduler import Scheduler
from tests.replication.support import ScriptedCluster


def back_up_idle_machine(cluster, machine_index):
    cluster.scheduler.run_for(2)
    return cluster.copy_directory(machine_index)


@pytest.mark.parametrize("seed", range(16))
def test_discarded_history_gets_no_quorum_and_stops_no_replica(seed):
    """A minority of the first restore stops or pauses, each in a higher term than the second's."""
    cluster = ScriptedCluster(5 if seed % 2 else 3, seed)
    scheduler, replica_ids = cluster.scheduler, range(cluster.replica_count)
    backup = back_up_idle_machine(cluster, 0)
    cluster.stop_machines(replica_ids)
    discarded_indexes, old_indexes = cluster.restore_backup(backup, replica_ids), []
    cluster.separate_machines(old_indexes)
    while len(old_indexes) < count_majority(cluster.replica_count) - 1:
        cluster.force_election()
        cluster.commit_entry(b"discarded")
        running_indexes = [key for key in cluster.list_leader_first() if key not in old_indexes]
        old_indexes.append(scheduler.random.choice(running_indexes[:2]))
        scheduler.run_for(0.01)
        cluster.processes[old_indexes[-1]].pause()
        if scheduler.draw_boolean(0.5):
            cluster.stop_replica(old_indexes[-1])
        scheduler.run_for(2)
    cluster.stop_machines(set(discarded_indexes) - set(old_indexes))

    new_indexes, stale_reads = cluster.restore_backup(backup, replica_ids), []
    index = cluster.commit_entry(b"confirmed")
    term = cluster.find_leader().store.metadata.term
    cluster.intercept = lambda *link: 0.12 * (seed % 4 > 1 and link[1] in old_indexes)
    for machine_index in old_indexes:
        cluster.start_replica(machine_index)
        cluster.processes[machine_index].log.confirm_leadership(lambda: stale_reads.append(True))
        cluster.processes[machine_index].resume()
        scheduler.run_for(3)
    assert set(cluster.list_roles(old_indexes)) == {"sealed"}
    assert not stale_reads
    assert cluster.read_from_all(index) == {b"confirmed"}
    assert {cluster.get_status(key).term for key in new_indexes} == {term}


@pytest.mark.parametrize("old_start_count", [0, 5])
@pytest.mark.parametrize("new_directory", ["empty", "initial", "backup"])
@pytest.mark.parametrize("replica_count", [3, 5])
def test_old_majority_beside_a_stale_voter_elects_no_leader(
    replica_count, new_directory, old_start_count
):
    cluster = ScriptedCluster(replica_count)
    cluster.commit_entry(b"in the backup")
    kept_ids = range(count_majority(replica_count) - 1)
    replaced_ids = range(len(kept_ids), replica_count)
    source = Cluster(Scheduler(0), replica_count) if new_directory == "initial" else cluster
    backups = [back_up_idle_machine(source, key) for key in replaced_ids]
    for replica_id in old_start_count * list(replaced_ids):
        cluster.stop_replica(replica_id)
        cluster.start_replica(replica_id)
        cluster.wait_for_convergence()
    cluster.stop_machines(range(replica_count))
    new_indexes = [
        cluster.add_machine(key, None if new_directory == "empty" else backup)
        for key, backup in zip(replaced_ids, backups, strict=True)
    ]
    cluster.recover_replicas([*kept_ids, *new_indexes])
    cluster.wait_for_convergence()
    cluster.separate_machines(new_indexes)
    cluster.scheduler.run_for(5)
    index = cluster.commit_entry(b"confirmed")
    cluster.start_all_replicas()
    cluster.scheduler.run_for(5)
    assert set(cluster.list_roles(replaced_ids)) == {"sealed"}
    assert "leader" not in cluster.list_roles(kept_ids)
    cluster.intercept = None
    assert cluster.read_from_all(index) == {b"confirmed"}


@pytest.mark.parametrize("follows_forced_generation", [False, True])
@pytest.mark.parametrize("is_disk_copied", [False, True])
def test_replaced_machine_that_resumes_has_no_vote(follows_forced_generation, is_disk_copied):
    cluster = ScriptedCluster(3)
    if follows_forced_generation:
        cluster.recover_replicas(range(3))
        cluster.wait_for_convergence()
    leader_id, replaced_id, stale_id = cluster.list_leader_first()
    cluster.pause_machines([replaced_id])
    backup = cluster.copy_directory(replaced_id) if is_disk_copied else None
    cluster.seal_and_start(new_index := cluster.add_machine(replaced_id, backup))
    cluster.change_generation([leader_id, new_index, stale_id])
    cluster.wait_for_convergence()
    cluster.separate_machines([leader_id, new_index])
    cluster.scheduler.run_for(5)
    cluster.commit_entry(b"confirmed")
    cluster.stop_machines([leader_id, new_index])
    cluster.processes[replaced_id].resume()
    cluster.scheduler.run_for(10)
    assert cluster.find_leader() is None
    assert cluster.get_status(replaced_id).role == "sealed"


@pytest.mark.parametrize("outage", ["restart", "pause", "suspension"])
def test_old_processes_are_sealed_after_a_restore_whatever_their_clocks(outage):
    cluster = ScriptedCluster(3)
    backup = back_up_idle_machine(cluster, 0)
    cluster.recover_replicas(range(3))
    cluster.wait_for_convergence()
    cluster.stop_replica(0)
    cluster.pause_machines([1, 2])
    pause_time = cluster.scheduler.now
    restored_index, *other_indexes = cluster.restore_backup(backup, range(3))
    index = cluster.commit_entry(b"confirmed")
    cluster.scheduler.run_for(15)
    cluster.stop_machines([*other_indexes, *([1, 2] if outage == "restart" else [])])
    cluster.intercept = None
    for replica_id in (1, 2):
        cluster.start_replica(replica_id)
        if outage == "suspension":  # The process does not measure the pause.
            cluster.processes[replica_id].clock_offset_seconds = pause_time - cluster.scheduler.now
        cluster.processes[replica_id].resume()
    cluster.scheduler.run_for(5)
    assert cluster.list_roles([1, 2]) == ["sealed"] * 2
    assert cluster.processes[restored_index].log.read_entry(index) == b"confirmed"


@pytest.mark.parametrize("follows_forced_generation", [False, True])
def test_old_machines_of_moved_disks_stop_no_majority(follows_forced_generation):
    """Two unsealed copies exceed the fault budget, but they are not outdated here."""
    cluster = ScriptedCluster(3)
    if follows_forced_generation:
        cluster.recover_replicas(range(3))
    old_indexes = []
    for replica_id in (1, 2):
        cluster.wait_for_convergence()
        cluster.stop_replica(replica_id)
        old_indexes.append(cluster.add_machine(replica_id, cluster.copy_directory(replica_id)))
        cluster.start_replica(replica_id)
        cluster.scheduler.run_for(5)
    cluster.pause_machines([1, 2])
    cluster.start_all_replicas()
    cluster.scheduler.run_for(3)
    cluster.pause_machines(old_indexes)
    for replica_id in (1, 2):
        cluster.processes[replica_id].resume()
    cluster.scheduler.run_for(20)
    assert cluster.read_from_all(cluster.commit_entry(b"data")) == {b"data"}


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("pause_seconds", [0, 8])
def test_one_old_machine_stops_no_restored_majority(pause_seconds, seed):
    """The backup precedes the replacement of two disks."""
    cluster = ScriptedCluster(3, seed)
    backup, machine_indexes = back_up_idle_machine(cluster, 0), [0, 1, 2]
    for replica_id in (0, 1):
        cluster.stop_replica(replica_id)
        (machine_indexes[replica_id],) = cluster.start_machines([replica_id])
        cluster.change_generation(machine_indexes)
        cluster.wait_for_convergence()
    cluster.read_from_all(cluster.commit_entry(b"discarded"))
    cluster.stop_machines(machine_indexes)
    new_indexes = cluster.restore_backup(backup, [0, 1])
    cluster.wait_for_convergence()
    cluster.processes[new_indexes[0]].pause()
    cluster.scheduler.run_for(pause_seconds)
    cluster.processes[new_indexes[0]].resume()
    cluster.start_replica(2)
    cluster.scheduler.run_for(5)
    index = cluster.commit_entry(b"confirmed")
    cluster.change_generation([*new_indexes, 2])
    assert cluster.read_from_all(index) == {b"confirmed"}
    (retired_disk,) = cluster.retired_disks[2]
    assert b"discarded" in [data for *_, data in ReadOnlyLog(retired_disk)]


@pytest.mark.parametrize("is_operator_stale", [False, True])
def test_machine_of_an_earlier_restore_stops_no_majority(is_operator_stale):
    cluster = ScriptedCluster(5)
    backup = back_up_idle_machine(cluster, 0)
    cluster.stop_machines(range(5))
    old_indexes = cluster.restore_backup(backup, range(5))
    cluster.read_from_all(cluster.commit_entry(b"discarded"))
    cluster.stop_machines(old_indexes)
    if is_operator_stale:  # Both restores then have the number 1.
        cluster.operator = Operator(cluster)
    for machine_index in cluster.restore_backup(backup, range(5))[:2]:
        cluster.wait_for_convergence()
        cluster.stop_replica(machine_index)
        cluster.start_replica(machine_index)
    cluster.start_replica(old_indexes[4])
    cluster.processes[old_indexes[4]].log.receive_message = lambda *_: None  # One-way links.
    cluster.scheduler.run_for(5)
    assert cluster.read_from_all(cluster.commit_entry(b"data")) == {b"data"}


def test_logs_of_two_restores_need_a_choice():
    cluster, machine_indexes, digests = ScriptedCluster(3), [], []
    backups = [back_up_idle_machine(cluster, replica_id) for replica_id in range(2)]
    cluster.stop_machines(range(3))
    for replica_id, backup in enumerate(backups):
        cluster.operator = Operator(cluster)
        machine_indexes += cluster.restore_backup(backup, [replica_id])
        index = cluster.commit_entry(b"restore %d" % replica_id)
        digests.append(cluster.operator.pin.digest)
    with pytest.raises(GenerationError, match="two histories"):
        cluster.recover_replicas(machine_indexes)
    cluster.force_generation(machine_indexes, discarded_digests=digests[1:])
    assert cluster.read_from_all(index) == {b"restore 0"}
    assert set(digests) <= set(cluster.operator.pin.superseded_digests)


@pytest.mark.parametrize("is_stale_leader", [False, True])
@pytest.mark.parametrize("are_started_unsealed", [False, True])
@pytest.mark.parametrize("replica_count", [3, 5])
def test_restore_waits_for_the_backup_while_a_stale_machine_runs(
    replica_count, are_started_unsealed, is_stale_leader
):
    """The stale machine has the replica ID of the backup."""
    cluster = ScriptedCluster(replica_count)
    stale_id = cluster.list_leader_first()[0 if is_stale_leader else 1]
    empty_ids = [key for key in range(replica_count) if key != stale_id]
    cluster.pause_machines([stale_id])
    cluster.scheduler.run_for(3)
    index = cluster.commit_entry(b"in the backup")
    log_files = back_up_idle_machine(cluster, empty_ids[0]).log_files
    for name in records.METADATA_NAMES:
        del log_files[name]
    for replica_id in empty_ids:
        cluster.replace_disk(replica_id, {})
    cluster.intercept = None
    if are_started_unsealed:
        cluster.start_all_replicas()
    cluster.processes[stale_id].resume()
    cluster.scheduler.run_for(3)
    with pytest.raises(GenerationError, match="Start the replica that has the backup"):
        cluster.recover_replicas(empty_ids)
    cluster.scheduler.run_for(12)
    assert cluster.find_leader() is None
    cluster.recover_replicas([*empty_ids, cluster.add_machine(stale_id, Backup(log_files, {}))])
    assert cluster.read_from_all(index) == {b"in the backup"}


def create_diverged_cluster(discarded_count=4, new_count=4):
    """Machine 2 is isolated, and has applied entries that a restore of the others discarded."""
    cluster = ScriptedCluster(3)
    backup = back_up_idle_machine(cluster, 0)
    cluster.force_election()
    for _ in range(discarded_count):
        cluster.read_from_all(cluster.commit_entry(b"discarded"))
    cluster.isolate_replica(2)
    cluster.stop_machines([0, 1])
    cluster.restore_backup(backup, [0, 1, 3])
    for _ in range(new_count):
        cluster.commit_entry(b"confirmed")
    cluster.wait_for_convergence()
    cluster.scheduler.run_for(1)
    return cluster


def test_header_is_not_repaired_from_a_discarded_history():
    cluster = create_diverged_cluster()
    damaged_index, *other_indexes = list_machines(cluster.operator.pin)
    cluster.stop_machines(other_indexes)
    cluster.stop_and_erase_header(damaged_index, 4)
    cluster.start_replica(damaged_index)
    cluster.intercept = None
    cluster.scheduler.run_for(3)
    assert cluster.processes[damaged_index].store.is_gap(4)


@pytest.mark.parametrize("is_log_deleted", [False, True])
@pytest.mark.parametrize("discarded_count", [0, 4])
@pytest.mark.parametrize("new_count", [0, 2, 3, 4, 12])
def test_process_serves_only_the_history_that_it_reported(
    new_count, discarded_count, is_log_deleted
):
    cluster = create_diverged_cluster(discarded_count, new_count)
    old_process, cluster.intercept = cluster.processes[2], None
    for name in cluster.disks[2].list_files() if is_log_deleted else []:
        cluster.disks[2].lose_file(name)
    cluster.scheduler.run_for(2)
    cluster.change_generation([*list_machines(cluster.operator.pin), 2])
    cluster.wait_for_convergence()
    assert not old_process.is_running


@pytest.mark.parametrize("discarded_count", [2, 6, 10])  # Six entries fill the first segment.
def test_log_of_a_discarded_history_that_is_copied_over_a_voter_is_replaced(discarded_count):
    cluster = create_diverged_cluster(discarded_count, new_count=20)
    machine_index = cluster.list_leader_first()[1]
    cluster.stop_replica(machine_index)
    for name, content in cluster.copy_directory(2).log_files.items():
        if name not in records.METADATA_NAMES:
            cluster.disks[machine_index].replace_file(name, content)
    cluster.start_replica(machine_index)
    cluster.read_from_all(cluster.commit_entry(b"last"))
    cluster.scheduler.run_for(1)
    cluster.checker.check_final_disks(cluster.operator.pin)


@pytest.mark.parametrize("workload_name", ["files", "generations"])
@pytest.mark.parametrize("seed", range(3))
def test_schedule_with_the_large_terms_of_earlier_releases(monkeypatch, workload_name, seed):
    create_metadata = records.create_metadata

    def create_old_metadata(*arguments):
        return replace(create_metadata(*arguments), term=18 * 10**14)

    monkeypatch.setattr(records, "create_metadata", create_old_metadata)
    assert run_schedule(seed, workload_name).entries
