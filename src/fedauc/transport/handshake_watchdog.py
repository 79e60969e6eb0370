"""Detects a handshake that a proxy has accepted and then lost.

A busy server or a slow link also delays a handshake, and a second one would add to their load. So a
handshake counts as lost only if no byte arrives for seconds, although the server promptly answers a
later probe on the same path. See journal/bugs/transport/silent-handshake-delays-reconnection.md.
"""

import asyncio
import socket
import struct

from fedauc.timeouts import TIMEOUTS
from fedauc.transport.dialer import probe_server

_TCP_INFO = struct.Struct("100xI24xQ")  # `tcpi_total_retrans` and `tcpi_bytes_received`.


class HandshakeWatchdog:
    def __init__(self, host: str, port: int, proxy: str | None) -> None:
        self.is_lost = False
        self._address = host, port, proxy
        self._socket: socket.socket | None = None
        self._byte_count = 0  # Received before the current wait.

    def record_request(self, stream: socket.socket) -> None:
        self._socket, self._byte_count = stream, _read_counts(stream)[1]

    async def expire_when_lost(self, timeout: asyncio.Timeout) -> None:
        while True:
            await asyncio.sleep(TIMEOUTS.handshake_silence_seconds)
            if self._is_silent() and await self._is_server_responsive():
                await asyncio.sleep(TIMEOUTS.probe_seconds)  # The probe may have overtaken a reply.
                if self._is_silent():
                    break
            if self._socket:
                self.record_request(self._socket)
        if not timeout.expired():
            self.is_lost = True
            timeout.reschedule(0)

    async def _is_server_responsive(self) -> bool:
        try:
            async with asyncio.timeout(TIMEOUTS.probe_seconds):
                await probe_server(*self._address)
        except OSError:
            return False
        return True

    def _is_silent(self) -> bool:
        """A retransmission indicates a congested link, and TCP itself repeats a lost SYN."""
        return bool(self._socket and _read_counts(self._socket) == (0, self._byte_count))


def _read_counts(stream: socket.socket) -> tuple[int, int]:
    """Return the retransmitted segments and the received bytes, or -1 if `stream` is closed."""
    try:
        info = stream.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        retransmission_count, byte_count = _TCP_INFO.unpack(info)
    except (OSError, struct.error):
        return -1, -1
    return retransmission_count, byte_count
