"""A member's renewal, from its request to the installed certificate, without a network."""

import itertools
import os
import random
import shutil
from datetime import timedelta

import pytest
from msgspec.structs import replace

from fedauc.deployment.applicants import Applicant
from fedauc.deployment.authority_directory import load_authority
from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import create_deployment, enroll_applicants
from fedauc.deployment.renewals import sign_renewals
from fedauc.deployment.roster import edit_roster, load_roster, mark_replaced, mark_revoked
from fedauc.files import write_private_file
from fedauc.member.renewal import install_certificate, prepare_renewal
from fedauc.pki.allowlist import Allowlist, create_key_change, create_revocation
from fedauc.pki.authority import (
    CertificateError,
    decode_key,
    encode_certificate,
    encode_key,
    encode_public_key,
    generate_key,
)
from fedauc.pki.certificates import Credentials
from fedauc.pki.renewal import create_renewal_request, issue_renewal, verify_renewal_request
from testing.credentials import copy_credentials, list_cutoff_serials, shift_wall_clock

DAY_SECONDS = 86_400


class CrashError(BaseException):
    pass


@pytest.fixture
def operator(tmp_path):
    create_deployment(tmp_path, [ReplicaAddress("127.0.0.1", 1, 2, 3)])
    return tmp_path / "operator"


def enroll_bank(operator, day_count=20, name="bank", output_directory=None):
    applicant = Applicant("member", name, (5, 7), output_directory=output_directory)
    enroll_applicants(operator.parent, [applicant], timedelta(days=day_count))
    return Credentials(output_directory or operator.parent / "members" / name)


def renew_member(operator, credentials, request=None):
    """Return whether the authority has signed the request."""
    certificates = sign_renewals(operator, {"bank": request or prepare_renewal(credentials)})
    return bool(certificates) and install_certificate(credentials, certificates["bank"])


@pytest.mark.parametrize(("day_count", "renewed_day_count"), [(365, 365), (730, 730), (61, 90)])
def test_renewal_is_due_60_days_ahead_and_keeps_the_lifetime(
    operator, day_count, renewed_day_count
):
    credentials = enroll_bank(operator, day_count)
    old = credentials.identity
    with shift_wall_clock((day_count - 60.1) * DAY_SECONDS):
        assert prepare_renewal(credentials) is None
    with shift_wall_clock((day_count - 59.9) * DAY_SECONDS):
        assert renew_member(operator, credentials)
        assert prepare_renewal(credentials) is None
    new = Credentials(credentials.directory).identity
    assert (new.expires_at - old.expires_at) / DAY_SECONDS == pytest.approx(
        renewed_day_count - 59.9, abs=0.05
    )
    assert Allowlist().apply_changes([create_key_change(new)]).describe_refusal(old)


def test_renewal_does_not_change_the_enrollment(operator):
    applicant = Applicant("member", "bank", (5, 7), model_name="mules")
    enroll_applicants(operator.parent, [applicant], timedelta(days=20))
    credentials = Credentials(operator.parent / "members" / "bank")
    enrollments = load_roster(operator).members
    assert renew_member(operator, credentials)
    assert load_roster(operator).members == enrollments
    assert credentials.identity.lacks_default_model


def test_renewal_completes_after_a_crash_before_any_file_operation(operator, monkeypatch):
    def crash_or_call(function):
        def call_function(*arguments):
            if next(operation_indexes) == crash_index:
                raise CrashError
            return function(*arguments)

        return call_function

    for crash_index in itertools.count():
        directory, operation_indexes = operator.parent / f"bank{crash_index}", itertools.count()
        old = enroll_bank(operator, output_directory=directory).identity
        with monkeypatch.context() as patch:
            for name in "replace", "fsync":
                patch.setattr(os, name, crash_or_call(getattr(os, name)))
            try:
                assert renew_member(operator, Credentials(directory))
                break
            except CrashError:
                pass
        credentials = Credentials(directory)
        if request := prepare_renewal(credentials):
            assert credentials.identity == old
            assert renew_member(operator, credentials, request)
        assert sorted(path.name for path in directory.glob("*key*")) == ["key.pem"]
        new = Credentials(directory).identity
        assert old.key_token in new.replaced_tokens
        assert load_roster(operator).certificates[-1].identity == new
    assert crash_index == 13


