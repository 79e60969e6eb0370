"""`enroll` fetches the cluster's revocations before a renewal."""

import os
import platform
import shutil
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from datetime import timedelta
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedauc.api import Cluster
from fedauc.cli.enroll import enroll_identity
from fedauc.client import revocations
from fedauc.deployment.config import ReplicaAddress, load_operator_config, save_config
from fedauc.deployment.provisioning import (
    Applicant,
    ProvisioningError,
    create_deployment,
    enroll_applicants,
    get_output_directory,
)
from fedauc.pki import revocation_list
from fedauc.pki.certificates import Credentials
from tests.coordinator.live_cluster import TIMEOUT_SECONDS, reserve_port, run_cluster
from tests.support import wait_until


@pytest.fixture(autouse=True)
def extend_fetch_timeout(monkeypatch):
    """A busy host must not make a replica count as unreachable. Subprocesses keep the default."""
    monkeypatch.setattr(revocations, "TIMEOUTS", SimpleNamespace(status_seconds=TIMEOUT_SECONDS))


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


def test_enroll_replaces_the_admin_key_that_the_replicas_refuse(tmp_path):
    with run_cluster(tmp_path) as cluster:
        assert_key_is_replaced(cluster.directory, enroll_and_revoke(cluster.directory, "admin"))


def test_authority_enrolls_admin_after_a_revocation_with_a_fast_clock(tmp_path):
    with run_cluster(tmp_path) as cluster:
        enroll_applicants(cluster.directory, [Applicant("operator", "alice")])
        future_ns = time.time_ns() + 9 * 3600 * 10**9
        with (
            pytest.MonkeyPatch.context() as monkeypatch,
            Cluster(cluster.directory / "operators" / "alice", TIMEOUT_SECONDS) as client,
        ):
            monkeypatch.setattr(time, "time_ns", lambda: future_ns)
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


def test_enroll_uses_fetched_revocations_that_it_cannot_store(deployment, monkeypatch):
    monkeypatch.setattr(revocation_list, "LOCK_TIMEOUT_SECONDS", 0)
    with revocation_list.lock_revocation_file(deployment / "operator"):
        assert_key_is_replaced(deployment, enroll_and_revoke(deployment, "carol"))


def test_enroll_refuses_a_key_that_a_minority_reports_as_revoked(deployment):
    credentials = enroll_and_revoke(deployment, "dave")
    pem_files, config = credentials.get_pem_files(), load_operator_config(deployment / "operator")
    with ExitStack() as stack:
        closed = [replace(item, control_port=reserve_port(stack)) for item in config.replicas[1:]]
        save_config(replace(config, replicas=[config.replicas[0], *closed]))
        with pytest.raises(ProvisioningError, match="no majority confirms"):
            enroll_identity(deployment, "dave", role="operator")
        enroll_identity(deployment, "dave", role="operator", output=deployment / "new")
        enroll_identity(deployment, "alice", role="operator")
    assert credentials.get_pem_files() == pem_files
    assert not revocation_list.read_serials(deployment / "new")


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
