"""A key is durable before anything refers to it, and a certificate lies only beside its key."""

import os
import shutil
from contextlib import suppress
from itertools import count
from pathlib import Path
from random import Random

import pytest
from cryptography.hazmat.primitives.asymmetric import ec

from fedauc import files
from fedauc.cli.enroll import enroll_identity
from fedauc.cli.init import init_deployment
from fedauc.deployment.provisioning import ProvisioningError, create_request, enroll_members
from fedauc.deployment.roster import load_roster, mark_revoked
from fedauc.pki.authority import decode_key, encode_key
from fedauc.pki.certificates import read_certificate


@pytest.fixture
def deployment(tmp_path):
    init_deployment(tmp_path / "deployment", ["a.example"])
    return tmp_path / "deployment"


def is_key_certified(key_directory, certificate_directory=None):
    key_path = key_directory / "key.pem"
    certificate = read_certificate((certificate_directory or key_directory) / "certificate.pem")
    return (
        key_path.exists()
        and decode_key(key_path.read_bytes()).public_key() == certificate.public_key()
    )


def test_enrollment_can_be_repeated_after_an_interruption_at_any_write(deployment, monkeypatch):
    replace_path = Path.replace
    for write_count in count():
        members = [(f"bank-{write_count}-{index}", None) for index in range(2)]
        remaining_writes = iter(range(write_count))

        def replace_or_interrupt(path, target, remaining_writes=remaining_writes):
            if next(remaining_writes, None) is None:
                raise KeyboardInterrupt
            return replace_path(path, target)

        with monkeypatch.context() as patch, suppress(KeyboardInterrupt):
            patch.setattr(Path, "replace", replace_or_interrupt)
            enroll_members(deployment, members)
            break
        enroll_members(deployment, members)
        assert all(is_key_certified(deployment / "members" / name) for name, _ in members)
    assert write_count == 9


def test_keys_are_synced_before_the_roster_and_all_files_before_success(deployment, monkeypatch):
    inodes = []
    monkeypatch.setattr(os, "fsync", lambda descriptor: inodes.append(os.fstat(descriptor).st_ino))
    enroll_identity(deployment, "bank")
    bank = deployment / "members/bank"
    roster_index = inodes.index((deployment / "operator/roster.json").stat().st_ino)
    for path in (bank / "key.pem", bank, bank.parent, deployment):
        assert path.stat().st_ino in inodes[:roster_index]
    assert all(path.stat().st_ino in inodes for path in bank.iterdir())


def test_large_roster_syncs_each_file_before_and_after_its_rename(deployment, monkeypatch):
    def record_files(path):
        sync_file_system(path)
        states.append({item.name for item in (deployment / "members/bank-0").iterdir()})
        roster_sizes.append(len(load_roster(deployment / "operator").members))

    states, roster_sizes, sync_file_system = [], [], files._sync_file_system
    monkeypatch.setattr(files, "MAX_FSYNC_COUNT", 2)
    monkeypatch.setattr(files, "_sync_file_system", record_files)
    enroll_members(deployment, [(f"bank-{index}", None) for index in range(5)])
    names = ["key.pem", "ca.pem", "certificate.pem", "member.toml"]
    assert roster_sizes == [0, 0] + 6 * [5]
    assert states[1::2] == [set(names[:count]) for count in range(1, 5)]
    for name, before, after in zip(names, states[::2], states[1::2], strict=True):
        (temporary_name,) = before - after
        assert temporary_name.startswith(f".{name}.")


def test_unwritable_output_directory_leaves_the_roster_unchanged(deployment, tmp_path):
    roster = load_roster(deployment / "operator")
    (tmp_path / "file").touch()
    with pytest.raises(OSError):
        enroll_identity(deployment, "0", role="replica", output=tmp_path / "file/replacement")
    assert load_roster(deployment / "operator") == roster


def test_authority_directory_renews_its_own_key(deployment, tmp_path):
    key = (deployment / "operator/key.pem").read_bytes()
    enroll_identity(deployment, "admin", role="operator", output=tmp_path / "scheduler")
    enroll_identity(deployment, "admin", role="operator")
    assert is_key_certified(deployment / "operator")
    assert (deployment / "operator/key.pem").read_bytes() == key


def test_key_that_a_restored_roster_lacks_is_kept(deployment):
    roster = (deployment / "operator/roster.json").read_bytes()
    enroll_identity(deployment, "bank")
    key = (deployment / "members/bank/key.pem").read_bytes()
    (deployment / "operator/roster.json").write_bytes(roster)
    enroll_identity(deployment, "bank")
    assert (deployment / "members/bank/key.pem").read_bytes() == key


def test_renewal_between_two_valid_keys_is_refused_until_the_older_is_deleted(deployment, tmp_path):
    enroll_identity(deployment, "bank")
    enroll_identity(deployment, "bank", output=tmp_path / "new")
    with pytest.raises(ProvisioningError, match=r"members/bank/key\.pem"):
        enroll_identity(deployment, "bank")
    (deployment / "members/bank/key.pem").unlink()
    enroll_identity(deployment, "bank")
    assert is_key_certified(tmp_path / "new", deployment / "members/bank")


