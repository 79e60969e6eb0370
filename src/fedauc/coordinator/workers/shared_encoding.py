"""Encodes a worker's messages so that the queues of all members share one copy of a long one.

A link holds a broadcast for as long as it takes to send it, so copies would grow with the members.
"""

from functools import lru_cache

from msgspec.structs import replace

from fedauc.protocol.member_messages import (
    Proposal,
    ReplicaMessage,
    Reply,
    RoundModel,
    encode_message,
)
from fedauc.protocol.promoted_model import PromotedModel

MAX_SHARED_COUNT = 4
MIN_SHARED_BYTES = 32 << 10  # A shorter model is not worth a second message.

_encode_promotion = lru_cache(MAX_SHARED_COUNT)(encode_message)
_encode_model = lru_cache(MAX_SHARED_COUNT)(encode_message)


def encode_replica_message(message: ReplicaMessage) -> list[bytes]:
    """Return the messages to send. A receipt precedes a long model in a `Reply` of its own."""
    if isinstance(message, PromotedModel) and message.data:
        return [_encode_promotion(message)]
    if isinstance(message, Proposal):
        return [_encode_model(message)]
    if isinstance(message, Reply) and not message.assignment and _is_long(message.model):
        receipts = [encode_message(Reply(message.receipt, None, None))] if message.receipt else []
        return [*receipts, _encode_model(replace(message, receipt=None))]
    return [encode_message(message)]


def _is_long(model: RoundModel | None) -> bool:
    parts = (model.broadcast or b"", *model.increments, *(model.delta or ())) if model else ()
    return sum(map(len, parts)) >= MIN_SHARED_BYTES
