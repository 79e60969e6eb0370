import asyncio
import gc
import itertools
import os
import random
import ssl
from datetime import timedelta
from random import Random

import msgspec
import pytest
from websockets.asyncio.client import connect as connect_websocket

from fedauc.pki.authority import Authority
from fedauc.timeouts import TIMEOUTS
from fedauc.transport import endpoints
from fedauc.transport.connection import LAST_SLICE, PING, REPORT, SLICE
from fedauc.transport.endpoints import (
    CredentialsRejectedError,
    Limits,
    RefusedError,
    TransportError,
)
from fedauc.transport.frames import encode_header
from tests.support import wait_until_async
from tests.transport.support import (
    HOST,
    LARGE_BYTES,
    LIMITS,
    close_after_test,
    issue_credentials,
    run_in_loop,
)

SHORT_MESSAGE_FRAME = encode_header(LAST_SLICE, 1) + b"x"


@run_in_loop
async def test_messages_arrive_whole_and_in_order_in_both_directions(network, monkeypatch):
    monkeypatch.setattr("fedauc.transport.connection.MAX_SLICE_BYTES", LARGE_BYTES)
    await network.serve()
    connection = await network.connect()
    sizes = [0, 1, 27_000, LARGE_BYTES, LARGE_BYTES + 1, 2 * LARGE_BYTES, 4 * LARGE_BYTES, 5]
    messages = [random.Random(size).randbytes(size) for size in sizes]
    for message in messages:
        connection.send(message)
        network.served.connections[0].send(message)
    await wait_until_async(lambda: len(network.served.messages + network.dialed.messages) == 16)
    assert network.served.messages == network.dialed.messages == messages
    assert connection.identity == network.replica.identity
    assert network.served.connections[0].identity == network.member.identity


@run_in_loop
async def test_message_sent_inside_accept_is_delivered(network):
    await network.serve(accept=lambda connection: connection.send(b"first"))
    await network.connect()
    await wait_until_async(lambda: network.dialed.messages)
    assert network.dialed.messages == [b"first"]


@run_in_loop
async def test_close_delivers_buffered_messages_and_the_reason_once(network):
    await network.serve()
    connection = await network.connect()
    for _ in range(10):
        connection.send(bytes(4 * LARGE_BYTES))
    connection.close("é" * 300 + "\x1b")
    connection.close("second reason")
    connection.send(b"after close")
    assert network.dialed.reasons == []
    await wait_until_async(lambda: network.served.reasons)
    assert network.served.reasons == ["é" * 300 + " "]
    assert network.dialed.reasons == ["é" * 300 + "\x1b"]
    assert len(network.served.messages) == 10


@run_in_loop
async def test_refusal_is_an_error_of_connect(network):
    def refuse_connection(connection):
        raise RefusedError("certificate is revoked")

    await network.serve(accept=refuse_connection)
    with pytest.raises(CredentialsRejectedError, match="connection: certificate is revoked"):
        await network.connect()
    assert network.dialed.connections == []


@run_in_loop
async def test_client_refuses_another_replica(network):
    await network.serve()
    with pytest.raises(TransportError, match="is replica 0, expected replica 1"):
        await network.connect(replica_id=1)
    assert network.dialed.connections == []


@run_in_loop
async def test_member_cannot_act_as_a_server(network):
    network.replica = network.issue_credentials("member", "0")
    await network.serve()
    with pytest.raises(TransportError, match="purpose"):
        await network.connect()


@run_in_loop
async def test_client_names_unknown_authority_expiry_and_closed_port(network, tmp_path):
    await network.serve()
    foreign = issue_credentials(tmp_path / "foreign", Authority.create_root("other"), "member", "a")
    with pytest.raises(TransportError, match="unknown authority"):
        await network.connect(foreign)
    with pytest.raises(CredentialsRejectedError, match="has expired; renew it"):
        await network.connect(
            network.issue_credentials("operator", "a", lifetime=timedelta(seconds=-5))
        )
    network.issue_credentials("replica", "0", lifetime=timedelta(seconds=-5))
    with pytest.raises(TransportError, match="has an expired certificate"):
        await network.connect()
    network.server.close()
    with pytest.raises(TransportError, match="unreachable"):
        await network.connect()