def test_replaced_replica_is_renewed_for_its_new_key(deployment, tmp_path):
    mark_revoked(deployment / "operator", "replica", "0")
    enroll_identity(deployment, "0", role="replica", output=tmp_path / "new")
    enroll_identity(deployment, "0", role="replica")
    assert is_key_certified(tmp_path / "new", deployment / "replicas/0")


@pytest.mark.parametrize("seed", range(8))
def test_no_command_sequence_puts_a_certificate_beside_another_key(deployment, tmp_path, seed):
    generator = Random(seed)
    enroll_identity(deployment, "bank")
    for step in range(15):
        role, name = generator.choice([("member", "bank"), ("replica", "0"), ("operator", "admin")])
        action = generator.choice(["renew", "renew", "output", "request", "revoke"])
        directory = tmp_path / str(step)
        with suppress(ProvisioningError):
            if action == "revoke":
                mark_revoked(deployment / "operator", role, name)
            elif action == "request":
                enroll_identity(directory, create_request=True)
                enroll_identity(deployment, name, role, request=directory / "request.pem")
            else:
                output = directory if action == "output" else None
                enroll_identity(deployment, name, role, output=output)
        for path in tmp_path.rglob("key.pem"):
            assert not path.with_name("certificate.pem").exists() or is_key_certified(path.parent)


def test_copy_of_another_members_directory_gets_a_new_key(deployment):
    enroll_identity(deployment, "bank")
    copy = shutil.copytree(deployment / "members/bank", deployment / "members/other")
    enroll_identity(deployment, "other")
    assert is_key_certified(copy) and not is_key_certified(copy, deployment / "members/bank")


@pytest.mark.parametrize("file_name", ["roster.json", "certificate.pem", "member.toml"])
def test_only_an_unfinished_output_directory_is_used_again(deployment, monkeypatch, file_name):
    replace_path, output_directory = Path.replace, deployment.parent / "new"

    def replace_or_interrupt(path, target):
        if target.name == file_name:
            raise KeyboardInterrupt
        return replace_path(path, target)

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(Path, "replace", replace_or_interrupt)
        enroll_identity(deployment, "bank", output=output_directory)
    with suppress(ProvisioningError):
        enroll_identity(deployment, "bank", output=output_directory)
    assert (output_directory / "member.toml").exists() and is_key_certified(output_directory)
    with pytest.raises(ProvisioningError, match="not empty"):
        enroll_identity(deployment, "bank", output=output_directory)


@pytest.mark.parametrize(("curve", "mode"), [(ec.SECP256R1(), 0o644), (ec.SECP384R1(), 0o600)])
def test_output_directory_with_an_unrelated_key_is_refused(deployment, curve, mode):
    (output_directory := deployment.parent / "new").mkdir()
    (path := output_directory / "key.pem").write_bytes(encode_key(ec.generate_private_key(curve)))
    path.chmod(mode)
    with pytest.raises(ProvisioningError, match="not empty"):
        enroll_identity(deployment, "bank", output=output_directory)


@pytest.mark.parametrize(("role", "name"), [("member", "bank"), ("replica", "0")])
@pytest.mark.parametrize("has_request", [False, True])
def test_output_can_be_repeated_after_a_kill_at_any_write(
    deployment, monkeypatch, role, name, has_request
):
    replace_path, request = Path.replace, create_request(deployment.parent / "request")
    options = {"request": request} if has_request else {}
    for write_count in count():
        output_directory = deployment.parent / f"new-{write_count}"
        remaining_writes = iter(range(write_count))

        def replace_or_interrupt(path, target, remaining_writes=remaining_writes):
            if next(remaining_writes, None) is None:
                raise KeyboardInterrupt
            return replace_path(path, target)

        with monkeypatch.context() as patch, suppress(KeyboardInterrupt):
            patch.setattr(Path, "replace", replace_or_interrupt)
            patch.setattr(
                Path, "unlink", lambda *_, **__: None
            )  # A killed process runs no cleanup.
            enroll_identity(deployment, name, role, output=output_directory, **options)
            break
        with suppress(ProvisioningError):
            enroll_identity(deployment, name, role, output=output_directory, **options)
        assert (output_directory / f"{role}.toml").exists()
        key_directory = request.parent if has_request else output_directory
        assert is_key_certified(key_directory, output_directory)
    assert write_count >= 4


@pytest.mark.parametrize("file_name", ["ca.pem", "certificate.pem", "revocations.json", "notes"])
def test_request_does_not_overwrite_an_unrelated_file(deployment, file_name):
    request = create_request(deployment.parent / "request")
    (output_directory := deployment.parent / "new").mkdir()
    shutil.copy(deployment / "operator" / "certificate.pem", output_directory / file_name)
    with pytest.raises(ProvisioningError, match="not empty"):
        enroll_identity(deployment, "bank", output=output_directory, request=request)
