import time
from contextlib import suppress
from dataclasses import replace

import pytest

from fedauc.coordinator.workers.worker import MEMBER_LIMITS
from fedauc.transport import endpoints
from fedauc.transport.link import Link, LinkState
from fedauc.transport.link_rate import MEMBER_BURST_BYTES
from testing.deterministic.false_reports import FALSE_REPORTS
from testing.deterministic.round_traffic import RoundTraffic, TrafficSettings
from tests.support import wait_until_async
from tests.transport.support import (
    HOST,
    LIMITS,
    Network,
    close_after_test,
    run_in_loop,
    serve_with_link,
)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they count as an overloaded link")
@run_in_loop
async def test_stalled_anonymous_handshakes_do_not_lengthen_the_election_timeout(tmp_path):
    link, start_time = await serve_with_link(network := Network(tmp_path)), time.monotonic()
    for _ in range(16):
        (await network.open_socket()).writer.write(b"\x16")
    await wait_until_async(lambda: len(network.server._started_handshakes) == 16)
    assert not link.inbound.rate.is_overloaded(start_time)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they slow the rate's initial growth")
def test_false_credit_reports_do_not_double_the_first_collection():
    settings = TrafficSettings(member_count=300)
    honest_seconds = RoundTraffic(settings).run_round()[-1]
    for reports in FALSE_REPORTS.values():
        traffic = RoundTraffic(replace(settings, hostile_count=15, false_reports=reports))
        assert traffic.run_round()[-1] < 2 * honest_seconds


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="TLS handshakes need no credit")
@run_in_loop
async def test_handshakes_wait_for_the_capacity_of_the_link(tmp_path):
    """The link's clock is stopped, so it admits only its first burst."""
    network, link = Network(tmp_path), Link(LinkState(), True, 1, lambda: 1.0, lambda *_: None)
    network.server = close_after_test(
        await endpoints.serve(HOST, 0, network.replica, LIMITS, network.served, link=link)
    )
    with suppress(endpoints.TransportError):
        for index in range(50):
            connection = await network.connect(network.issue_credentials("member", f"bank{index}"))
            connection.abort("the handshake is complete")
    min_handshake_bytes = 1000
    assert len(network.served.connections) * min_handshake_bytes <= 2 * MEMBER_BURST_BYTES


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only each connection has a limit")
@run_in_loop
async def test_unfinished_messages_of_all_members_share_a_memory_limit(tmp_path):
    network, member_count = Network(tmp_path), 20
    await network.serve(MEMBER_LIMITS)
    message = bytes(MEMBER_LIMITS.max_message_bytes)
    for index in range(member_count):
        client = await network.connect(network.issue_credentials("member", f"bank{index}"))
        client._write_slice(None, message, 0, len(message) - 1)
        served = network.served.connections[-1]
        await wait_until_async(
            lambda served=served: not served.is_open or len(served._slices) == len(message) - 1
        )
    held_bytes = sum(len(connection._slices) for connection in network.served.connections)
    assert held_bytes <= member_count * len(message) / 2
