"""Only the authority changes a replica's role, and only the keys that it names copy the log."""

import asyncio
import os
import tempfile
from collections.abc import Callable
from contextlib import suppress

import msgspec

from fedauc.client.operator.generation_connection import GenerationConnection
from fedauc.coordinator.api.leader_log import create_author
from fedauc.coordinator.storage.required_revocations import save_required_revocations
from fedauc.deployment.archive_store import ArchiveStore, ArchiveStoreError
from fedauc.deployment.config import ReplicaConfig
from fedauc.deployment.pending_copies import PendingCopies
from fedauc.errors import FedaucError
from fedauc.pki.generation_pin import format_key_digest
from fedauc.pki.identity import Identity
from fedauc.protocol import generation_messages as api
from fedauc.replication.contract.generation import Generation, GenerationError, Voter
from fedauc.replication.service import LogService
from fedauc.rounds.policy.witnesses import describe_lost_version
from fedauc.rounds.state.records import (
    AllowlistRecord,
    CertificatesRevoked,
    KeyChanged,
    RecordError,
    VersionsLost,
    decode_record,
)
from fedauc.transport.endpoints import Connection, RefusedError
from fedauc.transport.link import Link

MAX_LOSS_RECORD_BYTES = 4096  # It has two names of at most 64 characters, and a digest.

_decode_request = msgspec.msgpack.Decoder(api.GenerationRequest).decode


