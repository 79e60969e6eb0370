import asyncio
import shutil
from contextlib import closing, suppress
from functools import partial
from unittest.mock import Mock

import pytest

from fedauc.cli.revoke import revoke_identity
from fedauc.client.operator import key_changes
from fedauc.client.operator.async_cluster import AsyncCluster
from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import (
    Applicant,
    create_deployment,
    enroll_applicants,
    enroll_members,
)
from fedauc.deployment.roster import load_roster, mark_revoked
from fedauc.errors import FedaucError
from fedauc.pki.allowlist import KeyChange
from fedauc.protocol.operator_errors import RequestError
from fedauc.rounds.state.records import MembersEnrolled, decode_record
from testing.credentials import enroll_copy, shift_wall_clock
from tests.coordinator.live_cluster import TIMEOUT_SECONDS, run_cluster
from tests.support import wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("revoke")) as cluster:
        yield cluster


def enroll_member(cluster, name):
    return enroll_copy(cluster.directory, "member", name)


def publish_roster(cluster):
    """Return the names of a new job's members."""
    cluster.client.cancel_job(cluster.submit_job(rounds=1000).job_id)
    return [member.name for member in cluster.client.get_job_report().members]


def test_stale_roster_revokes_later_certificates_and_keeps_a_replaced_key(cluster, tmp_path):
    certificates = [enroll_member(cluster, "leaving")]
    enroll_member(cluster, "rekeyed")
    shutil.copy(cluster.directory / "operator" / "roster.json", tmp_path)
    assert cluster.run_command("revoke", cluster.directory, "rekeyed").returncode == 0
    enroll_member(cluster, "rekeyed")
    for _ in range(2):
        certificates.append(enroll_member(cluster, "leaving"))
        publish_roster(cluster)
    shutil.copy(tmp_path / "roster.json", cluster.directory / "operator")
    assert cluster.run_command("revoke", cluster.directory, "leaving").returncode == 0
    wait_until(lambda: all(map(cluster.is_revoked, certificates)))
    assert {"leaving", "rekeyed"} & set(publish_roster(cluster)) == {"rekeyed"}


def test_stale_roster_revokes_later_names_and_keys(cluster, tmp_path):
    directory = cluster.directory
    enroll_member(cluster, "early")
    shutil.copy(directory / "operator" / "roster.json", tmp_path)
    revoke_identity(directory, "early")
    certificates = {name: enroll_member(cluster, name) for name in ("early", "late")}
    publish_roster(cluster)
    shutil.copy(tmp_path / "roster.json", directory / "operator")
    for name, credentials in certificates.items():
        assert cluster.run_command("revoke", directory, name).returncode == 0
        wait_until(partial(cluster.is_revoked, credentials))
        key_path = directory / "members" / name / "key.pem"
        revoked_key = key_path.read_bytes()
        enroll_member(cluster, name)
        assert key_path.read_bytes() != revoked_key
    assert "no member named 'typo'" in cluster.run_command("revoke", directory, "typo").stderr


def test_submission_with_a_stale_roster_keeps_the_newer_ceilings(cluster):
    async def list_logged_ceilings():
        with closing(AsyncCluster(cluster.directory / "operator", TIMEOUT_SECONDS)) as client:
            records = [decode_record(entry) async for entry in client.iterate_records()]
        members = [
            m for item in records if isinstance(item, MembersEnrolled) for m in item.enrollments
        ]
        return [member.row_ceilings[0] for member in members if member.name == "limited"]

    path, rosters = cluster.directory / "operator" / "roster.json", []
    for ceiling in (3000, 200, 100):
        enroll_members(cluster.directory, [("limited", (ceiling, 10))])
        rosters.append(path.read_bytes())
        publish_roster(cluster)
    for roster in rosters:
        path.write_bytes(roster)
        assert "limited" in publish_roster(cluster)
    assert asyncio.run(list_logged_ceilings()) == [3000, 200, 100]


def test_revocation_keeps_a_replacement_that_is_enrolled_while_it_waits(cluster, monkeypatch):
    def enroll_and_publish(operator_directory):
        certificates.append(enroll_copy(cluster.directory, "operator", "overlapping"))
        publish_revocations(operator_directory)

    certificates = [enroll_copy(cluster.directory, "operator", "overlapping")]
    publish_revocations = key_changes.publish_revocations
    monkeypatch.setattr(key_changes, "publish_revocations", enroll_and_publish)
    revoke_identity(cluster.directory, "overlapping", "operator")
    assert list(map(cluster.is_revoked, certificates)) == [True, False]


