"""With an archive, every reported entry survives any restore, and old machines report nothing."""

from unittest.mock import Mock

import pytest

from fedauc.replication.consensus.archive_watch import SEARCH_INTERVAL_SECONDS
from fedauc.replication.contract.archive import ArchiveError, find_last_index, read_archive_end
from fedauc.replication.contract.generation import GenerationError
from testing.deterministic.archive import SimulatedArchive
from testing.deterministic.operator import Operator
from testing.deterministic.scheduler import Scheduler, ViolationError
from tests.replication.support import ScriptedCluster

URL = "archive"


def get_highest_commit_index(cluster, machine_indexes):
    return max(cluster.processes[index].store.commit_index for index in machine_indexes)


def test_last_index_is_found_from_any_estimate():
    archive = SimulatedArchive(Scheduler(0))
    for last_index in range(40):
        assert {find_last_index(archive, estimate) for estimate in range(50)} == {last_index}
        archive.create_object(last_index + 1, b"")


@pytest.mark.parametrize("replica_count", [1, 3])
def test_nothing_is_reported_during_an_outage(replica_count):
    cluster = ScriptedCluster(replica_count, archive_url=URL)
    cluster.archives[URL].outage_end_time = cluster.scheduler.now + 30
    index = cluster.propose_entry(b"data")
    cluster.scheduler.run_for(1)
    assert (
        "commits wait for the archive: simulated" in cluster.find_leader().log.get_status().detail
    )
    cluster.scheduler.run_for(28)
    assert get_highest_commit_index(cluster, range(replica_count)) == index - 1
    assert cluster.read_from_all(index) == {b"data"}


@pytest.mark.parametrize("has_backup", [False, True])
@pytest.mark.parametrize("do_old_machines_restart", [False, True])
def test_restore_returns_every_entry_and_an_old_quorum_commits_nothing(
    do_old_machines_restart, has_backup
):
    cluster = ScriptedCluster(3)
    entries = {cluster.commit_entry(b"before the archive"): b"before the archive"}
    backup = cluster.copy_directory(0)
    cluster.change_generation(range(3), URL)
    entries |= {cluster.commit_entry(b"%d" % number): b"%d" % number for number in range(20)}
    cluster.separate_machines(range(3))
    if do_old_machines_restart:
        cluster.stop_machines(range(3))
    cluster.operator = Operator(cluster)  # Its directory precedes the archive.
    if has_backup:
        cluster.restore_backup(backup, range(3), URL)
    else:
        cluster.force_generation(cluster.start_machines(range(3)), URL)
    assert cluster.operator.last_plan.warnings == []
    if not do_old_machines_restart:
        cluster.propose_entry(b"second history", cluster.list_roles(range(3)).index("leader"))
    cluster.start_all_replicas()
    cluster.scheduler.run_for(10)
    assert all(cluster.read_from_all(index) == {data} for index, data in entries.items())
    assert get_highest_commit_index(cluster, range(3)) <= max(entries)
    assert cluster.list_roles(range(3)).count("sealed") >= 1
    assert "leader" not in cluster.list_roles(range(3))


def request_read(process, confirmations):
    process.execute_action(process.log.confirm_leadership, lambda: confirmations.append(True))


@pytest.mark.parametrize("replica_count", [1, 3])
@pytest.mark.parametrize("idle_seconds", [0, 60])
def test_idle_old_quorum_confirms_no_read_after_a_restore_from_the_archive(
    monkeypatch, replica_count, idle_seconds
):
    monkeypatch.setattr(
        "fedauc.replication.consensus.archive_watch.SEARCH_INTERVAL_SECONDS", float("inf")
    )
    cluster = ScriptedCluster(replica_count, archive_url=URL)
    cluster.commit_entry(b"promotion")
    old_leader, stale_reads = cluster.find_leader(), []
    cluster.separate_machines(range(replica_count))
    cluster.force_generation(cluster.start_machines(range(3)), URL)
    cluster.scheduler.run_for(idle_seconds)
    assert old_leader.node.leader
    request_read(old_leader, stale_reads)
    cluster.scheduler.run_for(10)
    assert not stale_reads


