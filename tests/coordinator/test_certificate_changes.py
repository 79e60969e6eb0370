import asyncio
import ssl
import subprocess
import sys
from contextlib import ExitStack, closing, suppress
from datetime import timedelta
from http.client import HTTPSConnection
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

from fedauc.client.connection import CONTROL_LIMITS
from fedauc.coordinator import worker_host
from fedauc.deployment.config import ReplicaAddress, load_replica_config, load_worker_host_config
from fedauc.deployment.provisioning import Applicant, create_deployment, enroll_applicants
from fedauc.pki import authority
from fedauc.simulation.local_cluster import reserve_port
from fedauc.transport.endpoints import serve
from fedauc.transport.link import create_link_memory
from tests.support import wait_until, wait_until_async
from tests.transport.support import HOST, Recorder, close_after_test, run_in_loop


def create_replica(directory, stack):
    create_deployment(directory, [ReplicaAddress(HOST, *(reserve_port(stack) for _ in range(3)))])
    return load_replica_config(directory / "replicas/0")


@run_in_loop
async def test_host_reconnects_after_a_renewal_during_its_start(tmp_path, monkeypatch):
    stack, recorder = close_after_test(ExitStack()), Recorder()
    replica = create_replica(tmp_path, stack)
    applicants = [Applicant("worker", "0.a", address=(HOST, 1))]
    enroll_applicants(tmp_path, applicants)

    def renew_certificate():
        enroll_applicants(tmp_path, applicants)
        return 0, 0

    workers = Mock(
        run=AsyncMock(),
        get_member_bits=renew_certificate,
        describe_unavailability=lambda: "",
        count_members=lambda: 0,
    )
    monkeypatch.setattr(worker_host, "WorkerPool", lambda *arguments: workers)
    port = replica.replicas[0].control_port
    close_after_test(await serve(HOST, port, replica.credentials, CONTROL_LIMITS, recorder))
    config = load_worker_host_config(tmp_path / "workers/0.a")
    fork_server = SimpleNamespace(link_descriptor=create_link_memory())
    stack.callback(asyncio.create_task(worker_host.serve_replica(config, fork_server)).cancel)
    await wait_until_async(lambda: recorder.reasons or len(recorder.messages) > 2)
    assert recorder.reasons[:1] == ["its certificate was renewed"]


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
