import pytest

from tests.replication.support import ScriptedCluster
from tests.replication.test_discarded_histories import restore_majority
from tests.replication.test_installations import exchange_disks
from tests.replication.test_restore_with_old_machines import disable_invariant_checks


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no old machine hears of the restore")
def test_unrevoked_old_machines_that_reach_no_new_machine_commit_nothing():
    cluster = ScriptedCluster(3)
    cluster.scheduler.run_for(2)
    old_disks = exchange_disks(cluster, {replica_id: {} for replica_id in range(3)})
    restore_majority(cluster, [0, 1], old_disks[0], 0)
    cluster.commit_entry(b"confirmed")
    disable_invariant_checks(cluster)
    exchange_disks(cluster, old_disks)
    cluster.scheduler.run_for(10)
    assert cluster.find_leader() is None