@pytest.mark.parametrize("seed", range(8))
def test_no_renewal_readmits_a_revoked_key_whatever_the_authority_knows(operator, seed):
    """The authority signs without any check here, as if it had lost every revocation."""
    generator, authority, allowlist = random.Random(seed), load_authority(operator), Allowlist()
    holders, revoked_holders = [enroll_bank(operator)], []
    for step in range(12):
        action = generator.choice(["renew", "renew", "connect", "revoke", "enroll"])
        holder = generator.choice(holders)
        if action == "renew":
            child, key = copy_credentials(holder.directory, operator.parent), generate_key()
            request = create_renewal_request(holder.get_pem_files(), key)
            certificate = issue_renewal(verify_renewal_request(request, authority), authority)
            write_credentials(child.directory, key, certificate)
            holders.append(child)
            revoked_holders += [child] * (holder in revoked_holders)
        elif action == "connect" and allowlist.is_new_key(holder.identity):
            allowlist = allowlist.apply_changes([create_key_change(holder.identity)])
        elif action == "revoke":
            allowlist = allowlist.apply_changes([create_revocation("member", "bank")])
            revoked_holders = list(holders)
        elif action == "enroll":
            with edit_roster(operator) as roster:
                roster.allowlist = allowlist
            holders.append(enroll_bank(operator, output_directory=operator.parent / str(step)))
            assert not allowlist.describe_refusal(holders[-1].identity)
        assert all(allowlist.describe_refusal(item.identity) for item in revoked_holders)


def test_next_key_from_before_a_revocation_is_neither_requested_nor_installed(operator):
    credentials = enroll_bank(operator)
    stolen_request = prepare_renewal(credentials)
    undelivered = sign_renewals(operator, {"bank": stolen_request})["bank"]
    mark_revoked(operator, "member", "bank")
    enroll_bank(operator)
    assert not install_certificate(credentials, undelivered)
    assert prepare_renewal(credentials).public_key != stolen_request.public_key
    assert renew_member(operator, credentials)


def test_next_key_that_names_no_requester_is_replaced_after_a_revocation(operator):
    key = generate_key()
    (enroll_bank(operator).directory / "next-key.pem").write_bytes(encode_key(key))
    mark_revoked(operator, "member", "bank")
    assert prepare_renewal(enroll_bank(operator)).public_key != encode_public_key(key.public_key())


@pytest.mark.parametrize("is_manual", [False, True])
def test_upgraded_member_keeps_the_key_of_an_undelivered_renewal(operator, is_manual):
    directory = enroll_bank(operator).directory.rename(operator.parent / "bank")
    key = generate_key()
    write_private_file(directory / "next-key.pem", encode_key(key))  # As 0.5.0 writes it.
    request = create_renewal_request(Credentials(directory).get_pem_files(), key)
    certificate = sign_renewals(operator, {"bank": request})["bank"]
    prepare_renewal(Credentials(directory))
    if is_manual:
        enroll_applicants(operator.parent, [Applicant("member", "bank")])
        shutil.copy(operator.parent / "members/bank/certificate.pem", directory)
    else:
        install_certificate(Credentials(directory), certificate)
    keys = [decode_key(path.read_bytes()) for path in directory.glob("*key.pem")]
    assert encode_key(key) in map(encode_key, keys)
    assert Credentials(directory).get_pem_files().key == encode_key(key)


@pytest.mark.parametrize("seed", range(30))
def test_member_always_starts_with_an_admitted_key_from_after_the_revocations(operator, seed):
    """Automatic and manual certificates arrive late, and in any order with the other kind."""
    generator, directory = random.Random(seed), operator.parent / "bank"
    enroll_bank(operator).directory.rename(directory)
    issued, allowlist = operator.parent / "members" / "bank", Allowlist()
    request, automatic, manual, stolen_keys = None, [], None, set()
    actions = ["request", "sign", "deliver"] * 2 + ["renew", "install", "connect", "revoke"]
    for step in range(40):
        action = generator.choice(actions)
        with shift_wall_clock(step * DAY_SECONDS):
            if action == "request":
                request = prepare_renewal(Credentials(directory)) or request
            elif action == "sign" and request:
                automatic += sign_renewals(operator, {"bank": request}).values()
            elif action == "deliver" and automatic:
                install_certificate(Credentials(directory), generator.choice(automatic))
            elif action == "renew":
                enroll_applicants(operator.parent, [Applicant("member", "bank")], timedelta(50))
                manual = (issued / "certificate.pem").read_bytes()
            elif action == "install" and manual:
                (directory / "certificate.pem").write_bytes(manual)
            elif action == "connect":
                change = create_key_change(Credentials(directory).identity)
                allowlist = allowlist.apply_changes([change] if change.replaced_tokens else [])
            elif action == "revoke":
                keys = (decode_key(path.read_bytes()) for path in directory.glob("*key.pem"))
                stolen_keys.update(map(encode_key, keys))
                mark_revoked(operator, "member", "bank")
                allowlist = allowlist.apply_changes(load_roster(operator).allowlist.list_changes())
                shutil.copytree(enroll_bank(operator, 50).directory, directory, dirs_exist_ok=True)
                shutil.rmtree(issued)
                manual = None
            error = ""
            try:
                credentials = Credentials(directory)
                error = allowlist.describe_refusal(credentials.identity)
            except CertificateError as load_error:
                error = str(load_error)
            assert not error
            assert credentials.get_pem_files().key not in stolen_keys


