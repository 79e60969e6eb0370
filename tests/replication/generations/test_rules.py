"""One schedule for each rule of generations. It loses an entry if the rule is removed."""

import pytest

from fedauc.replication.consensus.messages import AppendResponse, Vote
from testing.deterministic.generation_mutations import GENERATION_MUTATIONS
from testing.deterministic.scheduler import ViolationError
from tests.replication.support import DROP, ScriptedCluster

LOSS_PATTERN = "lacks committed|committed in terms|differs from|two leaders|before it was|read saw"


def propose_on_every_leader(cluster):
    for _ in range(3):
        cluster.scheduler.run_for(1.5)
        for index, process in list(cluster.processes.items()):
            if process.log.get_status().role == "leader":
                process.execute_action(process.log.propose_entry, b"from machine %d" % index)
    cluster.scheduler.run_for(1)


def roll_back_beside_a_stale_voter(cluster):
    """A voter returns to its state before it entered, and reaches only one that missed a commit."""
    cluster.processes[1].log.prepare_generation(cluster.initial_generation)
    backup = cluster.copy_directory(1)
    cluster.change_generation(range(3))
    cluster.wait_for_convergence()
    cluster.isolate_replica(2)
    propose_on_every_leader(cluster)
    cluster.isolate_replica(0)
    cluster.restore_directory(1, backup)
    cluster.start_replica(1)


def recover_from_a_deposed_leader(cluster):
    leader_id, lost_id, other_id = cluster.list_leader_first()
    backup = cluster.copy_directory(lost_id)
    cluster.pause_machines([leader_id])
    cluster.scheduler.run_for(3)
    cluster.stop_replica(other_id)
    cluster.restore_directory(lost_id, backup)
    cluster.intercept = lambda *items: DROP if isinstance(items[2].body, Vote) else 0
    cluster.start_replica(lost_id)
    cluster.processes[leader_id].resume()


def append_behind_the_record(cluster):
    """The record and a later entry commit together. A kept voter has only the record."""
    leader_id, kept_id, _ = cluster.list_leader_first()
    new_indexes = [kept_id, *cluster.start_machines([3, 4])]
    cluster.run_until_step(cluster.operator.change_generation(new_indexes), "wait for the commit")
    leader = cluster.processes[leader_id]
    generation = leader.node.leader.next_generation
    cluster.intercept = lambda *items: DROP if isinstance(items[2].body, AppendResponse) else 0
    cluster.scheduler.run_for(0.05)
    if leader.log.get_status().role == "leader":
        cluster.conditions.drop_times[leader_id, kept_id] = DROP
        leader.execute_action(leader.log.propose_entry, b"behind the record")
        cluster.scheduler.run_for(0.05)
    cluster.separate_machines(new_indexes)
    cluster.scheduler.run_for(0.3)
    cluster.processes[kept_id].log.adopt_generation(generation)


def elect_a_leader_after_the_record_has_committed(cluster):
    """Only the old leader knows of the commit."""
    leader_id, *follower_ids = cluster.list_leader_first()
    new_indexes = [leader_id, *cluster.start_machines([3, 4])]
    cluster.run_until_step(cluster.operator.change_generation(new_indexes), "wait for the commit")
    cluster.intercept = lambda *link: DROP * (link[0] in new_indexes and link[1] in follower_ids)


def propose_the_record_without_a_majority(cluster):
    new_indexes = [cluster.list_leader_first()[0], *cluster.start_machines([3, 4])]
    cluster.run_until_step(command := cluster.operator.change_generation(new_indexes), "propose")
    cluster.separate_machines(new_indexes)
    next(command)


def recover_in_the_parent_after_a_rollback(cluster):
    """The other old voters never hear of the commit, so the rolled-back one enters as active."""
    kept_id, *old_ids = cluster.list_leader_first()
    cluster.processes[kept_id].log.prepare_generation(cluster.initial_generation)
    backup = cluster.copy_directory(kept_id)
    current_index, stale_index = cluster.start_machines([3, 4])
    command = cluster.operator.change_generation([kept_id, current_index, stale_index])
    cluster.run_until_step(command, "wait for the commit")
    cluster.intercept = lambda *link: DROP * (link[1] in old_ids)
    cluster.run_command(iter(["wait"] * 10))
    cluster.pause_machines(old_ids)
    cluster.run_command(command)
    cluster.wait_for_convergence()
    cluster.separate_machines([kept_id, current_index])
    cluster.pause_machines([*old_ids, stale_index])
    propose_on_every_leader(cluster)
    cluster.stop_replica(current_index)
    cluster.restore_directory(kept_id, backup)

    def get_delay(sender_index, receiver_index, message):
        """No entry commits before the rolled-back voter has recovered."""
        is_recovering = cluster.get_status(kept_id).role == "recovering"
        is_commit = isinstance(message.body, AppendResponse) and message.body.durable_index > 2
        return DROP * (
            stale_index in (sender_index, receiver_index) or (is_commit and is_recovering)
        )

    cluster.intercept = get_delay
    cluster.stop_machines(old_ids)
    for replica_id in range(3):
        cluster.start_replica(replica_id)
    cluster.wait_until(lambda: cluster.processes[kept_id].log.generation.number)
    cluster.scheduler.run_for(0.1)
    cluster.intercept = None
    cluster.processes[stale_index].resume()


