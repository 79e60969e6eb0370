import pytest

from tests.coordinator.live_cluster import run_cluster
from tests.deployment.test_outdated_roster import enroll_replica


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the replacement may be unused")
def test_old_machine_confirms_no_revocation_before_the_operator_reaches_its_replacement(tmp_path):
    with run_cluster(tmp_path, replica_count=1) as cluster:
        enroll_replica(cluster.directory, "0", tmp_path / "replacement")
        result = cluster.run_command("revoke", cluster.directory, "0", "--role=replica")
    assert result.returncode != 0
