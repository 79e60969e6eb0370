"""Prompt rounds close without slow members, and waiting rounds include them."""

import asyncio
import random

import msgspec
import numpy as np
import pytest

from fedauc.coordinator.api.job_reports import JobReports
from fedauc.protocol.job import JobSpec
from fedauc.rounds.messages.environment import LinkObserver
from fedauc.rounds.policy.quorum import Quorum
from fedauc.rounds.policy.timing import RoundTimer
from fedauc.training.leader.rotation_planner import RotationPlanner
from fedauc.training.leader.trainer import RoundTrainer
from tests.rounds.harness import System

WAITING_INTERVAL = 10
STEP_SECONDS = 0.05


@pytest.fixture(autouse=True)
def schedule_waiting_rounds(monkeypatch):
    """Make the rounds that commit versions 11, 21 and so on waiting rounds, and no later others."""
    create_snapshot, snapshots = RoundTrainer._create_snapshot, []

    def create_scheduled_snapshot(*arguments):
        snapshots.append(create_snapshot(*arguments))
        is_waiting_round = len(snapshots) % WAITING_INTERVAL == 0
        return msgspec.structs.replace(snapshots[-1], is_waiting_round=is_waiting_round)

    monkeypatch.setattr(RoundTrainer, "_create_snapshot", create_scheduled_snapshot)


def start_second_round(member_count=6, **settings):
    system = System([(50, 200)] * member_count)
    system.start_job(rounds=31, **settings)
    system.send_updates()
    return system


def run_with_delays(system, delays, last_version=31):
    """A member in `delays` is busy for that many seconds with each model. None never answers."""
    due_times = {}
    while system.get_status().job.last_version < last_version:
        assert system.now < 100
        for member in system.members:
            delay = delays.get(member.index, 0)
            if member.session.get_task() and delay is not None:
                due_times.setdefault(member.index, system.now + delay)
        due_indexes = [index for index, due_time in due_times.items() if due_time <= system.now]
        system.send_updates(due_indexes)
        due_times = {index: due_times[index] for index in due_times.keys() - due_indexes}
        system.run_until_idle(STEP_SECONDS)


@pytest.mark.parametrize("slow_indexes", [[], [2], [0, 7]])
def test_report_names_the_slow_members_and_the_time_of_their_rounds(slow_indexes):
    system = start_second_round(member_count=9)
    run_with_delays(system, dict.fromkeys(slow_indexes, 2.0))
    report = asyncio.run(JobReports(system.coordinator).get_report(None))
    assert [index for index, item in enumerate(report.members) if item.is_slow] == slow_indexes
    assert [version for version, _ in report.waiting_rounds] == [1, 11, 21, 31]
    assert all((seconds > 1) == bool(slow_indexes) for _, seconds in report.waiting_rounds[1:])
    total = sum(record.phase_seconds["collect"] for record in system.list_records())
    assert report.phase_seconds["collect"] == pytest.approx(total)


def list_versions_with(system, member_index):
    participants = enumerate(system.list_participants(), 1)
    return [version for version, indexes in participants if member_index in indexes]


def test_slow_member_takes_part_in_exactly_the_waiting_rounds():
    system = start_second_round()
    run_with_delays(system, {0: 5})
    assert list_versions_with(system, 0) == [1, 11, 21, 31]
    statuses = [receipt.status for receipt in system.members[0].receipts]
    assert statuses == ["accepted", "expired", "accepted", "accepted", "accepted"]
    assert system.now < 4 * 5 + 30 * STEP_SECONDS


def test_slow_member_that_answers_promptly_again_rejoins_every_round():
    system = start_second_round()
    run_with_delays(system, {0: 2}, last_version=11)
    run_with_delays(system, {})
    assert list_versions_with(system, 0) == [1, 11, *range(21, 32)]


