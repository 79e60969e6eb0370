"""See journal/bugs/replication/backup-over-newer-log.md."""

import pytest

from fedauc.replication.contract import records
from tests.replication.support import ScriptedCluster, read_available_entries


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a header of format 2 names no predecessor"
)
def test_backup_segments_without_their_metadata_are_not_joined_to_a_new_term(monkeypatch):
    monkeypatch.setattr(records, "encode_link", lambda previous_term: bytes(16))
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
    for name in records.get_segment_name(1), records.get_index_name(1):
        cluster.disks[restored_id].replace_file(name, backup[name])
    cluster.disable_invariant_checks()
    cluster.start_replica(restored_id)
    entries = read_available_entries(cluster.processes[restored_id].store)
    assert b"uncommitted" not in entries.values()
