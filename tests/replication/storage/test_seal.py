"""A forced generation never prefers an older log, and discards only what the operator has named."""

import itertools

import pytest

from fedauc.replication.consensus.messages import Vote
from fedauc.replication.contract import records
from fedauc.replication.contract.filesystem import StorageError
from fedauc.replication.contract.generation import GenerationError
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
    "replica_ids", [*itertools.permutations((0, 1, 4)), (0, 1, 2, 3, 4), (3, 0, 1, 4), (4,)]
)
def test_newest_log_wins_in_any_order(replica_ids):
    cluster, index = create_cluster_with_stale_log()
    cluster.stop_machines(replica_ids)
    for replica_id in replica_ids:
        cluster.seal_and_start(replica_id)
        cluster.scheduler.run_for(2)
    cluster.force_generation(replica_ids)
    assert cluster.read_from_all(index) == {b"newest"}


def test_voter_cannot_be_named_by_a_forced_generation():
    cluster = ScriptedCluster(3)
    cluster.seal_and_start(0)
    with pytest.raises(GenerationError, match=r"replica 1 is a voter.*`fedauc recover`"):
        cluster.force_generation([0, 1])
    cluster.commit_entry(b"data")


def test_sealed_directory_never_votes_again():
    cluster = ScriptedCluster(3)
    _, sealed_id, stopped_id = cluster.list_leader_first()
    cluster.stop_replica(stopped_id)
    cluster.seal_and_start(sealed_id)
    for _ in range(2):
        cluster.scheduler.run_for(5)
        assert cluster.find_leader() is None
        assert cluster.get_status(sealed_id).role == "sealed"
        cluster.stop_replica(sealed_id, loses_power=True)
        cluster.start_replica(sealed_id)


@pytest.mark.parametrize(("replica_count", "survivor_count"), [(2, 1), (3, 2), (4, 2), (5, 3)])
@pytest.mark.parametrize("seed", range(3))
def test_intact_survivors_that_meet_every_majority_lose_nothing(
    replica_count, survivor_count, seed
):
    cluster = ScriptedCluster(replica_count, seed)
    index = cluster.commit_entry(b"confirmed")
    cluster.stop_machines(range(replica_count))
    survivor_ids = cluster.scheduler.random.sample(range(replica_count), survivor_count)
    assert cluster.recover_replicas(survivor_ids).warnings == []
    assert cluster.read_from_all(index) == {b"confirmed"}


@pytest.mark.parametrize("is_survivor_running", [False, True])
def test_empty_replicas_form_no_generation_without_the_survivor(is_survivor_running):
    cluster = ScriptedCluster(3)
    cluster.read_from_all(index := cluster.commit_entry(b"data"))
    if not is_survivor_running:
        cluster.stop_replica(0)
    for replica_id in (1, 2):
        cluster.replace_disk(replica_id, {})
    with pytest.raises(GenerationError, match="every sealed log is empty"):
        cluster.recover_replicas([1, 2])
    cluster.recover_replicas([1, 0])
    assert cluster.read_from_all(index) == {b"data"}


def test_empty_history_needs_the_digest_of_the_discarded_generation():
    cluster = ScriptedCluster(3)
    cluster.commit_entry(b"discarded")
    cluster.stop_machines(range(3))
    machine_indexes = cluster.start_machines(range(3))
    with pytest.raises(GenerationError, match="--discard initial"):
        cluster.force_generation(machine_indexes)
    assert cluster.force_generation(machine_indexes, discarded_digests=["initial"]).warnings
    assert cluster.commit_entry(b"first") == 3


def test_loss_of_a_known_log_needs_its_last_index():
    cluster, index = create_cluster_with_stale_log()
    cluster.stop_replica(4)
    for replica_id in (0, 1, 3):
        assert cluster.seal_and_start(replica_id).required_index == index
    with pytest.raises(GenerationError, match=f"--discard-through {index}`"):
        cluster.force_generation([0, 1, 3])
    with pytest.raises(StorageError, match=f"end at {index}"):
        cluster.seal_and_start(3, index + 1)
    for replica_id in (0, 1, 3):
        assert cluster.seal_and_start(replica_id, index).discarded_indexes[-1] == index
    cluster.force_generation([0, 1, 3])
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
    cluster.checker.outdated_machine_indexes.add(0)
    with pytest.raises(StorageError, match=r"entries 9 to 11 may be committed"):
        cluster.seal_directory(0)
    assert cluster.open_directory(0)[0].role == "voter"
    assert cluster.seal_and_start(0, 11).discarded_indexes == range(9, 12)
    cluster.force_generation([0])
    assert cluster.commit_entry(b"replacement") == 11


@pytest.mark.parametrize("lost_entry_count", [1, 5, 20])
def test_stale_log_does_not_win_after_busy_replicas_lose_their_files(lost_entry_count):
    cluster = ScriptedCluster(3)
    *wiped_ids, stale_id = cluster.list_leader_first()
    cluster.scheduler.run_for(2)  # Only an idle replica stores its commit index.
    cluster.stop_replica(stale_id)
    for _ in range(lost_entry_count):
        index = cluster.commit_entry(b"confirmed")
    cluster.propose_entry(b"unconfirmed")
    for replica_id in wiped_ids:
        for name in cluster.disks[replica_id].list_files():
            cluster.disks[replica_id].lose_file(name)
    cluster.start_replica(stale_id)
    cluster.scheduler.run_for(3)
    with pytest.raises(GenerationError, match=f"--discard-through {index}`"):
        cluster.recover_replicas([stale_id, wiped_ids[0]])


