from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from fedauc import __version__
from fedauc.coordinator.workers import host_pool
from fedauc.coordinator.workers.host_messages import HostHello
from fedauc.pki.allowlist import Allowlist
from fedauc.pki.identity import Identity
from fedauc.protocol.member_messages import encode_message
from fedauc.transport.endpoints import RefusedError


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
