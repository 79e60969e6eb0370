"""Operators' requests that overlap another operator's change."""

import asyncio
from contextlib import suppress
from functools import partial
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from fedauc.coordinator.revocations import RevocationExchange
from fedauc.errors import FedaucError
from fedauc.pki.identity import Identity
from fedauc.pki.revocation_list import RevocationList
from fedauc.protocol import operator_messages as api
from fedauc.rounds.records import JobAborted, VersionPromoted

REQUESTS = {VersionPromoted: api.PromoteVersion(1, "attempt"), JobAborted: api.CancelJob(2)}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each replica checks its own list")
def test_two_operators_cannot_both_revoke_the_other(tmp_path):
    def send_message(sender_id, peer_id, data, topic):
        asyncio.get_running_loop().call_soon(peers[peer_id].handlers[topic], sender_id, data)

    peers = [
        SimpleNamespace(
            handlers={},
            peer_ids={*range(3)} - {replica_id},
            send=partial(send_message, replica_id),
            get_connection=lambda *_: Mock(),
        )
        for replica_id in range(3)
    ]
    lists = [RevocationList(tmp_path / str(replica_id)) for replica_id in range(3)]
    exchanges = list(map(RevocationExchange, lists, peers))

    async def revoke_operator(own_serial, other_serial):
        identity = Identity("operator", f"operator_{own_serial}", own_serial, 0)
        with suppress(FedaucError):
            await exchanges[own_serial].add_operator_serials([other_serial], identity)

    async def run_requests():
        await asyncio.gather(revoke_operator(1, 2), revoke_operator(2, 1))

    asyncio.run(run_requests())
    assert lists[1].serials | lists[2].serials != {1, 2}