@pytest.mark.parametrize("case", ["foreign", "expired", "anonymous", "tls12"])
@run_in_loop
async def test_server_refuses_invalid_tls_client(network, tmp_path, case):
    await network.serve()
    authority = Authority.create_root("test") if case == "foreign" else network.authority
    lifetime = timedelta(seconds=-5 if case == "expired" else 600)
    issue_credentials(tmp_path / "client", authority, "member", "a", lifetime)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(network.replica.directory / "ca.pem")
    if case != "anonymous":
        context.load_cert_chain(tmp_path / "client/certificate.pem", tmp_path / "client/key.pem")
    if case == "tls12":
        context.maximum_version = ssl.TLSVersion.TLSv1_2
    with pytest.raises((OSError, asyncio.IncompleteReadError)):
        await network.open_raw_stream(context)
    assert network.served.connections == []


@run_in_loop
async def test_connection_closes_when_the_certificate_expires(network):
    await network.serve()
    await network.connect(network.issue_credentials("operator", "a", lifetime=timedelta(seconds=4)))
    await wait_until_async(lambda: network.dialed.reasons)
    assert network.dialed.reasons == ["the certificate of operator a has expired"]


@run_in_loop
async def test_renewed_certificates_apply_without_a_restart(network):
    await network.serve()
    first = await network.connect()
    replica, member = (
        network.issue_credentials("replica", "0"),
        network.issue_credentials("member", "renewed"),
    )
    second = await network.connect()
    assert first.is_open
    assert second.identity == replica.identity != first.identity
    assert network.served.connections[1].identity == member.identity


@pytest.mark.parametrize("limit", [100, LARGE_BYTES + 100])
@run_in_loop
async def test_message_above_the_limit_is_refused(network, limit):
    await network.serve(Limits(limit, 1 << 20))
    connection = await network.connect()
    connection.send(bytes(limit))
    connection.send(bytes(limit + 1))
    await wait_until_async(lambda: network.dialed.reasons)
    assert f"exceeds limit of {limit} bytes" in network.dialed.reasons[0]
    assert network.served.messages == [bytes(limit)]


@pytest.mark.parametrize("previous_bytes", [0, 5000])
@pytest.mark.parametrize("payload_size", [0, LARGE_BYTES + 1])
@run_in_loop
async def test_oversized_frame_is_refused_from_its_header(network, payload_size, previous_bytes):
    await network.serve(Limits(LARGE_BYTES + previous_bytes, 1 << 20))
    client = await network.open_raw_stream()
    client.writer.write(encode_header(SLICE, previous_bytes) + bytes(previous_bytes))
    client.writer.write(encode_header(LAST_SLICE, LARGE_BYTES + 1) + bytes(payload_size))
    await wait_until_async(lambda: network.served.reasons)
    assert len(network.served.messages) == 0
    assert f"exceeds limit of {LARGE_BYTES} bytes" in network.served.reasons[0]


@pytest.mark.parametrize(
    ("frame", "reason"),
    [
        (encode_header(0, 0), "type 0 with 0 bytes is invalid"),
        (encode_header(REPORT, 1) + b"x", "with 1 bytes is invalid"),
        (encode_header(PING, 2) + b"xx", "with 2 bytes is invalid"),
        (b"\x82\x81\0\0\0\0x", "second byte is 129"),
    ],
)
@run_in_loop
async def test_nothing_is_delivered_after_an_invalid_frame(network, frame, reason):
    await network.serve()
    client = await network.open_raw_stream()
    client.writer.write(frame + SHORT_MESSAGE_FRAME)
    await wait_until_async(lambda: network.served.reasons)
    assert reason in network.served.reasons[0]
    assert network.served.messages == []


@run_in_loop
async def test_websocket_client_of_an_earlier_release_reads_its_refusal(network):
    await network.serve()
    uri, context = f"wss://{HOST}:{network.server.port}", network.member.get_client_context()
    async with connect_websocket(uri, ssl=context, proxy=None) as client:
        assert "the member runs fedauc 0.4.0 or earlier" in await client.recv()


@run_in_loop
async def test_random_frames_close_only_their_connection(network):
    await network.serve()
    healthy = await network.connect(network.issue_credentials("operator", "a"))
    for seed in range(30):
        client = await network.open_raw_stream()
        client.writer.write(random.Random(seed).randbytes(300))
        client.writer.close()
        await wait_until_async(lambda seed=seed: len(network.served.reasons) == seed + 1)
    healthy.send(b"valid")
    await wait_until_async(lambda: b"valid" in network.served.messages)


