import pytest

from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import Applicant, create_deployment, enroll_applicants
from fedauc.pki.authority import generate_key
from fedauc.pki.certificates import read_certificate
from tests.coordinator.live_cluster import run_cluster
from tests.deployment.test_outdated_roster import enroll_replica


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the roster keeps the wrong ID")
def test_renewal_ignores_an_interrupted_enrollment_of_another_replicas_key(tmp_path):
    directory, output_directory = tmp_path / "consortium", tmp_path / "replacement"
    create_deployment(directory, [ReplicaAddress(f"127.0.0.{i}", 1, 2, 3) for i in (1, 2, 3)])
    (directory / "replicas/1/key.pem").unlink()  # Moved to the replica's machine.
    certificate_path = directory / "replicas/1/certificate.pem"
    expected_key = read_certificate(certificate_path).public_key()
    public_key = generate_key().public_key()
    enroll_applicants(directory, [Applicant("replica", "1", None, public_key, output_directory)])
    (output_directory / "replica.toml").unlink()  # The state after a kill.
    enroll_applicants(directory, [Applicant("replica", "2", None, public_key, output_directory)])
    enroll_applicants(directory, [Applicant("replica", "1")])
    assert read_certificate(certificate_path).public_key() == expected_key


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the replacement may be unused")
def test_old_machine_confirms_no_revocation_before_the_operator_reaches_its_replacement(tmp_path):
    with run_cluster(tmp_path, replica_count=1) as cluster:
        enroll_replica(cluster.directory, "0", tmp_path / "replacement")
        result = cluster.run_command("revoke", cluster.directory, "0", "--role=replica")
    assert result.returncode != 0
