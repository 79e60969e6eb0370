import asyncio
import shutil
import tempfile
from contextlib import closing, suppress
from pathlib import Path
from unittest.mock import Mock

import pytest

from fedauc.api import Cluster
from fedauc.cli.revoke import revoke_identity
from fedauc.client.async_cluster import AsyncCluster
from fedauc.deployment.config import ReplicaAddress, load_member_config
from fedauc.deployment.provisioning import (
    Applicant,
    create_deployment,
    enroll_applicants,
    enroll_members,
)
from fedauc.deployment.roster import RosterError, load_roster, mark_revoked
from fedauc.errors import FedaucError
from fedauc.pki.cutoffs import list_cutoff_serials
from fedauc.pki.revocation_list import RevocationList
from fedauc.rounds.records import MembersEnrolled, decode_record
from tests.coordinator.live_cluster import TIMEOUT_SECONDS, run_cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("revoke")) as cluster:
        yield cluster


def enroll_member(cluster, name):
    enroll_members(cluster.directory, [(name, (10, 10))])
    return load_member_config(cluster.directory / "members" / name).credentials.identity.serial


def list_name_serials(directory, role, name):
    """Return the serials of the name's certificates, and of a cutoff at the last issue time."""
    certificates = load_roster(directory / "operator").list_certificates(role, name)
    range_serials = list_cutoff_serials(role, name, certificates[-1].identity.issue_time_ms)
    return [*(item.identity.serial for item in certificates), *range_serials]


def publish_roster(cluster):
    """Return the names of a new job's members."""
    cluster.client.cancel_job(cluster.submit_job(rounds=1000).job_id)
    return [member.name for member in cluster.client.get_job_report().members]


def test_stale_roster_revokes_later_certificates_and_keeps_a_replaced_key(cluster, tmp_path):
    serials = [enroll_member(cluster, "leaving")]
    enroll_member(cluster, "rekeyed")
    shutil.copy(cluster.directory / "operator" / "roster.json", tmp_path)
    assert cluster.run_command("revoke", cluster.directory, "rekeyed").returncode == 0
    enroll_member(cluster, "rekeyed")
    for _ in range(2):
        serials.append(enroll_member(cluster, "leaving"))
        publish_roster(cluster)
    shutil.copy(tmp_path / "roster.json", cluster.directory / "operator")
    assert "3 certificate(s)" in cluster.run_command("revoke", cluster.directory, "leaving").stdout
    assert set(cluster.get_leader().revoked_serials) >= set(serials)
    assert {"leaving", "rekeyed"} & set(publish_roster(cluster)) == {"rekeyed"}


def test_stale_roster_revokes_later_names_and_keys(cluster, tmp_path):
    directory = cluster.directory
    enroll_member(cluster, "early")
    shutil.copy(directory / "operator" / "roster.json", tmp_path)
    revoke_identity(directory, "early")
    serials = {name: enroll_member(cluster, name) for name in ("early", "late")}
    publish_roster(cluster)
    shutil.copy(tmp_path / "roster.json", directory / "operator")
    for name, serial in serials.items():
        assert cluster.run_command("revoke", directory, name).returncode == 0
        assert serial in cluster.get_leader().revoked_serials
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


@pytest.mark.parametrize(("role", "name"), [("replica", "1"), ("member", "bank")])
def test_revocation_keeps_a_replacement_that_is_enrolled_while_it_waits(
    tmp_path, monkeypatch, role, name
):
    def enroll_replacement(_):
        enroll_applicants(tmp_path, [Applicant(role, name)])

    create_deployment(tmp_path, [ReplicaAddress("localhost", i, i + 1, i + 2) for i in (1, 4, 7)])
    enroll_members(tmp_path, [("bank", None)])
    monkeypatch.setattr(Cluster, "revoke", revoke := Mock(side_effect=enroll_replacement))
    monkeypatch.setattr(Cluster, "list_serials", lambda *_: list_name_serials(tmp_path, role, name))
    revoke_identity(tmp_path, name, role)
    roster = load_roster(tmp_path / "operator")
    revoke.assert_called_once_with(serials := roster.list_revoked_serials())
    certificates = roster.list_certificates(role, name)
    assert [item.identity.is_revoked(serials) for item in certificates] == [True, False]


def test_revocation_of_an_unlisted_name_keeps_a_replacement_that_is_enrolled_while_it_waits(
    tmp_path, monkeypatch
):
    def enroll_replacement(_, role, name):
        enroll_applicants(tmp_path, [Applicant(role, name)])
        return [1000, *list_name_serials(tmp_path, role, name)]

    create_deployment(tmp_path, [ReplicaAddress("localhost", 1, 2, 3)])
    monkeypatch.setattr(Cluster, "revoke", revoke := Mock())
    monkeypatch.setattr(Cluster, "list_serials", enroll_replacement)
    revoke_identity(tmp_path, "bank")
    roster = load_roster(tmp_path / "operator")
    revoke.assert_called_once_with(serials := roster.list_revoked_serials())
    (replacement,) = roster.list_certificates("member", "bank")
    assert 1000 in serials and not replacement.identity.is_revoked(serials)


