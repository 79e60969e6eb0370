from hypothesis import given, settings
from hypothesis import strategies as st

from fedauc.coordinator.health import UNREACHABLE_INTERVALS, Health, pack_bits

ROSTER = {name: index for index, name in enumerate("abcdefghij")}
member_sets = st.sets(st.sampled_from([*ROSTER, "not enrolled"]))


def create_replicas():
    first = Health(lambda report: second.handle_report(0, report))
    second = Health(lambda report: first.handle_report(1, report))
    return first, second


def run_intervals(replicas, members, interval_count=UNREACHABLE_INTERVALS + 1):
    for _ in range(interval_count):
        for replica, names in zip(replicas, members, strict=True):
            bits = None if names is None else pack_bits(map(ROSTER.get, ROSTER.keys() & names))
            replica.handle_interval(bits, pack_bits(ROSTER.values()))
    return [bool(replica.describe_unreachability()) for replica in replicas]


@settings(derandomize=True, deadline=None)
@given(member_sets, member_sets)
def test_only_a_majority_of_the_roster_makes_a_replica_unreachable(first, second):
    expected = [len(names & ROSTER.keys()) > 5 for names in (second - first, first - second)]
    assert run_intervals(create_replicas(), [first, second]) == expected


def test_offline_members_do_not_add_to_a_minority():
    assert run_intervals(create_replicas(), ["", "abcde"]) == [False, False]


def test_unreachability_must_last_and_ends_when_members_return():
    replicas = create_replicas()
    for _ in range(3):
        assert run_intervals(replicas, ["", ROSTER], UNREACHABLE_INTERVALS - 1) == [False, False]
        run_intervals(replicas, [ROSTER, ROSTER], 1)
    assert run_intervals(replicas, ["", "abcdef"]) == [True, False]
    assert run_intervals(replicas, ["a", "abcdef"], 1) == [False, False]


def test_last_report_of_a_peer_that_falls_silent_causes_no_handover():
    replicas = create_replicas()
    run_intervals(replicas, [ROSTER, ROSTER])
    for _ in range(2 * UNREACHABLE_INTERVALS):
        assert run_intervals(replicas, ["", None], 1) == [False, False]
