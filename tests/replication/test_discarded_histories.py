"""Replicas of a history that a restore or `fedauc recover` discarded return, with any term."""

from random import Random

import pytest
from msgspec.structs import replace

from fedauc.replication import records
from fedauc.replication.filesystem import StorageError
from fedauc.replication.history import History
from fedauc.replication.messages import AppendRequest, Entry
from fedauc.replication.quorum import count_majority
from fedauc.replication.records import MIN_OVERRIDE_TERM_STEP
from testing.deterministic.override_schedule import stop_and_override
from testing.deterministic.schedule import run_schedule
from tests.replication.support import DROP, ScriptedCluster
from tests.replication.test_store import append_entries, create_store, flush_store


def restore_majority(cluster, replica_ids, backup, clock_offset_seconds):
    for replica_id in replica_ids:
        cluster.replace_disk(replica_id, backup if replica_id == replica_ids[0] else {})
        stop_and_override(cluster, replica_id, clock_offset_seconds=clock_offset_seconds)
    for replica_id in replica_ids:
        cluster.start_replica(replica_id)


def force_election(cluster):
    cluster.wait_until(cluster.find_leader)
    leader = cluster.find_leader()
    leader.execute_action(leader.node._step_down)
    cluster.scheduler.run_for(2)


def stop_on_storage_error(cluster, replica_id):
    node = cluster.processes[replica_id].node
    receive_message = node.receive_message

    def receive_or_stop(*arguments):
        try:
            receive_message(*arguments)
        except StorageError:
            cluster.stop_replica(replica_id)

    node.receive_message = receive_or_stop


def check_returning_replicas(seed):
    cluster = ScriptedCluster(5 if seed % 2 else 3, seed)
    scheduler, random = cluster.scheduler, cluster.scheduler.random
    majority, election_terms, isolated_ids = count_majority(cluster.replica_count), {}, set()
    cluster.intercept = lambda *link: DROP if isolated_ids.intersection(link[:2]) else 0
    if scheduler.draw_boolean(0.5):
        cluster.override_recovery(0)
        scheduler.run_for(8)
    cluster.read_from_all(cluster.commit_entry(b"common"))
    scheduler.run_for(1)
    backups = [disk.copy_durable_contents() for disk in cluster.disks]
    common_entries = list(cluster.checker.committed)

    for replica_id in range(cluster.replica_count):
        cluster.replace_disk(replica_id, {})
    restore_majority(cluster, range(majority), backups[0], random.choice((0, 600, 86_400)))
    cluster.commit_entry(b"discarded")
    cluster.start_all_replicas()
    cluster.wait_for_convergence()
    old_ids = []
    while len(old_ids) < majority - 1:  # Each stops or pauses in another term.
        force_election(cluster)
        cluster.commit_entry(b"discarded")
        scheduler.run_for(1)
        replica_id = cluster.find_leader().replica_id
        if scheduler.draw_boolean(0.5):
            replica_id = random.choice([key for key in cluster.processes if key not in old_ids])
        old_ids.append(replica_id)
        isolated_ids.add(replica_id)
        scheduler.run_for(0.01)
        if scheduler.draw_boolean(0.5):
            cluster.processes[replica_id].pause()
        else:
            cluster.stop_replica(replica_id)
        scheduler.run_for(2)
    for replica_id in cluster.processes.keys() - old_ids:
        cluster.stop_replica(replica_id)
    scheduler.run_for(1)

    checker, discarded_terms = cluster.checker, set(cluster.checker.leader_logs)
    checker.committed, checker.leader_logs = common_entries, election_terms
    check_commit, check_election = checker.check_commit, checker.check_election

    def check_live_commit(node, index):
        if node.state.replica_id not in old_ids:
            check_commit(node, index)

    def check_live_election(node):
        assert node.state.replica_id not in old_ids
        assert node.store.metadata.term not in discarded_terms
        check_election(node)

    checker.check_commit, checker.check_election = check_live_commit, check_live_election
    new_ids = [key for key in range(cluster.replica_count) if key not in old_ids]
    restore_majority(cluster, new_ids, backups[new_ids[0]], random.choice((-86_400, 0, 600)))
    stale_reads = []
    for replica_id in new_ids:
        stop_on_storage_error(cluster, replica_id)
    for replica_id in old_ids:
        index = cluster.commit_entry(b"confirmed", find_live_leader(cluster, new_ids))
        scheduler.run_for(1)
        isolated_ids.remove(replica_id)
        cluster.start_replica(replica_id)
        stop_on_storage_error(cluster, replica_id)
        process = cluster.processes[replica_id]
        if process.node.leader:
            process.node.leader.add_read(lambda: stale_reads.append(True))
        process.resume()
        scheduler.run_for(10)
        assert cluster.processes.keys() - isolated_ids == set(new_ids)
        assert not stale_reads
        assert {cluster.processes[key].node.read_entry(index) for key in new_ids} == {b"confirmed"}
    cluster.commit_entry(b"last")