def test_repeated_revocation_covers_a_certificate_that_the_roster_lacks(tmp_path, monkeypatch):
    create_deployment(tmp_path, [ReplicaAddress("localhost", 1, 2, 3)])
    enroll_members(tmp_path, [("bank", None)])
    mark_revoked(tmp_path / "operator", "member", "bank")
    enroll_members(tmp_path, [("bank", None)])
    monkeypatch.setattr(Cluster, "revoke", revoke := Mock())
    monkeypatch.setattr(Cluster, "list_serials", Mock(return_value=[1000]))
    with pytest.raises(FedaucError, match="is now confirmed"):
        revoke_identity(tmp_path, "bank")
    revoke.assert_called_with([1000])


def test_submission_completes_an_unconfirmed_revocation(cluster):
    enroll_member(cluster, "unconfirmed")
    assert "unconfirmed" in publish_roster(cluster)
    mark_revoked(cluster.directory / "operator", "member", "unconfirmed")
    assert "unconfirmed" not in publish_roster(cluster)


@pytest.mark.parametrize("operator", ["operator", "operators/second"])
def test_replacement_replica_gets_a_revocation_of_the_api(cluster, tmp_path, operator):
    enroll_applicants(cluster.directory, [Applicant("operator", "second")])
    serial = 1000 + len(operator)
    with Cluster(cluster.directory / operator, TIMEOUT_SECONDS) as client:
        client.revoke([serial])

    def is_in_replacement():
        output_directory = Path(tempfile.mkdtemp(dir=tmp_path))
        applicant = Applicant("replica", "0", output_directory=output_directory)
        enroll_applicants(cluster.directory, [applicant])
        return serial in RevocationList(output_directory).serials

    if operator != "operator":  # The authority learns it from a majority's statuses.
        for _ in range(5):
            cluster.run_command("job", "list")
            if is_in_replacement():
                break
    assert is_in_replacement()


def test_unconfirmed_revocation_of_the_only_replica_asks_for_a_repetition(tmp_path, monkeypatch):
    create_deployment(tmp_path, [ReplicaAddress("localhost", 1, 2, 3)])
    monkeypatch.setattr(Cluster, "revoke", Mock(side_effect=FedaucError("no leader answered")))
    with pytest.raises(FedaucError) as failure:
        revoke_identity(tmp_path, "0", "replica")
    assert "repeat" in str(failure.value) and "serves nobody" not in str(failure.value)


def test_revocation_of_the_only_replica_is_confirmed(tmp_path):
    with run_cluster(tmp_path, replica_count=1) as cluster:
        result = cluster.run_command("revoke", cluster.directory, "0", "--role=replica")
    assert (result.returncode, result.stderr) == (0, "")
    assert "new key" in result.stdout


def test_operator_can_revoke_itself_repeatedly(cluster):
    arguments = "revoke", cluster.directory, "admin", "--role=operator"
    results = [cluster.run_command(*arguments) for _ in range(2)]
    refusal = cluster.run_command("job", "list").stderr
    enroll_applicants(cluster.directory, [Applicant("operator", "admin")])
    assert [result.returncode for result in results] == [0, 0]
    assert "is revoked" in refusal
    assert cluster.run_command("job", "list").returncode == 0


def test_revocation_must_leave_a_majority_of_the_replicas(tmp_path):
    create_deployment(tmp_path, [ReplicaAddress("localhost", i, i + 1, i + 2) for i in (1, 4, 7)])
    for _ in range(2):
        mark_revoked(tmp_path / "operator", "replica", "1")
    with pytest.raises(RosterError, match="replacement for replica 1"):
        mark_revoked(tmp_path / "operator", "replica", "2")
    enroll_applicants(tmp_path, [Applicant("replica", "1")])
    assert mark_revoked(tmp_path / "operator", "replica", "2")


@pytest.mark.parametrize(("role", "name"), [("replica", "1"), ("member", "bank")])
@pytest.mark.parametrize("first_error", [None, FedaucError("no leader"), KeyboardInterrupt()])
@pytest.mark.parametrize("second_error", [None, FedaucError("no leader")])
def test_repetition_of_an_unconfirmed_revocation_keeps_the_replacement(
    tmp_path, monkeypatch, role, name, first_error, second_error
):
    def run_revoke(error):
        monkeypatch.setattr(Cluster, "revoke", revoke := Mock(side_effect=error))
        is_successful = False
        with suppress(FedaucError, KeyboardInterrupt):
            revoke_identity(tmp_path, name, role)
            is_successful = True
        serials = load_roster(tmp_path / "operator").list_revoked_serials()
        revoke.assert_called_once_with(serials)
        certificates = load_roster(tmp_path / "operator").certificates
        return sum(item.identity.is_revoked(serials) for item in certificates), is_successful

    monkeypatch.setattr(Cluster, "list_serials", Mock(return_value=[]))
    create_deployment(tmp_path, [ReplicaAddress("localhost", i, i + 1, i + 2) for i in (1, 4, 7)])
    enroll_members(tmp_path, [("bank", None)])
    run_revoke(first_error)
    enroll_applicants(tmp_path, [Applicant(role, name)])
    if first_error:
        assert run_revoke(second_error) == (1, False)
    assert run_revoke(None) == (2, True)
