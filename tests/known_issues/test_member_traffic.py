import pytest

from fedauc.coordinator.workers.worker import MEMBER_LIMITS
from tests.support import wait_until_async
from tests.transport.support import (
    Network,
    run_in_loop,
)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only each connection has a limit")
@run_in_loop
async def test_unfinished_messages_of_all_members_share_a_memory_limit(tmp_path):
    network, member_count = Network(tmp_path), 20
    await network.serve(MEMBER_LIMITS)
    message = bytes(MEMBER_LIMITS.max_message_bytes)
    for index in range(member_count):
        client = await network.connect(network.issue_credentials("member", f"bank{index}"))
        client._write_slice(None, message, 0, len(message) - 1)
        served = network.served.connections[-1]
        await wait_until_async(
            lambda served=served: not served.is_open or len(served._slices) == len(message) - 1
        )
    held_bytes = sum(len(connection._slices) for connection in network.served.connections)
    assert held_bytes <= member_count * len(message) / 2
