"""Length-prefixed frames between a replica and one of its workers, over a Unix socket pair."""

import asyncio
import socket
from collections.abc import Callable
from typing import Any, cast

from fedauc.transport.frames import FrameReader, encode_header

SOCKET_BUFFER_BYTES = 4 << 20  # The kernel caps it. A message that fits needs no second wake-up.


class Channel(asyncio.Protocol):
    """`on_frames` gets all frames that one read completed."""

    def __init__(
        self, on_frames: Callable[[list[memoryview]], None], on_close: Callable[[], None]
    ) -> None:
        self._on_frames = on_frames
        self._on_close = on_close
        self._transport: asyncio.Transport | None = None
        self._reader = FrameReader()

    async def open_socket(self, channel_socket: socket.socket) -> None:
        channel_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SOCKET_BUFFER_BYTES)
        await asyncio.get_running_loop().create_unix_connection(lambda: self, sock=channel_socket)

    def send(self, frame: bytes) -> None:
        if self._transport and not self._transport.is_closing():
            self._transport.writelines((encode_header(0, len(frame)), frame))

    def connection_made(self, transport: Any) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, error: Exception | None) -> None:
        self._transport = None
        self._on_close()

    def data_received(self, data: bytes) -> None:
        if frames := [payload for _, payload in self._reader.read_frames(data)]:
            self._on_frames(frames)