@run_in_loop
async def test_flood_is_disconnected(network):
    await network.serve(Limits(100, 1 << 20, max_messages_per_second=5))
    client = await network.open_raw_stream()
    client.writer.write(SHORT_MESSAGE_FRAME * 10_000)
    await wait_until_async(lambda: network.served.reasons)
    assert network.served.reasons == ["message rate exceeds the limit of 5 per second"]
    assert len(network.served.messages) < 100


@run_in_loop
async def test_fast_sender_is_throttled_without_loss(network):
    await network.serve(Limits(LARGE_BYTES, 1 << 20, max_messages_per_second=100))
    start_time = asyncio.get_running_loop().time()
    connection = await network.connect()
    for _ in range(250):
        connection.send(bytes(30_000))
    await wait_until_async(lambda: len(network.served.messages) == 250)
    assert asyncio.get_running_loop().time() - start_time > 1.3
    assert connection.is_open


@run_in_loop
async def test_peer_that_stops_reading_is_disconnected(network):
    await network.serve(Limits(100, max_buffered_bytes=100_000))
    await network.connect()
    connection = network.served.connections[0]
    for _ in range(1000):
        connection.send(bytes(100_000))
    await wait_until_async(lambda: network.served.reasons)
    assert network.served.reasons == ["peer is not reading: over 100000 bytes are unsent"]


@pytest.mark.parametrize("seed", range(3))
@run_in_loop
async def test_burst_of_messages_above_the_buffer_limit_reaches_a_slow_peer(network, seed):
    await network.serve(Limits(100, max_buffered_bytes=10_000))
    client = await network.connect()
    client._transport.pause_reading()
    connection, random = network.served.connections[0], Random(seed)
    messages = [random.randbytes(random.randrange(LARGE_BYTES, 4 * LARGE_BYTES)) for _ in range(6)]
    for message in [*messages, b"last"]:
        connection.send(message)
    assert connection.is_open
    client._transport.resume_reading()
    await wait_until_async(lambda: len(network.dialed.messages) > len(messages))
    assert network.dialed.messages == [*messages, b"last"]


@run_in_loop
async def test_deeply_nested_message_closes_its_connection_without_a_traceback(network, caplog):
    await network.serve()
    connection = await network.connect()
    network.served.connections[0].on_message = msgspec.msgpack.decode
    connection.send(b"\x91" * 20_000 + b"\0")
    await wait_until_async(lambda: network.dialed.reasons)
    assert not any(record.exc_info for record in caplog.records)


@run_in_loop
async def test_exception_in_on_message_closes_only_that_connection(network):
    await network.serve()
    failing, healthy = await network.connect(), await network.connect()
    network.served.connections[0].on_message = int
    failing.send(b"text")
    await wait_until_async(lambda: network.dialed.reasons)
    assert "invalid literal" in network.dialed.reasons[0]
    healthy.send(b"valid")
    await wait_until_async(lambda: network.served.messages == [b"valid"])


@run_in_loop
async def test_idle_peer_stays_and_silent_peer_is_dropped(network, monkeypatch):
    monkeypatch.setattr(TIMEOUTS, "ping_interval_seconds", 0.1)
    await network.serve()
    idle = await network.connect()
    silent = await network.open_raw_stream()
    for connection in [idle, *network.served.connections]:
        connection.silence_timeout_seconds = 0.3
    await wait_until_async(lambda: network.served.reasons)
    await asyncio.sleep(0.5)
    assert network.served.reasons == ["peer was silent for 0.3 s"]
    assert idle.is_open
    silent.writer.close()


@run_in_loop
async def test_oldest_connection_of_an_identity_is_replaced(network):
    await network.serve()
    connections = [await network.connect() for _ in range(3)]
    await wait_until_async(lambda: network.dialed.reasons)
    assert [connection.is_open for connection in connections] == [False, True, True]


@run_in_loop
async def test_member_that_reconnects_too_often_is_refused(network, monkeypatch):
    monkeypatch.setattr(endpoints, "MEMBER_CONNECTIONS_PER_SECOND", 0.001)
    await network.serve()
    for _ in range(endpoints.MEMBER_CONNECTION_BURST):
        await network.connect()
    with pytest.raises(TransportError, match="connections per second"):
        await network.connect()
    assert (await network.connect(network.issue_credentials("member", "other"))).is_open