def test_plan_warns_of_entries_that_no_survivor_has_heard_of():
    cluster = ScriptedCluster(3)
    missing_id, wiped_id, stale_id = cluster.list_leader_first()
    cluster.scheduler.run_for(2)
    cluster.stop_replica(stale_id)
    index = cluster.commit_entry(b"confirmed")
    cluster.stop_replica(missing_id)
    cluster.replace_disk(wiped_id, {})
    (warning,) = cluster.recover_replicas([stale_id, wiped_id]).warnings
    assert f"Replicas {sorted([missing_id, wiped_id])}" in warning
    assert f"committed after {index - 1} are lost" in warning


def test_plan_warns_of_a_sealed_log_whose_committed_entries_a_later_term_lacks():
    cluster = ScriptedCluster(3)
    cluster.scheduler.run_for(2)
    backups = list(map(cluster.copy_directory, range(3)))
    indexes = [cluster.commit_entry(b"confirmed") for _ in range(5)]
    cluster.scheduler.run_for(2)
    cluster.stop_machines(range(3))
    cluster.disable_invariant_checks()
    copied_indexes = list(map(cluster.add_machine, range(3), backups))
    for machine_index in copied_indexes:
        cluster.start_replica(machine_index)
    cluster.scheduler.run_for(10)
    cluster.stop_machines(copied_indexes)
    warnings = cluster.recover_replicas([*copied_indexes[:2], 2]).rollback_warnings
    assert f"Replica 2 has committed entries up to {indexes[-1]}," in "".join(warnings)


def test_plan_does_not_count_a_learner_as_the_voter_with_its_replica_id():
    cluster = ScriptedCluster(1)
    (learner_index,) = cluster.start_machines([0])
    cluster.run_until_step(cluster.operator.change_generation([learner_index]), "propose")
    (warning,) = cluster.recover_replicas([learner_index]).warnings
    assert "Replicas [0] of generation 0 are missing" in warning


@pytest.mark.parametrize("damage", ["data", "header"])
def test_sealed_logs_repair_each_other(damage):
    cluster = ScriptedCluster(3)
    indexes = [cluster.commit_entry(b"data %d" % number) for number in range(6)]
    cluster.wait_for_convergence()
    cluster.scheduler.run_for(1)
    for replica_id, number in (0, 1), (1, 3):
        if damage == "data":
            cluster.flip_bit_in(replica_id, b"data %d" % number)
        else:
            cluster.stop_and_erase_header(replica_id, indexes[number])
    cluster.stop_machines(range(3))
    cluster.recover_replicas([0, 1, cluster.add_machine(2)])
    cluster.scheduler.run_for(5)
    for number, index in enumerate(indexes):
        assert cluster.read_from_all(index) == {b"data %d" % number}


@pytest.mark.parametrize("snapshot_step", ["seal", "prepare", "enter"])
@pytest.mark.parametrize("is_third_replica_informed", [False, True])
def test_rollback_does_not_repeat_a_forced_generation(snapshot_step, is_third_replica_informed):
    cluster, snapshots = ScriptedCluster(3), {}
    replica_ids = [0, 1, 2] if is_third_replica_informed else [0, 1]
    cluster.separate_machines(replica_ids)
    for replica_id in replica_ids:
        cluster.seal_and_start(replica_id)
    snapshots["seal"] = cluster.copy_directory(1)
    cluster.processes[1].log.prepare_generation(None)
    snapshots["prepare"] = cluster.copy_directory(1)
    cluster.force_generation(replica_ids)
    cluster.wait_until(lambda: cluster.processes[1].log.node)
    snapshots["enter"] = cluster.copy_directory(1)
    cluster.wait_for_convergence()
    cluster.isolate_replica(2)
    cluster.scheduler.run_for(3)
    cluster.commit_entry(b"confirmed")
    cluster.isolate_replica(0)
    cluster.restore_directory(1, snapshots[snapshot_step])
    cluster.start_replica(1)
    cluster.scheduler.run_for(10)
    assert cluster.find_leader() is None


def test_voter_that_enters_again_does_not_commit_for_a_deposed_leader():
    cluster = ScriptedCluster(3)
    cluster.recover_replicas(range(3))
    snapshots = list(map(cluster.copy_directory, range(3)))
    cluster.read_from_all(cluster.commit_entry(b"first"))
    leader_id, restored_id, other_id = cluster.list_leader_first()
    cluster.isolate_replica(leader_id)
    cluster.scheduler.run_for(0.01)
    cluster.processes[leader_id].pause()
    cluster.scheduler.run_for(3)
    cluster.stop_replica(other_id)
    cluster.restore_directory(restored_id, snapshots[restored_id])
    cluster.intercept = lambda *items: DROP if isinstance(items[2].body, Vote) else 0
    cluster.start_replica(restored_id)
    cluster.processes[leader_id].resume()
    index = cluster.propose_entry(b"second history", leader_id)
    cluster.scheduler.run_for(3)
    assert cluster.get_status(leader_id).commit_index < index
