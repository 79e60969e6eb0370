from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from fedauc.protocol.job import JobSpec
from fedauc.protocol.member_messages import Update
from fedauc.simulation.checker.weights import ClassWeights
from tests.rounds.harness import System
from tests.rounds.timers import create_quorum

ALL_MEMBERS = list(range(6))


def start_second_round(**settings):
    system = System()
    system.start_job(**settings)
    system.send_updates()
    return system


def test_round_waits_below_two_thirds_and_names_the_missing_members():
    system = start_second_round()
    system.send_updates([0, 1, 2])
    system.run_until_idle(3600)
    status = system.get_status()
    assert status.job.last_version == 1
    assert "3 of 6 members; 4 are required" in status.waiting_reason
    assert status.missing_members == ["bank_3", "bank_4", "bank_5"]
    system.send_updates([3])
    system.run_until_idle(60)
    assert system.list_participants()[1] == [0, 1, 2, 3]


def test_status_says_no_quorum_only_if_the_connected_members_are_too_few():
    system = start_second_round()
    for member_index in range(3):
        system.run_until_idle(0.9)
        assert not system.get_status().waiting_reason
        system.send_updates([member_index])
    system.run_until_idle(5)
    assert system.get_status().waiting_reason.startswith("waiting for connected members")
    for member in system.members[3:]:
        member.disconnect()
    system.run_until_idle()
    assert system.get_status().waiting_reason.startswith("no quorum")


def test_round_waits_for_half_of_each_class_even_before_its_holder_has_reported():
    system = System([(600, 0)] + [(50, 200)] * 5)
    system.start_job()
    system.send_updates(ALL_MEMBERS[1:])
    system.run_until_idle(3600)
    assert system.list_records() == []
    assert "29.4% of the fraud rows" in system.get_status().waiting_reason


def test_consortium_without_fraud_fails_with_the_cause():
    system = System([(0, 200)] * 3)
    system.start_job()
    system.send_updates()
    job = system.get_status().job
    assert job.state == "failed"
    assert "fraud rows" in job.reason


def test_empty_member_counts_toward_the_quorum():
    system = System([(50, 200), (0, 0), (0, 0)])
    system.start_job()
    system.send_updates()
    assert system.list_participants() == [[0, 1, 2]]


def test_declining_member_is_not_awaited():
    system = System()
    system.start_job()
    system.members[0].session.decline_job(1, "column 'a' is missing")
    system.send_updates(ALL_MEMBERS[1:])
    assert system.list_participants() == [ALL_MEMBERS[1:]]
    assert system.get_status().declined_members == {"bank_0": "column 'a' is missing"}


def test_job_fails_when_declines_leave_no_quorum():
    system = System()
    system.start_job()
    for member in system.members[:3]:
        member.session.decline_job(1, "column 'a' is missing")
    system.send_updates([3, 4, 5])
    assert system.get_status().job.state == "failed"
    assert "column 'a' is missing" in system.get_status().job.reason


@pytest.mark.parametrize("decline_count", range(3))
def test_job_fails_when_malformed_updates_leave_no_quorum(decline_count):
    system = start_second_round()
    for member in system.members[:decline_count]:
        member.session.decline_job(1, "column 'a' is missing")
    for member in system.members[decline_count:3]:
        member.change_update = lambda update: replace(update, payload=b"")
    system.send_updates(ALL_MEMBERS[decline_count:])
    job = system.get_status().job
    assert job.state == "failed"
    assert "bank_2" in job.reason and "malformed update: the payload's 0 bytes" in job.reason


def test_waiting_round_waits_for_a_member_that_reads_its_files():
    system = System()
    system.start_job(rounds=1)  # The last round is always a waiting round.
    system.send_updates(ALL_MEMBERS[1:])
    system.run_until_idle(29)
    assert system.list_records() == []
    system.send_updates([0])
    assert system.list_participants() == [ALL_MEMBERS]


def test_straggler_costs_one_timeout():
    system = start_second_round()
    system.send_updates(ALL_MEMBERS[1:])
    system.run_until_idle(0.2)
    assert len(system.list_records()) == 1
    system.run_until_idle(0.06)
    system.send_updates(ALL_MEMBERS[1:])
    assert len(system.list_records()) == 3


