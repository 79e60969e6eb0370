"""Links that are slow or lose bytes, and faults of the host."""

import asyncio
import errno
import gc
import select
import socket
import struct
import tempfile
from contextlib import asynccontextmanager
from itertools import product

import pytest

from benchmarks.faults.faulty_link import BOTH_DIRECTIONS, FaultyLink
from fedauc.timeouts import TIMEOUTS
from fedauc.transport import endpoints
from fedauc.transport.connection import PAUSE_INTERVAL_COUNT
from tests.support import wait_until_async
from tests.transport.support import HOST, LARGE_BYTES, LIMITS, close_after_test, run_in_loop


@pytest.fixture(autouse=True)
def shorten_ping_interval(monkeypatch):
    monkeypatch.setattr(TIMEOUTS, "ping_interval_seconds", 0.1)


@asynccontextmanager
async def maintain_connection(network, bytes_per_second=None):
    await network.serve()
    link = close_after_test(FaultyLink(network.server.port, bytes_per_second))
    port = await link.open()
    task = asyncio.create_task(
        endpoints.maintain_connection(HOST, port, network.member, LIMITS, 0, network.dialed)
    )
    try:
        await wait_until_async(lambda: network.dialed.connections)
        yield link
    finally:
        task.cancel()


@pytest.mark.parametrize("directions", [["upstream"], ["downstream"], BOTH_DIRECTIONS])
@run_in_loop
async def test_connection_that_drops_bytes_is_replaced_before_its_timeout(network, directions):
    async with maintain_connection(network) as link:
        link.drop_bytes(*directions)
        await wait_until_async(lambda: len(network.dialed.connections) > 1)
        assert network.dialed.reasons[0] == "the connection stalled, and a new one replaced it"
        network.dialed.connections[-1].send(b"resumed")
        await wait_until_async(lambda: network.served.messages == [b"resumed"])


@pytest.mark.parametrize("direction", BOTH_DIRECTIONS)
@run_in_loop
async def test_stall_lasts_if_each_new_connection_stalls_too(network, monkeypatch, direction):
    """As on a path that drops full-size packets. A leader hands over only after a lasting stall."""
    for name in "EARLY_STALL_INTERVALS", "MAX_STALL_BACKOFF_INTERVALS":
        monkeypatch.setattr(endpoints, name, 10_000, raising=False)
    async with maintain_connection(network) as link:
        link.drop_bytes(direction)
        await wait_until_async(lambda: len(network.dialed.connections) == 2)
        link.drop_bytes(direction)
        await wait_until_async(lambda: network.dialed.connections[1].is_stalled)
        await asyncio.sleep(0.6)
        assert link.connection_count == 2
        assert network.served.connections[-1].is_stalled


@run_in_loop
async def test_member_connects_again_after_repeated_stalls(network):
    async with maintain_connection(network) as link:
        for count in 2, 3, 4:
            link.drop_bytes(*BOTH_DIRECTIONS)
            await wait_until_async(lambda count=count: len(network.dialed.connections) == count)
        network.dialed.connections[-1].send(b"resumed")
        await wait_until_async(lambda: network.served.messages == [b"resumed"])


@run_in_loop
async def test_connection_to_a_busy_server_is_kept(network):
    async with maintain_connection(network):
        (served,), (dialed,) = network.served.connections, network.dialed.connections
        network.server._listener.close()
        served._transport.pause_reading()
        await wait_until_async(lambda: dialed.is_stalled)
        await asyncio.sleep(0.5)
        served._transport.resume_reading()
        await wait_until_async(lambda: not dialed.is_stalled)
        assert network.dialed.reasons == []


@pytest.mark.parametrize("is_upload", [True, False])
@run_in_loop
async def test_frame_that_takes_longer_than_the_silence_timeout_arrives(network, is_upload):
    await network.serve()
    port = await close_after_test(FaultyLink(network.server.port, 100_000)).open()
    dialed = await endpoints.connect(HOST, port, network.member, LIMITS, 0, network.dialed)
    served = network.served.connections[0]
    dialed.silence_timeout_seconds = served.silence_timeout_seconds = 1.2
    sender, receiver = (dialed, network.served) if is_upload else (served, network.dialed)
    sender.send(bytes(LARGE_BYTES))
    await wait_until_async(lambda: receiver.messages or network.dialed.reasons)
    assert network.dialed.reasons + network.served.reasons == []
    assert dialed.congestion_time > 0


@run_in_loop
async def test_second_address_is_tried_when_the_first_drops_packets(network, monkeypatch):
    await network.serve()
    # Linux drops the SYN packets for a socket whose accept queue is full.
    full_server = close_after_test(socket.create_server((HOST, 0), backlog=0))
    close_after_test(socket.create_connection(full_server.getsockname()))

    async def resolve_name(host, port, **options):
        addresses = [(HOST, port), (HOST, network.server.port)]
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", address) for address in addresses]

    monkeypatch.setattr(asyncio.get_running_loop(), "getaddrinfo", resolve_name)
    port = full_server.getsockname()[1]
    attempt = endpoints.connect("localhost", port, network.member, LIMITS, 0, network.dialed)
    assert (await asyncio.wait_for(attempt, 10)).is_open


@run_in_loop
async def test_handshake_needs_no_temporary_file(network, monkeypatch):
    def raise_disk_full():
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(tempfile, "gettempdir", raise_disk_full)
    await network.serve()
    assert (await network.connect()).is_open


@run_in_loop
async def test_server_learns_that_its_bytes_do_not_arrive(network):
    await network.serve()
    link = close_after_test(FaultyLink(network.server.port))
    await endpoints.connect(HOST, await link.open(), network.member, LIMITS, 0, network.dialed)
    link.drop_bytes("downstream")
    (served,) = network.served.connections
    await wait_until_async(lambda: served.is_stalled or not served.is_open)
    assert served.is_open


@run_in_loop
async def test_idle_connection_pauses_its_pings_and_still_detects_silence(network):
    async with maintain_connection(network) as link:
        dialed, served = network.dialed.connections[0], network.served.connections[0]
        network.server._listener.close()
        dialed.may_pause_pings = True
        for connection in (dialed, served):
            await wait_until_async(
                lambda c=connection: c._silent_intervals == -PAUSE_INTERVAL_COUNT
            )
        link.drop_bytes(*BOTH_DIRECTIONS)
        await wait_until_async(lambda: dialed.is_stalled and served.is_stalled)


@run_in_loop
async def test_dial_that_is_cancelled_during_a_reset_logs_no_error(network):
    async def run_iterations(count):
        for _ in range(count):
            await asyncio.sleep(0)

    for reset_index, cancel_index in product(range(6), repeat=2):
        with socket.create_server((HOST, 0)) as server:
            dial = asyncio.create_task(
                endpoints.connect(*server.getsockname(), network.member, LIMITS, 0, network.dialed)
            )
            while not select.select([server], [], [], 0)[0]:
                await run_iterations(1)
            with server.accept()[0] as accepted:
                accepted.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                await run_iterations(reset_index)
        await run_iterations(cancel_index)
        dial.cancel()
        await asyncio.gather(dial, return_exceptions=True)
    gc.collect()  # A future reports its unretrieved exception to the handler of `run_in_loop`.
