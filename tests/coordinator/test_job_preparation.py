import asyncio

import pytest

from fedauc.coordinator.operator_api import OperatorApi
from fedauc.protocol.job import JobSpec
from fedauc.protocol.operator_messages import PrepareJob, SubmitJob
from fedauc.rounds.submission import SubmissionError
from tests.rounds.harness import FEATURE_SPEC, System


def test_only_the_submission_requires_a_committed_enrollment():
    system = System(row_counts=[])
    api = OperatorApi(system.coordinator, None, system.log, system.engine, [], None, None, None)
    request = SubmitJob("request", JobSpec(), FEATURE_SPEC, b"", [])
    assert asyncio.run(api._execute_request(PrepareJob(request), "operator")) is None
    with pytest.raises(SubmissionError, match="no member is enrolled"):
        asyncio.run(api._execute_request(request, "operator"))
