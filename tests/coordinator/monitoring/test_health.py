import math
from functools import partial
from random import Random
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedauc.coordinator.monitoring.expected_quorum import LEADER_DELAY_INTERVALS, ExpectedQuorum
from fedauc.coordinator.monitoring.health import (
    STALLED_INTERVALS,
    UNREACHABLE_INTERVALS,
    Health,
    MemberBits,
    pack_bits,
)
from fedauc.coordinator.peers.connections import Topic
from fedauc.coordinator.replica import Replica
from fedauc.coordinator.workers.worker import Worker
from fedauc.timeouts import TIMEOUTS
from tests.replication.partitions import (
    count_commits,
    cut_links,
    draw_partition,
    get_highest_term,
    list_electable_replicas,
)
from tests.replication.support import ScriptedCluster
from tests.rounds.harness import System

ROSTER = {name: index for index, name in enumerate("abcdefghij")}
member_sets = st.sets(st.sampled_from([*ROSTER, "not enrolled"]))


def create_replicas(is_quorum=lambda bits: False):
    first = Health(lambda report: second.handle_report(0, report), is_quorum)
    second = Health(lambda report: first.handle_report(1, report), is_quorum)
    return first, second


def run_intervals(replicas, members, interval_count=UNREACHABLE_INTERVALS + 1, is_sending=True):
    for _ in range(interval_count):
        for replica, names in zip(replicas, members, strict=True):
            bits = None if names is None else pack_bits(map(ROSTER.get, ROSTER.keys() & names))
            own_bits = None if bits is None else MemberBits(bits, bits * is_sending)
            replica.handle_interval(own_bits, pack_bits(ROSTER.values()))
    return [bool(replica.describe_unreachability()) for replica in replicas]


@settings(derandomize=True, deadline=None)
@given(member_sets, member_sets)
def test_only_a_majority_of_the_roster_makes_a_replica_unreachable(first, second):
    expected = [len(names & ROSTER.keys()) > 5 for names in (second - first, first - second)]
    assert run_intervals(create_replicas(), [first, second]) == expected


def test_stalled_job_prefers_a_superset_of_members_with_a_doubling_wait():
    replicas, members = create_replicas(lambda bits: bits.bit_count() >= 4), ["abcd", "abcde"]
    for progress, factor in [((1, 0, 1), 1), ((1, 0, 2), 2), ((1, 1, 2), 2), ((2, 1, 2), 1)]:
        for replica in replicas:
            replica.record_progress(*progress)
        assert run_intervals(replicas, members, factor * STALLED_INTERVALS) == [False, False]
        assert run_intervals(replicas, members) == [True, False]
        assert run_intervals(replicas, ["abcdf", "abcde"]) == [False, False]


def test_round_that_fills_the_link_is_not_stalled():
    replicas, members = create_replicas(lambda bits: bits.bit_count() >= 4), ["abcd", "abcde"]
    replicas[0]._is_link_slow = lambda: True
    assert run_intervals(replicas, members, 3 * STALLED_INTERVALS) == [False, False]
    replicas[0]._is_link_slow = lambda: False
    assert run_intervals(replicas, members, 2 * STALLED_INTERVALS) == [True, False]


def test_link_that_another_model_fills_does_not_hide_a_stall():
    replicas, members = create_replicas(lambda bits: bits.bit_count() >= 4), ["abcd", "abcde"]
    replicas[0]._is_link_slow = lambda: True
    assert run_intervals(replicas, members, 4 * STALLED_INTERVALS) == [False, False]
    assert run_intervals(replicas, members) == [True, False]


def test_members_of_a_worker_without_a_roster_count_at_a_peer():
    """A restarted replica has no roster until a leader recovers it."""

    def is_peer_unreachable(member_name):
        connections = {
            Mock(
                identity=SimpleNamespace(name=member_name), is_stalled=False, receive_time=math.inf
            ): member_name
        }
        worker = Mock(_connections=connections, _member_indexes={}, _contacts={})
        worker._config.credentials.pin.conflicts = {}
        peer = Health(Mock(), lambda bits: bool(bits & 1), lambda: ROSTER)
        for _ in range(UNREACHABLE_INTERVALS + 1):
            peer.handle_report(1, Worker._create_heartbeat(worker).member_bits)
            peer.handle_interval(MemberBits(0, 0), pack_bits(ROSTER.values()))
        return bool(peer.describe_unreachability())

    assert list(map(is_peer_unreachable, ["a", "b", "not enrolled"])) == [True, False, False]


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


