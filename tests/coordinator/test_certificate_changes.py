import ssl
import subprocess
import sys
from contextlib import ExitStack, closing, suppress
from datetime import timedelta
from http.client import HTTPSConnection

import pytest

from fedauc.coordinator.workers.fork_server import ForkServer
from fedauc.deployment.config import ReplicaAddress, load_replica_config
from fedauc.deployment.provisioning import Applicant, create_deployment, enroll_applicants
from fedauc.pki import authority
from fedauc.simulation.cluster.local_cluster import reserve_port
from tests.support import wait_until
from tests.transport.support import HOST


def create_replica(directory, stack):
    create_deployment(directory, [ReplicaAddress(HOST, *(reserve_port(stack) for _ in range(3)))])
    return load_replica_config(directory / "replicas/0")


def test_replica_whose_clock_precedes_its_certificate_is_not_ready(tmp_path, monkeypatch):
    monkeypatch.setattr(authority, "CLOCK_SKEW_ALLOWANCE", timedelta(hours=-1))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    with ExitStack() as stack:
        replica = create_replica(tmp_path / "deployment", stack)
        log_file = stack.enter_context((tmp_path / "log").open("w"))
        command = [sys.executable, "-m", "fedauc", "coordinator", replica.directory]
        stack.callback(stack.enter_context(subprocess.Popen(command, stderr=log_file)).kill)
        wait_until(lambda: '"role": "leader"' in (tmp_path / "log").read_text())

        def get_readiness():
            port = replica.replicas[0].dashboard_port
            with suppress(OSError), closing(HTTPSConnection(HOST, port, context=context)) as client:
                client.request("GET", "/readyz")
                return client.getresponse().status

        assert wait_until(get_readiness) == 503
        assert wait_until(lambda: "by its clock" in (tmp_path / "log").read_text(), 20)


@pytest.mark.parametrize("change", ["not_yet_valid", "other_key", "empty_authority", "renewed"])
def test_new_worker_uses_the_certificate_of_its_replica(tmp_path, monkeypatch, change):
    with ExitStack() as stack:
        config = create_replica(tmp_path, stack)
        fork_server = ForkServer(config)
        stack.callback(stack.enter_context(fork_server.process).kill)
        expected = (config.directory / "certificate.pem").read_text()
        identity = config.credentials.identity
        if change == "not_yet_valid":
            monkeypatch.setattr(authority, "CLOCK_SKEW_ALLOWANCE", timedelta(hours=-1))
        enroll_applicants(tmp_path, [Applicant("replica", "0")])
        if change == "other_key":
            (config.directory / "key.pem").write_bytes((tmp_path / "operator/key.pem").read_bytes())
        elif change == "empty_authority":
            (config.directory / "ca.pem").write_bytes(b"")
        elif change == "renewed":
            expected = (config.directory / "certificate.pem").read_text()
        assert (config.credentials.identity != identity) == (change == "renewed")
        stack.enter_context(fork_server.request_worker())

        def get_served_certificate():
            with suppress(OSError):
                return ssl.get_server_certificate((config.listen_host, config.member_port))

        assert wait_until(get_served_certificate) == expected