@pytest.mark.parametrize(("straggler_fraud_rows", "is_awaited"), [(50, False), (500, True)])
def test_only_a_negligible_straggler_is_left_for_the_next_round(straggler_fraud_rows, is_awaited):
    system = System([(straggler_fraud_rows, 200)] + [(50, 200)] * 49)
    system.start_job()
    system.send_updates()
    system.run_until_idle(0.1)
    system.send_updates(range(1, 50))
    system.run_until_idle(0.03)
    assert len(system.list_records()) == (1 if is_awaited else 2)


def test_status_names_no_wait_while_the_last_update_is_fetched_for_its_receipt():
    system = start_second_round()
    system.send_updates(ALL_MEMBERS[1:3])
    system.run_until_idle(3600)
    for index in (0, 3, 4, 5):
        system.members[index].send_update()
    for worker in system.workers:
        worker.flush_updates()
    while system.queue:
        system.queue.popleft()()
    system.coordinator.advance_state()
    status = system.get_status()
    assert status.job.last_version == 1
    assert not status.waiting_reason


def test_new_leader_waits_only_the_straggler_timeout_after_a_slow_quorum():
    system = start_second_round()
    system.restart()
    system.run_until_idle(3)
    for member in system.members[:4]:
        member.connect()
    system.send_updates(ALL_MEMBERS[:4])
    system.run_until_idle(0.24)
    assert len(system.list_records()) == 1
    system.run_until_idle(0.02)
    assert system.list_participants()[1] == [0, 1, 2, 3]


def test_all_members_hold_the_full_weight_despite_rounding():
    for seed in range(300):
        generator, has_reported = np.random.default_rng(seed), np.ones(20, bool)
        row_counts = generator.integers(1, 100_000, (20, 2))
        ceilings = [tuple(2 * pair) if generator.random() < 0.7 else None for pair in row_counts]
        quorum = create_quorum(ceilings, row_counts, has_reported, quorum_weight_fraction=1)
        assert quorum.find_shortfall(has_reported) is None


def test_declaration_of_a_missing_member_with_ceilings_never_removes_a_quorum():
    quorum_count = 0
    for seed in range(200):
        generator, has_reported = np.random.default_rng(seed), np.arange(40) >= 2
        row_counts = generator.integers(50, 150, (40, 2))
        row_counts[:2] = generator.integers(1200, 2200, (2, 2))
        ceilings = list(map(tuple, (generator.uniform(1.4, 1.6, (40, 2)) * row_counts).astype(int)))
        quorum = create_quorum(ceilings, row_counts, has_reported)
        had_quorum = quorum.find_shortfall(has_reported) is None
        row_counts[:2] = generator.choice([0, 1, 1000, 2**32 - 1, 2**32 - 1], (2, 2))
        quorum.declare_row_counts(np.arange(2), row_counts[:2])
        has_quorum = quorum.find_shortfall(has_reported) is None
        assert has_quorum >= had_quorum
        quorum_count += had_quorum

        checker = ClassWeights(ceilings)
        updates = [SimpleNamespace(member_index=i, row_counts=row_counts[i]) for i in range(40)]
        checker.declare_row_counts(updates)
        shortfall = checker.find_quorum_shortfall(JobSpec(), set(range(40)), updates[2:])
        assert (shortfall is None) == has_quorum
    assert 50 < quorum_count < 180


def test_expired_updates_do_not_hide_a_round_without_a_quorum():
    system = System()
    system.start_job()
    system.send_updates([1, 2])
    for _ in range(5):
        system.run_until_idle(0.4)
        system.members[0].send(Update(0, 0, b""))
        system.run_until_idle()
    assert system.get_status().missing_members == ["bank_0", "bank_3", "bank_4", "bank_5"]


@pytest.mark.parametrize("fault", ["election", "worker", "reconnection"])
def test_malformed_updates_stay_answers_in_a_new_epoch(fault):
    system = start_second_round()
    for member in system.members[:3]:
        member.change_update = lambda update: replace(update, payload=b"")
    system.send_updates([0, 1, 2])
    if fault == "election":
        system.restart()
    elif fault == "worker":
        system.replace_worker(1)
    for member in system.members:
        if member.link is None or fault == "reconnection":
            member.connect()
    indexes = [member.index for member in system.members if member.session.get_task()]
    system.send_updates(indexes)
    assert system.get_status().job.state == "failed"
    assert indexes == ([3, 4, 5] if fault == "reconnection" else ALL_MEMBERS)
