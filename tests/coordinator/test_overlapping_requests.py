"""Operators' requests that overlap another operator's change."""

import asyncio

import pytest

from fedauc.errors import FedaucError
from fedauc.protocol import operator_messages as api
from fedauc.rounds.state.records import JobAborted, VersionPromoted
from fedauc.transport.endpoints import CredentialsRejectedError
from tests.coordinator.test_delayed_requests import RecordingClient

REQUESTS = {VersionPromoted: api.PromoteVersion(1, "attempt"), JobAborted: api.CancelJob(2)}


@pytest.mark.parametrize(
    ("delayed_type", "later_type"), [(VersionPromoted, JobAborted), (JobAborted, VersionPromoted)]
)
def test_timed_out_request_does_not_commit_after_a_later_change(delayed_type, later_type):
    async def run_requests():
        client = RecordingClient()
        client.system.start_job(rounds=2)
        client.is_delaying, log = True, client.system.log
        for copy_count, record_type in enumerate([delayed_type, later_type]):
            call = asyncio.create_task(client.call_leader(REQUESTS[record_type], object))
            while len(client.copies) == copy_count and not call.done():
                await asyncio.sleep(0)
            call.cancel()
        log.has_majority = False  # Heartbeats confirm reads while the entries wait for a sync.
        for data in reversed(client.copies):
            client.deliver_call(data)
            for _ in range(10):
                await asyncio.sleep(0)
                while log.reads:
                    log.reads.pop()()
                client.advance_state()
        log.has_majority = True
        client.advance_state()
        await client.deliver_copies([])
        return list(map(type, client.system.list_records(delayed_type | later_type)))

    assert asyncio.run(run_requests()) == [later_type]


def test_revocation_of_the_operator_does_not_refuse_a_committed_promotion():
    class RevokedClient(RecordingClient):
        """The replica closes and refuses its connections just before the promotion's response."""

        def _handle_response(self, data):
            if not self.state.manual_promotions:
                super()._handle_response(data)
                return
            for connection, _ in self._calls.values():
                self._fail_calls(connection, "the certificate is revoked")

        async def _get_connection(self, replica_id):
            if self.state.manual_promotions:
                raise CredentialsRejectedError("the certificate is revoked")
            return await super()._get_connection(replica_id)

    client = RevokedClient()
    with pytest.raises(FedaucError) as error:
        asyncio.run(client.call_leader(REQUESTS[VersionPromoted], object))
    assert client.state.manual_promotions and "outcome is unknown" in str(error.value)
