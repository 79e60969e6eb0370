"""Omits from a model's increments what its receiver already holds in the promoted model.

A warm start's increments repeat its parent's weights and ensemble byte for byte. So they are
compressed with the promoted model as the dictionary, which each subscription receives first.
"""

from functools import lru_cache

import msgspec
import zstandard
from msgspec.structs import replace

from fedauc.protocol.member_messages import Proposal, ReplicaMessage, Reply, RoundModel
from fedauc.protocol.promoted_model import PromotedModel
from fedauc.training.contract.increments import Increments

MIN_SAVED_BYTES = 16 << 10
WINDOW_LOG = 25  # A match can lie anywhere in a message of the maximum size.


def get_round_model(message: ReplicaMessage) -> RoundModel | None:
    if isinstance(message, Proposal):
        return message.iterate
    return message.model if isinstance(message, Reply) else None


def compress_increments(message: ReplicaMessage, held: PromotedModel | None) -> ReplicaMessage:
    model = get_round_model(message)
    if not (model and held and held.data) or sum(map(len, model.increments)) < MIN_SAVED_BYTES:
        return message
    if not (delta := _create_delta(model.increments, held.data)):
        return message
    return _replace_model(message, replace(model, increments=(), delta=(held.digest, delta)))


def restore_increments(message: ReplicaMessage, held_data: bytes) -> ReplicaMessage:
    """Invert `compress_increments`. `held_data` must have the digest that the delta names."""
    model = get_round_model(message)
    assert model and model.delta
    increments = _apply_delta(model.delta[1], held_data)
    return _replace_model(message, replace(model, increments=increments, delta=None))


def _replace_model(message: ReplicaMessage, model: RoundModel) -> ReplicaMessage:
    return replace(message, **{"iterate" if isinstance(message, Proposal) else "model": model})


@lru_cache(maxsize=4)  # Every subscriber of a worker receives the same one.
def _create_delta(increments: Increments, held_data: bytes) -> bytes:
    data = msgspec.msgpack.encode(increments)
    parameters = zstandard.ZstdCompressionParameters.from_level(
        3, window_log=WINDOW_LOG, hash_log=20, write_content_size=True
    )
    dictionary = _create_dictionary(held_data)
    delta = zstandard.ZstdCompressor(3, dictionary, parameters).compress(data)
    return delta if len(delta) + MIN_SAVED_BYTES <= len(data) else b""


@lru_cache(maxsize=2)  # The members of one process share the result.
def _apply_delta(delta: bytes, held_data: bytes) -> Increments:
    data = zstandard.ZstdDecompressor(_create_dictionary(held_data)).decompress(delta)
    return msgspec.msgpack.decode(data, type=Increments)


def _create_dictionary(data: bytes) -> zstandard.ZstdCompressionDict:
    return zstandard.ZstdCompressionDict(data, zstandard.DICT_TYPE_RAWCONTENT)
