"""Sends a replica's heartbeats, votes and probes from their own thread and connections.

They therefore wait neither behind a transfer nor for a computation on the main event loop. A
receiver needs no such thread, because it does not count its own stalls as its peers' silence.
"""

import asyncio
import time
from functools import partial

from fedauc.coordinator.peers.loop_thread import run_in_loop_thread
from fedauc.deployment.config import ReplicaConfig
from fedauc.replication.contract.interface import HEARTBEATS_PER_TIMEOUT
from fedauc.timeouts import TIMEOUTS
from fedauc.transport.credit import UNMETERED_BYTES
from fedauc.transport.endpoints import Connection, Limits, maintain_connection

HEARTBEAT_PATH = "/heartbeats"
_LIMITS = Limits(max_message_bytes=UNMETERED_BYTES, max_buffered_bytes=1 << 16)


class HeartbeatThread:
    """Implements `HeartbeatSender`."""

    def __init__(self, config: ReplicaConfig) -> None:
        self._config, self._addresses = config, config.get_addresses()
        self._connections: dict[int, Connection] = {}
        self._heartbeats: tuple[float, list[tuple[int, bytes]]] = 0.0, []  # With their expiry time.
        self._loop: asyncio.AbstractEventLoop | None = None

    def set_heartbeats(self, heartbeats: list[tuple[int, bytes]]) -> None:
        self._heartbeats = time.monotonic() + TIMEOUTS.max_busy_seconds, heartbeats

    def send_vote(self, peer_id: int, data: bytes) -> None:
        if self._loop:
            self._loop.call_soon_threadsafe(self._send_message, peer_id, data)

    async def run(self) -> None:
        """Send until cancelled."""
        await run_in_loop_thread(self._run_connections, "heartbeats")

    async def _run_connections(self) -> None:
        config, self._loop = self._config, asyncio.get_running_loop()
        dialers = [
            maintain_connection(
                address.host,
                address.control_port,
                config.credentials,
                _LIMITS,
                peer_id,
                partial(self._connections.__setitem__, peer_id),
                path=HEARTBEAT_PATH,
            )
            for peer_id, address in self._addresses.items()
            if peer_id != config.replica_id
        ]
        try:
            await asyncio.gather(self._repeat_heartbeats(), *dialers)
        finally:
            self._loop = None

    async def _repeat_heartbeats(self) -> None:
        while True:
            expiry_time, heartbeats = self._heartbeats
            if time.monotonic() < expiry_time:
                for peer_id, data in heartbeats:
                    self._send_message(peer_id, data)
            await asyncio.sleep(self._config.election_timeout_seconds / HEARTBEATS_PER_TIMEOUT)

    def _send_message(self, peer_id: int, data: bytes) -> None:
        if connection := self._connections.get(peer_id):
            connection.send(data)
