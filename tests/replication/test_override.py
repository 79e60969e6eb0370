"""`fedauc recover` never prefers an older log, and discards only what the operator has named."""

import itertools

import pytest

from fedauc.replication import records
from fedauc.replication.filesystem import StorageError
from fedauc.replication.interface import EntryUnavailableError
from fedauc.replication.messages import Vote
from testing.deterministic.override_schedule import stop_and_override
from tests.replication.support import DROP, ScriptedCluster


def create_cluster_with_stale_log():
    """Replicas 0 to 2 are empty, 3 lacks the last entry, and 4 has it. All are recovering."""
    cluster = ScriptedCluster(5)
    cluster.stop_replica(3)
    cluster.scheduler.run_for(2)
    index = cluster.commit_entry(b"newest")
    cluster.scheduler.run_for(1)
    cluster.stop_replica(4)
    for replica_id in range(3):
        cluster.replace_disk(replica_id, {})
    cluster.start_all_replicas()
    cluster.scheduler.run_for(2)
    return cluster, index


@pytest.mark.parametrize(
    "replica_ids", [*itertools.permutations((0, 1, 4)), (0, 1, 2, 3, 4), (3, 0, 1, 4)]
)
def test_newest_log_wins_in_any_order(replica_ids):
    cluster, index = create_cluster_with_stale_log()
    for replica_id in replica_ids:
        cluster.stop_replica(replica_id)
    for replica_id in replica_ids:
        cluster.override_recovery(replica_id)
        cluster.scheduler.run_for(10)
    assert cluster.read_from_all(index) == {b"newest"}


@pytest.mark.parametrize("is_survivor_running", [False, True])
def test_empty_replicas_do_not_elect_each_other(is_survivor_running):
    for seed in range(4):
        cluster = ScriptedCluster(3, seed)
        index = cluster.commit_entry(b"data")
        cluster.wait_for_convergence()
        if not is_survivor_running:
            cluster.stop_replica(0)
        for replica_id in (1, 2):
            cluster.replace_disk(replica_id, {})
        for replica_id in (1, 2):
            cluster.override_recovery(replica_id)
        cluster.scheduler.run_for(10)
        cluster.start_replica(0)
        assert cluster.read_from_all(index) == {b"data"}


def test_loss_of_a_known_log_needs_its_last_index():
    cluster, index = create_cluster_with_stale_log()
    cluster.stop_replica(4)
    for replica_id in (0, 1, 3):
        assert cluster.override_recovery(replica_id).required_index == index
    cluster.scheduler.run_for(20)
    assert cluster.find_leader() is None
    assert f"--discard-through {index}`" in cluster.get_status(3).detail
    with pytest.raises(StorageError, match=f"end at {index}"):
        cluster.override_recovery(3, index + 1)
    del cluster.checker.committed[1:]
    for replica_id in (0, 1, 3):
        assert cluster.override_recovery(replica_id, index).discarded_indexes[-1] == index
    cluster.commit_entry(b"replacement")


@pytest.mark.parametrize("suffixes", [[".segment"], [".segment", ".index"]])
def test_loss_of_own_committed_entries_needs_their_last_index(suffixes):
    cluster = ScriptedCluster(1)
    for _ in range(10):
        cluster.commit_entry(b"data")
    cluster.scheduler.run_for(len(suffixes) - 0.9)  # Only an idle replica stores its commit index.
    cluster.stop_replica(0)
    for suffix in suffixes:
        cluster.disks[0].lose_file(records.get_segment_name(9).replace(".segment", suffix))
    with pytest.raises(StorageError, match=r"entries 9 to 11 may be committed"):
        cluster.override_recovery(0)
    del cluster.checker.committed[8:]
    assert cluster.override_recovery(0, 11).discarded_indexes == range(9, 12)
    assert cluster.commit_entry(b"replacement") == 10


