from contextlib import suppress

import pytest

from fedauc.deployment.applicants import Applicant, ProvisioningError
from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import create_deployment, enroll_applicants
from fedauc.deployment.roster import load_roster
from fedauc.pki.allowlist import Allowlist, create_revocation
from fedauc.pki.authority import generate_key


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the log lacks a name's first key")
def test_old_signing_request_is_refused_with_a_roster_that_lacks_its_revoked_key(tmp_path):
    create_deployment(tmp_path, [ReplicaAddress("127.0.0.1", 1, 2, 3)])
    outdated_roster = (roster_path := tmp_path / "operator/roster.json").read_bytes()
    public_key = generate_key().public_key()
    enroll_applicants(tmp_path, [applicant := Applicant("member", "bank", public_key=public_key)])
    (tmp_path / "members/bank").rename(tmp_path / "sent")
    allowlist = Allowlist().apply_changes([create_revocation("member", "bank")])
    roster_path.write_bytes(outdated_roster)
    with suppress(ProvisioningError):
        enroll_applicants(tmp_path, [applicant], cluster_allowlist=allowlist)
    certificates = load_roster(roster_path.parent).list_certificates("member", "bank")
    assert all(allowlist.is_revoked(item.identity) for item in certificates)
