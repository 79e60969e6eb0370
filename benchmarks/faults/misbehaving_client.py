"""An enrolled member that breaks the protocol's limits, for checking the workers' guards.

It writes frames itself, because the product's client cannot produce these streams. A worker refuses
a long message without credit, so those use the product's flow control.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass

from fedauc.deployment.config import MemberConfig
from fedauc.member.connections import REPLICA_LIMITS
from fedauc.protocol.member_messages import MAX_UPDATE_BYTES, Subscribe, Update, encode_message
from fedauc.transport.connection import LAST_SLICE
from fedauc.transport.endpoints import MEMBER_CONNECTIONS_PER_SECOND, TransportError, connect
from fedauc.transport.frames import encode_header

_UPGRADE_REQUEST = (
    b"GET / HTTP/1.1\r\nHost: replica\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
    b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"
    b"Fedauc-Protocols: client-5\r\n\r\n"
)


def encode_frame(message: bytes) -> bytes:
    return encode_header(LAST_SLICE, len(message)) + message


@dataclass(frozen=True)
class Behavior:
    create_data: Callable[[], bytes]
    interval_seconds: float  # Between two writes of the data on one connection.
    connection_count: int = 1
    uses_credit: bool = False  # The data is then a message, and not frames.
    is_complete: bool = True


def _create_large_update() -> bytes:
    """The base version is never reached, so the worker holds the update."""
    return encode_message(Update(1, 1 << 40, bytes(MAX_UPDATE_BYTES - 1000)))


def _create_subscription() -> bytes:
    return encode_frame(encode_message(Subscribe(None)))


# Only a behavior with credit reads. Each `Subscribe` asks for a model, which fills a buffer.
BEHAVIORS = {
    "not reading": Behavior(_create_subscription, 0.05),
    "oversized": Behavior(lambda: encode_frame(bytes(2 * MAX_UPDATE_BYTES)), 0.05),
    "malformed": Behavior(lambda: b"\xc1" * MAX_UPDATE_BYTES, 0.05, uses_credit=True),
    "large updates": Behavior(_create_large_update, 5, uses_credit=True),
    "flood": Behavior(lambda: 10_000 * _create_subscription(), 0.01),
    "unfinished": Behavior(lambda: bytes(MAX_UPDATE_BYTES - 1), 60, 2, True, is_complete=False),
}


class MisbehavingClient:
    def __init__(self, behavior: Behavior, replica_id: int) -> None:
        self.sent_bytes = self.disconnection_count = 0
        self._behavior = behavior
        self._data = behavior.create_data()
        self._replica_id = replica_id

    async def run(self, configs: list[MemberConfig]) -> None:
        """Act as each of the members until cancelled."""
        await asyncio.gather(
            *map(self._maintain_connection, configs * self._behavior.connection_count)
        )

    async def _maintain_connection(self, config: MemberConfig) -> None:
        while True:
            with suppress(OSError, asyncio.IncompleteReadError, TransportError):
                if self._behavior.uses_credit:
                    await self._send_with_credit(config)
                else:
                    await self._send_until_disconnected(config)
            await asyncio.sleep(1 / MEMBER_CONNECTIONS_PER_SECOND)

    async def _send_with_credit(self, config: MemberConfig) -> None:
        address = config.replicas[self._replica_id]
        arguments = config.credentials, REPLICA_LIMITS, self._replica_id, lambda connection: None
        connection = await connect(address.host, address.member_port, *arguments)
        try:
            if self._behavior.is_complete:
                connection.send(encode_message(Subscribe(None)))
            else:
                longer_data = self._data + b"\0"  # So no slice is the last one.
                connection._flow._write_slice = lambda report, _, start, end: (
                    connection._write_slice(report, longer_data, start, end)
                )
            while connection.is_open:
                if not connection.count_queued_bytes():
                    connection.send(self._data)
                await asyncio.wait([connection.closed], timeout=self._behavior.interval_seconds)
            self.disconnection_count += 1
        finally:
            self.sent_bytes += connection.count_sent_bytes()
            connection.abort("the benchmark has ended")

    async def _send_until_disconnected(self, config: MemberConfig) -> None:
        address = config.replicas[self._replica_id]
        reader, writer = await asyncio.open_connection(
            address.host, address.member_port, ssl=config.credentials.get_client_context()
        )
        try:
            writer.write(_UPGRADE_REQUEST)
            await reader.readuntil(b"\r\n\r\n")
            with suppress(OSError):
                while not writer.is_closing():
                    writer.write(self._data)
                    self.sent_bytes += len(self._data)
                    await writer.drain()
                    await asyncio.sleep(self._behavior.interval_seconds)
            self.disconnection_count += 1
        finally:
            writer.transport.abort()  # A TLS shutdown would wait for the peer.
