import asyncio
from contextlib import ExitStack
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

from fedauc.client.operator.connection import CONTROL_LIMITS
from fedauc.coordinator.workers import worker_host
from fedauc.deployment.config import load_worker_host_config
from fedauc.deployment.provisioning import Applicant, enroll_applicants
from fedauc.timeouts import TIMEOUTS
from fedauc.transport.endpoints import serve
from fedauc.transport.link import create_link_memory
from tests.coordinator.test_certificate_changes import create_replica
from tests.support import wait_until_async
from tests.transport.support import HOST, Recorder, close_after_test, run_in_loop

APPLICANTS = [Applicant("worker", "0.a", address=(HOST, 1))]


async def start_host(tmp_path, monkeypatch, get_member_bits):
    """Return the recorder of a replica that sends no messages."""
    stack, recorder = close_after_test(ExitStack()), Recorder()
    replica = create_replica(tmp_path, stack)
    enroll_applicants(tmp_path, APPLICANTS)
    workers = Mock(
        run=AsyncMock(),
        get_member_bits=get_member_bits,
        describe_unavailability=lambda: "",
        count_members=lambda: 0,
    )
    monkeypatch.setattr(worker_host, "WorkerPool", lambda *arguments: workers)
    port = replica.replicas[0].control_port
    close_after_test(await serve(HOST, port, replica.credentials, CONTROL_LIMITS, recorder))
    config = load_worker_host_config(tmp_path / "workers/0.a")
    fork_server = SimpleNamespace(link_descriptor=create_link_memory())
    stack.callback(asyncio.create_task(worker_host.serve_replica(config, fork_server)).cancel)
    return recorder


@run_in_loop
async def test_host_reconnects_after_a_renewal_during_its_start(tmp_path, monkeypatch):
    def renew_certificate():
        enroll_applicants(tmp_path, APPLICANTS)
        return 0, 0

    recorder = await start_host(tmp_path, monkeypatch, renew_certificate)
    await wait_until_async(lambda: recorder.reasons or len(recorder.messages) > 2)
    assert recorder.reasons[:1] == ["its certificate was renewed"]


@run_in_loop
async def test_host_leaves_a_silent_replica_whatever_the_phase_of_its_pings(tmp_path, monkeypatch):
    monkeypatch.setattr(TIMEOUTS, "ping_interval_seconds", 1000)
    monkeypatch.setattr(TIMEOUTS, "health_interval_seconds", 1 / 16)
    monkeypatch.setattr(TIMEOUTS, "short_silence_seconds", 18 / 16)
    recorder = await start_host(tmp_path, monkeypatch, lambda: (0, 0))
    await wait_until_async(lambda: recorder.reasons or len(recorder.messages) > 24)
    assert recorder.reasons[:1] == ["its replica was silent for 1.125 s"]
