"""Exchanges revocation lists between replicas, which needs neither a leader nor a complete log.

Worker hosts also receive the other replicas' lists, because their own may not know its revocation.
A connection carries each serial once. It delivers in order, so the receiver of any message has the
sender's whole list.
"""

import asyncio
import secrets
from collections import deque
from functools import partial
from typing import Literal
from weakref import WeakKeyDictionary

from fedauc.client.connection import CONTROL_LIMITS, UnavailableError
from fedauc.coordinator.peers import Peers, Topic
from fedauc.deployment.config import WorkerHostConfig
from fedauc.errors import FedaucError
from fedauc.pki.cutoffs import select_range_serials
from fedauc.pki.identity import Identity
from fedauc.pki.revocation_list import (
    REVOCATION_FILE,
    RevocationList,
    RevocationReports,
    decode_serials,
    encode_serials,
)
from fedauc.timeouts import TIMEOUTS
from fedauc.transport.endpoints import Connection, maintain_connection

REVOCATION_PATH = "/revocations"
_NONCE_BYTES = 16  # A query and its replies are a nonce, followed by the unsent serials.
_MAX_STORAGE_QUERIES = 1024  # Unanswered ones. The oldest is dropped, and its sender times out.

# The replicas that must have stored their lists before a call returns.
Durability = Literal["none", "local", "majority"]

_sent_serials: WeakKeyDictionary[Connection, frozenset[int]] = WeakKeyDictionary()


class RevocationExchange:
    def __init__(self, revocations: RevocationList, peers: Peers) -> None:
        self._revocations, self._peers = revocations, peers
        # Peer IDs, or None for this replica, by the query's nonce.
        self._replies: dict[bytes, asyncio.Queue[int | None]] = {}
        self._storage_queries: deque[tuple[int | None, bytes]] = deque(maxlen=_MAX_STORAGE_QUERIES)
        self._storage_task: asyncio.Task[None] | None = None
        revocations.listeners.add(self._broadcast_list)
        peers.on_connect = self._send_list
        peers.handlers[Topic.REVOCATIONS] = self._merge_list
        peers.handlers[Topic.REVOCATION_QUERY] = self._answer_query
        peers.handlers[Topic.REVOCATION_REPLY] = self._handle_reply
        peers.handlers[Topic.REVOCATION_STORAGE_QUERY] = self._handle_storage_query

    async def add_operator_serials(
        self, serials: list[int], operator: Identity, durability: Durability = "local"
    ) -> None:
        """Merge lists with a majority, which may revoke `operator`; then add `serials`."""
        await self._query_majority(Topic.REVOCATION_QUERY)
        if operator.is_revoked(self._revocations.serials):
            raise FedaucError("this operator certificate is revoked")
        self._revocations.add_serials(serials)
        if durability == "local":
            await self._revocations.flush_file()
        elif durability == "majority":
            await self._query_majority(Topic.REVOCATION_STORAGE_QUERY)

    async def _query_majority(self, topic: Topic) -> None:
        nonce, peer_ids = secrets.token_bytes(_NONCE_BYTES), self._peers.peer_ids
        requires_storage = topic == Topic.REVOCATION_STORAGE_QUERY
        self._replies[nonce] = asyncio.Queue()
        try:
            for peer_id in peer_ids:
                self._send_list(peer_id, topic, nonce)
            replying_ids: set[int | None] = set()
            if requires_storage:
                self._enqueue_storage_query(None, nonce)
            else:
                replying_ids.add(None)
            async with asyncio.timeout(TIMEOUTS.short_silence_seconds):
                while 2 * len(replying_ids) <= len(peer_ids) + 1:
                    replying_ids.add(await self._replies[nonce].get())
        except TimeoutError:
            action = f"wrote {REVOCATION_FILE}" if requires_storage else "sent a revocation list"
            raise UnavailableError(f"no majority of the replicas {action}") from None
        finally:
            del self._replies[nonce]

    def _handle_storage_query(self, peer_id: int, data: bytes) -> None:
        self._merge_list(peer_id, data[_NONCE_BYTES:])
        self._enqueue_storage_query(peer_id, data[:_NONCE_BYTES])

    def _enqueue_storage_query(self, peer_id: int | None, nonce: bytes) -> None:
        self._storage_queries.append((peer_id, nonce))
        if self._storage_task is None or self._storage_task.done():
            self._storage_task = asyncio.create_task(self._answer_storage_queries())

    async def _answer_storage_queries(self) -> None:
        await self._revocations.flush_file()
        while self._storage_queries:
            peer_id, nonce = self._storage_queries.popleft()
            if peer_id is not None:
                self._send_list(peer_id, Topic.REVOCATION_REPLY, nonce)
            elif queue := self._replies.get(nonce):
                queue.put_nowait(None)

    def _answer_query(self, peer_id: int, data: bytes) -> None:
        self._merge_list(peer_id, data[_NONCE_BYTES:])
        self._send_list(peer_id, Topic.REVOCATION_REPLY, data[:_NONCE_BYTES])

    def _handle_reply(self, peer_id: int, data: bytes) -> None:
        self._merge_list(peer_id, data[_NONCE_BYTES:])
        if queue := self._replies.get(data[:_NONCE_BYTES]):
            queue.put_nowait(peer_id)

    def _broadcast_list(self) -> None:
        for peer_id in self._peers.peer_ids:
            self._send_list(peer_id)

    def _send_list(
        self, peer_id: int, topic: Topic = Topic.REVOCATIONS, nonce: bytes = b""
    ) -> None:
        if connection := self._peers.get_connection(peer_id, topic):
            data = _encode_unsent_serials(self._revocations, connection)
            self._peers.send(peer_id, nonce + data, topic)

    def _merge_list(self, peer_id: int, data: bytes) -> None:
        self._revocations.add_serials(decode_serials(data))


