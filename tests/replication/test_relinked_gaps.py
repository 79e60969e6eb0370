"""After `fedauc recover`, one lost header at a change of term makes all earlier entries gaps."""

import pytest

from fedauc.replication.contract import records
from tests.replication.support import ScriptedCluster, read_available_entries


def stop_and_erase_headers(cluster, replica_id, indexes):
    located = [cluster.processes[replica_id].store.locate_record(index) for index in indexes]
    cluster.stop_replica(replica_id)
    disk = cluster.disks[replica_id]
    prefix, slot = bytes(records.RECORD_PREFIX_BYTES), bytes(records.INDEX_SLOT_BYTES)
    for first_index, record in located:
        slot_offset = records.get_slot_offset(first_index, record)
        disk.damage_file(records.get_segment_name(first_index), (record.offset, prefix))
        disk.damage_file(records.get_index_name(first_index), (slot_offset, slot))


def create_recovered_cluster(term_count, seed=0):
    """Return the cluster and the first index of each of `term_count` terms."""
    cluster, first_indexes = ScriptedCluster(3, seed), []
    cluster.recover_replicas(range(3))
    cluster.scheduler.run_for(8)
    for _ in range(term_count):
        cluster.force_election()
        first_indexes.append(cluster.find_leader().node.leader.first_index)
        cluster.commit_entry(b"data")
    cluster.scheduler.run_for(2)
    return cluster, first_indexes


def check_header_repair(cluster, indexes_by_replica):
    expected = read_available_entries(cluster.processes[0].store)
    for replica_id, indexes in enumerate(indexes_by_replica):
        stop_and_erase_headers(cluster, replica_id, indexes)
    cluster.start_all_replicas()
    cluster.scheduler.run_for(30)
    for process in cluster.processes.values():
        assert process.store.is_complete
        assert read_available_entries(process.store).items() >= expected.items()


def test_lost_headers_at_term_changes_are_repaired():
    cluster, (first, second, third) = create_recovered_cluster(3)
    check_header_repair(cluster, [[second], [second], [first, third]])


@pytest.mark.parametrize("seed", range(40))
def test_nonadjacent_lost_headers_with_one_intact_copy_are_repaired(seed):
    cluster, first_indexes = create_recovered_cluster(6, seed)
    indexes_by_replica = [[], [], []]
    for index in first_indexes:
        for replica_id in cluster.scheduler.random.sample(range(3), 2):
            indexes_by_replica[replica_id].append(index)
    check_header_repair(cluster, indexes_by_replica)
