"""Exchanges status between replicas on their consensus connections, which need no password."""

import asyncio
from collections.abc import Callable

import msgspec

from fedauc.coordinator.peers.connections import Peers, Topic
from fedauc.protocol.operator_messages import JobStatus, ModelSummary, ReplicaStatus
from fedauc.timeouts import TIMEOUTS

_REQUEST = b""


class ModelStatus(msgspec.Struct, frozen=True):
    summary: ModelSummary
    job: JobStatus | None  # Of the model's newest training job that has started.
    running_evaluation: JobStatus | None = None


class LocalStatus(msgspec.Struct, frozen=True):
    replica: ReplicaStatus
    job: JobStatus | None  # Of the newest job. Only the leader knows why it waits.
    models: list[ModelStatus] = []


class PeerStatus:
    def __init__(self, peers: Peers, get_local_status: Callable[[], LocalStatus]) -> None:
        self._peers = peers
        self._get_local_status = get_local_status
        self._waiters: dict[asyncio.Future[LocalStatus], int] = {}  # The value is the peer's id.
        peers.handlers[Topic.STATUS] = self._handle_message

    async def fetch_status(self, peer_id: int) -> LocalStatus | None:
        """Return None if the peer does not answer."""
        waiter: asyncio.Future[LocalStatus] = asyncio.get_running_loop().create_future()
        self._waiters[waiter] = peer_id
        try:
            self._peers.send(peer_id, _REQUEST, Topic.STATUS)
            return await asyncio.wait_for(waiter, TIMEOUTS.peer_status_seconds)
        except TimeoutError:
            return None
        finally:
            del self._waiters[waiter]

    def _handle_message(self, peer_id: int, data: bytes) -> None:
        if data == _REQUEST:
            response = msgspec.msgpack.encode(self._get_local_status())
            self._peers.send(peer_id, response, Topic.STATUS)
            return
        try:
            status = msgspec.msgpack.decode(data, type=LocalStatus)
        except msgspec.DecodeError:
            return  # From another software version. An exception would close the connection.
        for waiter, awaited_id in self._waiters.items():
            if awaited_id == peer_id and not waiter.done():
                waiter.set_result(status)
