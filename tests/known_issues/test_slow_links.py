"""Links that are slow, distant or full."""

from functools import partial
from itertools import pairwise

import pytest

from testing.deterministic.overload import LimitedSystem
from testing.deterministic.round_traffic import RoundTraffic, TrafficSettings
from tests.transport.support import count_stalled_seconds

expect_failure = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@expect_failure(reason="the first answer arrives after two silent intervals")
def test_new_connection_with_a_round_trip_of_five_seconds_does_not_stall():
    assert count_stalled_seconds(5, message_interval_seconds=60) == 0


@expect_failure(reason="only the helper's role depends on the speed of a link")
def test_leader_with_a_tenth_of_the_bandwidth_is_replaced():
    system = LimitedSystem(0, megabits_per_second=100, member_count=30)
    system.start_job(12)
    system.wait_for_version(3)
    system.set_link_rate(system.leader.replica_id, 10)
    assert system.wait_for_version(12)[-1].leader != system.leader.replica_id


@expect_failure(reason="the packets fill the link before the replica can refuse them")
def test_traffic_without_credit_from_a_twentieth_of_the_members_does_not_double_a_round():
    traffic = RoundTraffic(TrafficSettings(200, member_count=200, foreign_stream_count=10))
    traffic.run_round()
    assert traffic.run_round()[-1] < 2 * traffic.compute_min_seconds()


@expect_failure(reason="the failure's detection precedes a whole new round")
@pytest.mark.parametrize("role", ["leader", "helper"])
def test_replica_that_vanishes_adds_at_most_two_seconds(role):
    system = LimitedSystem(0, megabits_per_second=1000, member_count=30)
    system.start_job(6)
    version = system.wait_for_version(3)[-1]
    system.scheduler.run_for(0.1)
    system.cluster.stop_replica(version.leader if role == "leader" else version.masking.helper)
    times = [item.created_at for item in system.wait_for_version(6)]
    seconds = sorted(end - start for start, end in pairwise(times))
    assert seconds[-1] - seconds[len(seconds) // 2] <= 2
