"""A planned generation loses no entry, whatever fails during the change."""

import itertools

import pytest

from fedauc.replication.consensus.quorum import Trust, count_majority, is_quorum
from fedauc.replication.contract import records
from fedauc.replication.contract.generation import GenerationError, Voter, encode_generation
from fedauc.replication.contract.interface import LogUsageError
from fedauc.replication.generations.planning import plan_generation
from testing.deterministic.cluster import list_machines
from tests.replication.support import ScriptedCluster


@pytest.mark.parametrize("voter_count", range(1, 6))
def test_quorum_is_a_majority_that_meets_every_majority_without_its_suspect(voter_count):
    majorities = list(itertools.combinations(range(voter_count), count_majority(voter_count)))
    for count in range(1, voter_count + 1):
        for trust_levels in itertools.product([Trust.ACTIVE, Trust.RECOVERING], repeat=count):
            suspect_ids = [key for key, trust in enumerate(trust_levels) if trust]
            expected = 2 * count > voter_count and all(
                set(range(count)).intersection(majority) - {suspect_id}
                for majority in majorities
                for suspect_id in suspect_ids
            )
            assert is_quorum(trust_levels, voter_count) == expected


@pytest.mark.parametrize("seed", range(3))
def test_cluster_grows_moves_and_shrinks(seed):
    cluster = ScriptedCluster(3, seed)
    cluster.conditions.max_delay_seconds = 0.04
    fourth, fifth, moved, last = cluster.start_machines([3, 9, 1, 9])
    entries = {}
    for machine_indexes in (
        [0, 1, 2, fourth, fifth],
        [0, moved, 2, fourth, fifth],
        [moved, fourth, fifth, 0],
        [2, fifth],
        [fifth],
        [last],
        [0, 1, 2],
    ):
        data = b"before %r" % machine_indexes
        entries[cluster.commit_entry(data)] = data
        cluster.change_generation(machine_indexes)
        assert all(cluster.read_from_all(index) == {item} for index, item in entries.items())
        removed_indexes = set(cluster.processes) - set(machine_indexes)
        assert set(cluster.list_roles(removed_indexes)) == {"sealed"}
    assert not cluster.retired_disks


def test_lost_machine_is_replaced_while_it_is_down():
    cluster = ScriptedCluster(3)
    cluster.stop_replica(2)
    index = cluster.commit_entry(b"data")
    cluster.change_generation([0, 1, *cluster.start_machines([2])])
    assert cluster.read_from_all(index) == {b"data"}


def test_learner_copies_only_committed_entries_and_has_no_vote():
    cluster = ScriptedCluster(3)
    leader_id, *follower_ids = cluster.list_leader_first()
    index = cluster.commit_entry(b"committed")
    (learner_index,) = cluster.start_machines(follower_ids[:1])
    learner = cluster.processes[learner_index]
    learner.log.prepare_generation(cluster.initial_generation)
    cluster.stop_machines(follower_ids)
    cluster.propose_entry(b"uncommitted")
    cluster.scheduler.run_for(5)
    assert (learner.log.get_report().commit_index, learner.store.last_index) == (index, index)
    assert (learner.log.get_status().role, learner.log.get_status().commit_index) == ("learner", 0)
    assert cluster.get_status(leader_id).commit_index == index


def test_record_ends_the_log_and_is_valid_in_one_term():
    cluster = ScriptedCluster(3)
    log, parent = cluster.find_leader().log, cluster.initial_generation
    term = log.get_status().term
    first, second = (plan_generation(parent, term, [Voter(0, key)], "") for key in "ab")
    with pytest.raises(GenerationError, match=f"not the leader of term {term + 1}"):
        log.propose_generation(plan_generation(parent, term + 1, first.voters, ""))
    with pytest.raises(LogUsageError, match="record of a generation"):
        log.propose_entry(encode_generation(first))
    for _ in range(2):
        log.propose_generation(first)
    with pytest.raises(GenerationError, match="may start another generation"):
        log.propose_generation(second)
    with pytest.raises(LogUsageError, match="not the leader"):
        log.propose_entry(b"data")
    assert (log.get_status().role, log.store.last_index) == ("candidate", 2)


@pytest.mark.parametrize("replica_ids", [[], [0, 0], [-1], range(6)])
def test_invalid_voter_set_is_refused(replica_ids):
    voters = [Voter(replica_id, "id") for replica_id in replica_ids]
    with pytest.raises(GenerationError, match="1 to 5 voters with distinct replica IDs"):
        plan_generation(ScriptedCluster(1).initial_generation, 1, voters, "")


