"""See journal/bugs/coordinator/leader-grows-with-its-history.md."""

from unittest.mock import Mock

import pytest

from fedauc.cli.job_selection import select_job_id
from tests.coordinator.dashboard.support import create_job


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the client selects the job")
def test_report_of_one_request_does_not_fetch_every_job():
    cluster = Mock(list_jobs=Mock(return_value=[create_job(last_version=1)]))
    select_job_id(cluster, None, None, "request")
    assert cluster.list_jobs.call_count == 0