def test_members_that_fall_silent_everywhere_cause_no_handover():
    """The leader's busy connections stall up to 4.5 s before a follower's idle ones."""
    replicas = create_replicas()
    run_intervals(replicas, [ROSTER, ROSTER])
    run_intervals(replicas, ["", ROSTER], 3)  # Their last bytes are still recent.
    for _ in range(18):
        assert run_intervals(replicas, ["", ROSTER], 1, is_sending=False) == [False, False]
    assert run_intervals(replicas, ["", ROSTER], 2) == [True, False]
    assert run_intervals(replicas, ["", ROSTER], is_sending=False) == [True, False]


def test_replica_is_unreachable_exactly_if_only_its_peer_has_the_quorum():
    system = System([(900, 200)] + [(50, 200)] * 9)
    quorum = ExpectedQuorum(system.coordinator)
    assert not quorum.count_quorums(pack_bits(ROSTER.values()))
    system.start_job()
    absent_sets = st.sets(st.sampled_from(list(ROSTER)), max_size=5)

    @settings(derandomize=True, deadline=None)
    @given(st.tuples(absent_sets, absent_sets))
    def check_absences(absences):
        first, second = (len(names) <= 3 and "a" not in names for names in absences)
        members = [ROSTER.keys() - names for names in absences]
        expected = [second and not first, first and not second]
        assert run_intervals(create_replicas(quorum.count_quorums), members) == expected

    check_absences()
    system.send_updates()
    check_absences()


def test_member_that_has_declined_does_not_complete_the_leaders_quorum():
    system = System([(50, 200)] * 10)
    system.start_job()
    quorum, members = ExpectedQuorum(system.coordinator), ["abcdefg", ROSTER]
    is_quorum = quorum.count_quorums
    assert run_intervals(create_replicas(is_quorum), members) == [False, False]
    system.members[0].session.decline_job(1, "column 'label' is missing")
    system.run_until_idle()
    for _ in range(LEADER_DELAY_INTERVALS + 1):
        quorum.create_declines_message()
    assert run_intervals(create_replicas(is_quorum), members) == [True, False]


# Health reports and handovers under partial partitions.
#
# See journal/bugs/replication/unelectable-successor.md.


ROSTER_BITS, MINORITY_BITS = 0b111111, 0b11


def start_health_monitors(cluster, cuts, preferred_id):
    """Run `Replica`'s report handlers. Most members reach only `preferred_id`."""
    replicas = {}

    def send_report(sender_id, receiver_id, data, topic):
        if (sender_id, receiver_id) not in cuts:
            is_direct = topic == Topic.HEALTH
            handler = (
                Replica._handle_health_report
                if is_direct
                else Replica._handle_forwarded_health_report
            )
            handler(replicas[receiver_id], sender_id, data)

    def run_interval():
        for replica_id, replica in replicas.items():
            bits = ROSTER_BITS if replica_id == preferred_id else MINORITY_BITS
            replica._health.handle_interval(MemberBits(bits, bits), ROSTER_BITS)
            reason = replica._health.describe_unreachability()
            cluster.processes[replica_id].node.set_impairment(reason)
        cluster.scheduler.call_later(TIMEOUTS.health_interval_seconds, run_interval)

    for replica_id, process in cluster.processes.items():
        peers = SimpleNamespace(
            peer_ids=process.node.state.peer_ids, send=partial(send_report, replica_id)
        )
        replica = replicas[replica_id] = SimpleNamespace(
            _peers=peers, log=process.node.connectivity
        )
        replica._health = Health(partial(Replica._broadcast_health, replica), lambda bits: False)
    run_interval()


@pytest.mark.parametrize("replica_count", [3, 5])
def test_only_an_electable_replica_impairs_replicas_that_do_not_hear_it(replica_count):
    for seed in range(30):
        random, cluster = Random(seed), ScriptedCluster(replica_count, seed)
        cuts, preferred_id = draw_partition(random, replica_count), random.randrange(replica_count)
        cut_links(cluster, cuts)
        if not count_commits(cluster, 10) or not count_commits(cluster, 1):
            continue  # Only outdated replicas are electable.
        term = get_highest_term(cluster)
        start_health_monitors(cluster, cuts, preferred_id)
        count_commits(cluster, 10)
        assert count_commits(cluster, 8) == 8, seed
        assert get_highest_term(cluster) - term <= replica_count, seed
        if preferred_id in list_electable_replicas(replica_count, cuts):
            assert cluster.find_leader().replica_id == preferred_id, seed
        else:
            for replica_id in range(replica_count):
                if (preferred_id, replica_id) in cuts:
                    assert not cluster.get_status(replica_id).impairment, seed