def test_submission_completes_an_unconfirmed_revocation(cluster):
    enroll_member(cluster, "unconfirmed")
    assert "unconfirmed" in publish_roster(cluster)
    mark_revoked(cluster.directory / "operator", "member", "unconfirmed")
    assert "unconfirmed" not in publish_roster(cluster)


def test_operator_can_revoke_itself_repeatedly(cluster):
    arguments = "revoke", cluster.directory, "admin", "--role=operator"
    results = [cluster.run_command(*arguments) for _ in range(2)]
    refusal = cluster.run_command("job", "list").stderr
    enroll_applicants(cluster.directory, [Applicant("operator", "admin")])
    assert [result.returncode for result in results] == [0, 0]
    assert "is revoked" in refusal
    assert cluster.run_command("job", "list").returncode == 0


@pytest.mark.parametrize("first_error", [None, FedaucError("no leader"), KeyboardInterrupt()])
@pytest.mark.parametrize("second_error", [None, FedaucError("no leader")])
def test_repetition_of_an_unconfirmed_revocation_keeps_the_replacement(
    tmp_path, monkeypatch, first_error, second_error
):
    def run_revoke(error):
        monkeypatch.setattr(key_changes, "publish_revocations", publish := Mock(side_effect=error))
        is_successful = False
        with suppress(FedaucError, KeyboardInterrupt):
            revoke_identity(tmp_path, "bank")
            is_successful = True
        publish.assert_called_once()
        roster = load_roster(tmp_path / "operator")
        identities = [item.identity for item in roster.certificates]
        return sum(map(roster.allowlist.is_revoked, identities)), is_successful

    create_deployment(tmp_path, [ReplicaAddress("localhost", 1, 2, 3)])
    enroll_members(tmp_path, [("bank", None)])
    run_revoke(first_error)
    enroll_members(tmp_path, [("bank", None)])
    if first_error:
        assert run_revoke(second_error) == (1, False)
    assert run_revoke(None) == (2, True)


@pytest.mark.parametrize("clock_error_seconds", [-600, 600])
def test_revocation_with_a_wrong_clock_and_a_stale_roster_keeps_the_order(
    cluster, tmp_path, clock_error_seconds
):
    name = f"clock_{clock_error_seconds}"
    enroll_operator = partial(enroll_copy, cluster.directory, "operator", name)
    enroll_operator(tmp_path / "first")
    shutil.copytree(cluster.directory / "operator", tmp_path / "operator")
    earlier = enroll_operator(tmp_path / "earlier")
    with shift_wall_clock(clock_error_seconds):
        revoke_identity(tmp_path, name, "operator")
    allowlist = wait_until(lambda: key_changes.fetch_allowlist(cluster.directory / "operator"))
    later = enroll_operator(tmp_path / "later", allowlist)
    assert (cluster.is_revoked(earlier), cluster.is_revoked(later)) == (True, False)


def test_enrollment_follows_a_revocation_after_a_fast_clock_is_corrected(cluster, tmp_path):
    enroll_operator = partial(enroll_copy, cluster.directory, "operator", "bob")
    enroll_operator()
    with shift_wall_clock(9 * 3600):
        revoke_identity(cluster.directory, "bob", "operator")
    assert not cluster.is_revoked(second := enroll_operator())
    shutil.copytree(cluster.directory / "operator", tmp_path / "operator")
    revoke_identity(tmp_path, "bob", "operator")
    assert cluster.is_revoked(second)
    allowlist = wait_until(lambda: key_changes.fetch_allowlist(cluster.directory / "operator"))
    assert not cluster.is_revoked(enroll_operator(None, allowlist))


def test_repeated_serials_do_not_revoke_a_later_key(cluster):
    enroll_copy(cluster.directory, "operator", "repeated")
    cluster.client.revoke(serials := cluster.client.list_serials("operator", "repeated"))
    later = enroll_copy(cluster.directory, "operator", "repeated")
    cluster.client.revoke(serials)
    assert not cluster.is_revoked(later)


def test_invalid_revocation_is_refused_and_changes_nothing(cluster):
    def fetch_allowlist():
        return wait_until(lambda: key_changes.fetch_allowlist(cluster.directory / "operator"))

    expected, valid_serials = fetch_allowlist(), cluster.client.list_serials("member", "valid")
    changes = (
        KeyChange("replica", "0", 1),
        KeyChange("member", "", 1),
        KeyChange("member", "a", 1, (0,)),
    )
    for serial in (2**64, -(2**70), *map(key_changes.encode_revocation, changes)):
        with pytest.raises(RequestError):
            cluster.client.revoke([*valid_serials, serial])
    for role in ("replica", "bank"):
        with pytest.raises(RequestError, match="role must be"):
            cluster.client.list_serials(role, "0")
    assert fetch_allowlist() == expected