def find_live_leader(cluster, replica_ids):
    def list_leader_ids():
        return [key for key in replica_ids if cluster.processes[key].node.leader]

    cluster.wait_until(list_leader_ids)
    return list_leader_ids()[0]


@pytest.mark.parametrize("seed", range(40))
def test_discarded_history_shares_no_term_and_gets_no_quorum(seed):
    check_returning_replicas(seed)


def check_resumed_leader(
    seed, old_start_count, live_start_count, has_delayed_message=True, link_delay_seconds=0
):
    """The counts are the starts of the replaced replica in each history, except its last live one.

    The delayed message causes an election, so only without it does the old leader resume with the
    highest term. The replacement has a backup, so that replica 0 needs no `recover` and no restart.
    `link_delay_seconds` applies to the replacement's links once the partition has ended.
    """
    cluster = ScriptedCluster(3, seed)
    scheduler, checker = cluster.scheduler, cluster.checker
    cluster.override_recovery(1)
    scheduler.run_for(8)
    cluster.read_from_all(cluster.commit_entry(b"common"))
    scheduler.run_for(1)
    checker.check_election = checker.check_commit = lambda *_: None
    backups = [disk.copy_durable_contents() for disk in cluster.disks]
    cluster.isolate_replica(0)
    for _ in range(old_start_count):
        for replica_id in (1, 2):
            stop_and_override(cluster, replica_id, clock_offset_seconds=86_400)
        cluster.start_all_replicas()
        old_leader = cluster.processes[find_live_leader(cluster, (1, 2))]
        scheduler.run_for(3)
    old_leader.pause()
    # An entry in flight to replica 0, with the crash vector and confirmation of before the pause.
    old_node = old_leader.node
    previous_index = cluster.processes[0].store.last_index
    entries = [Entry(old_node.store.get_term(previous_index + 1), b"")]
    previous_term = old_node.store.get_term(previous_index)
    delayed_message = old_node.state.create_message(
        AppendRequest(previous_index, previous_term, entries, 0, 0, 0, 1, previous_index + 1)
    )
    replaced_id = 3 - old_leader.replica_id
    cluster.replace_disk(replaced_id, backups[replaced_id])
    scheduler.run_for(1)
    cluster.isolate_replica(old_leader.replica_id)
    for _ in range(live_start_count):
        cluster.start_replica(replaced_id)
        scheduler.run_for(6)
        cluster.stop_replica(replaced_id)
    cluster.override_recovery(replaced_id)
    live_ids = {0, replaced_id}
    find_live_leader(cluster, live_ids)
    scheduler.run_for(3)
    assert old_leader.store.metadata.term > cluster.get_status(0).term
    for replica_id in cluster.processes:
        stop_on_storage_error(cluster, replica_id)
    cluster.intercept = lambda *link: link_delay_seconds if replaced_id in link[:2] else 0
    if has_delayed_message:
        survivor = cluster.processes[0]
        survivor.execute_action(
            survivor.node.receive_message, old_leader.replica_id, delayed_message
        )
        assert 0 in cluster.processes
        for _ in range(200):  # The parts of a large message must not postpone the election.
            survivor.node.handle_partial_message(old_leader.replica_id)
            scheduler.run_for(0.05)
        assert any(cluster.processes[key].node.leader for key in live_ids)
        assert cluster.get_status(0).term > old_leader.store.metadata.term
    old_leader.resume()
    scheduler.run_for(15)
    assert cluster.processes.keys() == live_ids


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("start_counts", [(1, 3), (1, 1), (1, 0), (4, 1)])
@pytest.mark.parametrize("has_delayed_message", [False, True])
def test_resumed_leader_does_not_stop_a_replica_that_never_restarted(
    seed, start_counts, has_delayed_message
):
    check_resumed_leader(seed, *start_counts, has_delayed_message)


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("start_counts", [(1, 3), (1, 1), (1, 0), (4, 1)])
def test_resumed_leader_does_not_stop_a_replica_before_it_hears_the_replacement(seed, start_counts):
    check_resumed_leader(seed, *start_counts, has_delayed_message=False, link_delay_seconds=0.12)


