import asyncio
import subprocess
import sys
from contextlib import ExitStack

import pytest

from fedauc.cli.enroll import enroll_identity
from fedauc.cli.init import init_deployment
from fedauc.deployment.config import load_worker_host_config, save_config
from fedauc.deployment.roster import load_roster
from fedauc.errors import FedaucError
from fedauc.pki.certificates import Credentials
from fedauc.simulation.cluster.local_cluster import reserve_port
from fedauc.transport.endpoints import Limits, TransportError, connect, serve
from tests.support import wait_until
from tests.upgrade import support
from tests.upgrade.fixture_writing import MEMBER_NAMES


@pytest.fixture
def deployment(tmp_path):
    init_deployment(tmp_path / "deployment", ["a.example", "b.example", "c.example"])
    return tmp_path / "deployment"


@pytest.mark.parametrize(
    ("name", "address", "expected_message"),
    [
        ("east", "h.example", "a dot and a label"),
        ("3.a", "h.example", "replica_id must be one of"),
        ("0.a", None, "requires --address"),
        ("0.a", "h.example:70000", "member_port"),
        ("0.a", "h.example:1:2:3", "HOST or HOST:PORT"),
        ("0.a", "a.example", "belongs to replica 0"),
    ],
)
def test_invalid_host_gets_no_certificate(deployment, name, address, expected_message):
    roster = load_roster(deployment / "operator")
    with pytest.raises(FedaucError, match=expected_message):
        enroll_identity(deployment, name, role="worker", address=address)
    assert load_roster(deployment / "operator") == roster


def test_host_cannot_sign_a_masking_key(deployment):
    enroll_identity(deployment, "0.a", role="worker", address="h.example")
    credentials = Credentials(deployment / "workers/0.a")
    with pytest.raises(FedaucError, match="signed by worker"):
        credentials.verify_key(b"key", credentials.sign_key(b"key"))


def test_member_accepts_only_the_announced_certificate_of_its_replicas_host(deployment):
    enroll_identity(deployment, "bank")
    enroll_identity(deployment, "0.a", role="worker", address="h.example")
    member, host = Credentials(deployment / "members/bank"), Credentials(deployment / "workers/0.a")
    limits, serial = Limits(1000, 1000), host.identity.serial

    async def dial_host(replica_id, host_serial):
        server = await serve("127.0.0.1", 0, host, limits, lambda _: None)
        try:
            arguments = "127.0.0.1", server.port, member, limits, replica_id, lambda _: None
            (await connect(*arguments, host_serial=host_serial)).abort("the test has ended")
        finally:
            server.close()

    asyncio.run(dial_host(0, serial))
    for replica_id, host_serial in [(1, serial), (0, serial + 1), (0, None)]:
        with pytest.raises(TransportError, match=r"the server is worker 0\.a"):
            asyncio.run(dial_host(replica_id, host_serial))


def test_deployment_of_the_previous_release_can_add_a_host(tmp_path):
    directory = support.extract_fixture("0.2.0", tmp_path) / "deployment"
    with support.run_fixture(tmp_path) as client, ExitStack() as stack:
        enroll_identity(directory, "1.a", role="worker", address=f"127.0.0.1:{reserve_port(stack)}")
        config = load_worker_host_config(directory / "workers/1.a")
        config.worker_count = 1
        save_config(config)
        command = [sys.executable, "-m", "fedauc", "worker", config.directory]
        stack.callback(stack.enter_context(subprocess.Popen(command)).kill)

        def list_member_counts():
            return [host.member_count for host in client.get_replica_statuses()[1].worker_hosts]

        wait_until(lambda: not isinstance(client.get_replica_statuses()[1], str))
        wait_until(lambda: list_member_counts() == [len(MEMBER_NAMES)])
