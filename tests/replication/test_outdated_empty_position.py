"""See journal/full-log-reported-empty.md."""

from tests.replication.support import ScriptedCluster


def test_status_does_not_report_the_log_of_a_stopped_leader_as_empty():
    cluster = ScriptedCluster(3)
    leader_id, stopped_id, survivor_id = cluster.list_leader_first()
    cluster.read_from_all(cluster.commit_entry(b"data"))
    cluster.stop_replica(stopped_id)
    cluster.scheduler.run_for(5)
    cluster.stop_replica(leader_id)
    for _ in range(100):
        cluster.scheduler.run_for(0.05)
        assert "are empty" not in cluster.get_status(survivor_id).detail
