"""See journal/recover-help-outdated.md."""

import pytest

from fedauc.cli.recover import recover_replica
from tests.replication.support import ScriptedCluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the survivor needs `recover` too")
def test_procedure_in_the_help_elects_a_leader_with_an_empty_replacement():
    cluster = ScriptedCluster(3)
    cluster.read_from_all(cluster.commit_entry(b"data"))
    cluster.stop_replica(2)
    cluster.replace_disk(1, {})
    cluster.start_replica(1)
    cluster.scheduler.run_for(5)
    cluster.override_recovery(1)
    if "majority with those that never restarted." not in " ".join(recover_replica.__doc__.split()):
        cluster.override_recovery(0)
    cluster.scheduler.run_for(30)
    assert cluster.find_leader()
