"""Schedules in which replicas lose the headers of entries."""

from fedauc.replication.consensus.election import Election
from fedauc.replication.contract import records
from tests.replication.support import ScriptedCluster, read_available_entries


def check_repair_from_former_leader(entry_count=1):
    cluster = ScriptedCluster(3)
    leader_id, *other_ids = cluster.list_leader_first()
    for _ in range(entry_count):
        index = cluster.commit_entry(b"last of its term")
    cluster.stop_replica(leader_id)
    cluster.scheduler.run_for(3)
    for replica_id in other_ids:
        cluster.stop_and_erase_header(replica_id, index)
    cluster.start_all_replicas()
    cluster.scheduler.run_for(10)
    assert cluster.has_converged()
    assert cluster.read_from_all(index) == {b"last of its term"}


def stop_and_erase_headers(cluster, replica_id, indexes):
    located = [cluster.processes[replica_id].store.locate_record(index) for index in indexes]
    cluster.stop_replica(replica_id)
    disk = cluster.disks[replica_id]
    prefix, slot = bytes(records.RECORD_PREFIX_BYTES), bytes(records.INDEX_SLOT_BYTES)
    for first_index, record in located:
        slot_offset = records.get_slot_offset(first_index, record)
        disk.damage_file(records.get_segment_name(first_index), (record.offset, prefix))
        disk.damage_file(records.get_index_name(first_index), (slot_offset, slot))


def check_header_repair(cluster, indexes_by_replica):
    expected = read_available_entries(cluster.processes[0].store)
    for replica_id, indexes in enumerate(indexes_by_replica):
        stop_and_erase_headers(cluster, replica_id, indexes)
    cluster.start_all_replicas()
    cluster.scheduler.run_for(30)
    for process in cluster.processes.values():
        assert process.store.is_complete
        assert read_available_entries(process.store).items() >= expected.items()


def skip_terms(monkeypatch):
    """Every other term has no leader, as after a split vote."""

    request_votes = Election._request_votes

    def skip_term(election):
        election._state.metadata.term += 1
        request_votes(election)

    monkeypatch.setattr(Election, "_request_votes", skip_term)


def create_cluster_with_two_terms(seed=0, entry_count=1):
    """Return the cluster and the second term's first index, which is `entry_count + 2`."""
    cluster = ScriptedCluster(3, seed)
    for _ in range(entry_count):
        cluster.commit_entry(b"first term")
    cluster.force_election()
    index = cluster.find_leader().node.leader.first_index
    for _ in range(2):
        cluster.commit_entry(b"second term")
    cluster.scheduler.run_for(2)
    return cluster, index


def check_adjacent_header_repair(seed, entry_count):
    cluster, index = create_cluster_with_two_terms(seed, entry_count)
    check_header_repair(cluster, [[index], [index - 1], [index - 1, index]])
