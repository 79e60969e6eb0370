"""See journal/bugs/transport/black-hole-stops-job.md."""

import pytest

from fedauc.coordinator.monitoring.health import STALLED_INTERVALS, Health, MemberBits
from fedauc.timeouts import TIMEOUTS
from fedauc.transport.connection import STALL_INTERVAL_COUNT
from fedauc.transport.endpoints import EARLY_STALL_INTERVALS

MEMBER_BITS = 0b1111
PING_INTERVALS = round(TIMEOUTS.ping_interval_seconds / TIMEOUTS.health_interval_seconds)
IMMEDIATE_DIAL_MARK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only a lasting stall causes a handover"
)


@pytest.mark.parametrize(
    "dial_delay_intervals",
    [
        pytest.param(EARLY_STALL_INTERVALS * PING_INTERVALS, id="current"),
        pytest.param(1, id="0.5.0", marks=IMMEDIATE_DIAL_MARK),
    ],
)
def test_leader_hands_over_if_each_connection_of_its_members_stalls(dial_delay_intervals):
    leader = Health(lambda report: None, lambda bits: bits == MEMBER_BITS)
    follower = Health(lambda report: leader.handle_report(1, report), lambda bits: 0)
    leader.record_progress(job_id=1, version=0, term=1)
    heard_intervals, reasons = STALL_INTERVAL_COUNT * PING_INTERVALS, []
    for index in range(2 * STALLED_INTERVALS):
        bits = MEMBER_BITS * (index % (heard_intervals + dial_delay_intervals) < heard_intervals)
        follower.handle_interval(MemberBits(MEMBER_BITS, MEMBER_BITS), MEMBER_BITS)
        leader.handle_interval(MemberBits(bits, bits), MEMBER_BITS)
        reasons.append(leader.describe_unreachability())
    assert any(reasons)