@pytest.mark.parametrize("lost_entry_count", [1, 5, 20])
def test_stale_log_does_not_win_after_busy_replicas_lose_their_files(lost_entry_count):
    cluster = ScriptedCluster(3)
    *wiped_ids, stale_id = cluster.list_leader_first()
    cluster.scheduler.run_for(2)  # Only an idle replica stores its commit index.
    cluster.stop_replica(stale_id)
    for _ in range(lost_entry_count):
        index = cluster.commit_entry(b"confirmed")
    cluster.checker.check_election = cluster.checker.check_commit = lambda *_: None
    cluster.propose_entry(b"unconfirmed")
    for replica_id in wiped_ids:
        for name in cluster.disks[replica_id].list_files():
            cluster.disks[replica_id].lose_file(name)
    cluster.start_replica(stale_id)
    cluster.scheduler.run_for(3)
    cluster.override_recovery(stale_id)
    assert cluster.override_recovery(wiped_ids[0]).required_index == index
    cluster.scheduler.run_for(10)
    assert cluster.find_leader() is None


def create_diverged_cluster():
    """Replica 2 is stopped, and has a discarded history with a higher term than the live one."""
    cluster = ScriptedCluster(3)
    cluster.scheduler.run_for(1)
    committed, leader_logs = list(cluster.checker.committed), dict(cluster.checker.leader_logs)
    cluster.stop_replica(0)
    for replica_id in (1, 2):
        stop_and_override(cluster, replica_id, clock_offset_seconds=600)
        cluster.start_replica(replica_id)
    cluster.commit_entry(b"discarded")
    cluster.scheduler.run_for(1)
    cluster.stop_replica(2)
    cluster.replace_disk(1, {})
    cluster.checker.committed, cluster.checker.leader_logs = committed, leader_logs
    for replica_id in (0, 1):
        cluster.override_recovery(replica_id)
    index = cluster.commit_entry(b"confirmed")
    cluster.scheduler.run_for(1)
    assert records.read_metadata(cluster.disks[2]).term > cluster.get_status(0).term
    cluster.checker.check_commit = lambda node, index: None  # Replica 2 breaks the invariant.
    return cluster, index


def test_returning_replica_with_a_higher_term_does_not_depose_the_live_history():
    cluster, index = create_diverged_cluster()
    cluster.start_replica(2)
    with pytest.raises(StorageError, match=r"differ from those of leader [01]"):
        cluster.scheduler.run_for(5)
    assert cluster.find_leader().node.read_entry(index) == b"confirmed"


def test_status_names_the_other_history_after_all_replicas_restart():
    cluster, _ = create_diverged_cluster()
    for replica_id in (0, 1):
        cluster.stop_replica(replica_id)
    cluster.start_all_replicas()
    cluster.scheduler.run_for(5)
    assert "replicas [2] have a history without" in cluster.get_status(0).detail
    cluster.stop_replica(2)
    cluster.scheduler.run_for(10)
    assert "have a history without" not in cluster.get_status(0).detail


def roll_back_to_override(is_third_replica_informed):
    """Replica 1 returns to its state just after `recover`. Return the leader of 1 and 2, if any."""
    cluster = ScriptedCluster(3)
    if not is_third_replica_informed:
        cluster.isolate_replica(2)
    stop_and_override(cluster, 1)
    snapshot = cluster.disks[1].copy_durable_contents()
    cluster.start_replica(1)
    cluster.scheduler.run_for(8)
    cluster.isolate_replica(2)
    cluster.scheduler.run_for(3)
    cluster.commit_entry(b"confirmed")
    cluster.isolate_replica(0)
    cluster.replace_disk(1, snapshot)
    cluster.checker.check_election = cluster.checker.check_commit = lambda *_: None
    cluster.start_replica(1)
    cluster.scheduler.run_for(10)
    return cluster.find_leader()


def test_rollback_does_not_repeat_an_override():
    assert roll_back_to_override(is_third_replica_informed=True) is None


