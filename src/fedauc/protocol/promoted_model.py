"""The promoted model on its way to the members.

A promotion is a committed log entry. Its index orders it, because a rollback promotes an older
version. A digest identifies its model, because a restored backup reuses version numbers.
"""

import hashlib
from typing import Annotated

import msgspec

from fedauc.protocol.message import Message, Number
from fedauc.protocol.stored_model import StoredModel
from fedauc.wire import decode_strictly, encode_instruction

ModelDigest = Annotated[bytes, msgspec.Meta(max_length=32)]  # Empty if there is no model.


class PromotedModel(Message, frozen=True):
    """The newest promotion. It precedes the first `RoundModel` of each subscription."""

    log_index: int
    digest: ModelDigest  # Empty while the leader waits for a repair of the version's log entry.
    data: bytes  # An encoded `StoredModel`. Empty if the member's `Subscribe` named `digest`.


class ServedModel(Message, frozen=True):
    """A member sends it on every connection, when that opens and when a field changes."""

    version: Number  # Of its model.safetensors, or 0 if it has no readable one.
    candidate_version: Number = 0  # Of another model that waits for the bank's approval, or 0.


NO_PROMOTION = PromotedModel(0, b"", b"")  # Sent only to a member that has a model.


def encode_stored_model(model: StoredModel) -> bytes:
    return encode_instruction(model, ["lineage"] * bool(model.lineage))


def decode_stored_model(data: bytes) -> StoredModel:
    return decode_strictly(data, StoredModel)


def compute_model_digest(data: bytes) -> ModelDigest:
    return hashlib.sha256(data).digest() if data else b""
