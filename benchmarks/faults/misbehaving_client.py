"""An enrolled member that breaks the protocol's limits, for checking the workers' guards.

It writes frames itself, because the product's client cannot produce these streams.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass

from fedauc.deployment.config import MemberConfig
from fedauc.protocol.member_messages import MAX_UPDATE_BYTES, Subscribe, Update, encode_message
from fedauc.transport.connection import LAST_SLICE, SLICE
from fedauc.transport.endpoints import MEMBER_CONNECTIONS_PER_SECOND
from fedauc.transport.frames import encode_header

_UPGRADE_REQUEST = (
    b"GET / HTTP/1.1\r\nHost: replica\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
    b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"
    b"Fedauc-Protocols: client-5\r\n\r\n"
)


def encode_frame(message: bytes, is_complete: bool = True) -> bytes:
    return encode_header(LAST_SLICE if is_complete else SLICE, len(message)) + message


@dataclass(frozen=True)
class Behavior:
    create_data: Callable[[], bytes]
    interval_seconds: float  # Between two writes of the data on one connection.
    connection_count: int = 1


def _create_large_update() -> bytes:
    """The base version is never reached, so the worker holds the update."""
    update = Update(1, 1 << 40, bytes(MAX_UPDATE_BYTES - 1000))
    return encode_frame(encode_message(Subscribe(None))) + encode_frame(encode_message(update))


def _create_subscription() -> bytes:
    return encode_frame(encode_message(Subscribe(None)))


# No behavior reads. Each `Subscribe` asks for a model, so "not reading" fills the worker's buffer.
BEHAVIORS = {
    "not reading": Behavior(_create_subscription, 0.05),
    "oversized": Behavior(lambda: encode_frame(bytes(2 * MAX_UPDATE_BYTES)), 0.05),
    "malformed": Behavior(lambda: encode_frame(b"\xc1" * MAX_UPDATE_BYTES), 0.05),
    "large updates": Behavior(_create_large_update, 0.05),
    "flood": Behavior(lambda: 10_000 * _create_subscription(), 0.01),
    "unfinished": Behavior(lambda: encode_frame(bytes(MAX_UPDATE_BYTES), False), 60, 16),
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
            with suppress(OSError, asyncio.IncompleteReadError):
                await self._send_until_disconnected(config)
            await asyncio.sleep(1 / MEMBER_CONNECTIONS_PER_SECOND)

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
