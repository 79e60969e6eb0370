"""Neither an outdated roster nor a restored log admits a revoked or replaced key again."""

import shutil

import pytest
from msgspec.structs import replace

from fedauc.client.operator.key_changes import create_roster_request
from fedauc.deployment.applicants import Applicant, ProvisioningError
from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import create_deployment, enroll_applicants
from fedauc.deployment.roster import edit_roster, load_roster, mark_replaced, mark_revoked
from fedauc.pki.allowlist import Allowlist, create_key_change, create_revocation
from fedauc.pki.authority import generate_key


@pytest.fixture
def operator_directory(tmp_path):
    create_deployment(tmp_path, [ReplicaAddress("127.0.0.1", 1, 2, 3)])
    return tmp_path / "operator"


def create_applicant():
    return Applicant("member", "bank", public_key=generate_key().public_key())


def enroll_request(operator_directory, applicant, allowlist=None):
    """Return the certificate's identity. Its directory is sent away."""
    enroll_applicants(operator_directory.parent, [applicant], cluster_allowlist=allowlist)
    shutil.rmtree(operator_directory.parent / "members/bank")
    return load_roster(operator_directory).certificates[-1].identity


def publish_roster(operator_directory):
    return Allowlist().apply_changes(create_roster_request(operator_directory).revocations)


@pytest.mark.parametrize("has_learned_replacement", [False, True])
def test_replaced_key_stays_refused_after_a_restore_from_an_earlier_copy(
    tmp_path, operator_directory, has_learned_replacement
):
    for name in ("lost", "new"):
        applicant = Applicant("operator", "alice", output_directory=tmp_path / name)
        enroll_applicants(tmp_path, [applicant])
    certificates = load_roster(operator_directory).list_certificates("operator", "alice")
    lost_identity, new_identity = (certificate.identity for certificate in certificates)
    assert not publish_roster(operator_directory).describe_refusal(lost_identity)
    if has_learned_replacement:
        with edit_roster(operator_directory) as roster:
            roster.allowlist = Allowlist().apply_changes([create_key_change(new_identity)])
    else:
        mark_replaced(operator_directory)
    assert publish_roster(operator_directory).describe_refusal(lost_identity)
    assert not publish_roster(operator_directory).describe_refusal(new_identity)


def test_old_signing_request_is_refused_with_a_roster_that_lacks_its_revoked_key(
    operator_directory,
):
    outdated_roster = (roster_path := operator_directory / "roster.json").read_bytes()
    enroll_request(operator_directory, applicant := create_applicant())
    allowlist = Allowlist().apply_changes([create_revocation("member", "bank")])
    roster_path.write_bytes(outdated_roster)
    with pytest.raises(ProvisioningError, match="may be that of a revoked key"):
        enroll_request(operator_directory, applicant, allowlist)
    assert not load_roster(operator_directory).list_certificates("member", "bank")

    new_applicant = replace(create_applicant(), is_new_key=True)
    assert not allowlist.describe_refusal(
        enroll_request(operator_directory, new_applicant, allowlist)
    )
    with pytest.raises(ProvisioningError, match="may be that of a revoked key"):
        enroll_request(operator_directory, applicant, allowlist)


@pytest.mark.parametrize("known_key_count", [0, 1])
def test_log_remembers_each_key_that_the_authority_has_revoked(operator_directory, known_key_count):
    for _ in range(known_key_count):
        enroll_request(operator_directory, create_applicant())
    outdated_roster = (roster_path := operator_directory / "roster.json").read_bytes()
    applicant = replace(create_applicant(), is_new_key=True)
    enroll_request(operator_directory, applicant)
    mark_revoked(operator_directory, "member", "bank")
    allowlist = publish_roster(operator_directory)
    roster_path.write_bytes(outdated_roster)
    with pytest.raises(ProvisioningError, match="the signing request's key is revoked"):
        enroll_request(operator_directory, applicant, allowlist)


@pytest.mark.parametrize("known_key_count", [0, 1, 2])
@pytest.mark.parametrize("is_revoked_by_authority", [False, True])
def test_revoked_later_key_stays_refused_with_an_outdated_roster(
    operator_directory, known_key_count, is_revoked_by_authority
):
    for _ in range(known_key_count):
        enroll_request(operator_directory, create_applicant())
    outdated_roster = (roster_path := operator_directory / "roster.json").read_bytes()
    identity = enroll_request(operator_directory, applicant := create_applicant())
    roster_path.write_bytes(outdated_roster)
    allowlist = Allowlist().apply_changes([create_revocation("member", "bank")])
    if is_revoked_by_authority and known_key_count:
        mark_revoked(operator_directory, "member", "bank")
        allowlist = publish_roster(operator_directory)
    assert allowlist.describe_refusal(identity)
    with pytest.raises(ProvisioningError, match="may be that of a revoked key"):
        enroll_request(operator_directory, applicant, allowlist)


def test_declared_request_is_admitted_after_a_revocation_and_renews_without_the_declaration(
    operator_directory,
):
    enroll_request(operator_directory, create_applicant())
    mark_revoked(operator_directory, "member", "bank")
    applicant = create_applicant()
    for request in replace(applicant, is_new_key=True), applicant:
        identity = enroll_request(operator_directory, request)
        assert not publish_roster(operator_directory).describe_refusal(identity)