@pytest.mark.parametrize("replica_count", [3, 5])
@pytest.mark.parametrize("seed", range(4))
def test_restore_needs_one_override_if_the_term_is_ahead_of_the_clock(replica_count, seed):
    cluster = ScriptedCluster(replica_count, seed)
    stop_and_override(cluster, 0, clock_offset_seconds=86_400)
    cluster.start_replica(0)
    cluster.scheduler.run_for(8)
    index = cluster.commit_entry(b"data")
    cluster.wait_for_convergence()
    for replica_id in range(replica_count):
        cluster.stop_replica(replica_id)
    for replica_id in range(1, replica_count):
        cluster.replace_disk(replica_id, {})
    majority = replica_count // 2 + 1
    for replica_id in cluster.scheduler.random.sample(range(majority), majority):
        cluster.override_recovery(replica_id)
        cluster.scheduler.run_for(seed)
    cluster.scheduler.run_for(10)
    assert cluster.find_leader()
    assert cluster.find_leader().node.read_entry(index) == b"data"


def test_rolled_back_override_does_not_commit_for_a_deposed_leader():
    cluster = ScriptedCluster(3)
    snapshots = []
    for replica_id in range(3):
        stop_and_override(cluster, replica_id)
        snapshots.append(cluster.disks[replica_id].copy_durable_contents())
    cluster.start_all_replicas()
    cluster.read_from_all(cluster.commit_entry(b"first"))
    leader_id, restored_id, other_id = cluster.list_leader_first()
    cluster.isolate_replica(leader_id)
    cluster.scheduler.run_for(0.01)
    cluster.processes[leader_id].pause()
    cluster.scheduler.run_for(3)
    cluster.stop_replica(other_id)
    cluster.replace_disk(restored_id, snapshots[restored_id])
    cluster.checker.check_commit = lambda *_: None
    cluster.intercept = lambda *items: DROP if isinstance(items[2].body, Vote) else 0
    cluster.start_replica(restored_id)
    cluster.processes[leader_id].resume()
    index = cluster.propose_entry(b"second history", leader_id)
    cluster.scheduler.run_for(3)
    assert cluster.get_status(leader_id).commit_index < index


def test_header_is_not_repaired_from_a_discarded_history():
    cluster, index = create_diverged_cluster()
    cluster.stop_replica(1)
    cluster.stop_and_erase_header(0, index - 1)
    for replica_id in (0, 2):
        cluster.start_replica(replica_id)
    cluster.scheduler.run_for(3)
    assert cluster.processes[0].store.is_gap(index - 1)


@pytest.mark.parametrize("is_log_kept", [False, True])
@pytest.mark.parametrize("new_entry_count", [0, 2, 3, 4, 12])
def test_reopened_log_serves_only_the_history_that_its_process_reported(
    new_entry_count, is_log_kept
):
    cluster = ScriptedCluster(3)
    running_id, wiped_id, stale_id = cluster.list_leader_first()
    cluster.scheduler.run_for(2)
    if not is_log_kept:
        cluster.stop_replica(stale_id)
    for _ in range(4):
        index = cluster.commit_entry(b"old")
    cluster.scheduler.run_for(2)
    cluster.isolate_replica(running_id)
    cluster.checker.check_election = cluster.checker.check_commit = lambda *_: None
    cluster.replace_disk(wiped_id, {})
    for replica_id in (stale_id, wiped_id):
        cluster.override_recovery(replica_id)
    cluster.wait_until(lambda: cluster.find_leader() not in (None, running_id))
    for _ in range(new_entry_count):
        cluster.propose_entry(b"new")
    cluster.scheduler.run_for(1)

    node, errors = cluster.processes[running_id].node, []
    for name in cluster.disks[running_id].list_files():
        cluster.disks[running_id].lose_file(name)
    cluster.scheduler.run_for(2)
    cluster.intercept = None
    try:
        cluster.scheduler.run_for(10)
    except StorageError as error:
        errors.append(str(error))
    if is_log_kept:
        assert not errors and node.read_entry(index) == b"old"
    else:
        assert len(errors) == 1 and f"lacks log entry {index}" in errors[0]
        with pytest.raises(EntryUnavailableError):
            node.read_entry(node.store.commit_index)