def test_leader_with_a_damaged_record_appends_nothing_until_its_repair():
    cluster = ScriptedCluster(3)
    leader_id, *follower_ids = cluster.list_leader_first()
    command = cluster.operator.change_generation([0, 1, 2])
    cluster.run_until_step(command, "wait for the commit")
    cluster.processes[leader_id].pause()
    cluster.isolate_replica(leader_id)
    cluster.scheduler.run_for(0.1)
    for replica_id in follower_ids:
        cluster.flip_bit_in(replica_id, b"superseded_digests")
        store = cluster.processes[replica_id].store
        store._contents.discard_value(store.last_index)
    cluster.scheduler.run_for(3)
    assert cluster.find_leader().replica_id in follower_ids
    assert cluster.find_leader().log.get_status().role == "candidate"
    cluster.intercept = None
    cluster.processes[leader_id].resume()
    cluster.run_command(command)
    assert cluster.read_from_all(cluster.commit_entry(b"data")) == {b"data"}


@pytest.mark.parametrize("is_forced", [False, True])
@pytest.mark.parametrize("disk_list_name", ["disks", "directories"])
@pytest.mark.parametrize("target_position", range(3))
def test_change_survives_a_power_loss_at_every_disk_operation(
    target_position, disk_list_name, is_forced
):
    """The targets are the leader, a follower and a new machine."""
    for step_count in itertools.count():
        cluster = ScriptedCluster(3, seed=step_count)
        index = cluster.commit_entry(b"confirmed")
        *kept_ids, replaced_id = cluster.list_leader_first()
        machine_indexes = [*kept_ids, *cluster.start_machines([replaced_id])]
        for replica_id in kept_ids if is_forced else []:
            cluster.seal_and_start(replica_id)
        disk = getattr(cluster, disk_list_name)[machine_indexes[target_position]]
        disk.steps_until_failure = step_count
        run_command = cluster.force_generation if is_forced else cluster.change_generation
        try:
            run_command(machine_indexes)
        except GenerationError:
            cluster.scheduler.run_for(1)
            run_command(machine_indexes)
        cluster.scheduler.run_for(1.5)
        cluster.run_command(cluster.operator.publish_pin())
        assert cluster.read_from_all(index) == {b"confirmed"}
        assert sorted(list_machines(cluster.operator.pin)) == sorted(machine_indexes)
        if disk.steps_until_failure is not None:
            assert step_count >= 10
            return


@pytest.mark.parametrize("replica_count", [1, 3])
def test_voter_that_loses_all_metadata_keeps_its_entries(replica_count):
    cluster = ScriptedCluster(replica_count, archive_url="")
    cluster.read_from_all(index := cluster.commit_entry(b"data"))
    cluster.stop_replica(0)
    for name in records.METADATA_NAMES:
        cluster.disks[0].lose_file(name)
    cluster.start_replica(0)
    if replica_count == 1:
        cluster.recover_replicas([0])
    assert cluster.read_from_all(index) == {b"data"}
    assert not cluster.retired_disks


@pytest.mark.parametrize("backup_entry_count", [0, 7])  # Seven entries fill the first segment.
def test_backup_of_the_parent_generation_is_copied_over_a_voter(backup_entry_count):
    cluster = ScriptedCluster(3)
    for _ in range(backup_entry_count):
        cluster.read_from_all(cluster.commit_entry(b"early"))
    cluster.processes[0].log.prepare_generation(cluster.initial_generation)
    backup = cluster.copy_directory(0)
    cluster.change_generation([0, *cluster.start_machines([3, 4])])
    for _ in range(12):
        cluster.read_from_all(index := cluster.commit_entry(b"late"))
    cluster.stop_replica(0)
    for disk, files in zip((cluster.disks[0], cluster.directories[0]), backup, strict=True):
        for name, content in files.items():
            disk.replace_file(name, content)
    cluster.start_replica(0)
    assert cluster.read_from_all(index) == {b"late"}


def test_two_wiped_logs_of_three_count_as_lost_after_they_enter_again():
    cluster = ScriptedCluster(3, archive_url="")
    *wiped_ids, stale_id = cluster.list_leader_first()
    cluster.stop_replica(stale_id)
    cluster.commit_entry(b"confirmed")
    for replica_id in wiped_ids:
        cluster.replace_disk(replica_id, {})
    cluster.scheduler.run_for(1)
    cluster.start_all_replicas()
    cluster.scheduler.run_for(10)
    assert f"replicas with lost data: {sorted(wiped_ids)}" in cluster.get_status(stale_id).detail
