import numpy as np
import pytest

from fedauc.protocol.member_messages import (
    Proposal,
    Reply,
    RoundModel,
    decode_replica_message,
    encode_message,
)
from fedauc.protocol.model_delta import compress_increments, restore_increments
from fedauc.protocol.promoted_model import PromotedModel, compute_model_digest

WRAPPERS = [lambda model: Reply(None, None, model), lambda model: Proposal(model, b"key")]


def create_promotion(data):
    return PromotedModel(7, compute_model_digest(data), data)


def create_model(*increments):
    return RoundModel(1, 5, b"d", b"p", b"b", increment_count=3, increments=increments)


@pytest.mark.parametrize("wrap_model", WRAPPERS)
@pytest.mark.parametrize("byte_count", [20_000, 400_000, 6_000_000])
def test_member_receives_only_the_bytes_that_its_promoted_model_lacks(wrap_model, byte_count):
    draw_bytes = np.random.default_rng(byte_count).bytes
    weights, ensemble, new_bytes = draw_bytes(byte_count // 4), draw_bytes(byte_count), 5000
    held = create_promotion(draw_bytes(1000) + weights + draw_bytes(1000) + ensemble)
    message = wrap_model(create_model(weights, draw_bytes(new_bytes) + ensemble + b"end"))
    data = encode_message(compress_increments(message, held))
    assert len(data) < new_bytes + 1000 + byte_count // 500
    assert restore_increments(decode_replica_message(data), held.data) == message


@pytest.mark.parametrize(
    "held", [None, PromotedModel(7, b"", b""), create_promotion(b"other" * 99)]
)
def test_member_without_the_parent_receives_all_bytes(held):
    message = WRAPPERS[0](create_model(np.random.default_rng(0).bytes(100_000)))
    assert compress_increments(message, held) is message
