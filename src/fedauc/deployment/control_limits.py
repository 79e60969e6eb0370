"""The limits of a connection to a replica's control port, which both of its ends apply."""

from fedauc.protocol import operator_messages as api
from fedauc.transport.endpoints import Limits

CONTROL_LIMITS = Limits(
    max_message_bytes=api.MAX_CONTROL_MESSAGE_BYTES,
    max_buffered_bytes=4 * api.MAX_CONTROL_MESSAGE_BYTES,
    max_messages_per_second=None,
)