def boot_old_machines_beside_a_stale_voter(cluster):
    cluster.stop_machines([1, 2])
    new_indexes = cluster.start_machines([1, 2])
    cluster.recover_replicas([0, *new_indexes])
    cluster.wait_for_convergence()
    cluster.separate_machines(new_indexes)
    propose_on_every_leader(cluster)
    cluster.start_all_replicas()


def resume_the_leader_of_the_parent(cluster):
    """It has the same term as the new leader, whose follower would accept its entries."""
    cluster.force_election()
    leader_id, *survivor_ids = cluster.list_leader_first()
    cluster.pause_machines([leader_id])
    (new_index,) = cluster.start_machines([leader_id])
    cluster.recover_replicas([*survivor_ids, new_index])
    cluster.wait_for_convergence()
    cluster.separate_machines([survivor_ids[0], new_index])
    propose_on_every_leader(cluster)
    cluster.processes[leader_id].resume()


def commit_between_the_plan_and_its_publication(cluster):
    for replica_id in (0, 1):
        cluster.seal_and_start(replica_id)
    (new_index,) = cluster.start_machines([3])
    cluster.run_until_step(command := cluster.operator.force_generation([0, 1, new_index]), "pin")
    cluster.scheduler.run_for(2)
    cluster.run_command(command)


def seal_a_stale_and_a_current_log(cluster):
    cluster.stop_replica(0)
    propose_on_every_leader(cluster)
    cluster.stop_machines([1, 2])
    cluster.recover_replicas([0, 1])


def name_a_log_of_another_history_with_equal_terms(cluster):
    backups = [cluster.copy_directory(replica_id) for replica_id in range(2)]
    cluster.stop_machines(range(3))
    machine_indexes = []
    for replica_id, backup in enumerate(backups):
        machine_indexes += cluster.restore_backup(backup, [replica_id])
        cluster.commit_entry(b"restore %d" % replica_id)
        cluster.scheduler.run_for(1)
    cluster.recover_replicas(machine_indexes)


def restore_the_archive_beside_a_running_quorum(cluster):
    cluster.change_generation(range(3), "archive")
    cluster.wait_for_convergence()
    cluster.separate_machines(range(3))
    command = cluster.operator.force_generation(cluster.start_machines(range(3)), "archive")
    cluster.run_until_step(command, "pin")
    propose_on_every_leader(cluster)
    cluster.run_command(command)


def read_from_an_idle_quorum_after_a_restore(cluster):
    cluster.change_generation(range(3), "archive")
    cluster.wait_for_convergence()
    old_leader = cluster.find_leader()
    cluster.separate_machines(range(3))
    cluster.force_generation(cluster.start_machines(range(3)), "archive")
    cluster.commit_entry(b"rollback")
    old_leader.execute_action(old_leader.log.confirm_leadership, lambda: None)
    cluster.scheduler.run_for(0.1)


SCHEDULES = {
    "no-spare-vote": roll_back_beside_a_stale_voter,
    "no-leader-confirmation": recover_from_a_deposed_leader,
    "appends-after-record": append_behind_the_record,
    "next-leader-ignores-record": elect_a_leader_after_the_record_has_committed,
    "enters-before-commit": propose_the_record_without_a_majority,
    "enters-as-active": roll_back_beside_a_stale_voter,
    "keeps-trust": recover_in_the_parent_after_a_rollback,
    "no-voter-ids": boot_old_machines_beside_a_stale_voter,
    "no-generation-check": resume_the_leader_of_the_parent,
    "no-seal": commit_between_the_plan_and_its_publication,
    "selects-any-log": seal_a_stale_and_a_current_log,
    "no-log-comparison": name_a_log_of_another_history_with_equal_terms,
    "no-archived-record": restore_the_archive_beside_a_running_quorum,
    "reports-before-archive": restore_the_archive_beside_a_running_quorum,
    "ignores-archive-conflict": restore_the_archive_beside_a_running_quorum,
    "no-read-fence": read_from_an_idle_quorum_after_a_restore,
}


def run_schedule(mutation_name, seed):
    cluster = ScriptedCluster(3, seed)
    cluster.scheduler.run_for(1)
    SCHEDULES[mutation_name](cluster)
    propose_on_every_leader(cluster)
    return cluster


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("mutation_name", GENERATION_MUTATIONS)
def test_schedule_loses_an_entry_only_without_its_rule(mutation_name, seed):
    cluster = run_schedule(mutation_name, seed)
    cluster.intercept = None
    cluster.start_all_replicas()
    committed_count = len(cluster.checker.committed)
    propose_on_every_leader(cluster)
    assert len(cluster.checker.committed) > committed_count
    mutation = GENERATION_MUTATIONS[mutation_name]
    with mutation.patch_method(), pytest.raises(ViolationError, match=LOSS_PATTERN):
        run_schedule(mutation_name, seed)
