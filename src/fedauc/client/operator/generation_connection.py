"""A connection to the directory at one replica's address, whatever its key and generation."""

import asyncio
from collections.abc import Collection
from typing import TypeVar

import msgspec

from fedauc.deployment.config import ClientConfig, Config, ReplicaAddress
from fedauc.deployment.control_limits import CONTROL_LIMITS
from fedauc.pki.generation_pin import format_key_digest
from fedauc.protocol.generation_messages import GenerationRequest, GenerationResponse
from fedauc.protocol.operator_errors import UnavailableError
from fedauc.replication.contract.generation import GenerationError
from fedauc.timeouts import TIMEOUTS
from fedauc.transport.endpoints import Connection, TransportError, connect, format_address
from fedauc.transport.link import Link
from fedauc.transport.pin_headers import GENERATION_PATH

Result = TypeVar("Result")


class GenerationConnection:
    def __init__(
        self,
        config: Config,
        replica_id: int,
        address: ReplicaAddress,
        key_digests: Collection[str],
        link: Link | None = None,
    ) -> None:
        """The server must have one of `key_digests`. An empty one, of generation 0, matches all."""
        self.key_digest = ""  # Of the server.
        self.name = f"replica {replica_id} at {format_address(address.host, address.control_port)}"
        self._config, self._replica_id, self._address = config, replica_id, address
        self._key_digests, self._link = key_digests, link
        self._connection: Connection | None = None
        self._responses: asyncio.Queue[bytes | str] = asyncio.Queue()  # A text is why it closed.
        self._lock = asyncio.Lock()

    def close(self) -> None:
        if self._connection:
            self._connection.abort("the client is done")

    async def call_replica(self, request: GenerationRequest, result_type: type[Result]) -> Result:
        """Raises `GenerationError` for a refusal, and `UnavailableError` without an answer."""
        async with self._lock:
            try:
                connection = await self._get_connection()
                connection.send(msgspec.msgpack.encode(request))
                data = await self._responses.get()
            except BaseException:
                self.close()  # A late response would answer the next request.
                raise
        if isinstance(data, str):
            raise UnavailableError(f"{self.name}: {data}")
        response = msgspec.msgpack.decode(data, type=GenerationResponse)
        if response.error:
            raise GenerationError(f"{self.name}: {response.error}")
        return msgspec.msgpack.decode(response.body, type=result_type)

    async def _get_connection(self) -> Connection:
        if self._connection and self._connection.is_open:
            return self._connection
        config = self._config
        try:
            async with asyncio.timeout(TIMEOUTS.short_silence_seconds):
                connection = await connect(
                    self._address.host,
                    self._address.control_port,
                    config.credentials,
                    CONTROL_LIMITS,
                    self._replica_id,
                    self._accept_connection,
                    config.proxy if isinstance(config, ClientConfig) else None,
                    link=self._link,
                    path=GENERATION_PATH,
                )
        except (TransportError, TimeoutError) as error:
            raise UnavailableError(str(error) or f"{self.name} does not respond") from error
        self.key_digest = format_key_digest(connection.identity)
        if {"", self.key_digest}.isdisjoint(self._key_digests):
            raise UnavailableError(f"{self.name} has another key than its newest enrollment")
        return connection

    def _accept_connection(self, connection: Connection) -> None:
        self._connection, self._responses = connection, asyncio.Queue()
        connection.on_message = connection.on_close = self._responses.put_nowait
        connection.silence_timeout_seconds = TIMEOUTS.short_silence_seconds
