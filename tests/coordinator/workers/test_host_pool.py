import asyncio
from contextlib import ExitStack
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from fedauc import __version__
from fedauc.coordinator.workers import host_pool, worker_host
from fedauc.coordinator.workers.host_messages import HostHello
from fedauc.deployment.config import load_worker_host_config
from fedauc.deployment.control_limits import CONTROL_LIMITS
from fedauc.deployment.provisioning import Applicant, enroll_applicants
from fedauc.pki.allowlist import Allowlist
from fedauc.pki.identity import Identity
from fedauc.protocol.member_messages import encode_message
from fedauc.timeouts import TIMEOUTS
from fedauc.transport.endpoints import RefusedError, serve
from fedauc.transport.link import create_link_memory
from tests.coordinator.support import create_replica
from tests.support import wait_until_async
from tests.transport.support import HOST, Recorder, close_after_test, run_in_loop


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=1000.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(host_pool, "time", clock)
    return clock


@pytest.fixture
def pool(clock):
    return host_pool.HostPool(0, 2, Mock(), lambda: None)


def connect_host(pool, software_version=__version__):
    connection = SimpleNamespace(identity=Identity("worker", "0.a", 1, 0), receive_time=0.0)
    connection.abort = lambda reason: connection.on_close(reason)
    pool.accept_connection(connection)
    connection.on_message(encode_message(HostHello(software_version, "h", 1, 1)))
    return connection


def run_interval(pool, connection):
    pool._check_silence(pool._records["0.a"], connection)


def run_until_timeout(pool, connection):
    while not (failure := pool.list_statuses(Allowlist())[0].failure):
        run_interval(pool, connection)
    return failure


def test_host_in_a_crash_loop_is_refused_for_longer_each_time(pool, clock):
    connect_host(pool).abort("lost")
    for refusal_seconds in (1, 3, 7):
        connect_host(pool).abort("lost")
        clock.now += refusal_seconds - 0.5
        with pytest.raises(RefusedError, match="accepted again"):
            connect_host(pool)
        clock.now += 0.5


def test_timeout_doubles_and_recovers_after_a_stable_period(pool, clock):
    assert "1.25 s" in run_until_timeout(pool, connect_host(pool))
    assert "2.5 s" in run_until_timeout(pool, connect_host(pool))
    clock.now += 1
    connection = connect_host(pool)
    clock.now += host_pool.STABLE_SECONDS + 1
    assert "1.25 s" in run_until_timeout(pool, connection)


def test_copy_of_a_connected_host_is_refused(pool):
    connect_host(pool)
    with pytest.raises(RefusedError, match="already connected"):
        connect_host(pool)


def test_host_of_another_release_is_refused(pool):
    with pytest.raises(RefusedError, match="install the same release") as refusal:
        connect_host(pool, "0.0.1")
    (record,) = pool._records.values()
    record.connection.on_close(str(refusal.value))
    assert record.worker_index is None and not pool._connections
    assert [status.failure for status in pool.list_statuses(Allowlist())] == [str(refusal.value)]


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
