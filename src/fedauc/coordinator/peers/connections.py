"""A replica's connections to the other replicas. Delivery is best effort.

Both sides dial, and send on the newest connection, so a restarted peer is reached at once. A
peer's heartbeat connection only receives. Only the log uses `LOG_PATH`, so that no other
topic waits behind the entries of a follower that catches up.
"""

import enum
import logging
from collections import defaultdict
from collections.abc import Callable
from functools import partial

from fedauc.coordinator.peers.heartbeats import HEARTBEAT_PATH
from fedauc.deployment.config import ReplicaConfig
from fedauc.process import run_concurrently
from fedauc.timeouts import TIMEOUTS
from fedauc.transport.endpoints import Accept, Connection, Limits, maintain_connection
from fedauc.transport.link import Link

logger = logging.getLogger(__name__)

LOG_PATH, MESSAGE_PATH = "/log", "/messages"


class Topic(enum.IntEnum):
    LOG = 0
    HEALTH = 1
    ROLES = 2
    STATUS = 3
    HOST_KEY = 4  # The `Identity` of a worker host of the sender whose key the log lacks.
    CONTACTS = 5  # Those of all roles but members.
    RENEWALS = 6  # Renewed certificates, by member name.
    FORWARDED_HEALTH = 7  # The author's replica ID in one byte, then its `HEALTH` report.
    DISK_LEVEL = 8
    DECLINES = 9


class Peers:
    def __init__(self, config: ReplicaConfig) -> None:
        # Each gets the peer's id and the data. A message of a topic without a handler is dropped.
        self.handlers: dict[int, Callable[[int, bytes], None]] = {}
        self.on_partial_message: Callable[[int], None] = lambda peer_id: None
        self.on_disconnect: Callable[[int], None] = lambda peer_id: None
        self._addresses = config.get_addresses()
        self.peer_ids = [id_ for id_ in self._addresses if id_ != config.replica_id]
        self._config = config
        # By peer id and path.
        self._connections: defaultdict[tuple[int, str], list[Connection]] = defaultdict(list)
        self._logged_errors: dict[int, str] = {}

    async def run(self, limits: Limits, accept: Accept, link: Link | None = None) -> None:
        """Dial every peer until cancelled. `accept` authorizes, then adds the connection."""
        config = self._config
        await run_concurrently(
            *(
                maintain_connection(
                    self._addresses[peer_id].host,
                    self._addresses[peer_id].control_port,
                    config.credentials,
                    limits,
                    peer_id,
                    accept,
                    on_error=partial(self._log_error, peer_id),
                    link=link,
                    path=path,
                )
                for peer_id in self.peer_ids
                for path in (LOG_PATH, MESSAGE_PATH)
            )
        )

    def add_connection(self, peer_id: int, connection: Connection) -> None:
        connection.silence_timeout_seconds = TIMEOUTS.short_silence_seconds
        if connection.path == HEARTBEAT_PATH:
            connection.on_message = partial(self.handlers[Topic.LOG], peer_id)
            return
        connections = self._connections[peer_id, connection.path]

        def handle_close(reason: str) -> None:
            connections.remove(connection)
            if not connections and connection.path == LOG_PATH:
                self._log_error(peer_id, reason)
                self.on_disconnect(peer_id)

        connections.append(connection)
        connection.on_message = partial(self._handle_message, peer_id)
        connection.on_close = handle_close
        if connection.path == LOG_PATH:
            connection.on_partial_message = partial(self.on_partial_message, peer_id)
        if self._logged_errors.pop(peer_id, None):
            logger.info("connected to replica %d", peer_id)

    def send(self, peer_id: int, data: bytes, topic: Topic = Topic.LOG) -> None:
        if connection := self.get_connection(peer_id, topic):
            connection.send(bytes([topic]) + data)

    def get_connection(self, peer_id: int, topic: Topic) -> Connection | None:
        """Return the connection that `send` currently uses for `topic`."""
        connections = self._connections[peer_id, LOG_PATH if topic == Topic.LOG else MESSAGE_PATH]
        return connections[-1] if connections else None

    def count_replicated_bytes(self) -> int:
        return sum(
            connection.count_sent_bytes()
            for peer_id in self.peer_ids
            for connection in self._connections[peer_id, LOG_PATH]
        )

    def _handle_message(self, peer_id: int, data: bytes) -> None:
        if data and (handler := self.handlers.get(data[0])):
            handler(peer_id, data[1:])

    def _log_error(self, peer_id: int, reason: str) -> None:
        if self._logged_errors.get(peer_id) != reason:
            self._logged_errors[peer_id] = reason
            logger.warning("no connection to replica %d: %s", peer_id, reason)
