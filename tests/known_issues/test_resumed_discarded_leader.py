"""The crash vector of a discarded history can exceed that of the live one."""

import pytest

from tests.replication.test_discarded_histories import check_resumed_leader


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the confirmation appears current")
def test_resumed_leader_with_a_newer_crash_vector_stops_no_live_replica():
    check_resumed_leader(0, old_start_count=4, live_start_count=1)
