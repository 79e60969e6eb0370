import pytest

from fedauc.replication.consensus.messages import RepairRequest, RepairResponse
from fedauc.replication.contract import records
from fedauc.replication.contract.filesystem import LocalFileSystem, MissingFileError
from fedauc.replication.contract.generation import GenerationError
from fedauc.replication.contract.interface import EntryUnavailableError
from tests.replication.support import (
    DROP,
    ScriptedCluster,
    create_cluster_with_torn_entry,
    read_available_entries,
)


def create_cluster_with_history():
    cluster = ScriptedCluster(3)
    for number in range(30):
        cluster.commit_entry(b"data %02d" % number)
    cluster.scheduler.run_for(1)
    return cluster


@pytest.mark.parametrize("content", [b"data 03", b"data 29"])
def test_bit_flip_is_repaired_without_discarding_later_entries(content):
    cluster = create_cluster_with_history()
    expected_contents = cluster.disks[1].copy_durable_contents()
    cluster.stop_replica(1)
    cluster.flip_bit_in(1, content)
    cluster.start_replica(1)
    process = cluster.processes[1]
    assert process.store.last_index == 31
    index = int(content[-2:]) + 2
    with pytest.raises(EntryUnavailableError):
        process.log.read_entry(index)
    cluster.scheduler.run_for(3)
    contents = cluster.disks[1].copy_durable_contents()
    name = next(name for name, stored in expected_contents.items() if content in stored)
    assert contents[name].startswith(expected_contents[name])


def test_different_damage_on_every_replica_is_repaired():
    cluster = create_cluster_with_history()
    for replica_id in range(3):
        cluster.stop_replica(replica_id)
        cluster.flip_bit_in(replica_id, b"data %02d" % replica_id)
        cluster.flip_bit_in(replica_id, b"data %02d" % ((replica_id + 1) % 3))
    cluster.start_all_replicas()
    cluster.commit_entry(b"later")
    cluster.scheduler.run_for(3)
    cluster.checker.check_final_disks(cluster.initial_generation)


def test_leader_gives_up_an_uncommitted_entry_that_has_no_other_copy():
    cluster = ScriptedCluster(3)
    leader_id = cluster.find_leader().replica_id
    cluster.intercept = lambda *_: DROP
    for data in (b"only copy", b"successor"):
        cluster.propose_entry(data)
        cluster.scheduler.run_for(0.05)
    for replica_id in range(3):
        cluster.stop_replica(replica_id)
    cluster.flip_bit_in(leader_id, b"only copy")
    cluster.intercept = None
    cluster.start_all_replicas()
    cluster.wait_until(lambda: len(cluster.checker.committed) > 1)
    cluster.wait_for_convergence()
    assert {entry.data for entry in cluster.checker.committed} == {b""}


def test_lost_segment_and_index_are_repaired_without_a_leader():
    cluster = create_cluster_with_history()
    for replica_id in range(3):
        cluster.stop_replica(replica_id)
    for name in (records.get_segment_name(9), records.get_index_name(9)):
        cluster.disks[0].lose_file(name)
    for replica_id in (0, 1):
        cluster.start_replica(replica_id)
    cluster.scheduler.run_for(3)
    assert cluster.find_leader() is None
    cluster.checker.check_final_disks(cluster.initial_generation)


@pytest.mark.parametrize("damaged_count", [2, 3])
def test_unreadable_last_entry_is_discarded_only_if_no_replica_has_it(damaged_count):
    cluster = ScriptedCluster(3)
    leader_id = cluster.find_leader().replica_id
    cluster.intercept = lambda sender_id, *_: 0 if sender_id == leader_id else DROP
    index = cluster.propose_entry(b"last entry")
    cluster.scheduler.run_for(0.05)
    for replica_id in range(3):
        cluster.stop_replica(replica_id)
    for replica_id in range(damaged_count):
        cluster.flip_bit_in(replica_id, b"last entry")
        slot_offset = (index - 1) * records.INDEX_SLOT_BYTES  # A torn append has no slot.
        cluster.disks[replica_id].damage_file(records.get_index_name(1), (slot_offset, None))
    cluster.intercept = None
    cluster.start_all_replicas()
    cluster.wait_until(lambda: len(cluster.checker.committed) >= index)
    assert cluster.read_from_all(index) == {b"last entry" if damaged_count == 2 else b""}


