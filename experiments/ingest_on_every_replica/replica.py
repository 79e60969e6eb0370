"""A replica whose workers ingest for the leader, also while it is a follower.

    python replica.py REPLICA_DIR --relay-port PORT

The product's `Coordinator` on replica 0 addresses the workers of all replicas as one pool. A
follower relays its workers' messages over a mutual-TLS connection of its own, so that they do not
queue behind log entries. Raw updates never leave the replica that received them, unless they need
a mid-round receipt. Failover is left out: replica 0 must lead, and every replica must run.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import Annotated
from unittest.mock import patch

import msgspec
import typer

from fedauc.coordinator import replica
from fedauc.coordinator.workers.worker_pool import WorkerPool, get_default_worker_count
from fedauc.deployment.config import ReplicaConfig, load_replica_config
from fedauc.process import run_service
from fedauc.protocol.member_messages import encode_message
from fedauc.rounds.messages.worker_messages import CoordinatorMessage, WorkerMessage
from fedauc.transport.endpoints import Connection, RefusedError, maintain_connection, serve

LEADER_ID = 0

# Worker indexes on a relay connection are local to the follower. None announces a worker's start.
_decode_downstream = msgspec.msgpack.Decoder(tuple[list[int], CoordinatorMessage]).decode
_decode_upstream = msgspec.msgpack.Decoder(tuple[int, list[WorkerMessage] | None]).decode


class LeaderPool:
    """Worker `i` of replica `r` has the index `r * local_count + i`."""

    def __init__(
        self,
        config: ReplicaConfig,
        relay_port: int,
        directory: Path,
        worker_count: int,
        modules: list[str],
        on_messages: Callable[[int, list[WorkerMessage]], None],
        on_start: Callable[[int], None],
    ) -> None:
        self._config, self._relay_port = config, relay_port
        self._local_count = worker_count // len(config.replicas)
        self._local_pool = WorkerPool(directory, self._local_count, modules, on_messages, on_start)
        self._on_messages, self._on_start = on_messages, on_start
        self._connections: dict[int, Connection] = {}
        self.pids = self._local_pool.pids

    def send(self, worker_indexes: Sequence[int], message: CoordinatorMessage) -> None:
        local_indexes = defaultdict(list)
        for worker_index in worker_indexes:
            replica_id, local_index = divmod(worker_index, self._local_count)
            local_indexes[replica_id].append(local_index)
        for replica_id, connection in self._connections.items():
            if replica_id in local_indexes:
                connection.send(encode_message((local_indexes[replica_id], message)))
        if LEADER_ID in local_indexes:
            self._local_pool.send(local_indexes[LEADER_ID], message)

    async def run(self) -> None:
        host, credentials = self._config.listen_host, self._config.credentials
        await serve(
            host, self._relay_port, credentials, replica.CONTROL_LIMITS, self._accept_connection
        )
        await self._local_pool.run()

    def _accept_connection(self, connection: Connection) -> None:
        if connection.identity.role != "replica":
            raise RefusedError(f"this port serves replicas, not {connection.identity.role}")
        replica_id = int(connection.identity.name)
        self._connections[replica_id] = connection
        connection.on_message = partial(self._handle_upstream, replica_id)

    def _handle_upstream(self, replica_id: int, data: bytes) -> None:
        local_index, messages = _decode_upstream(data)
        worker_index = replica_id * self._local_count + local_index
        if messages is None:
            self._on_start(worker_index)
        else:
            self._on_messages(worker_index, messages)


class FollowerPool:
    def __init__(
        self,
        config: ReplicaConfig,
        relay_port: int,
        directory: Path,
        worker_count: int,
        modules: list[str],
        *unused_callbacks: object,
    ) -> None:
        self._config, self._relay_port = config, relay_port
        self._local_pool = WorkerPool(
            directory, worker_count, modules, self._send_upstream, self._send_upstream
        )
        self._connection: Connection | None = None
        self.pids = self._local_pool.pids

    def send(self, worker_indexes: Sequence[int], message: CoordinatorMessage) -> None:
        """Drop the message of the follower's own `Coordinator`: its workers obey the leader's."""

    async def run(self) -> None:
        dialer = maintain_connection(
            self._config.replicas[LEADER_ID].host,
            self._relay_port,
            self._config.credentials,
            replica.CONTROL_LIMITS,
            LEADER_ID,
            self._accept_connection,
        )
        await asyncio.gather(self._local_pool.run(), dialer)

    def _accept_connection(self, connection: Connection) -> None:
        self._connection = connection
        connection.on_message = lambda data: self._local_pool.send(*_decode_downstream(data))
        for worker_index in self.pids:
            self._send_upstream(worker_index)

    def _send_upstream(
        self, worker_index: int, messages: list[WorkerMessage] | None = None
    ) -> None:
        if self._connection:
            self._connection.send(encode_message((worker_index, messages)))


def run_replica(directory: Path, relay_port: Annotated[int, typer.Option()]) -> None:
    config = load_replica_config(directory)
    is_leader = config.replica_id == LEADER_ID
    if is_leader:
        local_count = config.worker_count or get_default_worker_count()
        config.worker_count = local_count * len(config.replicas)
    create_pool = partial(LeaderPool if is_leader else FollowerPool, config, relay_port)

    async def serve_replica() -> None:
        with patch.object(replica, "WorkerPool", create_pool):
            instance = replica.Replica(config)
        await instance.run()

    run_service(serve_replica())


if __name__ == "__main__":
    typer.run(run_replica)
