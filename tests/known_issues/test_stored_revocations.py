from contextlib import ExitStack, suppress

import pytest
from msgspec.structs import replace

from fedauc.api import Cluster
from fedauc.cli.revoke import revoke_identity
from fedauc.deployment.config import load_operator_config, save_config
from fedauc.deployment.provisioning import Applicant, enroll_applicants
from fedauc.deployment.roster import mark_revoked
from fedauc.errors import FedaucError
from fedauc.pki.revocation_list import RevocationList
from tests.coordinator.live_cluster import TIMEOUT_SECONDS, reserve_port, run_cluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one status is not a majority")
def test_successful_job_list_stores_revocations_if_it_reaches_only_the_leader(tmp_path):
    with run_cluster(tmp_path) as cluster, ExitStack() as stack:
        enroll_applicants(cluster.directory, [Applicant("operator", "alice")])
        with Cluster(cluster.directory / "operators" / "alice", TIMEOUT_SECONDS) as client:
            client.revoke([1000])
            statuses = client.get_replica_statuses()
        config = load_operator_config(cluster.directory / "operator")
        config.replicas = [
            address if status.is_serving else replace(address, control_port=reserve_port(stack))
            for address, status in zip(config.replicas, statuses, strict=True)
        ]
        save_config(config)
        result = cluster.run_command("job", "list")
    is_reported = bool(result.returncode or result.stderr)
    assert is_reported or 1000 in RevocationList(config.directory).serials


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the client refuses the only replica")
def test_repeated_command_delivers_the_revocation_of_the_only_replica(tmp_path, monkeypatch):
    monkeypatch.setattr(Cluster.__init__, "__defaults__", (3.0,))  # timeout_seconds
    with run_cluster(tmp_path, replica_count=1) as cluster:
        # The roster's state after a `revoke` that did not reach the replica.
        mark_revoked(cluster.directory / "operator", "replica", "0")
        with suppress(FedaucError):
            revoke_identity(cluster.directory, "0", "replica")
        (status,) = cluster.client.get_replica_statuses()
    assert isinstance(status, str) or status.revoked_serials