@pytest.mark.parametrize("is_truncated", [False, True])
@pytest.mark.parametrize("replica_count", [1, 3])
def test_entry_that_is_damaged_just_after_its_commit_is_not_discarded(replica_count, is_truncated):
    cluster = ScriptedCluster(replica_count)
    index = cluster.commit_entry(b"last entry")
    cluster.scheduler.run_for(0.05)
    for replica_id, disk in enumerate(cluster.disks):
        cluster.stop_replica(replica_id)
        if is_truncated:
            name = records.get_segment_name(1)
            disk.damage_file(name, (disk.get_size(name) - 1, None))
        else:
            cluster.flip_bit_in(replica_id, b"last entry")
    cluster.start_all_replicas()
    cluster.scheduler.run_for(5)
    assert any(
        f"damaged data of entry {index}" in cluster.get_status(replica_id).detail
        for replica_id in range(replica_count)
    )


@pytest.mark.parametrize("first_source", ["intact", "damaged", "stopped"])
def test_slow_link_carries_each_large_entry_once(first_source):
    cluster = ScriptedCluster(5)
    scheduler, transfer_seconds = cluster.scheduler, 5
    for number in range(4):
        cluster.commit_entry(b"large %d" % number + bytes(600_000))
    scheduler.run_for(1)
    for replica_id in [4] if first_source == "intact" else [0, 4]:
        cluster.stop_replica(replica_id)
        for number in range(4):
            cluster.flip_bit_in(replica_id, b"large %d" % number)
    arrival_times = []

    def report_partial_message(sender_id):
        cluster.processes[4].node.handle_partial_message(sender_id)

    def delay_copies(sender_id, receiver_id, message):
        if receiver_id != 4 or not isinstance(message.body, RepairResponse):
            return 0
        start_time = max([scheduler.now, *arrival_times])
        if not message.body.content.startswith(b"large"):
            return start_time - scheduler.now + 0.01  # A connection keeps the order.
        for seconds in range(transfer_seconds):
            scheduler.call_at(start_time + seconds, report_partial_message, sender_id)
        arrival_times.append(start_time + transfer_seconds)
        return arrival_times[-1] - scheduler.now

    cluster.intercept = delay_copies
    for replica_id in [0, 4] if first_source == "damaged" else [4]:
        cluster.start_replica(replica_id)
    scheduler.run_for(5 * transfer_seconds)
    assert len(arrival_times) == 4
    assert cluster.get_status(4).role == "follower"


def test_leader_with_a_torn_entry_names_the_replica_that_it_waits_for():
    cluster, down_id = create_cluster_with_torn_entry()
    detail = cluster.find_leader().node.get_status().detail
    assert f"Replicas [{down_id}] may hold it" in detail
    assert "fedauc recover" in detail
    cluster.start_replica(down_id)
    cluster.wait_for_convergence()


def test_four_of_five_replicas_continue_once_a_torn_entry_is_given_up():
    cluster, down_id = create_cluster_with_torn_entry()
    live_ids = [replica_id for replica_id in range(5) if replica_id != down_id]
    assert len(cluster.checker.committed) == 1
    with pytest.raises(GenerationError, match="--discard-through 3`"):
        cluster.recover_replicas(live_ids)
    for replica_id in live_ids:
        cluster.seal_and_start(replica_id, 3)
    cluster.force_generation(live_ids)
    assert cluster.read_from_all(cluster.commit_entry(b"next")) == {b"next"}


