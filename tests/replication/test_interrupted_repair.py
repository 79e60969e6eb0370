import pytest

from fedauc.replication.consensus.messages import RepairRequest
from fedauc.replication.contract import records
from fedauc.replication.contract.filesystem import LocalFileSystem, MissingFileError
from tests.replication.support import DROP
from tests.replication.test_repair import create_cluster_with_history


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
