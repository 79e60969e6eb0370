"""See journal/operators-revoke-each-other.md and journal/revocation-confirmed-before-storage.md."""

import asyncio
from contextlib import suppress

import pytest

from fedauc.errors import FedaucError
from fedauc.pki.certificates import Credentials
from fedauc.pki.identity import Identity
from fedauc.pki.revocation_list import lock_revocation_file, read_serials
from tests.coordinator.live_cluster import run_cluster
from tests.coordinator.test_revocation_exchange import create_exchanges


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="two leaders' lists are merged")
def test_one_of_two_operators_stays_valid_across_a_failover(tmp_path):
    connected_ids = set(range(5))
    lists, exchanges = create_exchanges(tmp_path, lambda: connected_ids - get_isolated_ids())

    def get_isolated_ids():
        return {0} if lists[0].serials else set()  # The first leader's broadcast is lost.

    async def send_requests():
        await exchanges[0].add_operator_serials([2], Identity("operator", "alice", 1, 0))
        with suppress(FedaucError):
            await exchanges[1].add_operator_serials([1], Identity("operator", "bob", 2, 0))

    asyncio.run(send_requests())
    assert len(lists[0].serials | lists[1].serials) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the response precedes the write")
def test_confirmed_revocation_of_the_calling_operator_is_in_the_file(tmp_path):
    with run_cluster(tmp_path, replica_count=1) as cluster:
        directory = cluster.directory / "replicas" / "0"
        serial = Credentials(cluster.directory / "operator").identity.serial
        with lock_revocation_file(directory):
            cluster.client.revoke([serial])
            assert serial in read_serials(directory)
