"""See journal/restore-after-replacement.md."""

import pytest

from tests.replication.support import ScriptedCluster
from tests.replication.test_discarded_histories import restore_majority, stop_on_storage_error
from tests.replication.test_restore_with_old_machines import disable_invariant_checks

EXPECTED_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the backup lacks the replaced disks' IDs"
)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("pause_seconds", [0, pytest.param(8, marks=EXPECTED_FAILURE)])
def test_one_old_machine_stops_no_restored_majority(pause_seconds, seed):
    cluster = ScriptedCluster(3, seed)
    majority_ids, old_id = [0, 1], 2
    cluster.scheduler.run_for(2)
    backup = cluster.disks[0].copy_durable_contents()
    disable_invariant_checks(cluster)
    for replica_id in (0, 1):
        cluster.replace_disk(replica_id, {})
        cluster.start_replica(replica_id)
        cluster.scheduler.run_for(10)
    cluster.propose_entry(b"discarded")
    cluster.scheduler.run_for(2)
    cluster.stop_replica(old_id)
    restore_majority(cluster, majority_ids, backup, 0)
    cluster.scheduler.run_for(10)
    cluster.processes[0].pause()
    cluster.scheduler.run_for(pause_seconds)
    cluster.processes[0].resume()
    cluster.scheduler.run_for(10)
    cluster.start_replica(old_id)
    stop_on_storage_error(cluster, old_id)
    cluster.scheduler.run_for(5)
    cluster.replace_disk(old_id, {})
    cluster.start_replica(old_id)
    cluster.scheduler.run_for(20)
    assert cluster.find_leader() is not None
