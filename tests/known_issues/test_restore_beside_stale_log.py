"""See journal/restore-elected-stale-machine.md. The replica with the backup has not started yet."""

import pytest

from tests.replication.test_discarded_histories import create_cluster_with_paused_leader


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it equals the loss of two disks")
def test_stale_machine_with_the_id_of_the_backup_is_not_elected():
    cluster, stale_id, new_ids = create_cluster_with_paused_leader()
    cluster.processes[stale_id].resume()
    cluster.scheduler.run_for(3)
    for replica_id in new_ids:
        cluster.override_recovery(replica_id)
    cluster.scheduler.run_for(12)
    assert cluster.find_leader() is None
