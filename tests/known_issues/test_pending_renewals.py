"""A `next-key.pem` of 0.5.0 names no requester, so it can be from before a revocation."""

from datetime import timedelta

import pytest

from fedauc.deployment.applicants import Applicant
from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import create_deployment, enroll_applicants
from fedauc.deployment.renewals import sign_renewals
from fedauc.files import write_private_file
from fedauc.member.renewal import install_certificate, prepare_renewal
from fedauc.pki.authority import encode_key, generate_key
from fedauc.pki.certificates import Credentials
from fedauc.pki.renewal import create_renewal_request


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the file's age is unknown")
def test_upgraded_member_with_its_second_key_installs_an_undelivered_renewal(tmp_path):
    deployment, directory = tmp_path / "consortium", tmp_path / "bank"
    create_deployment(deployment, [ReplicaAddress("127.0.0.1", 1, 2, 3)])
    for output_directory in None, directory:
        applicant = Applicant("member", "bank", output_directory=output_directory)
        enroll_applicants(deployment, [applicant], timedelta(days=20))
    credentials, key = Credentials(directory), generate_key()
    write_private_file(directory / "next-key.pem", encode_key(key))
    request = create_renewal_request(credentials.get_pem_files(), key)
    certificate = sign_renewals(deployment / "operator", {"bank": request})["bank"]
    prepare_renewal(credentials)
    assert install_certificate(credentials, certificate)
