"""Faults of the archive that affect only some replicas, or that produce no error."""

from fedauc.replication.contract.archive import ArchiveTask
from testing.deterministic.cluster import ReplicaProcess
from tests.replication.support import ScriptedCluster

URL = "archive"
MAX_RECOVERY_SECONDS = 10


def refuse_archive_tasks(monkeypatch, machine_indexes):
    """Fail each archive task of these machines. The caller may change `machine_indexes`."""
    start_task = ReplicaProcess._start_task

    def raise_error(store):
        raise OSError("403 Forbidden")

    def start_refused_task(process, task):
        if isinstance(task, ArchiveTask) and process.machine_index in machine_indexes:
            task = task._replace(execute=raise_error)
        start_task(process, task)

    monkeypatch.setattr(ReplicaProcess, "_start_task", start_refused_task)


def has_committed(cluster, index):
    return any(process.store.commit_index >= index for process in cluster.processes.values())


def test_leader_without_archive_access_is_replaced_while_a_replica_is_down(monkeypatch):
    cluster = ScriptedCluster(3, archive_url=URL)
    leader_id, stopped_id, _ = cluster.list_leader_first()
    cluster.stop_replica(stopped_id)
    refuse_archive_tasks(monkeypatch, {leader_id})
    index = cluster.propose_entry(b"data")
    cluster.scheduler.run_for(3 * MAX_RECOVERY_SECONDS)
    assert has_committed(cluster, index)


def test_majority_commits_in_time_if_two_of_five_replicas_lack_archive_access(monkeypatch):
    refused_ids = set()
    refuse_archive_tasks(monkeypatch, refused_ids)
    for seed in range(20):
        refused_ids.clear()
        cluster = ScriptedCluster(5, seed, URL)
        refused_ids.update(cluster.list_leader_first()[:2])
        index = cluster.propose_entry(b"data")
        cluster.scheduler.run_for(MAX_RECOVERY_SECONDS)
        assert has_committed(cluster, index), f"seed={seed}"


def test_status_names_an_archive_that_answers_no_request(monkeypatch):
    cluster, statuses = ScriptedCluster(3, archive_url=URL), []
    monkeypatch.setattr(ReplicaProcess, "_start_task", lambda process, task: None)
    cluster.propose_entry(b"data")
    for _ in range(30):
        cluster.scheduler.run_for(1)
        statuses += map(cluster.get_status, range(3))
    assert any(status.archive_error or "archive" in status.detail for status in statuses)
