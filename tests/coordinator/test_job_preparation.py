import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from fedauc.coordinator.api.operator_api import OperatorApi, StaleRequestError
from fedauc.protocol.job import JobSpec
from fedauc.protocol.operator_messages import PrepareJob, SubmitJob
from fedauc.rounds.leader.submission import SubmissionError
from tests.rounds.harness import FEATURE_SPEC, System


def test_only_the_submission_requires_a_committed_enrollment():
    system = System(row_counts=[])
    api = OperatorApi(system.coordinator, None, system.log, system.engine, [], None, None, None)
    request = SubmitJob("request", JobSpec(), FEATURE_SPEC, b"", [])
    assert asyncio.run(api._execute_request(PrepareJob(request), "operator")) is None
    with pytest.raises(SubmissionError, match="no member is enrolled"):
        asyncio.run(api._execute_request(request, "operator"))


def test_submission_that_another_model_overtakes_keeps_its_initial_snapshot():
    system = System()
    engine, request = Mock(wraps=system.engine), system.create_request(rounds=2)
    request = replace(request, read_index=system.log.commit_index)
    api = OperatorApi(system.coordinator, None, system.log, engine, [], None, None, None)
    api._wait_until = AsyncMock()
    api._commit_change = AsyncMock(side_effect=StaleRequestError("another job has started"))

    async def submit_twice():
        for _ in range(2):
            with pytest.raises(StaleRequestError, match="another job"):
                await api._execute_request(request, "operator")

    asyncio.run(submit_twice())
    assert engine.create_initial_snapshot.call_count == 1