def test_check_that_began_before_a_read_does_not_confirm_it():
    cluster = ScriptedCluster(1, archive_url=URL)
    fence, reads = cluster.find_leader().node.leader.read_fence, [Mock(), Mock()]
    fence.add_read(reads[0])
    task = fence.take_task()
    end_index = task.execute(cluster.archives[URL])
    fence.add_read(reads[1])
    task.handle_result(end_index)
    assert fence.pop_confirmed_reads(end_index) == reads[:1]


@pytest.mark.parametrize("running_count", [1, 3])
def test_old_machines_find_the_restored_generation_in_the_archive(running_count):
    cluster = ScriptedCluster(3, archive_url=URL)
    cluster.stop_machines(range(running_count, 3))
    cluster.separate_machines(range(3))
    cluster.force_generation(cluster.start_machines(range(3)), URL)
    cluster.commit_entry(b"data")
    cluster.scheduler.run_for(2 * SEARCH_INTERVAL_SECONDS)
    for index in range(running_count):
        assert cluster.get_status(index).role == "sealed"
        assert cluster.processes[index].log.generation == cluster.operator.pin


def test_concurrent_reads_share_a_request_to_the_archive():
    cluster, confirmations = ScriptedCluster(3, archive_url=URL), []
    archive = cluster.archives[URL]
    archive.read_object = Mock(wraps=archive.read_object)
    for _ in range(100):
        request_read(cluster.find_leader(), confirmations)
    cluster.wait_until(lambda: len(confirmations) == 100)
    assert archive.read_object.call_count <= 3


def test_leader_whose_reads_wait_for_the_archive_is_replaced():
    cluster, confirmations = ScriptedCluster(3, archive_url=URL), []
    leader = cluster.find_leader()
    term = leader.log.get_status().term
    cluster.archives[URL].excluded_machines = {leader.machine_index}
    request_read(leader, confirmations)
    cluster.scheduler.run_for(1)
    assert "reads wait for the archive: simulated" in leader.log.get_status().detail
    cluster.scheduler.run_for(7)
    assert not confirmations
    assert cluster.find_leader().log.get_status().term > term
    request_read(cluster.find_leader(), confirmations)
    cluster.wait_until(lambda: confirmations)


def test_idle_leader_reports_an_outage_of_the_archive_and_keeps_its_term():
    cluster = ScriptedCluster(3, archive_url=URL)
    log = cluster.find_leader().log
    status = log.get_status()
    cluster.archives[URL].outage_end_time = cluster.scheduler.now + 20
    cluster.scheduler.run_for(2 * SEARCH_INTERVAL_SECONDS)
    assert log.get_status().archive_error == "simulated archive failure"
    cluster.scheduler.run_for(20)
    assert log.get_status() == status


def start_two_unsealed_copies(cluster):
    """Return the index of an entry that the copies and the third voter lack, and those machines."""
    *copied_indexes, stale_index = cluster.list_leader_first()
    backups = list(map(cluster.copy_directory, copied_indexes))
    cluster.isolate_replica(stale_index)
    cluster.scheduler.run_for(0.01)
    cluster.stop_replica(stale_index)
    index = cluster.commit_entry(b"confirmed")
    machine_indexes = [stale_index, *map(cluster.add_machine, copied_indexes, backups)]
    cluster.separate_machines(machine_indexes)
    cluster.start_all_replicas()
    return index, machine_indexes


def test_two_unsealed_copies_elect_a_stale_log_without_an_archive():
    """Their files equal those after a power loss of all three, which must end in an election."""
    cluster = ScriptedCluster(3, archive_url="")
    start_two_unsealed_copies(cluster)
    with pytest.raises(ViolationError, match="lacks committed entry"):
        cluster.scheduler.run_for(10)


@pytest.mark.parametrize("seed", range(10))
def test_two_unsealed_copies_report_nothing_and_lose_no_entry(seed):
    cluster, stale_reads = ScriptedCluster(3, seed, URL), []
    index, machine_indexes = start_two_unsealed_copies(cluster)
    cluster.disable_invariant_checks()  # A stale log is elected, but commits nothing.
    for _ in range(100):
        cluster.scheduler.run_for(0.1)
        for machine_index in machine_indexes:
            request_read(cluster.processes[machine_index], stale_reads)
    assert not stale_reads
    assert get_highest_commit_index(cluster, machine_indexes) < index
    cluster.recover_replicas(machine_indexes, URL)
    cluster.scheduler.run_for(5)
    assert cluster.find_leader().log.read_entry(index) == b"confirmed"


