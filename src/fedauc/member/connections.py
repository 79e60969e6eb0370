"""A member's connections: one to each replica, and one to each worker host that it is assigned."""

import asyncio
import logging
from collections.abc import Callable
from functools import partial

from fedauc.deployment.config import MemberConfig
from fedauc.errors import escape_text
from fedauc.member.renewal import CertificateRenewer
from fedauc.member.routes import RouteSelector
from fedauc.process import run_concurrently
from fedauc.protocol.member_messages import (
    Leadership,
    RenewedCertificate,
    ReplicaMessage,
    Unsubscribe,
    WorkerHost,
    decode_replica_message,
    encode_message,
    format_model_path,
    is_upload_message,
)
from fedauc.protocol.promoted_model import ServedModel
from fedauc.timeouts import TIMEOUTS
from fedauc.transport.endpoints import Connection, Limits, maintain_connection
from fedauc.transport.protocol_headers import SERVED_MODEL_PROTOCOL, read_protocols

logger = logging.getLogger(__name__)

REPLICA_LIMITS = Limits(
    max_message_bytes=32 << 20, max_buffered_bytes=32 << 20, max_messages_per_second=None
)


class ReplicaConnections:
    def __init__(
        self,
        config: MemberConfig,
        on_message: Callable[[int, ReplicaMessage], None],
        on_disconnect: Callable[[int], None],
        on_connection: Callable[[Connection], None],
        is_idle: Callable[[], bool],
    ) -> None:
        self.routes = RouteSelector[Connection](
            on_message,
            on_disconnect,
            self._dial_host,
            lambda connection: connection.send(encode_message(Unsubscribe())),
        )
        self._config, self._on_connection = config, on_connection
        self._name = config.log_name
        self._renewer = CertificateRenewer(config.credentials, is_idle)
        self._host_dialers: dict[int, asyncio.Task[None]] = {}
        self._logged_errors: dict[str, str] = {}
        self.served_model = ServedModel(0)
        self._reported_models: dict[Connection, ServedModel | None] = {}

    async def run(self) -> None:
        """Stay connected to the pinned generation's replicas until cancelled."""
        self._addresses = self._config.get_addresses()
        try:
            dialers = map(self._maintain_connection, self._addresses)
            await run_concurrently(*dialers, self._renewer.run())
        finally:
            for dialer in self._host_dialers.values():
                dialer.cancel()

    def report_model(self, served: ServedModel) -> None:
        self.served_model = served
        for connection, reported in list(self._reported_models.items()):
            if reported != served:
                self._reported_models[connection] = served
                connection.send(encode_message(served))

    def is_sending(self, replica_id: int) -> bool:
        connection = self.routes.selected.get(replica_id)
        return connection is not None and connection.count_queued_bytes() > 0

    def discard_uploads(self) -> None:
        for connection in self.routes.selected.values():
            connection.discard_messages(is_upload_message)

    def _dial_host(self, replica_id: int, host: WorkerHost | None) -> None:
        if dialer := self._host_dialers.pop(replica_id, None):
            dialer.cancel()
        if host:
            dialer = asyncio.create_task(self._maintain_connection(replica_id, host))
            self._host_dialers[replica_id] = dialer

    async def _maintain_connection(self, replica_id: int, host: WorkerHost | None = None) -> None:
        config, routes = self._config, self.routes
        address = host or self._addresses[replica_id]
        server = f"worker host {escape_text(host.name)}" if host else f"replica {replica_id}"

        def accept_connection(connection: Connection) -> None:
            def handle_close(reason: str) -> None:
                self._log_error(server, reason)
                self._reported_models.pop(connection, None)
                routes.remove_connection(replica_id, connection)

            def handle_data(data: bytes) -> None:
                message = decode_replica_message(data)
                if isinstance(message, Leadership):
                    set_silence_timeout(bool(host or message.helper_key))
                if isinstance(message, RenewedCertificate):
                    self._renewer.handle_certificate(message.certificate)
                elif message:
                    routes.handle_message(replica_id, connection, message)

            def set_silence_timeout(has_fallback: bool) -> None:
                connection.may_pause_pings = not has_fallback
                seconds = (
                    TIMEOUTS.short_silence_seconds if has_fallback else TIMEOUTS.silence_seconds
                )
                connection.silence_timeout_seconds = seconds

            connection.on_message, connection.on_close = handle_data, handle_close
            set_silence_timeout(host is not None)
            routes.add_connection(replica_id, connection, is_direct=host is None)
            self._on_connection(connection)
            self._renewer.add_connection(connection)
            if not host and SERVED_MODEL_PROTOCOL in read_protocols(connection.peer_headers):
                self._reported_models[connection] = None
                self.report_model(self.served_model)
            if self._logged_errors.pop(server, None):
                logger.info("%s: connected to %s", self._name, server)

        await maintain_connection(
            address.host,
            address.member_port,
            config.credentials,
            REPLICA_LIMITS,
            replica_id,
            accept_connection,
            config.select_proxy(address.host),
            partial(self._log_error, server),
            host_serial=host.serial if host else None,
            path=format_model_path(config.model_name),
        )

    def _log_error(self, server: str, reason: str) -> None:
        if self._logged_errors.get(server) != reason:
            self._logged_errors[server] = reason
            logger.warning("%s: no connection to %s: %s", self._name, server, reason)
