"""Credentials and loopback servers for transport tests."""

import asyncio
import functools
import os
from concurrent.futures import Future
from contextlib import ExitStack, asynccontextmanager
from datetime import timedelta
from types import SimpleNamespace
from unittest.mock import patch

import psutil
import uvloop
from cryptography.hazmat.primitives.serialization import Encoding

from fedauc.files import write_private_file
from fedauc.pki.authority import Authority, encode_certificate, encode_key, generate_key
from fedauc.pki.certificates import Credentials
from fedauc.transport import endpoints
from fedauc.transport.connection import Connection, Limits
from fedauc.transport.link import create_link_memory, open_link
from testing.deterministic.scheduler import Scheduler
from tests.support import wait_until_async

HOST = "127.0.0.1"
LARGE_BYTES = 256 << 10
LIMITS = Limits(max_message_bytes=4 * LARGE_BYTES, max_buffered_bytes=1 << 24)

_cleanup_stack = ExitStack()


def issue_credentials(directory, authority, role, name, lifetime=timedelta(days=1)):
    key = generate_key()
    certificate = authority.issue_certificate(role, name, key.public_key(), lifetime, "127.0.0.1")
    write_private_file(directory / "ca.pem", encode_certificate(authority.certificate))
    write_private_file(directory / "key.pem", encode_key(key))
    write_private_file(directory / "certificate.pem", encode_certificate(certificate))
    return Credentials(directory)


def close_after_test(resource):
    """Return `resource`, which `run_in_loop` closes while the event loop still runs."""
    _cleanup_stack.callback(resource.close)
    return resource


@asynccontextmanager
async def require_closed_sockets():
    """Keep the loop running until the TCP sockets that the block opened are closed, or fail."""

    def list_sockets():
        return {(item.fd, item.laddr) for item in psutil.Process().net_connections("tcp")}

    previous_sockets = list_sockets()
    yield
    await wait_until_async(lambda: list_sockets() <= previous_sockets)


def run_in_loop(test):
    """Run an async test. Fail it if a callback raised into the loop or a socket stays open."""

    @functools.wraps(test)
    def run_test(*args, **kwargs):
        errors = []

        async def run_with_handler():
            asyncio.get_running_loop().set_exception_handler(lambda _, error: errors.append(error))
            async with require_closed_sockets(), asyncio.timeout(60):
                with _cleanup_stack:
                    await test(*args, **kwargs)

        with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
            runner.run(run_with_handler())
        assert errors == []

    return run_test


class Recorder:
    """An `accept` callback that records connections, messages and close reasons."""

    def __init__(self):
        self.connections, self.messages, self.reasons = [], [], []

    def __call__(self, connection):
        self.connections.append(connection)
        connection.on_message = self.messages.append
        connection.on_close = self.reasons.append


class Network:
    def __init__(self, directory):
        self.directory = directory
        self.authority = Authority.create_root("test")
        self.replica = self.issue_credentials("replica", "0")
        self.member = self.issue_credentials("member", "bank é <b>")
        self.served, self.dialed = Recorder(), Recorder()

    def issue_credentials(self, role, name, **options):
        return issue_credentials(self.directory / role, self.authority, role, name, **options)

    async def serve(self, limits=LIMITS, accept=None, port=0):
        self.server = await endpoints.serve(HOST, port, self.replica, limits, accept or self.served)
        close_after_test(self.server)

    async def connect(self, credentials=None, replica_id=0, proxy=None):
        return await endpoints.connect(
            HOST,
            self.server.port,
            credentials or self.member,
            LIMITS,
            replica_id,
            self.dialed,
            proxy,
        )

    async def open_socket(self, context=None):
        reader, writer = await asyncio.open_connection(HOST, self.server.port, ssl=context)
        return SimpleNamespace(reader=reader, writer=close_after_test(writer))

    async def open_raw_stream(self, context=None):
        """Upgrade by hand, for a client that sends invalid frames and answers no ping."""
        client = await self.open_socket(context or self.member.get_client_context())
        client.writer.write(
            b"GET / HTTP/1.1\r\nHost: x\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
            b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"
            b"Fedauc-Protocols: client-5\r\n\r\n"
        )
        await client.reader.readuntil(b"\r\n\r\n")
        return client


async def serve_with_link(network, limits=LIMITS):
    descriptor = create_link_memory()
    link = open_link(descriptor, 1)
    os.close(descriptor)
    server = await endpoints.serve(HOST, 0, network.replica, limits, network.served, link=link)
    network.server = close_after_test(server)
    return link


def count_stalled_seconds(round_trip_seconds, message_interval_seconds):
    """Run a member's connection for a virtual minute, with an answered message at intervals."""
    scheduler, key = Scheduler(0), generate_key().public_key()
    certificate = Authority.create_root("test").issue_certificate(
        "member", "bank", key, timedelta(days=1), None
    )
    ssl_object = SimpleNamespace(getpeercert=lambda _: certificate.public_bytes(Encoding.DER))
    loop = SimpleNamespace(
        create_future=Future, call_later=scheduler.call_later, time=lambda: scheduler.now
    )
    with patch.object(asyncio, "get_running_loop", return_value=loop):
        client = Connection(LIMITS, lambda item: item.await_acceptance(list), None, "ws://replica/")
        server = Connection(LIMITS, Connection.confirm_acceptance, None)
    client.may_pause_pings, server.on_message = True, server.send
    for sender, receiver in (server, client), (client, server):
        transport = SimpleNamespace(
            write=functools.partial(
                scheduler.call_later, round_trip_seconds / 2, receiver.data_received
            ),
            is_closing=bool,
            get_write_buffer_size=int,
            get_extra_info=lambda name: ssl_object,
        )
        sender.connection_made(transport)
    scheduler.run_for(round_trip_seconds)
    stalled_seconds = 0
    for index in range(120):
        scheduler.run_for(0.5)
        stalled_seconds += 0.5 * (client.is_stalled or server.is_stalled)
        if index % (2 * message_interval_seconds) == 0:
            client.send(b"message")
    return stalled_seconds