def select_replica_serials(serials: list[int], own_identity: Identity, peers: Peers) -> list[int]:
    """Return the `serials` of replicas' cutoffs, and of this and each connected replica."""
    connections = [peers.get_connection(peer_id, Topic.REVOCATIONS) for peer_id in peers.peer_ids]
    identities = [own_identity, *(item.identity for item in connections if item)]
    replica_serials = [item.serial for item in identities if item.serial in serials]
    for name in (own_identity.name, *map(str, peers.peer_ids)):
        replica_serials += select_range_serials("replica", name, serials)
    return replica_serials


def _encode_unsent_serials(revocations: RevocationList, connection: Connection) -> bytes:
    """Record the list as sent on `connection`, so the caller must send the result on it."""
    serials = revocations.serials
    unsent_serials = serials.difference(_sent_serials.get(connection, ()))
    _sent_serials[connection] = serials
    return encode_serials(unsent_serials)


def serve_revocations(revocations: RevocationList, connection: Connection) -> None:
    """Send the list on `connection` now, and the new serials after each change."""

    def send_list() -> None:
        connection.send(_encode_unsent_serials(revocations, connection))

    revocations.listeners.add(send_list)
    connection.closed.add_done_callback(lambda _: revocations.listeners.remove(send_list))
    send_list()


async def receive_revocations(config: WorkerHostConfig) -> None:
    """Add each serial that a majority of the replicas reports, until cancelled."""
    reports = RevocationReports(config.credentials.revocations, len(config.replicas))

    def accept_connection(replica_id: int, connection: Connection) -> None:
        connection.on_message = lambda data: reports.add_report(replica_id, decode_serials(data))

    await asyncio.gather(
        *(
            maintain_connection(
                address.host,
                address.control_port,
                config.credentials,
                CONTROL_LIMITS,
                replica_id,
                partial(accept_connection, replica_id),
                path=REVOCATION_PATH,
            )
            for replica_id, address in enumerate(config.replicas)
            if replica_id != config.replica_id
        )
    )
