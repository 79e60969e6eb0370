"""A replica's control port has no open connection whose certificate the allowlist refuses."""

from collections.abc import Callable

import msgspec

from fedauc.coordinator.peers.connections import Peers, Topic
from fedauc.pki.allowlist import Allowlist
from fedauc.pki.identity import OPERATOR_ROLES, Identity, parse_replica_id
from fedauc.rounds.replica.coordinator import Coordinator
from fedauc.transport.endpoints import Connection, RefusedError


class ControlPortFilter:
    def __init__(
        self, coordinator: Coordinator, peers: Peers, schedule_advance: Callable[[], None]
    ) -> None:
        self._coordinator, self._peers = coordinator, peers
        self._schedule_advance = schedule_advance
        self._connections: set[Connection] = set()
        self._checked_allowlist: Allowlist | None = None
        self._new_host_keys: set[Identity] = set()
        peers.handlers[Topic.HOST_KEY] = self._handle_host_key

    def admit_connection(self, connection: Connection) -> None:
        """Raise `RefusedError`, or watch `connection` until it closes."""
        identity = connection.identity
        if reason := self._describe_refusal(identity):
            raise RefusedError(reason)
        if identity.role == "worker":
            # A worker host receives the helper's secrets without a request to the leader.
            if not self._coordinator.admission.has_applied_log:
                raise RefusedError("the replica has not yet applied its log")
            self._new_host_keys.add(identity)
        self._connections.add(connection)
        connection.closed.add_done_callback(lambda _: self._connections.discard(connection))

    def close_refused_connections(self) -> None:
        allowlist = self._coordinator.admission.get_allowlist()
        if allowlist is not self._checked_allowlist:
            self._checked_allowlist = allowlist
            for connection in list(self._connections):
                if reason := self._describe_refusal(connection.identity):
                    connection.close(reason)

    def report_host_keys(self) -> None:
        """Send worker hosts' new keys until the log has them. A host dials only its own replica."""
        self._new_host_keys = set(
            filter(self._coordinator.state.allowlist.is_new_key, self._new_host_keys)
        )
        for identity in self._new_host_keys:
            self._present_certificate(identity)
            for peer_id in self._peers.peer_ids:
                self._peers.send(peer_id, msgspec.msgpack.encode(identity), Topic.HOST_KEY)

    def _handle_host_key(self, peer_id: int, data: bytes) -> None:
        identity = msgspec.msgpack.decode(data, type=Identity)
        if identity.role == "worker" and parse_replica_id(identity.name) == peer_id:
            self._present_certificate(identity)

    def _present_certificate(self, identity: Identity) -> None:
        if self._coordinator.is_serving():
            self._coordinator.admission.present_certificate(identity)
            self._schedule_advance()

    def _describe_refusal(self, identity: Identity) -> str:
        # `OperatorApi` refuses an operator's requests from the append on. The connection stays
        # open until the commit, so that an operator who revokes itself gets the confirmation.
        if identity.role in OPERATOR_ROLES:
            return self._coordinator.admission.get_committed_allowlist().describe_refusal(identity)
        return self._coordinator.admission.get_allowlist().describe_refusal(identity)
