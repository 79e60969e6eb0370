"""Length-prefixed frames between a replica and one of its workers, over a Unix socket pair."""

import asyncio
import socket
import struct
from collections.abc import Callable
from typing import Any, cast

_LENGTH = struct.Struct("<Q")
SOCKET_BUFFER_BYTES = 4 << 20  # The kernel caps it. A message that fits needs no second wake-up.


class Channel(asyncio.Protocol):
    """`on_frames` gets all frames that one read completed."""

    def __init__(
        self, on_frames: Callable[[list[memoryview]], None], on_close: Callable[[], None]
    ) -> None:
        self._on_frames = on_frames
        self._on_close = on_close
        self._transport: asyncio.Transport | None = None
        self._fragments: list[bytes] = []
        self._missing_bytes = _LENGTH.size

    async def open_socket(self, channel_socket: socket.socket) -> None:
        channel_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SOCKET_BUFFER_BYTES)
        await asyncio.get_running_loop().create_unix_connection(lambda: self, sock=channel_socket)

    def send(self, frame: bytes) -> None:
        if self._transport and not self._transport.is_closing():
            self._transport.writelines((_LENGTH.pack(len(frame)), frame))

    def connection_made(self, transport: Any) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, error: Exception | None) -> None:
        self._transport = None
        self._on_close()

    def data_received(self, data: bytes) -> None:
        self._fragments.append(data)
        self._missing_bytes -= len(data)
        if self._missing_bytes > 0:
            return
        unread, frames = memoryview(b"".join(self._fragments)), []
        while True:
            end = _LENGTH.size
            if len(unread) >= end:
                end += _LENGTH.unpack_from(unread)[0]
            if len(unread) < end:
                break
            frames.append(unread[_LENGTH.size : end])
            unread = unread[end:]
        self._fragments = [bytes(unread)] if unread else []
        self._missing_bytes = end - len(unread)
        if frames:
            self._on_frames(frames)
