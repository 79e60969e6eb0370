"""The masked sum on the real state machines: what replicas see, attacks, and role failures."""

import copy
from collections import deque
from functools import cache, partial
from random import Random

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace
from scipy.stats import kstest

from fedauc.masking import streams
from fedauc.masking.leader import MAX_FAILED_CHECKS, LeaderAggregator
from fedauc.masking.plan import FULL_LEVEL, SumPlan
from fedauc.masking.summaries import HEADER_DTYPE
from fedauc.rounds.leader.job_leader import JobLeader
from fedauc.rounds.messages.role_messages import (
    NoiseSeed,
    OpenScores,
    OpenSum,
    Ping,
    Pong,
    ScreenGroups,
)
from fedauc.training.contract.masked_payload import admit_leader_payload
from fedauc.training.contract.sum_noise import SumNoise
from testing.tampering import add_to_first_value
from tests.rounds.harness import ManualMember, Peer, System
from tests.rounds.masked_rounds import (
    ALL_MEMBERS,
    ROW_COUNTS,
    UNSCREENED,
    restart_member,
    run_checked_round,
    run_for,
)

KEY_OFFSET = HEADER_DTYPE.fields["key"][1]


@pytest.fixture
def system():
    system = System(ROW_COUNTS)
    system.start_job(rounds=10, screening=UNSCREENED)
    return system


def add_to_payload(offset, value, dtype=np.uint32):
    def change_update(update):
        payload = bytearray(update.payload)
        np.frombuffer(payload, dtype, 1, offset % len(payload))[:] += dtype(value)
        return replace(update, payload=bytes(payload))

    return change_update


@cache
def find_encoded_length():
    system = System()
    system.start_job()
    return system.members[0].compute_update().gradients.shape[1]


def add_to_gradient(value):
    return lambda update: add_to_first_value(update, find_encoded_length(), value)


def test_small_members_take_part_and_all_of_their_scores_reach_the_pool(system):
    snapshot = run_checked_round(system).snapshot
    coefficients = np.frombuffer(snapshot.coefficients, np.float32).reshape(-1, 2)
    assert ((coefficients > 0) == (np.array(ROW_COUNTS) > 0)).all()
    assert snapshot.pool_size == np.sum(ROW_COUNTS) - 20  # Those 20 rows have no group.


@pytest.mark.parametrize("hidden_size", [4, 1024])
def test_payloads_are_uniformly_distributed_and_never_stored(hidden_size):
    system = System(ROW_COUNTS)
    system.start_job((hidden_size,), rounds=10, screening=UNSCREENED)
    for _ in range(10):
        system.send_updates()
    member, length = system.members[1], len(system.list_records()[0].snapshot.aggregate) // 8
    views = [
        admit_leader_payload(update.payload, 0, length, update.helper_key)
        for update in member.updates
    ]
    assert all(len(view.score_codes) == 2 * 200 for view in views)
    gradients = np.array([view.share.get_gradient(0) for view in views]) / 2**32
    histograms = np.array([view.share.get_histogram(0) for view in views]) / 255
    assert kstest(gradients.ravel(), "uniform").pvalue > 1e-6
    assert kstest(histograms.ravel(), "uniform").pvalue > 1e-6
    for values in (gradients, histograms):  # Each round has new masks.
        assert np.diff(values, axis=0).var() == pytest.approx(2 * values.var(), rel=0.1)
    peer_messages = msgspec.msgpack.encode([peer.received for peer in system.peers.values()])
    stored = b"".join(system.log.entries) + peer_messages
    assert not any(view.share.get_gradient(0)[:4].tobytes() in stored for view in views)


def test_screener_receives_neither_vectors_nor_keys(system):
    masking = run_checked_round(system).masking
    assert (masking.helper, masking.screener) == (1, 2)
    assert set(map(type, system.peers[2].received)) == {Ping, NoiseSeed, ScreenGroups}


@pytest.mark.parametrize("has_screener", [True, False])
@pytest.mark.parametrize(
    "change_update",
    [
        add_to_payload(KEY_OFFSET, 1),
        lambda update: replace(
            update,
            payload=update.payload[:KEY_OFFSET] + bytes(32) + update.payload[KEY_OFFSET + 32 :],
        ),
        add_to_gradient(2**31),
        add_to_gradient(2**29),
        add_to_payload(-1, 1, np.uint8),
    ],
    ids=["wrong key", "weak key", "half of the ring", "large value", "wrong histogram"],
)
def test_hostile_member_is_identified_and_the_sum_is_that_of_the_others(
    system, change_update, has_screener
):
    system.peers[2].is_reachable = has_screener
    run_for(system, 1)
    system.members[4].change_update = change_update
    record = run_checked_round(system, [0, 1, 2, 3, 5, 6, 7])
    assert [finding.member_index for finding in record.refusals] == [4]
    assert [receipt.status for receipt in system.members[4].receipts] == ["malformed"]
    assert record.masking.screener == (2 if has_screener else 1)


