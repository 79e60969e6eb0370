import itertools
from random import Random

import pytest

from fedauc.replication.contract.filesystem import StorageError
from fedauc.replication.storage.voter_file import FILE_NAME
from testing.deterministic.cluster import Backup
from testing.deterministic.old_formats import downgrade_directory
from tests.replication.support import ScriptedCluster


@pytest.mark.parametrize("is_override_pending", [False, True])
def test_migration_survives_a_power_loss_at_every_step(is_override_pending):
    cluster = ScriptedCluster(3)
    cluster.read_from_all(index := cluster.commit_entry(b"data"))
    downgrade_directory(cluster, 0, is_override_pending)
    backup, failure_count = cluster.copy_directory(0), 0
    for disks, step_count in itertools.product((cluster.disks, cluster.directories), range(30)):
        cluster.restore_directory(0, backup)
        disks[0].steps_until_failure = step_count
        try:
            cluster.open_directory(0)
        except OSError:
            failure_count += 1
        disks[0].steps_until_failure = None
        cluster.stop_replica(0, loses_power=True)
        state, store = cluster.open_directory(0)
        assert state.role == ("sealed" if is_override_pending else "voter")
        assert (state.generation.replica_ids, store.durable_index) == ([0, 1, 2], index)
        assert not store.metadata.has_lost_data
    assert 20 < failure_count < 35
    cluster.start_replica(0)
    cluster.change_generation(range(3))
    assert cluster.read_from_all(index) == {b"data"}


@pytest.mark.parametrize("has_log", [False, True])
def test_directory_without_the_file_has_no_vote(has_log):
    cluster = ScriptedCluster(3)
    log_files = cluster.copy_directory(0).log_files if has_log else {}
    cluster.restore_directory(0, Backup(log_files, {}))
    cluster.start_replica(0)
    cluster.scheduler.run_for(3)
    status = cluster.get_status(0)
    assert status.role == "sealed" and "fedauc reconfigure" in status.detail


def test_no_bit_flip_changes_the_state():
    cluster, random = ScriptedCluster(1, archive_url=""), Random(0)
    cluster.stop_replica(0)
    expected, directory, error_count = cluster.open_directory(0)[0], cluster.directories[0], 0
    for offset in range(size := directory.get_size(FILE_NAME)):
        directory.flip_bit(FILE_NAME, offset, bit_index := random.randrange(8))
        try:
            assert cluster.open_directory(0)[0] == expected
        except StorageError:
            error_count += 1
        directory.flip_bit(FILE_NAME, offset, bit_index)
    assert error_count > size - 3
