"""A request's timeout error keeps the leader's error for its previous attempt."""

import asyncio
import time
from unittest.mock import AsyncMock

import pytest

from fedauc.client.operator.connection import ClusterConnection, UnavailableError
from fedauc.protocol import operator_messages as api
from testing.credentials import create_offline_config


def test_timeout_during_a_repeated_request_names_the_previous_error():
    message = "entry 7 is being repaired"
    errors = [UnavailableError(message)]

    async def call_replica(*arguments):
        if errors:
            raise errors.pop()
        connection._timeout_seconds = 0
        await asyncio.Event().wait()

    connection = ClusterConnection(create_offline_config(), 60)
    connection._get_deadline = lambda _: time.monotonic() + min(connection._timeout_seconds, 0.01)
    connection._require_leadership, connection.call_replica = AsyncMock(), call_replica
    connection._probe_replica = AsyncMock(side_effect=UnavailableError("no status"))
    with pytest.raises(UnavailableError) as error:
        asyncio.run(connection.call_leader(api.Revoke([1000]), type(None)))
    assert message in str(error.value)
