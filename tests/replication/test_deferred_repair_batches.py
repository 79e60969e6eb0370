"""See journal/bugs/replication/deferred-repair-kept-batch-open.md. The clock is simulated."""

from tests.replication.support import ScriptedCluster


def check_repair_duration(monkeypatch, has_read_error):
    cluster = ScriptedCluster(3)
    replica_id = cluster.list_leader_first()[1]
    entries = [b"entry %03d" % number for number in range(200)]
    indexes = [cluster.commit_entry(data) for data in entries]
    cluster.scheduler.run_for(2)
    cluster.stop_replica(replica_id)
    for data in entries:
        cluster.flip_bit_in(replica_id, data)
    cluster.start_replica(replica_id)
    store = cluster.processes[replica_id].store
    monkeypatch.setattr(store.filesystem, "has_read_error", lambda name: has_read_error)
    for index in indexes:
        store.scrub_entry(index)
    cluster.scheduler.run_for(3)
    assert not store.damaged_parts


def test_repair_without_a_read_error_waits_for_no_timeout(monkeypatch):
    check_repair_duration(monkeypatch, has_read_error=False)


def test_repair_after_a_read_error_waits_for_no_timeout(monkeypatch):
    check_repair_duration(monkeypatch, has_read_error=True)
