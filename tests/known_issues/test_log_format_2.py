import pytest

from fedauc.replication import records
from tests.replication import test_mixed_histories as cases
from tests.replication.support import ScriptedCluster, read_available_entries
from tests.replication.test_adjacent_format_2_headers import (
    check_adjacent_header_repair,
    skip_terms,
)

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a header of format 2 names no predecessor"
)


@pytest.fixture(autouse=True)
def write_format_2_headers(monkeypatch):
    monkeypatch.setattr(records, "encode_link", lambda previous_term: bytes(16))


def test_copied_backup_is_detected_if_the_next_segment_begins_a_term():
    cluster = ScriptedCluster(3)
    restored_id = cluster.find_leader().replica_id
    cluster.isolate_replica(restored_id)
    for _ in range(7):  # They fill the first segment.
        cluster.propose_entry(b"uncommitted")
    cluster.wait_until(lambda: len(cluster.checker.committed) > 1)
    backup = cluster.disks[restored_id].copy_durable_contents()
    cluster.intercept = None
    for _ in range(6):
        cluster.commit_entry(b"committed")
    cluster.force_election()
    cluster.read_from_all(cluster.commit_entry(b"committed"))
    cluster.stop_replica(restored_id)
    for name, content in backup.items():
        cluster.disks[restored_id].replace_file(name, content)
    cluster.checker.check_election = cluster.checker.check_commit = lambda *_: None
    cluster.start_replica(restored_id)
    cluster.scheduler.run_for(3)
    entries = read_available_entries(cluster.processes[restored_id].store)
    assert b"uncommitted" not in entries.values()


def test_former_leader_supplies_its_last_entry(monkeypatch):
    skip_terms(monkeypatch)
    cases.test_former_leader_supplies_an_entry_that_it_has_not_stored_as_committed()


def test_adjacent_lost_headers_at_a_segment_boundary_are_repaired(monkeypatch):
    skip_terms(monkeypatch)
    check_adjacent_header_repair(seed=0, entry_count=6)
