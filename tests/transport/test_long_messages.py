"""Hostile members' unfinished messages share a memory limit that closes no honest connection."""

import random
from unittest.mock import Mock

import msgspec
import pytest

from fedauc.algorithms.model import MAX_PARAMETER_COUNT
from fedauc.coordinator.workers.worker import MEMBER_LIMITS, Worker
from fedauc.masking.quantization import Vectors
from fedauc.rounds.messages.role_messages import StartRound
from fedauc.rounds.messages.worker_messages import OpenRound
from fedauc.transport.connection import MAX_SLICE_BYTES, SLICE
from fedauc.transport.credit import UNMETERED_BYTES
from fedauc.transport.frames import encode_header
from fedauc.transport.long_messages import MAX_EXCESS_BYTES, LongMessages, MessageLengths
from fedauc.transport.member_accounts import INITIAL_WINDOW_BYTES
from tests.support import wait_until_async
from tests.transport.support import run_in_loop, serve_with_link

MAX_BYTES = MEMBER_LIMITS.max_message_bytes


async def send_unfinished_messages(network, honest_count, sender_count):
    """Return the server's connections, once each sender's message lacks only its last frame."""
    link = await serve_with_link(network, MEMBER_LIMITS)
    for member_id in range(honest_count):
        link.long_messages.record_demand(member_id, 50_000)
    for index in range(sender_count):
        client = await network.connect(network.issue_credentials("member", f"bank{index}"))
        write_slice = client._write_slice
        client._flow._write_slice = lambda report, data, start, end, write=write_slice: write(
            report, data + b"\0", start, end
        )
        client.send(bytes(MAX_BYTES - 1))
        served = network.served.connections[-1]
        await wait_until_async(lambda served=served: len(served._slices) == MAX_BYTES - 1)
    return network.served.connections


@run_in_loop
async def test_unfinished_messages_of_hostile_members_share_a_memory_limit(network):
    connections = await send_unfinished_messages(network, honest_count=380, sender_count=20)
    assert sum(len(item._slices) for item in connections) <= 20 * MAX_BYTES / 2
    assert [item.is_open for item in connections] == [False] * 12 + [True] * 8


@run_in_loop
async def test_unfinished_frames_count_towards_the_limit(network):
    link = await serve_with_link(network, MEMBER_LIMITS)
    for member_id in range(1000):
        link.long_messages.record_demand(member_id, 50_000)
    for index in range(40):
        client = await network.connect(network.issue_credentials("member", f"bank{index}"))
        client._write_bytes(encode_header(SLICE, MAX_SLICE_BYTES) + bytes(MAX_SLICE_BYTES - 1))
        client._write_bytes = lambda data: None
        reader = network.served.connections[-1]._reader
        await wait_until_async(lambda item=reader: item.count_buffered_bytes() > MAX_SLICE_BYTES)
    assert [item.is_open for item in network.served.connections] == [False] * 4 + [True] * 36


@run_in_loop
async def test_long_messages_of_all_members_close_no_connection(network):
    connections = await send_unfinished_messages(network, honest_count=0, sender_count=12)
    assert all(item.is_open for item in connections)


class Sender:
    def __init__(self, messages, is_hostile):
        self.messages, self.is_hostile = messages, is_hostile
        self.held_bytes = self.close_count = 0

    def set_length(self, byte_count):
        self.held_bytes = byte_count
        self.messages.record_length(self.close, byte_count)

    def close(self, reason):
        self.close_count += 1
        self.set_length(0)


@pytest.mark.parametrize("is_helper", [False, True])
@pytest.mark.parametrize("value_count", [1000, MAX_PARAMETER_COUNT])
@run_in_loop
async def test_few_members_may_send_the_length_of_their_round(network, is_helper, value_count):
    messages, update_bytes = LongMessages(MessageLengths()), 8 * MAX_PARAMETER_COUNT + 10_000
    for member_id in range(1000):
        messages.record_demand(member_id, update_bytes if member_id < 50 else 50_000)
    vectors = Vectors(bytes(2 * value_count), [1.0, 1.0], 1)
    message = StartRound((1, 1), 0, vectors, 32) if is_helper else OpenRound(1, vectors)
    worker = Worker(Mock(), None, Mock(long_messages=messages))
    worker._handle_frames([memoryview(msgspec.msgpack.encode(message))])
    senders = [Sender(messages, False) for _ in range(50)]
    for sender in senders:
        sender.set_length(update_bytes)
    assert any(item.close_count for item in senders) == (value_count < MAX_PARAMETER_COUNT)


@pytest.mark.parametrize("seed", range(20))
def test_random_uploads_keep_the_limit_and_every_honest_connection(seed):
    generator, messages = random.Random(seed), LongMessages(MessageLengths())
    member_count = generator.choice([20, 300, 1000])
    hostile_count, update_bytes = member_count // 20, int(MAX_BYTES * generator.random() ** 4)
    for member_id in range(member_count):
        messages.record_demand(member_id, UNMETERED_BYTES)  # As each new connection does.
        messages.record_demand(member_id, 1 << 60 if member_id < hostile_count else update_bytes)
    # A hostile member opens many connections to one process, and an honest one has few there.
    senders = [Sender(messages, True) for _ in range(32 * hostile_count)]
    senders += [Sender(messages, False) for _ in range(generator.randint(1, member_count))]
    usual_bytes = max(2 * update_bytes, INITIAL_WINDOW_BYTES)
    for step in range(3000):
        sender = generator.choice(senders)
        end = MAX_BYTES if sender.is_hostile else update_bytes
        is_finished = not sender.is_hostile and generator.random() < 0.2
        sender.set_length(0 if is_finished else generator.randint(sender.held_bytes, end))
        if step % 50 == 0:
            excess_bytes = sum(max(item.held_bytes - usual_bytes, 0) for item in senders)
            assert excess_bytes <= MAX_EXCESS_BYTES
    assert not any(item.close_count for item in senders if not item.is_hostile)
