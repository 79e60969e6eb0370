"""`enroll` fetches the cluster's revocations before a renewal."""

import asyncio
import os
import platform
import shutil
import subprocess
import sys
from contextlib import ExitStack, suppress
from datetime import timedelta

import pytest

from fedauc.api import Cluster
from fedauc.cli.enroll import OFFLINE_NOTE, enroll_identity
from fedauc.client.operator import key_changes
from fedauc.client.operator.connection import ClusterConnection
from fedauc.client.operator.key_changes import fetch_allowlist
from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import (
    Applicant,
    ProvisioningError,
    create_deployment,
    create_request,
    enroll_applicants,
    get_output_directory,
)
from fedauc.deployment.roster import load_roster
from fedauc.pki.authority import create_signing_request, decode_key
from fedauc.pki.certificates import Credentials
from testing.credentials import shift_wall_clock
from tests.coordinator.live_cluster import TIMEOUT_SECONDS, reserve_port, run_cluster
from tests.support import wait_until


@pytest.fixture(autouse=True)
def repeat_fetch(monkeypatch):
    """A busy host must not make the leader count as unreachable."""
    monkeypatch.setattr(
        key_changes, "fetch_allowlist", lambda path: wait_until(lambda: fetch_allowlist(path))
    )


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("fetch")) as cluster:
        yield cluster


@pytest.fixture
def deployment(cluster, tmp_path):
    shutil.copytree(cluster.directory / "operator", tmp_path / "operator")
    return tmp_path


def enroll_and_revoke(deployment, name):
    """Return the credentials of operator `name`, which another operator has revoked."""
    applicant = Applicant("operator", name)
    enroll_applicants(deployment, [applicant, Applicant("operator", "alice")])
    with Cluster(deployment / "operators" / "alice", TIMEOUT_SECONDS) as client:
        client.revoke(client.list_serials("operator", name))
    return Credentials(get_output_directory(deployment, applicant))


def assert_key_is_replaced(deployment, credentials):
    revoked_key = credentials.get_pem_files().key
    enroll_identity(deployment, credentials.identity.name, role="operator")
    assert credentials.get_pem_files().key != revoked_key
    with Cluster(credentials.directory, TIMEOUT_SECONDS) as client:
        assert client.list_jobs() == []


def test_renewal_from_an_outdated_roster_keeps_the_committed_models(cluster, deployment, tmp_path):
    name, newer = "member_0007", tmp_path / "newer"
    shutil.copytree(deployment / "operator", newer / "operator")
    options = {"max_fraud_rows": 3, "max_legitimate_rows": 4, "output": newer / "first"}
    enroll_identity(newer, name, model="mule", leave_model="default", **options)
    enroll_identity(deployment, name, output=deployment / "second")
    assert load_roster(deployment / "operator").members[name].list_models() == {"mule": (3, 4)}


def test_enroll_replaces_the_admin_key_that_the_replicas_refuse(tmp_path):
    with run_cluster(tmp_path) as cluster:
        assert_key_is_replaced(cluster.directory, enroll_and_revoke(cluster.directory, "admin"))


def test_authority_enrolls_admin_after_a_revocation_with_a_fast_clock(tmp_path):
    with run_cluster(tmp_path) as cluster:
        enroll_applicants(cluster.directory, [Applicant("operator", "alice")])
        with (
            shift_wall_clock(9 * 3600),
            Cluster(cluster.directory / "operators" / "alice", TIMEOUT_SECONDS) as client,
        ):
            client.revoke(client.list_serials("operator", "admin"))
        enroll_identity(cluster.directory, "admin", role="operator")
        assert cluster.run_command("job", "list").returncode == 0


def test_expired_admin_neither_blocks_the_fetch_nor_its_own_renewal(deployment):
    enroll_applicants(deployment, [Applicant("operator", "admin")], timedelta(minutes=-1))
    admin_key = Credentials(deployment / "operator").get_pem_files().key
    assert_key_is_replaced(deployment, enroll_and_revoke(deployment, "bob"))
    enroll_identity(deployment, "admin", role="operator")
    assert Credentials(deployment / "operator").get_pem_files().key == admin_key
    with Cluster(deployment / "operator", TIMEOUT_SECONDS) as client:
        assert client.list_jobs() == []


@pytest.mark.parametrize("has_new_key", [False, True])
def test_offline_enrollment_does_not_undo_another_operators_revocation(
    cluster, deployment, monkeypatch, capsys, has_new_key
):
    name, output = f"offline_{has_new_key}", deployment / "new" if has_new_key else None
    revoked = enroll_and_revoke(deployment, name)
    with monkeypatch.context() as patch:
        patch.setattr(key_changes, "fetch_allowlist", lambda _: None)
        enroll_identity(deployment, name, role="operator", output=output)
    assert OFFLINE_NOTE in capsys.readouterr().out
    assert cluster.is_revoked(Credentials(output or revoked.directory))
    assert_key_is_replaced(deployment, revoked)