def test_one_late_answer_does_not_make_a_member_slow():
    system = start_second_round()
    run_with_delays(system, {}, last_version=2)
    run_with_delays(system, {0: None}, last_version=6)
    run_with_delays(system, {}, last_version=10)
    assert list_versions_with(system, 0) == [1, 2, 7, 8, 9, 10]


@pytest.mark.parametrize(("delay_seconds", "is_deferred"), [(1.5, False), (5, True)])
def test_member_that_narrowly_misses_the_first_round_is_not_slow(delay_seconds, is_deferred):
    spec, is_connected = JobSpec(), np.ones(3, bool)
    quorum = Quorum(spec, [(50, 200)] * 3, {}, {})
    quorum.set_members([0, 1, 2])
    timer = RoundTimer(spec, quorum, LinkObserver(), job_start_time=0, now=0)
    timer.open_round(is_waiting_round=False, now=0)
    timer.record_rows_loaded(0, now=0)
    timer.record_answers([1, 2], now=1)
    close_time = timer.compute_close_time(np.arange(3) == 0, is_connected, now=1)
    timer.select_deferred_members(False, is_connected, now=close_time + 0.1)
    timer.open_round(is_waiting_round=False, now=close_time + 0.1)
    timer.record_answers([0], now=delay_seconds)
    timer.select_deferred_members(False, is_connected, now=delay_seconds)
    assert timer.is_deferred[0] == is_deferred


def test_slow_member_joins_a_prompt_round_that_has_no_quorum_without_it():
    system = start_second_round()
    run_with_delays(system, {0: 2}, last_version=12)
    run_with_delays(system, {0: 2, 1: None, 2: None}, last_version=13)
    assert system.list_participants()[-1] == [0, 3, 4, 5]


def test_new_leader_waits_for_a_member_that_still_reads_its_files():
    system = System()
    system.start_job(rounds=11)
    run_with_delays(system, {0: None}, last_version=10)
    system.restart()
    for member in system.members:
        member.connect()
    run_with_delays(system, {0: 20}, last_version=11)
    assert list_versions_with(system, 0) == [11]


def test_silent_member_delays_a_job_by_one_slow_member_timeout():
    system = start_second_round()
    run_with_delays(system, {0: None})
    assert 6 <= system.now < 6 + 30 * STEP_SECONDS


@pytest.mark.parametrize("seed", range(3))
def test_members_that_delay_and_reconnect_at_random_stay_within_the_waiting_bound(seed):
    generator, timeout = random.Random(seed), 1
    system = start_second_round(12, slow_member_timeout_seconds=timeout)
    for version in range(1, 31):
        bound_seconds = 2 * timeout if version % WAITING_INTERVAL == 0 else 0.25
        deadline = system.now + bound_seconds + 2 * STEP_SECONDS
        while system.get_status().job.last_version == version:
            assert system.now <= deadline
            for member in system.members[:4]:
                if generator.random() < 0.3 * member.index:
                    member.connect()
                if member.session.get_task() and generator.random() < 0.02:
                    member.send_update()
            system.send_updates([m.index for m in system.members[4:] if m.session.get_task()])
            system.run_until_idle(STEP_SECONDS)


@pytest.mark.parametrize("upload_seconds", [0.5, 2, 5])
def test_members_without_a_due_term_do_not_end_the_round_between_uploads(
    monkeypatch, upload_seconds
):
    def compute_weight_factors(planner, rotation, round_index):
        return np.array([[round_index == 0] * 2] * 3 + [[1, 1]] * 3, np.int64)

    monkeypatch.setattr(RotationPlanner, "compute_weight_factors", compute_weight_factors)
    system = start_second_round()
    system.send_updates([0, 1, 2])
    system.run_until_idle(upload_seconds)
    system.send_updates([3])  # It completes the quorum.
    system.run_until_idle(0.9 * upload_seconds)
    assert len(system.list_records()) == 1
    system.send_updates([4, 5])
    assert system.list_participants()[1] == [0, 1, 2, 3, 4, 5]