def test_entry_that_no_survivor_has_heard_of_is_restored():
    cluster = ScriptedCluster(3, archive_url=URL)
    missing_id, wiped_id, stale_id = cluster.list_leader_first()
    cluster.stop_replica(stale_id)
    index = cluster.commit_entry(b"confirmed")
    cluster.stop_replica(missing_id)
    cluster.replace_disk(wiped_id, {})
    cluster.recover_replicas([stale_id, wiped_id], URL)
    assert cluster.read_from_all(index) == {b"confirmed"}


def test_replica_that_resumes_from_a_memory_snapshot_loses_no_entry():
    cluster = ScriptedCluster(3, archive_url=URL)
    leader_id, resumed_id, stale_id = cluster.list_leader_first()
    cluster.scheduler.run_for(2)
    with cluster.revert_to_memory_snapshot(resumed_id):
        cluster.isolate_replica(stale_id)
        index = cluster.commit_entry(b"confirmed")
    cluster.stop_replica(leader_id)
    cluster.intercept = None
    cluster.disable_invariant_checks()  # A stale log is elected, but commits nothing.
    cluster.scheduler.run_for(5)
    assert cluster.find_leader() is None
    assert get_highest_commit_index(cluster, [resumed_id, stale_id]) == index - 1
    cluster.recover_replicas([resumed_id, stale_id], URL)
    cluster.scheduler.run_for(5)
    assert cluster.find_leader().log.read_entry(index) == b"confirmed"


def test_forced_record_is_refused_if_the_archive_has_grown():
    cluster = ScriptedCluster(3, archive_url=URL)
    machine_indexes = cluster.start_machines(range(3))
    command = cluster.operator.force_generation(machine_indexes, URL)
    while next(command) != "archive the record":
        pass
    index = cluster.commit_entry(b"late")
    with pytest.raises(GenerationError, match=f"has gained entry {index}"):
        next(command)
    cluster.force_generation(machine_indexes, URL)
    assert cluster.read_from_all(index) == {b"late"}


def test_forced_generation_reports_nothing_until_an_empty_archive_is_filled():
    cluster = ScriptedCluster(3)
    index = cluster.commit_entry(b"data")
    cluster.recover_replicas(range(3), URL)
    cluster.archives[URL].outage_end_time = cluster.scheduler.now + 3
    cluster.scheduler.run_for(2)
    assert "leader" in cluster.list_roles(range(3))
    assert {cluster.get_status(replica_id).commit_index for replica_id in range(3)} == {0}
    assert cluster.read_from_all(index) == {b"data"}


def test_archive_of_another_history_is_reported_before_the_change():
    other, cluster = ScriptedCluster(3, archive_url=URL), ScriptedCluster(3)
    cluster.archives[URL].objects = dict(other.archives[URL].objects)
    cluster.commit_entry(b"data")
    log = cluster.find_leader().log
    log.prepare_generation(cluster.initial_generation, URL)
    cluster.scheduler.run_for(1)
    assert log.get_report().error == "entry 2 of the archive is of another history"
    assert log.get_report().archived_index == 0
    cluster.commit_entry(b"later")
    assert cluster.archives[URL].objects == other.archives[URL].objects


def test_restore_from_a_former_archive_warns():
    cluster = ScriptedCluster(3, archive_url=URL)
    cluster.change_generation(range(3), "second")
    cluster.commit_entry(b"only in the second archive")
    cluster.stop_machines(range(3))
    (warning,) = cluster.force_generation(cluster.start_machines([0]), URL).warnings
    assert "Generation 2 did not write to this archive" in warning


def test_emptied_archive_is_refilled_by_the_next_leader():
    cluster = ScriptedCluster(3, archive_url=URL)
    cluster.archives[URL].objects.clear()
    cluster.force_election()
    index = cluster.commit_entry(b"data")
    assert sorted(cluster.archives[URL].objects) == list(range(1, index + 1))


def test_damaged_object_is_an_error():
    archive = ScriptedCluster(1, archive_url=URL).archives[URL]
    archive.objects[3] = archive.objects[3][1:]
    with pytest.raises(ArchiveError, match="entry 3 of the archive is missing or damaged"):
        read_archive_end(archive)
