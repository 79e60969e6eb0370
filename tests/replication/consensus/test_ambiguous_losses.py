"""Commits stop only where the reachable files also fit a history with another committed entry.

See journal/bugs/replication/undetectable-rollbacks.md. In each test, `expected_files` are those of
a history in which a new leader would lose nothing.
"""

import pytest

from fedauc.replication.contract import records
from tests.replication.support import ScriptedCluster


def copy_files(cluster, replica_ids):
    return [cluster.disks[replica_id].copy_durable_contents() for replica_id in replica_ids]


def assert_no_commit(cluster, replica_ids):
    entry_count = len(cluster.checker.committed)
    cluster.intercept = None
    for replica_id in replica_ids:
        cluster.start_replica(replica_id)
    cluster.scheduler.run_for(30)
    assert len(cluster.checker.committed) == entry_count


def create_idle_cluster(replica_count, seed):
    cluster = ScriptedCluster(replica_count, seed)
    cluster.commit_entry(b"first")
    cluster.scheduler.run_for(2)
    return cluster, cluster.list_leader_first()


@pytest.mark.parametrize("seed", range(3))
def test_two_lost_segments_leave_no_trace_of_a_committed_entry(seed):
    cluster, replica_ids = create_idle_cluster(3, seed)
    for number in range(10):
        index = cluster.commit_entry(b"data %d" % number)
    cluster.scheduler.run_for(2)
    first_index, _ = cluster.processes[replica_ids[0]].store.locate_record(index)
    lost_names = records.get_segment_name(first_index), records.get_index_name(first_index)
    expected_files = copy_files(cluster, replica_ids)
    cluster.stop_replica(replica_ids[2])
    cluster.commit_entry(b"last")
    cluster.stop_machines(replica_ids)
    for replica_id, files in zip(replica_ids[:2], expected_files, strict=False):
        for name in lost_names:
            del files[name]
            cluster.disks[replica_id].lose_file(name)
    assert copy_files(cluster, replica_ids) == expected_files
    cluster.disable_invariant_checks()  # No copy of the last entry remains.
    assert_no_commit(cluster, replica_ids)


@pytest.mark.parametrize("seed", range(3))
def test_one_rollback_makes_a_committed_entry_look_like_a_torn_one(seed):
    def stop_after_append(holder_count):
        cluster, replica_ids = create_idle_cluster(5, seed)
        leader_id, rolled_back_id = replica_ids[:2]
        backup = cluster.copy_directory(rolled_back_id)
        cluster.separate_machines([leader_id, rolled_back_id, replica_ids[4]][:holder_count])
        index = cluster.propose_entry(b"last")
        cluster.scheduler.run_for(0.05)
        assert (len(cluster.checker.committed) == index) == (holder_count == 3)
        cluster.stop_machines(replica_ids)
        cluster.restore_directory(rolled_back_id, backup)
        cluster.flip_bit_in(leader_id, b"last")
        slot_offset = (index - 1) * records.INDEX_SLOT_BYTES
        cluster.disks[leader_id].damage_file(records.get_index_name(1), (slot_offset, None))
        return cluster, replica_ids[:4]

    expected_files = copy_files(*stop_after_append(holder_count=1))
    cluster, live_ids = stop_after_append(holder_count=3)
    assert copy_files(cluster, live_ids) == expected_files
    assert_no_commit(cluster, live_ids)
    cluster.start_all_replicas()
    assert cluster.read_from_all(3) == {b"last"}


@pytest.mark.parametrize("seed", range(3))
def test_restarted_leader_may_have_lost_what_it_committed_with_the_absent_replica(seed):
    cluster, (leader_id, follower_id, absent_id) = create_idle_cluster(3, seed)
    expected_files = copy_files(cluster, [leader_id, follower_id])
    backup = cluster.copy_directory(leader_id)
    cluster.isolate_replica(follower_id)
    index = cluster.commit_entry(b"last")
    cluster.stop_machines([leader_id, absent_id])
    cluster.restore_directory(leader_id, backup)
    assert copy_files(cluster, [leader_id, follower_id]) == expected_files
    assert_no_commit(cluster, [leader_id])
    cluster.start_replica(absent_id)
    assert cluster.read_from_all(index) == {b"last"}
