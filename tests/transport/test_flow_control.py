"""Credit and link rates, on virtual time and on real connections."""

import os
import socket
from dataclasses import replace
from functools import partial

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedauc.transport import endpoints
from fedauc.transport.connection import FRAME_BYTES
from fedauc.transport.credit import INITIAL_WINDOW_BYTES, UNMETERED_BYTES, CreditFlow, CreditReport
from fedauc.transport.link import create_link_memory, open_link
from fedauc.transport.listener import bind_socket
from testing.deterministic.links import Endpoint, Machine, connect_endpoints
from testing.deterministic.round_traffic import RoundTraffic, TrafficSettings
from testing.deterministic.scheduler import Scheduler
from tests.support import wait_until_async
from tests.transport.support import HOST, LIMITS, close_after_test, run_in_loop

SIZES = [0, 1, UNMETERED_BYTES, UNMETERED_BYTES + 1, 30_000, FRAME_BYTES, 3 * FRAME_BYTES + 1]
SETTINGS = TrafficSettings(megabits_per_second=200, member_count=200)


def run_rounds(traffic, round_count=4):
    """Return the duration of the last round."""
    return [traffic.run_round() for _ in range(round_count)][-1][-1]


@settings(max_examples=40, deadline=None)
@given(
    st.lists(st.tuples(st.booleans(), st.sampled_from(SIZES), st.floats(0, 0.2)), max_size=12),
    st.booleans(),
)
def test_messages_arrive_once_and_in_order(messages, is_member):
    scheduler = Scheduler(0)
    first, second = (Machine(scheduler, 1e6, 1).create_process() for _ in range(2))
    end = connect_endpoints(
        scheduler, first, Endpoint(is_member=True) if is_member else second, 0.05
    )
    sent, received = ([], []), ([], [])
    for index, (side, size, pause_seconds) in enumerate(messages):
        sent[side].append(index)
        (end, end.peer)[side].send(size, partial(received[side].append, index))
        scheduler.run_for(pause_seconds)
    scheduler.run_for(60)
    assert received == sent


@pytest.mark.parametrize(
    "changes", [{}, {"model_bytes": 200_000}, {"worker_count": 1}, {"jitter_seconds": 0.04}]
)
def test_link_stays_nearly_full(changes):
    traffic = RoundTraffic(replace(SETTINGS, **changes))
    assert run_rounds(traffic) < 1.15 * traffic.compute_min_seconds() + 0.25


def test_other_programs_on_the_link_do_not_starve_a_round():
    traffic = RoundTraffic(replace(SETTINGS, foreign_stream_count=6))
    assert run_rounds(traffic) < 7 * traffic.compute_min_seconds()


def test_members_on_slow_links_do_not_delay_the_others():
    traffic = RoundTraffic(replace(SETTINGS, slow_link_count=20))
    run_rounds(traffic)
    assert traffic.run_round()[-21] < traffic.compute_min_seconds() + 0.25


def test_link_with_spare_capacity_adds_no_round_trip():
    traffic = RoundTraffic(
        TrafficSettings(member_count=12, round_trip_seconds=(0.08,), max_compute_seconds=0)
    )
    assert run_rounds(traffic, 6) < 1.5 * 0.08


@pytest.mark.parametrize("factor", [0.2, 5])
def test_rate_follows_a_change_of_capacity(factor):
    traffic = RoundTraffic(SETTINGS)
    run_rounds(traffic)
    for bottleneck in (traffic.machine.uplink, traffic.machine.downlink):
        bottleneck.bytes_per_second *= factor
    assert run_rounds(traffic, 6) < 1.15 * traffic.compute_min_seconds() + 0.4


def test_false_demand_gets_one_window_of_credit():
    scheduler, reports = Scheduler(0), []
    link = Machine(scheduler, 1e6, 1).create_process().link
    flow = CreditFlow(link, 0, True, lambda: scheduler.now, reports.append, None)
    flow.handle_report(CreditReport(1 << 60, 0, 0, 1, 0), 0)
    scheduler.run_for(60)
    assert reports[-1].credit_bytes == INITIAL_WINDOW_BYTES


async def serve_with_link(network):
    descriptor = create_link_memory()
    link = open_link(descriptor, 1)
    os.close(descriptor)
    server = await endpoints.serve(HOST, 0, network.replica, LIMITS, network.served, link=link)
    network.server = close_after_test(server)


@run_in_loop
async def test_sliced_messages_arrive_intact_in_both_directions(network):
    await serve_with_link(network)
    dialed, messages = await network.connect(), [os.urandom(size) for size in SIZES * 2]
    for message in messages:
        dialed.send(message)
        network.served.connections[0].send(message)
    await wait_until_async(lambda: network.served.messages == network.dialed.messages == messages)


@run_in_loop
async def test_sender_that_exceeds_its_credit_is_disconnected(network):
    await serve_with_link(network)
    (await network.connect())._write_slice(None, bytes(2000), 0, 2000)
    await wait_until_async(lambda: network.dialed.reasons)
    assert "sent 2000 bytes with credit for 0" in network.dialed.reasons[0]
    assert network.served.messages == []


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="this machine has no IPv6")
def test_ipv6_wildcard_address_accepts_ipv4():
    with bind_socket("::", 0) as server, socket.socket() as client:
        assert client.connect_ex((HOST, server.getsockname()[1])) == 0
