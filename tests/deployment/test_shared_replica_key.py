import shutil
from contextlib import suppress

import pytest

from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import (
    Applicant,
    ProvisioningError,
    create_deployment,
    enroll_applicants,
)
from fedauc.pki.authority import generate_key
from fedauc.pki.certificates import read_certificate
from testing.credentials import enroll_copy


def test_renewal_does_not_certify_the_key_of_an_interrupted_enrollment(tmp_path):
    directory, output_directory = tmp_path / "consortium", tmp_path / "replacement"
    create_deployment(directory, [ReplicaAddress(f"127.0.0.{i}", 1, 2, 3) for i in (1, 2, 3)])
    (directory / "replicas/1/key.pem").unlink()  # Moved to the replica's machine.
    certificate_path = directory / "replicas/1/certificate.pem"
    expected_key = read_certificate(certificate_path).public_key()
    public_key = generate_key().public_key()
    enroll_applicants(directory, [Applicant("replica", "1", None, public_key, output_directory)])
    (output_directory / "replica.toml").unlink()  # The state after a kill.
    enroll_applicants(directory, [Applicant("replica", "2", None, public_key, output_directory)])
    with suppress(ProvisioningError):
        enroll_applicants(directory, [Applicant("replica", "1")])
    assert read_certificate(certificate_path).public_key() == expected_key


def test_renewal_refuses_a_key_until_the_other_replica_has_its_own(tmp_path):
    create_deployment(tmp_path, [ReplicaAddress(f"127.0.0.{i}", 1, 2, 3) for i in (1, 2, 3)])
    shutil.rmtree(tmp_path / "replicas")
    public_key = generate_key().public_key()
    for name in "12":
        enroll_applicants(tmp_path, [Applicant("replica", name, None, public_key, tmp_path / name)])
    with pytest.raises(ProvisioningError, match="later certified for replica 2"):
        enroll_applicants(tmp_path, [Applicant("replica", "1")])
    enroll_applicants(tmp_path, [Applicant("replica", "2")])
    enroll_copy(tmp_path, "replica", "2", tmp_path / "replacement")
    enroll_applicants(tmp_path, [Applicant("replica", "1")])
    assert read_certificate(tmp_path / "replicas/1/certificate.pem").public_key() == public_key