@pytest.mark.parametrize("workload_name", ["log", "files"])
@pytest.mark.parametrize("seed", range(10))
def test_fault_schedule_with_the_terms_that_follow_an_override(monkeypatch, workload_name, seed):
    create_metadata = records.create_metadata

    def create_overridden_metadata(*arguments):
        return replace(create_metadata(*arguments), term=MIN_OVERRIDE_TERM_STEP)

    monkeypatch.setattr(records, "create_metadata", create_overridden_metadata)
    run_schedule(seed, workload_name)


def create_history(terms):
    _, store = create_store()
    for term in terms:
        append_entries(store, term, 1)
        flush_store(store)
    store.commit_index = len(terms)
    return History(store)


@pytest.mark.parametrize("seed", range(40))
def test_spans_contain_exactly_the_prefixes_of_a_log(seed):
    random = Random(seed)
    terms = [MIN_OVERRIDE_TERM_STEP + step for step in range(8)]
    log = [1, 2, *sorted(random.choices(terms[::2], k=random.randint(1, 20)))]
    spans = create_history(log).list_spans()
    for count in range(2, len(log) + 1):
        assert create_history(log[:count]).is_contained_in(spans)
        for term in (term for term in terms if term >= log[count - 1]):
            is_prefix = term in log[count:]
            assert create_history([*log[:count], term]).is_contained_in(spans) == is_prefix


def create_restore_with_running_stale_replica(replica_count, seed, earlier_step=None):
    """The last replica is stale. The empty ones of a majority run, and replica 0 does not yet."""
    cluster = ScriptedCluster(replica_count, seed)
    stale_id = replica_count - 1
    cluster.isolate_replica(stale_id)
    cluster.scheduler.run_for(3)
    index = cluster.commit_entry(b"in the backup")
    cluster.scheduler.run_for(1)
    cluster.stop_replica(0)
    for replica_id in range(1, stale_id):
        cluster.replace_disk(replica_id, {})
    cluster.scheduler.run_for(1)
    cluster.intercept = None
    cluster.checker.check_election = cluster.checker.check_commit = lambda *_: None
    for run_step in filter(None, (earlier_step, ScriptedCluster.override_recovery)):
        for replica_id in range(1, count_majority(replica_count)):
            run_step(cluster, replica_id)
        cluster.scheduler.run_for(12)
    return cluster, index


@pytest.mark.parametrize("replica_count", [3, 5])
@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    "earlier_step", [None, ScriptedCluster.start_replica, ScriptedCluster.override_recovery]
)
def test_restore_waits_for_the_backup_while_a_stale_replica_runs(replica_count, seed, earlier_step):
    cluster, index = create_restore_with_running_stale_replica(replica_count, seed, earlier_step)
    assert cluster.find_leader() is None
    assert "start the replica that has the backup" in cluster.get_status(1).detail
    cluster.override_recovery(0)
    cluster.scheduler.run_for(10)
    assert cluster.find_leader().node.read_entry(index) == b"in the backup"


@pytest.mark.parametrize("replica_count", [3, 5])
def test_recover_on_a_running_replica_selects_its_log(replica_count):
    cluster, _ = create_restore_with_running_stale_replica(replica_count, 0)
    status = cluster.get_status(replica_count - 1)
    assert status.role == "recovering" and "use `fedauc recover`" in status.detail
    cluster.override_recovery(replica_count - 1)
    cluster.scheduler.run_for(10)
    assert cluster.find_leader()


def create_cluster_with_paused_leader():
    """The paused leader lacks a committed entry. Both other replicas are stopped and empty."""
    cluster = ScriptedCluster(3)
    stale_id, *new_ids = cluster.list_leader_first()
    cluster.isolate_replica(stale_id)
    cluster.scheduler.run_for(0.01)
    cluster.processes[stale_id].pause()
    cluster.wait_until(lambda: len(cluster.checker.committed) > 1)
    for replica_id in new_ids:
        cluster.replace_disk(replica_id, {})
    cluster.checker.check_election = cluster.checker.check_commit = lambda *_: None
    cluster.intercept = None
    return cluster, stale_id, new_ids


def test_log_that_a_resumed_leader_copied_to_a_new_replica_is_not_elected():
    cluster, stale_id, (new_id, _) = create_cluster_with_paused_leader()
    cluster.start_replica(new_id)
    cluster.processes[stale_id].resume()
    cluster.scheduler.run_for(3)
    cluster.override_recovery(new_id)
    cluster.scheduler.run_for(12)
    assert cluster.find_leader() is None
