import pytest

from fedauc.replication.consensus.messages import VoteRequest, VoteResponse
from fedauc.replication.consensus.node import ConsensusNode
from fedauc.replication.consensus.quorum import Trust
from fedauc.replication.contract import records
from testing.deterministic.mutations import MUTATIONS
from testing.deterministic.scheduler import ViolationError
from tests.replication.stores import delete_last_slot
from tests.replication.support import DROP, ScriptedCluster


def run_rolled_back_disk_schedule():
    """Copy B's disk, stop C, commit on A and B, kill both, restore B, start B and C, later A."""
    cluster = ScriptedCluster(3)
    a, b, c = cluster.list_leader_first()
    disk_copy = cluster.disks[b].copy_durable_contents()
    cluster.stop_replica(c)
    index = cluster.commit_entry(b"confirmed")
    cluster.stop_replica(a, loses_power=True)
    cluster.replace_disk(b, disk_copy)
    cluster.start_replica(b)
    cluster.start_replica(c)
    cluster.scheduler.run_for(30)
    for replica_id in (b, c):
        status = cluster.get_status(replica_id)
        assert (status.role, status.commit_index) == ("recovering", 0)
        assert f"replicas unreachable: [{a}]" in status.detail
        assert "fedauc recover" in status.detail
    cluster.start_replica(a)
    assert cluster.read_from_all(index) == {b"confirmed"}


def test_rolled_back_disk_schedule_loses_nothing():
    run_rolled_back_disk_schedule()


def test_rolled_back_disk_schedule_loses_an_entry_without_the_recovery_rule():
    with MUTATIONS["no-recovery-rule"].patch_method(), pytest.raises(ViolationError, match="lacks"):
        run_rolled_back_disk_schedule()


def run_forgotten_vote_schedule(seed):
    """B votes for E, is wiped and recovers from A. D then votes for E. A commits on A, B and C."""
    cluster = ScriptedCluster(5, seed)
    a, b, c, d, e = cluster.list_leader_first()
    term = cluster.get_status(a).term
    held_requests, voter_ids = [], []

    def intercept_message(sender_id, receiver_id, message):
        body = message.body
        if isinstance(body, VoteResponse) and body.is_granted and not body.is_pre_vote:
            voter_ids.append(sender_id)
            return 0
        if isinstance(body, VoteRequest) and not body.is_pre_vote and receiver_id == d:
            held_requests.append(message)
            return DROP
        if isinstance(body, VoteRequest) and sender_id != e and not voter_ids:
            return DROP  # Only E campaigns.
        # E hears of B's new incarnation only through D's vote, and A never hears of E's term.
        isolated_ids = {e, d} if d in voter_ids else {e}
        if e in (sender_id, receiver_id) and {sender_id, receiver_id} & {a, c}:
            return DROP
        return DROP if voter_ids and {sender_id, receiver_id} & isolated_ids else 0

    cluster.intercept = intercept_message
    for replica_id in (a, c):
        cluster.processes[replica_id].pause()
    cluster.wait_until(lambda: voter_ids == [b])
    cluster.scheduler.run_for(0.01)
    cluster.processes[e].pause()
    cluster.replace_disk(b, {})
    cluster.start_replica(b)
    for replica_id in (a, c):
        cluster.processes[replica_id].resume()
    cluster.wait_until(lambda: cluster.get_status(b).role == "follower")
    assert (cluster.get_status(b).term, cluster.get_status(b).leader_id) == (term, a)

    cluster.processes[d].execute_action(
        cluster.processes[d].node.receive_message, e, held_requests[0]
    )
    cluster.processes[e].resume()
    cluster.scheduler.run_for(0.02)
    assert voter_ids == [b, d]
    index = cluster.commit_entry(b"confirmed", replica_id=a)
    assert cluster.get_status(e).role == "candidate"
    cluster.intercept = None
    cluster.stop_replica(a)
    cluster.scheduler.run_for(3)
    cluster.start_replica(a)
    assert cluster.read_from_all(index) == {b"confirmed"}


@pytest.mark.parametrize("seed", range(10))
def test_forgotten_vote_schedule_loses_nothing(seed):
    run_forgotten_vote_schedule(seed)


@pytest.mark.parametrize("seed", range(10))
def test_forgotten_vote_schedule_loses_an_entry_without_crash_vectors(seed):
    with MUTATIONS["no-crash-vectors"].patch_method(), pytest.raises(ViolationError, match="lacks"):
        run_forgotten_vote_schedule(seed)


def run_damaged_tail_schedule(seed):
    """A and B commit an entry. Each then loses its unsynced slot, and one copy of its header."""
    cluster = ScriptedCluster(3, seed)
    a, b, c = cluster.list_leader_first()
    cluster.stop_replica(c)
    index = cluster.commit_entry(b"confirmed")
    for replica_id in (a, b):
        first_index, record = cluster.processes[replica_id].store.locate_record(index)
        cluster.stop_replica(replica_id)
        delete_last_slot(cluster.disks[replica_id])
        cluster.disks[replica_id].flip_bit(records.get_segment_name(first_index), record.offset, 0)
    cluster.start_all_replicas()
    assert cluster.read_from_all(index) == {b"confirmed"}


