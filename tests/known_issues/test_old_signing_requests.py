"""A signing request has no proof of its age. See journal/decisions/key-allowlist.md."""

import shutil

import pytest

from fedauc.deployment.applicants import Applicant, ProvisioningError
from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import create_deployment, enroll_applicants
from fedauc.deployment.roster import load_roster
from fedauc.pki.allowlist import Allowlist, create_revocation
from fedauc.pki.authority import generate_key


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the request is taken for a new one")
def test_revoked_second_key_stays_refused_with_an_outdated_roster(tmp_path):
    def enroll_request(applicant, allowlist=None):
        enroll_applicants(tmp_path, [applicant], cluster_allowlist=allowlist)
        shutil.rmtree(tmp_path / "members/bank")
        return load_roster(tmp_path / "operator").certificates[-1].identity

    create_deployment(tmp_path, [ReplicaAddress("127.0.0.1", 1, 2, 3)])
    first, second = (
        Applicant("member", "bank", public_key=generate_key().public_key()) for _ in range(2)
    )
    enroll_request(first)
    outdated_roster = (roster_path := tmp_path / "operator/roster.json").read_bytes()
    revoked_identity = enroll_request(second)
    allowlist = Allowlist().apply_changes([create_revocation("member", "bank")])
    if not allowlist.describe_refusal(revoked_identity):
        pytest.fail("the revocation does not cover the second key")
    roster_path.write_bytes(outdated_roster)
    try:
        identity = enroll_request(second, allowlist)
    except ProvisioningError:
        return  # A refusal is also correct.
    assert allowlist.describe_refusal(identity)
