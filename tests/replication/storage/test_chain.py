"""The links between entries: mixed histories, lost headers and headers without a link."""

import pytest
from msgspec.structs import replace

from fedauc.replication.contract import records
from fedauc.replication.storage.offline import ReadOnlyLog
from testing.deterministic.disk import SimulatedDisk
from tests.replication.lost_headers import (
    check_header_repair,
    check_repair_from_former_leader,
)
from tests.replication.stores import append_entries, create_store, flush_store, open_store
from tests.replication.support import ScriptedCluster, read_available_entries

# Log directories whose files come from two points in time.


def write_entries(store, term, count, is_committed=True):
    for _ in range(count):
        append_entries(store, term, 1)
        flush_store(store)
        if is_committed:
            store.commit_index = store.last_index
    store.save_commit_index()
    flush_store(store)
    store.filesystem.finish_background_syncs()


@pytest.mark.parametrize("suffixes", [("",), (".segment", ".index"), (".index",), (".segment",)])
@pytest.mark.parametrize(
    ("stale_term", "new_term", "was_committed"), [(1, 2, False), (1, 2, True), (2, 3, True)]
)
def test_entry_of_a_copied_backup_is_never_read_as_committed(
    suffixes, stale_term, new_term, was_committed
):
    for common_count in range(1, 5):
        for stale_count in range(1, 6):
            disk, store = create_store()
            write_entries(store, 1, common_count)
            write_entries(store, stale_term, stale_count, is_committed=was_committed)
            backup = disk.copy_durable_contents()
            store.truncate_log(common_count + 1)
            store.commit_index = store.metadata.commit_index = common_count
            write_entries(store, new_term, 9)
            expected = read_available_entries(store)
            for name, content in backup.items():
                if name.endswith(suffixes):
                    disk.replace_file(name, content)
            log = ReadOnlyLog(disk)
            list(log)
            assert log.damage
            for _ in range(2):
                assert read_available_entries(open_store(disk)).items() <= expected.items()


@pytest.mark.parametrize("suffixes", [("",), (".segment", ".index"), (".index",), (".segment",)])
@pytest.mark.parametrize("common_count", range(1, 5))
def test_backup_that_is_written_without_truncation_is_never_read_as_committed(
    suffixes, common_count
):
    """A segment then begins with the backup's entries, and ends with those of the newer log."""
    for stale_count in range(1, 10):
        disk, store = create_store()
        write_entries(store, 1, common_count)
        write_entries(store, 1, stale_count, is_committed=False)
        backup = disk.copy_durable_contents()
        store.truncate_log(common_count + 1)
        write_entries(store, 2, 20)
        expected = read_available_entries(store)
        for name, content in backup.items():
            if name.endswith(suffixes):
                disk.damage_file(name, (0, content))
        for _ in range(2):
            assert read_available_entries(open_store(disk)).items() <= expected.items()


def test_stored_commit_index_does_not_apply_to_the_segments_of_a_backup():
    disk, store = create_store()
    write_entries(store, 1, 1)
    write_entries(store, 1, 2, is_committed=False)
    backup = disk.copy_durable_contents()
    store.truncate_log(2)
    write_entries(store, 2, 2)
    for name in (records.get_segment_name(1), records.get_index_name(1)):
        disk.replace_file(name, backup[name])
    store = open_store(disk)
    assert (store.commit_index, store.metadata.has_lost_data) == (1, True)


@pytest.mark.parametrize("stale_count", [1, 7, 9])  # Seven entries fill the first segment.
def test_replica_replaces_the_uncommitted_entries_of_a_copied_backup(stale_count):
    cluster = ScriptedCluster(3)
    leader_id = cluster.find_leader().replica_id
    cluster.isolate_replica(leader_id)
    for _ in range(stale_count):
        cluster.propose_entry(b"uncommitted")
    cluster.wait_until(lambda: len(cluster.checker.committed) > 1)
    backup = cluster.disks[leader_id].copy_durable_contents()
    assert b"uncommitted" in backup[records.get_segment_name(1)]
    cluster.intercept = None
    for _ in range(20):
        cluster.commit_entry(b"committed")
    cluster.wait_for_convergence()
    cluster.stop_replica(leader_id)
    for name, content in backup.items():
        cluster.disks[leader_id].replace_file(name, content)
    cluster.start_replica(leader_id)
    assert b"uncommitted" not in read_available_entries(cluster.processes[leader_id].store).values()
    cluster.scheduler.run_for(3)
    cluster.checker.check_final_disks(cluster.initial_generation)


def test_former_leader_supplies_an_entry_that_it_has_not_stored_as_committed():
    check_repair_from_former_leader()