@pytest.mark.parametrize("seed", range(10))
def test_damaged_tail_schedule_loses_nothing(seed):
    run_damaged_tail_schedule(seed)


@pytest.mark.parametrize("seed", range(10))
def test_damaged_tail_schedule_loses_an_entry_if_damage_ends_the_log(seed):
    mutation = MUTATIONS["truncate-at-damage"]
    with mutation.patch_method(), pytest.raises(ViolationError, match="lacks committed entry"):
        run_damaged_tail_schedule(seed)


def test_acknowledgement_of_a_wiped_replica_does_not_count():
    cluster = ScriptedCluster(5)
    a, b, c, *_ = cluster.list_leader_first()
    cluster.intercept = lambda sender_id, receiver_id, _: 0 if receiver_id in (a, b) else DROP
    index = cluster.propose_entry(b"data")
    cluster.wait_until(lambda: cluster.processes[a].node.leader.progress[b].match_index == index)
    cluster.replace_disk(b, {})
    cluster.start_replica(b)
    incarnations = cluster.processes[a].store.metadata.incarnations
    cluster.wait_until(lambda: cluster.processes[a].store.metadata.incarnations != incarnations)
    cluster.intercept = lambda sender_id, receiver_id, _: 0 if receiver_id in (a, c) else DROP
    cluster.wait_until(lambda: cluster.processes[a].node.leader.progress[c].match_index == index)
    assert cluster.get_status(a).commit_index == index - 1


@pytest.mark.parametrize(("replica_count", "required_count"), [(3, 3), (5, 4)])
def test_restart_of_all_needs_a_majority_plus_one(replica_count, required_count):
    cluster = ScriptedCluster(replica_count)
    index = cluster.commit_entry(b"data")
    for replica_id in range(replica_count):
        cluster.stop_replica(replica_id, loses_power=True)
    cluster.replace_disk(0, {})
    for replica_id in range(required_count - 1):
        cluster.start_replica(replica_id)
    cluster.scheduler.run_for(10)
    assert cluster.find_leader() is None
    cluster.start_replica(required_count - 1)
    assert cluster.commit_entry(b"later") > index


def test_two_empty_disks_of_three_wait_for_a_forced_generation():
    cluster = ScriptedCluster(3)
    index = cluster.commit_entry(b"data")
    cluster.wait_for_convergence()
    for replica_id in (1, 2):
        cluster.replace_disk(replica_id, {})
        cluster.start_replica(replica_id)
    cluster.scheduler.run_for(10)
    assert cluster.find_leader() is None
    assert "replicas with lost data: [1, 2]" in cluster.get_status(0).detail
    cluster.recover_replicas(range(3))
    assert cluster.read_from_all(index) == {b"data"}


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("is_leader", [False, True])
def test_replica_that_resumes_from_a_memory_snapshot_recovers_as_a_lost_disk(is_leader, seed):
    cluster = ScriptedCluster(5 if seed % 2 else 3, seed)
    resumed_id = cluster.list_leader_first()[0 if is_leader else 1]
    cluster.scheduler.run_for(2)
    with cluster.revert_to_memory_snapshot(resumed_id):
        index = cluster.commit_entry(b"confirmed")
    if is_leader and seed >= 3:
        ConsensusNode.propose_entry(cluster.processes[resumed_id].node, b"same index and term")
    cluster.wait_until(lambda: cluster.processes[resumed_id].node.state.trust is Trust.LOST)
    assert cluster.get_status(resumed_id).role == "recovering"
    assert cluster.read_from_all(index) == {b"confirmed"}


def test_incarnations_increase_across_lost_disks():
    cluster = ScriptedCluster(3)
    disk_copy = cluster.disks[1].copy_durable_contents()
    incarnations = []
    for contents in ({}, disk_copy, {}, disk_copy, disk_copy):
        cluster.replace_disk(1, contents)
        cluster.start_replica(1)
        cluster.wait_for_convergence()
        incarnations.append(cluster.processes[1].store.metadata.incarnations[1])
    assert incarnations == sorted(set(incarnations))


def test_vote_is_sent_only_after_its_crash_vector_is_durable():
    cluster = ScriptedCluster(5)
    cluster.conditions.max_sync_seconds = 0.1
    results = []

    def check_vote(sender_id, receiver_id, message):
        if isinstance(message.body, VoteResponse):
            stored = records.read_metadata(cluster.disks[sender_id].create_durable_view())
            is_durable = all(
                stored.incarnations[key] >= item for key, item in message.incarnations.items()
            )
            results.append((message.body.is_pre_vote, is_durable))
        return 0

    cluster.intercept = check_vote
    for replica_id in range(5):
        cluster.stop_replica(replica_id)
    cluster.start_all_replicas()
    cluster.commit_entry(b"data")
    assert set(results) == {(True, True), (False, True)}
