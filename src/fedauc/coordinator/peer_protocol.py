"""Keeps replicas of different protocols from exchanging any message.

A connection's path starts with the dialer's protocol version. Up to protocol 3, paths have none,
and a server accepts any path, so a dialer also waits for the server's confirmation.
"""

from fedauc.protocol.member_messages import PROTOCOL_VERSION
from fedauc.transport.endpoints import Accept, Connection, RefusedError

PATH_PREFIX = f"/{PROTOCOL_VERSION}"
_CONFIRMATION = b"\xff"  # No `Topic` has this value.


def confirm_protocol(connection: Connection) -> None:
    """Send the confirmation, or raise `RefusedError`."""
    if (prefix := connection.path.rpartition("/")[0]) != PATH_PREFIX:
        raise _create_refusal(connection, prefix[1:])
    connection.send(_CONFIRMATION)


def accept_after_confirmation(accept: Accept, connection: Connection) -> None:
    def handle_confirmation(data: bytes) -> None:
        if data != _CONFIRMATION:
            raise _create_refusal(connection, "")
        connection.on_message = lambda _: None
        accept(connection)

    connection.on_message = handle_confirmation


def _create_refusal(connection: Connection, version: str) -> RefusedError:
    return RefusedError(
        f"replica {connection.identity.name} uses protocol {version or '3 or earlier'} and "
        f"its peer uses protocol {PROTOCOL_VERSION}; install the same release of fedauc"
    )