@pytest.mark.parametrize("replica_count", [1, 3])
def test_acknowledged_entry_survives_the_torn_first_batch_of_the_next_term(replica_count):
    cluster = ScriptedCluster(replica_count)
    index = cluster.commit_entry(b"acknowledged")
    cluster.wait_for_convergence()
    for replica_id, disk in enumerate(cluster.disks):
        store = cluster.processes[replica_id].store
        append_entries(store, store.metadata.term + 1, 2)
        flush_store(store)
        disk.finish_background_syncs()
        cluster.stop_and_erase_header(replica_id, index + 1)
        disk.damage_file(records.get_index_name(1), (index * records.INDEX_SLOT_BYTES, None))
    cluster.checker.leader_logs[store.metadata.term + 1] = [store.get_term(index)] * index
    cluster.start_all_replicas()
    cluster.wait_until(lambda: len(cluster.checker.committed) > index)
    assert cluster.read_from_all(index) == {b"acknowledged"}


def test_copied_backup_of_format_2_is_replaced_before_a_gap(monkeypatch):
    monkeypatch.setattr(records, "encode_link", lambda previous_term: bytes(16))
    test_replica_replaces_the_uncommitted_entries_of_a_copied_backup(stale_count=1)


def test_former_leader_supplies_an_entry_of_format_2_between_consecutive_terms(monkeypatch):
    monkeypatch.setattr(records, "encode_link", lambda previous_term: bytes(16))
    test_former_leader_supplies_an_entry_that_it_has_not_stored_as_committed()


# After `fedauc recover`, one lost header at a change of term makes all earlier entries gaps.


def create_recovered_cluster(term_count, seed=0):
    """Return the cluster and the first index of each of `term_count` terms."""
    cluster, first_indexes = ScriptedCluster(3, seed), []
    cluster.recover_replicas(range(3))
    cluster.scheduler.run_for(8)
    for _ in range(term_count):
        cluster.force_election()
        first_indexes.append(cluster.find_leader().node.leader.first_index)
        cluster.commit_entry(b"data")
    cluster.scheduler.run_for(2)
    return cluster, first_indexes


def test_lost_headers_at_term_changes_are_repaired():
    cluster, (first, second, third) = create_recovered_cluster(3)
    check_header_repair(cluster, [[second], [second], [first, third]])


@pytest.mark.parametrize("seed", range(40))
def test_nonadjacent_lost_headers_with_one_intact_copy_are_repaired(seed):
    cluster, first_indexes = create_recovered_cluster(6, seed)
    indexes_by_replica = [[], [], []]
    for index in first_indexes:
        for replica_id in cluster.scheduler.random.sample(range(3), 2):
            indexes_by_replica[replica_id].append(index)
    check_header_repair(cluster, indexes_by_replica)


# Headers of formats 1 and 2 name no previous term.


@pytest.fixture
def write_format_2_headers(monkeypatch):
    monkeypatch.setattr(records, "encode_link", lambda previous_term: bytes(16))


@pytest.mark.parametrize("stale_count", [7, 15])
@pytest.mark.usefixtures("write_format_2_headers")
def test_copied_backup_that_ends_at_a_segment_boundary_is_detected(stale_count):
    test_replica_replaces_the_uncommitted_entries_of_a_copied_backup(stale_count)


@pytest.mark.usefixtures("write_format_2_headers")
def test_copied_backup_is_detected_if_the_next_segment_begins_a_term():
    cluster = ScriptedCluster(3)
    restored_id = cluster.find_leader().replica_id
    cluster.isolate_replica(restored_id)
    for _ in range(7):  # They fill the first segment.
        cluster.propose_entry(b"uncommitted")
    cluster.wait_until(lambda: len(cluster.checker.committed) > 1)
    backup = SimulatedDisk(cluster.disks[restored_id].copy_durable_contents())
    records.write_metadata(backup, replace(records.read_metadata(backup), format_version=2))
    cluster.intercept = None
    for _ in range(6):
        cluster.commit_entry(b"committed")
    cluster.force_election()
    cluster.read_from_all(cluster.commit_entry(b"committed"))
    cluster.stop_replica(restored_id)
    for name, content in backup.copy_durable_contents().items():
        cluster.disks[restored_id].replace_file(name, content)
    cluster.start_replica(restored_id)
    cluster.scheduler.run_for(3)
    entries = read_available_entries(cluster.processes[restored_id].store)
    assert b"uncommitted" not in entries.values()
    assert cluster.has_converged()


@pytest.mark.usefixtures("write_format_2_headers")
def test_lost_headers_at_term_changes_are_repaired_after_recover():
    test_lost_headers_at_term_changes_are_repaired()


@pytest.mark.parametrize("seed", range(20))
@pytest.mark.usefixtures("write_format_2_headers")
def test_random_lost_headers_are_repaired_after_recover(seed):
    test_nonadjacent_lost_headers_with_one_intact_copy_are_repaired(seed)