@pytest.mark.parametrize("key_source", ["roster", "directory"])
def test_enroll_replaces_a_key_that_another_operator_has_revoked(cluster, deployment, key_source):
    outdated_roster = (roster_path := deployment / "operator" / "roster.json").read_bytes()
    revoked = enroll_and_revoke(deployment, key_source)
    revoked_key = revoked.get_pem_files().key
    if key_source == "roster":
        shutil.rmtree(revoked.directory)
    else:
        roster_path.write_bytes(outdated_roster)
    enroll_identity(deployment, key_source, role="operator")
    assert revoked.get_pem_files().key != revoked_key and not cluster.is_revoked(revoked)


def test_outdated_roster_certifies_only_a_declared_request_of_a_revoked_name(deployment):
    outdated_roster = (roster_path := deployment / "operator/roster.json").read_bytes()
    old_request, new_request = (create_request(deployment / name) for name in ("old", "new"))
    enroll_identity(deployment, "carol", role="operator", request=old_request)
    with Cluster(deployment / "operator", TIMEOUT_SECONDS) as client:
        client.revoke(client.list_serials("operator", "carol"))
    shutil.rmtree(directory := deployment / "operators/carol")
    roster_path.write_bytes(outdated_roster)
    with pytest.raises(ProvisioningError, match="--new-key"):
        enroll_identity(deployment, "carol", role="operator", request=old_request)
    enroll_identity(deployment, "carol", role="operator", request=new_request, new_key=True)
    shutil.copy(deployment / "new/key.pem", directory)
    with Cluster(directory, TIMEOUT_SECONDS) as client:
        assert client.list_jobs() == []


def test_revoked_key_is_not_certified_under_a_new_name(deployment):
    key = decode_key(enroll_and_revoke(deployment, "carol").get_pem_files().key)
    (path := deployment / "request.pem").write_bytes(create_signing_request(key))
    with pytest.raises(ProvisioningError, match="key is revoked"):
        enroll_identity(deployment, "carol2", role="operator", request=path)


def test_unchanged_key_is_not_reported_as_new(cluster, deployment, capsys):
    credentials = enroll_and_revoke(deployment, "dave")
    roster = (path := deployment / "operator" / "roster.json").read_bytes()
    enroll_identity(deployment, "dave", role="operator")
    key = credentials.get_pem_files().key
    path.write_bytes(roster)
    capsys.readouterr()
    enroll_identity(deployment, "dave", role="operator")
    assert "new key" not in capsys.readouterr().out
    assert credentials.get_pem_files().key == key and not cluster.is_revoked(credentials)


def test_replica_outside_its_validity_period_reports_a_revocation(tmp_path, monkeypatch):
    """A wrong clock at `enroll` has the same effect on the handshake and on the liveness check."""

    async def connect_with_delay(client, replica_id):
        connection = await get_connection(client, replica_id)
        await asyncio.sleep(0.3)  # The first liveness check of an expired peer is after 0.1 s.
        return connection

    get_connection = ClusterConnection._get_connection
    with run_cluster(tmp_path, replica_count=1) as cluster:
        credentials = enroll_and_revoke(cluster.directory, "bob")
        revoked_key, lifetime = credentials.get_pem_files().key, timedelta(minutes=-1)
        enroll_applicants(cluster.directory, [Applicant("replica", "0")], lifetime)
        monkeypatch.setattr(ClusterConnection, "_get_connection", connect_with_delay)
        enroll_identity(cluster.directory, "bob", role="operator")
    assert credentials.get_pem_files().key != revoked_key


def test_renewal_says_when_it_replaces_a_revoked_key(deployment, capsys):
    enroll_and_revoke(deployment, "erin")
    for is_expected in (True, False):
        enroll_identity(deployment, "erin", role="operator")
        assert ("was revoked, so it has a new key" in capsys.readouterr().out) == is_expected


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="RESOLV_HOST_CONF requires glibc")
@pytest.mark.parametrize(
    ("command", "exit_code"),
    [("enroll . admin --role operator", 0), ("status --operator operator", 1)],
)
def test_command_exits_while_the_resolver_is_blocked(tmp_path, command, exit_code):
    """`getaddrinfo` blocks while it reads RESOLV_HOST_CONF, a FIFO whose writer stays open."""
    directory, fifo_path = tmp_path / "consortium", tmp_path / "host.conf"
    os.mkfifo(fifo_path)

    def open_fifo():
        with suppress(OSError):  # ENXIO until the resolver opens it.
            return os.open(fifo_path, os.O_WRONLY | os.O_NONBLOCK)

    with ExitStack() as stack:
        ports = [reserve_port(stack) for _ in range(3)]
        create_deployment(directory, [ReplicaAddress("localhost", *ports)])
        arguments = [sys.executable, "-m", "fedauc", *command.split()]
        environment = os.environ | {"RESOLV_HOST_CONF": str(fifo_path)}
        process = stack.enter_context(subprocess.Popen(arguments, cwd=directory, env=environment))
        stack.callback(process.kill)
        stack.callback(os.close, wait_until(open_fifo))
        wait_until(lambda: process.poll() is not None)
        assert process.returncode == exit_code


def test_new_ceilings_reach_the_log_at_once(cluster, deployment):
    enroll_identity(deployment, "ceilings", max_fraud_rows=900, max_legitimate_rows=9000)
    key_changes.publish_enrollments(deployment / "operator")
    enroll_identity(deployment, "ceilings", max_fraud_rows=30, max_legitimate_rows=300)
    assert key_changes.fetch_members(deployment / "operator")["ceilings"].row_ceilings == (30, 300)
