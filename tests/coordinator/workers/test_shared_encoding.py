import pytest

from fedauc.coordinator.workers.shared_encoding import MIN_SHARED_BYTES, encode_replica_message
from fedauc.protocol.member_messages import (
    Proposal,
    Receipt,
    Reply,
    RoundModel,
    decode_replica_message,
)


def create_model(byte_count):
    return RoundModel(1, 5, b"d", b"p", b"b", increment_count=1, increments=(bytes(byte_count),))


def create_reply(member_index, byte_count):
    return Reply(Receipt(1, 4, "accepted", bytes([member_index])), None, create_model(byte_count))


@pytest.mark.parametrize(
    "create_message",
    [lambda index: create_reply(index, 10**6), lambda _: Proposal(create_model(10**6), b"key")],
)
def test_members_share_one_copy_of_a_long_model(create_message):
    messages = [
        data for index in range(50) for data in encode_replica_message(create_message(index))
    ]
    assert sum({id(data): len(data) for data in messages}.values()) < 1.1 * 10**6


def test_receipt_precedes_a_long_model_and_joins_a_short_one():
    long, short = create_reply(0, MIN_SHARED_BYTES), create_reply(0, 100)
    expected = [Reply(long.receipt, None, None), Reply(None, None, long.model)]
    assert list(map(decode_replica_message, encode_replica_message(long))) == expected
    assert list(map(decode_replica_message, encode_replica_message(short))) == [short]