def write_credentials(directory, key, certificate):
    (directory / "key.pem").write_bytes(encode_key(key))
    (directory / "certificate.pem").write_bytes(encode_certificate(certificate))


def test_revocations_of_earlier_releases_cover_the_renewed_key(operator):
    credentials = enroll_bank(operator)
    first_serial = credentials.identity.serial
    assert renew_member(operator, credentials)
    for serials in [first_serial], list_cutoff_serials("member", "bank", 1):
        assert Allowlist().add_serials(serials).is_revoked(credentials.identity)


def test_authority_signs_no_forged_expired_revoked_or_superseded_request(operator, caplog):
    def get_refusal(request):
        caplog.clear()
        assert sign_renewals(operator, {"bank": request}) == {}
        return caplog.text

    bank, other = enroll_bank(operator), enroll_bank(operator, name="other")
    request, other_request = prepare_renewal(bank), prepare_renewal(other)
    for field in request.__struct_fields__:
        forged = replace(request, **{field: getattr(other_request, field)})
        assert "signature is invalid" in get_refusal(forged)
    for directory in operator, operator.parent / "replicas" / "0":
        files = Credentials(directory).get_pem_files()
        assert "no valid member" in get_refusal(create_renewal_request(files, generate_key()))
    key = decode_key(other.get_pem_files().key)
    assert "not new" in get_refusal(create_renewal_request(bank.get_pem_files(), key))
    expired = enroll_bank(operator, -0.01, name="expired")
    assert "no valid member" in get_refusal(prepare_renewal(expired))
    enroll_bank(operator, output_directory=operator.parent / "replacement")
    assert "has issued a newer key" in get_refusal(request)
    mark_revoked(operator, "member", "other")
    assert "is revoked" in get_refusal(other_request)


def test_renewal_survives_a_lost_next_key_an_old_roster_and_a_restore(operator):
    credentials = enroll_bank(operator)
    shutil.copy(operator / "roster.json", operator / "backup.json")
    assert sign_renewals(operator, {"bank": prepare_renewal(credentials)})
    mark_replaced(operator)
    (credentials.directory / "next-key.pem").unlink()
    assert renew_member(operator, credentials)
    (operator / "backup.json").replace(operator / "roster.json")
    with shift_wall_clock(40 * DAY_SECONDS):
        assert renew_member(operator, credentials)


def test_member_that_a_restored_roster_has_no_certificate_of_is_renewed(operator, tmp_path):
    shutil.copy(operator / "roster.json", operator / "backup.json")
    enroll_bank(operator)
    credentials = enroll_bank(operator, output_directory=tmp_path / "replacement")
    members = load_roster(operator).members
    allowlist = Allowlist().apply_changes([create_key_change(credentials.identity)])
    (operator / "backup.json").replace(operator / "roster.json")
    applicant = Applicant("member", "bank", (6, 8))
    enroll_applicants(tmp_path, [applicant], cluster_allowlist=allowlist, cluster_members=members)
    assert not load_roster(operator).list_certificates("member", "bank")
    assert renew_member(operator, credentials)


def test_member_installs_only_a_certificate_of_its_name_and_next_key(operator):
    credentials, authority = enroll_bank(operator), load_authority(operator)
    prepare_renewal(credentials)
    key = decode_key((credentials.directory / "next-key.pem").read_bytes()).public_key()
    for certificate in [
        authority.issue_certificate("member", "other", key),
        authority.issue_certificate("member", "bank", generate_key().public_key()),
        authority.issue_certificate("member", "bank", key, timedelta(minutes=-1)),
        type(authority).create_root("other").issue_certificate("member", "bank", key),
    ]:
        assert not install_certificate(credentials, encode_certificate(certificate))


@pytest.mark.parametrize("kind", ["mode", "link", "state_directory"])
def test_member_keeps_a_key_that_another_system_manages(operator, kind):
    directory = enroll_bank(operator).directory
    key_path = directory / "key.pem"
    if kind == "mode":
        key_path.chmod(0o440)
    elif kind == "link":
        key_path.symlink_to(key_path.rename(operator.parent / "secret"))
    arguments = directory, operator.parent / "state" if kind == "state_directory" else None
    credentials, files = Credentials(*arguments), {p: p.read_bytes() for p in directory.iterdir()}
    old = credentials.identity
    for day_count in 0, 40:
        with shift_wall_clock(day_count * DAY_SECONDS):
            assert renew_member(operator, credentials)
            assert prepare_renewal(credentials) is None
    new = Credentials(*arguments).identity
    assert (new.key_token, new.replaced_tokens) == (old.key_token, old.replaced_tokens)
    assert new.expires_at > old.expires_at + 109 * DAY_SECONDS
    assert files == {path: path.read_bytes() for path in files}
    replacement = enroll_bank(operator, 1, output_directory=operator.parent / "replacement")
    assert (
        Credentials(replacement.directory, credentials.state_directory).identity
        == replacement.identity
    )
