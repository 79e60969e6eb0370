"""Selects, without I/O, the connection through which a member works with each replica.

- The *direct* connection goes to the replica's own address. It stays open, because it announces
  the member's worker host, and takes over without a handshake when that host fails.
- A worker host is used only while an open direct connection names it. A revoked or silent host
  therefore loses its members as soon as its replica drops it.
- To `MemberSession`, a change of connection is a disconnect followed by a new connection. So the
  direct connection is selected again only after the replica has confirmed its `Unsubscribe`.
"""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Generic, TypeVar

from msgspec.structs import replace

from fedauc.protocol.member_messages import Leadership, ReplicaMessage, Unsubscribed, WorkerHost

ConnectionT = TypeVar("ConnectionT")


@dataclass
class _Route(Generic[ConnectionT]):
    direct: ConnectionT
    is_unsubscribing: bool = False
    host: WorkerHost | None = None
    host_connection: ConnectionT | None = None


class RouteSelector(Generic[ConnectionT]):
    def __init__(
        self,
        on_message: Callable[[int, ReplicaMessage], None],
        on_disconnect: Callable[[int], None],
        dial_host: Callable[[int, WorkerHost | None], None],
        unsubscribe: Callable[[ConnectionT], None],
    ) -> None:
        """`dial_host` closes the connection to a replica's previous host, and dials the new one."""
        self.selected: dict[int, ConnectionT] = {}  # By replica ID.
        self._on_message, self._on_disconnect = on_message, on_disconnect
        self._dial_host, self._unsubscribe = dial_host, unsubscribe
        self._routes: dict[int, _Route[ConnectionT]] = {}
        self._leaderships: dict[ConnectionT, Leadership] = {}  # The newest of each connection.

    def add_connection(self, replica_id: int, connection: ConnectionT, is_direct: bool) -> None:
        if is_direct:
            self._routes[replica_id] = _Route(connection)
            self._select_connection(replica_id)
        elif (route := self._routes.get(replica_id)) and route.host:
            route.host_connection = connection

    def remove_connection(self, replica_id: int, connection: ConnectionT) -> None:
        self._leaderships.pop(connection, None)
        route = self._routes.get(replica_id)
        if route and connection is route.direct:
            self._set_host(replica_id, None)
            del self._routes[replica_id]
        elif route and connection is route.host_connection:
            route.host_connection = None
        self._select_connection(replica_id)

    def handle_message(
        self, replica_id: int, connection: ConnectionT, message: ReplicaMessage
    ) -> None:
        route, is_selected = (
            self._routes.get(replica_id),
            connection is self.selected.get(replica_id),
        )
        if route is None:
            return
        if isinstance(message, Leadership):
            previous, self._leaderships[connection] = self._leaderships.get(connection), message
            if is_selected and not (
                previous and replace(previous, worker_host=message.worker_host) == message
            ):
                self._on_message(replica_id, message)
            if connection is route.direct:
                self._set_host(replica_id, message.worker_host)
            self._select_connection(replica_id)
        elif isinstance(message, Unsubscribed) and connection is route.direct:
            route.is_unsubscribing = False
            self._select_connection(replica_id)
        elif is_selected:
            self._on_message(replica_id, message)

    def _set_host(self, replica_id: int, host: WorkerHost | None) -> None:
        route = self._routes[replica_id]
        if host != route.host:
            route.host, route.host_connection = host, None
            self._dial_host(replica_id, host)

    def _select_connection(self, replica_id: int) -> None:
        route, connection = self._routes.get(replica_id), None
        if route and route.host_connection in self._leaderships:
            connection = route.host_connection
        elif route and not route.is_unsubscribing:
            connection = route.direct
        if connection is self.selected.get(replica_id):
            return
        if (previous := self.selected.pop(replica_id, None)) is not None:
            if route and previous is route.direct:
                route.is_unsubscribing = True
                self._unsubscribe(previous)
            self._on_disconnect(replica_id)
        if connection is not None:
            self.selected[replica_id] = connection
            if leadership := self._leaderships.get(connection):
                self._on_message(replica_id, leadership)