def test_two_replicas_without_their_newest_segment_wait_for_a_forced_generation():
    cluster = create_cluster_with_history()
    for replica_id in (0, 1):
        cluster.stop_replica(replica_id)
        for name in (records.get_segment_name(25), records.get_index_name(25)):
            cluster.disks[replica_id].lose_file(name)
    cluster.start_all_replicas()
    cluster.scheduler.run_for(10)
    assert "replicas with lost data: [0, 1]" in cluster.get_status(2).detail
    cluster.recover_replicas(range(3))
    assert cluster.read_from_all(31) == {b"data 29"}


def test_other_traffic_does_not_hide_a_lost_request():
    cluster = ScriptedCluster(3)
    cluster.commit_entry(b"large entry" + bytes(100_000))
    cluster.scheduler.run_for(1)
    cluster.stop_replica(2)
    cluster.flip_bit_in(2, b"large entry")
    cluster.isolate_replica(2)
    cluster.start_replica(2)
    for _ in range(10):
        cluster.scheduler.run_for(0.5)
        cluster.intercept = None
        cluster.processes[2].node.handle_partial_message(0)
    assert cluster.get_status(2).role == "follower"


@pytest.mark.parametrize("entry_bytes", [100, 100_000])
def test_single_replica_keeps_running_with_a_damaged_entry(entry_bytes):
    cluster = ScriptedCluster(1)
    index = cluster.commit_entry(b"damaged".ljust(entry_bytes))
    cluster.commit_entry(b"intact")
    cluster.flip_bit_in(0, b"damaged")
    cluster.stop_replica(0)
    cluster.start_replica(0)
    cluster.scheduler.run_for(1)
    log = cluster.processes[0].log
    assert index not in read_available_entries(log.store)
    cluster.scheduler.run_for(10)
    assert f"damaged data of entry {index}" in cluster.get_status(0).detail
    assert log.read_entry(cluster.commit_entry(b"next")) == b"next"


def block_repairs(cluster):
    cluster.intercept = lambda *items: DROP if isinstance(items[2].body, RepairRequest) else 0


@pytest.mark.parametrize("interruption", ["restart", "power loss", "second deletion"])
def test_replica_reports_no_recovery_until_a_deleted_segment_is_repaired(interruption):
    cluster = create_cluster_with_history()
    replica_id = cluster.checker.reserved_replica_id = cluster.list_leader_first()[1]
    block_repairs(cluster)
    cluster.disks[replica_id].lose_file(records.get_segment_name(9))
    cluster.scheduler.run_for(2)
    if interruption == "second deletion":
        cluster.disks[replica_id].lose_file(records.get_index_name(1))
    else:
        cluster.stop_replica(replica_id, loses_power=interruption == "power loss")
        cluster.start_replica(replica_id)
    cluster.scheduler.run_for(2)
    status = cluster.get_status(replica_id)
    assert status.role == "recovering"
    assert "waiting for a peer's copy" in status.detail
    cluster.intercept = None
    cluster.wait_until(lambda: cluster.get_status(replica_id).role == "follower")
    cluster.stop_replica(replica_id, loses_power=True)
    cluster.checker.check_final_disks(cluster.initial_generation)


def test_leader_with_a_lasting_repair_hands_over():
    cluster = create_cluster_with_history()
    leader = cluster.find_leader()
    block_repairs(cluster)
    cluster.flip_bit_in(leader.replica_id, b"data 03")
    leader.execute_action(leader.scrub_log)
    assert cluster.get_status(leader.replica_id).impairment
    cluster.scheduler.run_for(6)
    assert cluster.find_leader() not in (None, leader)


def test_write_does_not_create_a_deleted_file(tmp_path):
    with pytest.raises(MissingFileError):
        LocalFileSystem(tmp_path).write(records.get_segment_name(1), 4096, [b"data"])
    assert not list(tmp_path.iterdir())


# See journal/bugs/replication/deferred-repair-kept-batch-open.md. The clock is simulated.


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
