"""Headers of formats 1 and 2 name no previous term."""

import pytest
from msgspec.structs import replace

from fedauc.replication.contract import records
from testing.deterministic.disk import SimulatedDisk
from tests.replication import test_mixed_histories, test_relinked_gaps
from tests.replication.support import ScriptedCluster, read_available_entries


@pytest.fixture(autouse=True)
def write_format_2_headers(monkeypatch):
    monkeypatch.setattr(records, "encode_link", lambda previous_term: bytes(16))


@pytest.mark.parametrize("stale_count", [7, 15])
def test_copied_backup_that_ends_at_a_segment_boundary_is_detected(stale_count):
    test_mixed_histories.test_replica_replaces_the_uncommitted_entries_of_a_copied_backup(
        stale_count
    )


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


def test_lost_headers_at_term_changes_are_repaired_after_recover():
    test_relinked_gaps.test_lost_headers_at_term_changes_are_repaired()


@pytest.mark.parametrize("seed", range(20))
def test_random_lost_headers_are_repaired_after_recover(seed):
    test_relinked_gaps.test_nonadjacent_lost_headers_with_one_intact_copy_are_repaired(seed)