def test_hostile_member_gets_one_range_check_per_round_and_few_per_epoch(system):
    hostile_member = system.members[4]
    for round_index in range(MAX_FAILED_CHECKS + 1):
        if round_index < MAX_FAILED_CHECKS:
            hostile_member.send(add_to_gradient(2**31)(hostile_member.create_update()))
            system.run_until_idle()
            hostile_member.connect(worker_index=(round_index + 1) % 2)
        run_checked_round(system, [0, 1, 2, 3, 5, 6, 7])


def test_wrapped_value_that_passes_the_range_check_changes_no_weight(system, monkeypatch):
    weights = run_checked_round(system).snapshot.weights
    monkeypatch.setattr(LeaderAggregator, "_check_range", lambda self, indexes: indexes >= 0)
    system.members[0].change_update = add_to_gradient(2**32 // 3)
    system.send_updates()
    record = system.list_records()[-1]
    assert record.masking.has_wrapped and record.snapshot.weights == weights


@pytest.mark.parametrize("has_screener", [True, False])
def test_largest_value_within_the_range_check_does_not_stall_the_job(has_screener):
    system = System([(5, 200), *[(600, 600)] * 5])
    system.start_job(rounds=5)
    system.peers[2].is_reachable = has_screener
    run_for(system, 1)
    system.members[0].change_update = add_to_gradient(2**20)
    for _ in range(5):
        system.send_updates()
    for record in system.list_records():
        coefficients = np.frombuffer(record.snapshot.coefficients, np.float32).reshape(6, 2)
        assert coefficients[0, 0] == 0 and coefficients.any(axis=0).all()


def test_two_replicas_identify_a_hostile_member_after_it_wraps_one_sum():
    system = System([(60, 600)] * 12)
    system.start_job(rounds=3)
    system.peers[2].is_reachable = False
    run_for(system, 1)
    system.members[0].change_update = add_to_gradient(2**20)
    for _ in range(3):
        system.send_updates()
    first, *records = system.list_records()
    assert first.masking.has_wrapped and len(records) == 2
    for record in records:
        assert record.masking.screener == 1 and not record.masking.has_wrapped
        assert [finding.member_index for finding in record.snapshot.findings] == [0]


@pytest.mark.parametrize("replica_id", [1, 2], ids=["helper", "screener"])
def test_round_commits_without_a_failed_peer_and_uses_it_again_later(system, replica_id):
    run_checked_round(system)
    system.peers[replica_id].is_reachable = False
    system.send_updates()
    run_for(system, 0.75)
    assert len(system.list_records()) == 1
    masking = run_checked_round(system).masking
    assert masking.helper == masking.screener == 3 - replica_id
    *_, first, second = system.members[0].updates
    assert first.base_version == second.base_version and first.helper_key != second.helper_key
    received = system.peers[3 - replica_id].received
    plan = SumPlan([item for item in received if isinstance(item, ScreenGroups)][-1].request.plan)
    assert plan.compute_group_totals(plan.row_counts)[plan.row_counts > 0].min() >= 512

    system.peers[replica_id] = Peer(system, replica_id)
    run_for(system, 0.5)
    assert run_checked_round(system).masking.screener == replica_id


def test_restart_of_the_helper_starts_a_new_epoch(system):
    system.send_updates([0, 1])
    system.peers[1] = Peer(system, 1)
    run_for(system, 0.125)
    assert run_checked_round(system).masking.helper == 2


def test_helper_that_restarts_before_its_first_request_refuses_no_honest_update(system):
    requests = system.peers[1].received
    system.peers[1] = restarted = Peer(system, 1)
    for message in requests:
        restarted.handle_peer_message(0, message)
    system.queue = deque(call for call in system.queue if not isinstance(call.args[-1], Pong))
    system.send_updates()
    run_for(system, 0.125)
    assert run_checked_round(system).refusals == []


@pytest.mark.parametrize(
    ("message_type", "field"), [(OpenScores, "plan"), (OpenSum, "plan_digest"), (OpenSum, "levels")]
)
def test_helper_refuses_a_second_opening(system, message_type, field):
    system.log.has_majority = False
    system.send_updates()
    helper = system.peers[1]
    opening = next(message for message in helper.received if isinstance(message, message_type))
    helper.handle_peer_message(2, replace(opening, **{field: getattr(opening, field)[:-1]}))
    system.log.has_majority = True
    system.run_until_idle()
    assert "version 0 was already opened" in system.get_status().job.reason


def test_levels_that_overtake_the_plan_wait_for_it(system):
    helper, delayed = system.peers[1], []

    def delay_plan(sender_id, message):
        if isinstance(message, OpenScores):
            delayed.append(message)
        else:
            Peer.handle_peer_message(helper, sender_id, message)

    helper.handle_peer_message = delay_plan
    system.send_updates()
    assert system.list_records() == []
    Peer.handle_peer_message(helper, 0, *delayed)
    system.run_until_idle()
    assert system.list_participants() == [ALL_MEMBERS]


def test_staged_updates_are_not_accepted_if_their_round_is_abandoned(system):
    helper, member = system.peers[1], system.members[0]
    helper.handle_peer_message = lambda sender_id, message: (
        isinstance(message, OpenSum) or Peer.handle_peer_message(helper, sender_id, message)
    )
    system.send_updates()
    member.connect()
    assert member.receipts == []
    system.coordinator.abort_job(1, "cancelled", "")
    system.run_until_idle()
    assert [receipt.status for receipt in member.receipts] == ["expired"]


def test_helper_refuses_a_sum_that_isolates_a_member(system, monkeypatch):
    def select_first_member(plan, levels):
        return np.uint8(FULL_LEVEL) * (np.arange(plan.group_count) == plan.group_indexes[0, 0])

    monkeypatch.setattr(SumPlan, "close_unprotected_classes", select_first_member)
    system.send_updates()
    assert "isolate too few rows" in system.get_status().job.reason
    assert system.list_records() == []


def test_helper_refuses_a_sum_with_too_little_noise(system, monkeypatch):
    monkeypatch.setattr(SumPlan, "close_unprotected_classes", lambda _, levels: levels)
    monkeypatch.setattr(SumNoise, "compute_unit_deviations", lambda _: np.zeros(2))
    system.send_updates()
    assert "less noise than its rows require" in system.get_status().job.reason
    assert system.list_records() == []


def test_single_replica_trains_only_members_that_allow_it():
    refused, allowed = System(replica_count=1), System(replica_count=1, allow_single_replica=True)
    for system in (refused, allowed):
        system.start_job(rounds=1)
    allowed.send_updates()
    assert allowed.get_status().job.state == "finished"
    assert "allow_single_replica" in refused.get_status().job.reason


@pytest.mark.parametrize("objective", ["pairwise", "min-max"])
def test_faults_change_no_weight_and_no_metric(objective, monkeypatch):
    """Keys differ in every epoch. The other secret draws are fixed for each version."""
    monkeypatch.setattr(
        "fedauc.masking.helper.expand_sum_noise",
        lambda seed, *arguments: streams.expand_sum_noise(bytes(32), *arguments),
    )
    base_versions, prepare_round = [0], JobLeader._prepare_round

    def record_base_version(leader, base_version):
        base_versions.append(base_version)
        prepare_round(leader, base_version)

    monkeypatch.setattr(JobLeader, "_prepare_round", record_base_version)

    class SeededSystem(System):
        def create_environment(self, replica_id, *arguments):
            environment = super().create_environment(replica_id, *arguments)
            if replica_id == 0:
                vars(environment)["draw_secret"] = self.draw_round_secret
            return environment

        def draw_round_secret(self, size_bytes):
            return Random(base_versions[-1]).randbytes(size_bytes)

    def run_job(faults):
        system = SeededSystem(ROW_COUNTS)
        hostile_member = system.members[0]
        hostile_member.rows = hostile_member.rows._replace(
            positive=-3 * hostile_member.rows.positive
        )
        hostile_member.compute_update = partial(compute_false_scores, hostile_member)
        system.start_job(rounds=len(faults), objective=objective, quorum_fraction=1)
        for inject_fault in faults:
            system.send_updates([0, 1, 2])
            inject_fault(system)
            for member in system.members:
                member.connect()
            run_for(system, 0.5)
            system.send_updates([item.index for item in system.members if item.session.get_task()])
        return [(record.snapshot, record.metrics) for record in system.list_records()]

    faults = 2 * [
        System.restart,
        lambda system: system.restart(copy.deepcopy(system.coordinator.state)),
        lose_uncommitted_version,
        lambda system: system.replace_worker(0),
        lambda system: system.peers.update({1: Peer(system, 1)}),
        lambda system: system.peers.update({2: Peer(system, 2)}),
        partition_peers,
        restart_member,
        replay_updates,
    ]
    expected = run_job([lambda system: None] * len(faults))
    assert len(expected) == len(faults) and any(min(item.multipliers) < 16 for item, _ in expected)
    assert run_job(faults) == expected


def compute_false_scores(member):
    update = ManualMember.compute_update(member)
    update.score_codes = update.score_codes[0] // 2 - 1000, update.score_codes[1] // 2 + 1000
    return update


def lose_uncommitted_version(system):
    system.log.has_majority = False
    system.send_updates(ALL_MEMBERS[3:])
    assert len(system.log.entries) > system.log.commit_index
    system.log.has_majority = True
    system.restart()


def partition_peers(system):
    for is_reachable in (False, True):
        for peer in system.peers.values():
            peer.is_reachable = is_reachable
        run_for(system, 2)


def replay_updates(system):
    member = system.members[2]
    for update in member.updates[-3:]:
        member.send(update)
    system.run_until_idle()
