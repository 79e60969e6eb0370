"""Handshakes get a share of the measured capacity, and only answered ones load the link."""

import asyncio
import ssl
from contextlib import suppress

import pytest

from fedauc.timeouts import TIMEOUTS
from fedauc.transport import endpoints
from fedauc.transport.handshake_pacer import BURST_COUNT
from fedauc.transport.link import Link, LinkState
from testing.deterministic.handshake_storm import MEGABITS_PER_SECOND, count_elections
from testing.deterministic.round_traffic import RoundTraffic, TrafficSettings
from tests.support import wait_until_async
from tests.transport.support import HOST, LIMITS, close_after_test, run_in_loop


class StoppedLink:
    """A member link whose clock and timers advance only by `advance_time`."""

    def __init__(self, measured_rate=0.0):
        self.now, self._callbacks, state = 1.0, [], LinkState()
        state.member_rates[0].measured_rate = measured_rate
        self.link = Link(state, True, 1, lambda: self.now, self._call_later)

    def _call_later(self, seconds, callback):
        self._callbacks.append(callback)

    def advance_time(self, seconds):
        self.now += seconds
        callbacks, self._callbacks = self._callbacks, []
        for callback in callbacks:
            callback()

    async def serve(self, network):
        arguments = network.replica, LIMITS, network.served
        server = await endpoints.serve(HOST, 0, *arguments, link=self.link)
        network.server = close_after_test(server)
        return self


def create_client_hello():
    outgoing = ssl.MemoryBIO()
    with suppress(ssl.SSLWantReadError):
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).wrap_bio(
            ssl.MemoryBIO(), outgoing, server_hostname="replica"
        ).do_handshake()
    return outgoing.read()


def start_connections(network, count):
    members = (network.issue_credentials("member", f"bank{index}") for index in range(count))
    return [asyncio.ensure_future(network.connect(member)) for member in members]


def test_handshakes_within_20_seconds_cause_no_election():
    assert not any(count_elections(seed, 20) for seed in range(3))


def test_handshakes_within_one_second_cause_no_election():
    traffic = RoundTraffic(TrafficSettings(MEGABITS_PER_SECOND, 300, 12, 11_000, 30_000))
    traffic.run_round()
    traffic.scheduler.run_for(3600)
    traffic.connections[0].send(30_000, lambda: None)  # Resets the estimates of an idle link.
    traffic.scheduler.run_for(5)
    measured_rate = traffic.machine.create_process(serves_members=True).link._get_capacity()
    assert not any(count_elections(seed, 1, measured_rate) for seed in range(12))


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_link_with_spare_capacity_delays_no_handshake_for_long(is_upgraded):
    traffic, start_times = RoundTraffic(TrafficSettings(5 if is_upgraded else 1000, 40)), []
    traffic.run_round()
    for bottleneck in (traffic.machine.uplink, traffic.machine.downlink):
        bottleneck.bytes_per_second = 125e6
    scheduler = traffic.scheduler
    scheduler.run_for(3600)
    traffic.run_round()
    pacer = traffic.machine.create_process(serves_members=True).link.handshakes
    for _ in range(200):
        pacer.add_handshake(lambda: start_times.append(scheduler.now))
    scheduler.run_for(0.3)
    assert len(start_times) == 200


@run_in_loop
async def test_handshakes_wait_for_the_capacity_of_the_link(network):
    clock = await StoppedLink(measured_rate=125_000).serve(network)
    tasks = start_connections(network, 2 * BURST_COUNT)
    waiting = clock.link.handshakes._waiting
    await wait_until_async(lambda: len(waiting) == len(network.served.connections) == BURST_COUNT)
    assert clock.link.is_overloaded()
    clock.advance_time(1)
    await asyncio.gather(*tasks)
    assert clock.link.handshakes.get_progress_time() == clock.now


@run_in_loop
async def test_handshake_that_times_out_leaves_the_queue(network, monkeypatch):
    clock = await StoppedLink(measured_rate=125_000).serve(network)
    for _ in range(BURST_COUNT):
        clock.link.handshakes.add_handshake(lambda: None)
    monkeypatch.setattr(TIMEOUTS, "handshake_seconds", 0.3)
    (client := await network.open_socket()).writer.write(create_client_hello())
    with suppress(ConnectionResetError):
        assert await client.reader.read() == b""
    assert not clock.link.handshakes._waiting


@run_in_loop
async def test_many_unfinished_handshakes_count_as_overload(network):
    clock = await StoppedLink().serve(network)
    await network.connect()
    assert not clock.link.is_overloaded()
    for _ in range(BURST_COUNT):
        (await network.open_socket()).writer.write(create_client_hello())
    await wait_until_async(clock.link.is_overloaded)
    await network.connect()  # An unmeasured link delays no handshake.


@pytest.mark.parametrize("byte_count", [0, 1, 5, 100, None])
@run_in_loop
async def test_stalled_anonymous_handshakes_do_not_lengthen_the_election_timeout(
    network, byte_count
):
    clock = await StoppedLink().serve(network)
    for _ in range(16):
        (client := await network.open_socket()).writer.write(create_client_hello()[:byte_count])
        if byte_count is None:  # The replica answers a complete hello, ten times a second.
            await client.reader.read(1)
            clock.advance_time(0.1)
    await wait_until_async(lambda: len(network.server._listener) == 16)
    await network.connect()
    assert not clock.link.is_overloaded()


@run_in_loop
async def test_hello_in_several_packets_is_answered(network):
    await StoppedLink().serve(network)
    client, hello = await network.open_socket(), create_client_hello()
    for part in (hello[:1], hello[1:4], hello[4:50], hello[50:]):
        client.writer.write(part)
        await network.connect()  # The server has then seen the part.
    assert await client.reader.read(1) == hello[:1]


@run_in_loop
async def test_peer_that_closes_within_its_hello_is_dropped(network):
    await StoppedLink().serve(network)
    (client := await network.open_socket()).writer.write(create_client_hello()[:50])
    await wait_until_async(lambda: len(network.server._listener) == 1)
    client.writer.close()
    await wait_until_async(lambda: len(network.server._listener) == 0)