class GenerationApi:
    def __init__(
        self,
        config: ReplicaConfig,
        log: LogService,
        is_serving: Callable[[], bool],
        pending_copies: PendingCopies,
    ) -> None:
        self._config, self._log, self._is_serving = config, log, is_serving
        self._pending_copies = pending_copies
        self._learner_key_digests: list[str] = []
        self._preparing_connection: Connection | None = None
        self._calls: dict[Connection, asyncio.Task[None]] = {}

    def close(self) -> None:
        self._preparing_connection = None
        for task in self._calls.values():
            task.cancel()

    def handle_message(self, connection: Connection, data: bytes) -> None:
        if connection in self._calls:
            raise RefusedError("the previous request has no response yet")
        self._calls[connection] = asyncio.create_task(
            self._answer_request(connection, _decode_request(data))
        )

    async def _answer_request(self, connection: Connection, request: api.GenerationRequest) -> None:
        try:
            self._authorize_request(connection.identity, request)
            result = await self._execute_request(request, connection)
            response = api.GenerationResponse(msgspec.msgpack.encode(result))
        except (FedaucError, OSError) as error:
            response = api.GenerationResponse(error=str(error))
        finally:
            del self._calls[connection]
        connection.send(msgspec.msgpack.encode(response))

    def _authorize_request(self, identity: Identity, request: api.GenerationRequest) -> None:
        credentials = self._config.credentials
        if isinstance(request, api.FetchEntries):
            is_learner = format_key_digest(identity) in self._learner_key_digests
            if identity.role != "replica" or not (self._is_voter(identity) or is_learner):
                raise GenerationError(
                    f"{identity.role} {identity.name} may copy the log only during "
                    "`fedauc reconfigure`"
                )
        elif identity.role != "operator":
            raise GenerationError(f"{identity.role} {identity.name!r} is not an operator")
        elif isinstance(request, api.AuthorityRequest):
            credentials.verify_delegation(identity, request.delegation)

    async def _execute_request(
        self, request: api.GenerationRequest, connection: Connection
    ) -> object:
        identity = connection.identity
        match request:
            case api.FetchEntries():
                if not self._is_voter(identity):
                    self._add_copy(format_key_digest(identity), f"replica {identity.name}")
                return self._log.answer_fetch(request.request)
            case api.GetReport(checks_disk=True):
                await asyncio.to_thread(self._check_disk)
            case api.CheckArchive():
                return await asyncio.to_thread(self._check_archive, request)
            case api.RequireRevocations(request=revoke):
                author = create_author(identity)
                records: list[AllowlistRecord] = [
                    CertificatesRevoked(revoke.serials, author=author),
                    KeyChanged(revoke.revocations, author=author),
                ]
                await asyncio.to_thread(save_required_revocations, self._config.directory, records)
                return None
            case api.PrepareGeneration():
                self._prepare_generation(request, connection)
            case api.ProposeGeneration():
                self._log.propose_generation(request.generation)
        lists_voters = isinstance(request, api.GetReport) and request.lists_voters
        generations = self._log.list_generations() if lists_voters else []
        conflicts = list(self._config.credentials.pin.conflicts.values())
        return api.ReplicaReport(
            self._log.get_report(),
            self._is_serving(),
            conflicts,
            self._config.requires_archive_choice,
            {item.number: item.voters for item in generations},
            self._describe_lost_version(),
        )

    def _describe_lost_version(self) -> str:
        """A sealed replica applies no entry, but only a forced generation follows such a record."""
        with suppress(RecordError):
            record = decode_record(self._log.read_last_entry(MAX_LOSS_RECORD_BYTES))
            if isinstance(record, VersionsLost):
                return describe_lost_version(record)
        return ""

    def _prepare_generation(self, request: api.PrepareGeneration, connection: Connection) -> None:
        parent, url = request.parent, request.archive_url
        if parent and url != parent.archive_url:
            self._add_copy(url, url)
        self._log.prepare_generation(parent, url)
        if format_key_digest(self._config.credentials.identity) in request.rejoining_key_digests:
            self._log.rejoin_initial_generation()
        self._learner_key_digests = request.learner_key_digests
        if parent and connection is not self._preparing_connection:
            connection.closed.add_done_callback(lambda _: self._end_preparation(parent, connection))
        self._preparing_connection = connection if parent else None

    def _end_preparation(self, parent: Generation, connection: Connection) -> None:
        """The command has ended, so no further entry goes to a copy that it has begun."""
        if connection is self._preparing_connection:
            self._preparing_connection, self._learner_key_digests = None, []
            with suppress(FedaucError):  # A later generation has ended it.
                self._log.prepare_generation(parent)

    def _is_voter(self, identity: Identity) -> bool:
        pin = self._config.credentials.pin
        return pin.generation is not None and not pin.describe_refusal(identity)

    def _add_copy(self, key: str, name: str) -> None:
        self._pending_copies.add_copy(key, name, self._log.get_status().last_index)

    def _check_archive(self, request: api.CheckArchive) -> str:
        store, cluster_id = ArchiveStore(request.url), self._config.cluster_id
        token = store.initialize(cluster_id) if request.may_create else store.read_token(cluster_id)
        if request.required_index:
            try:
                store.check_completeness()
            except ArchiveStoreError as error:
                raise GenerationError(f"{error}. To copy the log again, name a new URL") from error
            if not store.has_object(request.required_index):
                raise GenerationError(
                    f"archive {store.url} lacks entry {request.required_index}. To copy the log "
                    "again, name a new URL"
                )
        return token

    def _check_disk(self) -> None:
        for directory in self._config.directory, self._config.log_directory:
            with tempfile.TemporaryFile(buffering=0, dir=directory) as file:
                file.write(b"\0")
                os.fsync(file.fileno())


class LogFetcher:
    """The client of `FetchEntries`. It keeps the connection to the most recent source."""

    def __init__(self, config: ReplicaConfig, link: Link) -> None:
        self._config, self._link = config, link
        self._source: tuple[Voter, GenerationConnection] | None = None

    def close(self) -> None:
        if self._source:
            self._source[1].close()

    async def fetch_entries(self, voter: Voter, request: bytes) -> bytes:
        if self._source is None or self._source[0] != voter:
            self.close()
            address = self._config.get_address(voter)
            connection = GenerationConnection(
                self._config, voter.replica_id, address, [voter.key_digest], self._link
            )
            self._source = voter, connection
        return await self._source[1].call_replica(api.FetchEntries(request), bytes)