@run_in_loop
async def test_stalled_handshakes_do_not_lock_out_members(network, monkeypatch):
    monkeypatch.setattr(endpoints, "MAX_PENDING_HANDSHAKES", 4)
    monkeypatch.setattr(TIMEOUTS, "eviction_age_seconds", 0.2)
    await network.serve()
    stalled = [await network.open_socket() for _ in range(8)]
    assert (await network.connect()).is_open
    for client in stalled[:4]:
        assert await client.reader.read() == b""


@run_in_loop
async def test_stalled_handshake_times_out(network, monkeypatch):
    monkeypatch.setattr(TIMEOUTS, "handshake_seconds", 0.1)
    await network.serve()
    client = await network.open_socket()
    assert await client.reader.read() == b""


@pytest.mark.parametrize("scheme", ["http", "https"])
@run_in_loop
async def test_connection_through_an_http_proxy(network, scheme, monkeypatch):
    monkeypatch.setenv("SSL_CERT_FILE", str(network.replica.directory / "ca.pem"))
    context = network.replica.get_dashboard_context() if scheme == "https" else None
    await network.serve()
    requests = []

    async def copy_stream(reader, writer):
        while data := await reader.read(65536):
            writer.write(data)

    async def serve_proxy(reader, writer):
        close_after_test(writer)
        requests.append(await reader.readuntil(b"\r\n\r\n"))
        if b"Proxy-Authorization: Basic dTpw" not in requests[-1]:
            writer.write(b"HTTP/1.1 407 Proxy Authentication Required\r\n\r\n")
            return
        target = await network.open_socket()
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        await asyncio.gather(copy_stream(reader, target.writer), copy_stream(target.reader, writer))

    proxy_server = close_after_test(await asyncio.start_server(serve_proxy, HOST, 0, ssl=context))
    proxy_port = proxy_server.sockets[0].getsockname()[1]
    with pytest.raises(TransportError, match="407"):
        await network.connect(proxy=f"{scheme}://{HOST}:{proxy_port}")
    connection = await network.connect(proxy=f"{scheme}://u:p@{HOST}:{proxy_port}")
    connection.send(bytes(2 * LARGE_BYTES))
    await wait_until_async(lambda: network.served.messages == [bytes(2 * LARGE_BYTES)])
    assert requests[1].startswith(f"CONNECT {HOST}:{network.server.port} ".encode())
    connection.close("done")
    await wait_until_async(lambda: network.served.reasons == ["done"])


@run_in_loop
async def test_maintained_connection_survives_a_server_restart(network):
    await network.serve()
    port, errors = network.server.port, []
    task = asyncio.create_task(
        endpoints.maintain_connection(
            HOST, port, network.member, LIMITS, 0, network.dialed, on_error=errors.append
        )
    )
    await wait_until_async(lambda: network.dialed.connections)
    network.server.close()
    await wait_until_async(lambda: errors)
    await network.serve(port=port)
    await wait_until_async(lambda: len(network.dialed.connections) == 2)
    # `accept` runs before `connect` returns. A later message shows that it has returned.
    network.served.connections[-1].send(b"connected")
    await wait_until_async(lambda: network.dialed.messages)
    task.cancel()
    await wait_until_async(lambda: len(network.served.reasons) == 2)
    assert network.dialed.reasons == ["the server is shutting down", "the client is shutting down"]


@run_in_loop
async def test_cancelled_attempt_closes_its_descriptor_exactly_once(network):
    """A second close would hit whatever has reused the descriptor."""
    await network.serve(accept=lambda connection: None)
    # An operator has no connection rate limit.
    network.member = network.issue_credentials("operator", "admin")
    descriptors = []
    for iteration_count in itertools.count():
        attempt = asyncio.create_task(network.connect())
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        if not attempt.cancel():
            break
        for _ in range(5):
            await asyncio.sleep(0)
            descriptors.append(os.open(os.devnull, os.O_RDONLY))
    attempt.result().close("done")
    gc.collect()
    for descriptor in descriptors:
        os.close(descriptor)  # Raises if it is closed.
    assert iteration_count > 5
