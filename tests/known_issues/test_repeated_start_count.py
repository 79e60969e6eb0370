"""An empty replacement can repeat the start count 1 of its predecessor, and so gain no count."""

import pytest

from tests.replication.test_discarded_histories import check_resumed_leader


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="both histories reach start count 2")
def test_resumed_leader_stops_no_live_replica_after_the_documented_replacement():
    for seed in range(10):
        check_resumed_leader(seed, old_start_count=1, live_start_count=1)
