"""A repeated round is no version, and only the updates of its last attempt count."""

import re

import pytest

from fedauc.cli.progress import describe_job
from fedauc.protocol.member_messages import compute_payload_digest
from fedauc.rounds.state.records import RoundRepeated
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.leader.schedule import Phase, Schedule, ScheduleState
from tests.rounds.harness import ManualMember, System
from tests.rounds.test_job_outcomes import set_ceilings


def list_step_phases(round_count, deferred_round_count):
    """Return the phase of each step of a job whose first rounds are deferred."""
    schedule = Schedule(TrainingSettings(rounds=round_count), ScheduleState(Phase.DESCENT))
    phases, round_index, is_final = [], 0, False
    assert all(schedule.repeat_round() for _ in range(deferred_round_count))
    while not is_final:
        phases.append(schedule.get_phase(round_index))
        is_final = schedule.record_round(round_index, None)
        round_index += 1
    return phases


@pytest.mark.parametrize(("round_count", "deferred_round_count"), [(2, 2), (3, 1), (4, 5), (8, 13)])
def test_deferred_rounds_do_not_change_the_phases_of_the_steps(round_count, deferred_round_count):
    assert list_step_phases(round_count, deferred_round_count) == list_step_phases(round_count, 0)


@pytest.fixture
def system():
    """The generous ceilings close the first sum."""
    system = System([(100, 300)] * 6)
    set_ceilings(system, (100_000, 1_000_000))
    system.start_job(rounds=2)
    return system


def test_status_does_not_report_more_rounds_than_its_total(system):
    for _ in range(3):
        system.send_updates()
    counts = re.findall(r"(\d+) of (\d+) rounds", describe_job(system.get_status())[0])
    assert counts == [("2", "2")]


@pytest.mark.parametrize("has_failover", [False, True])
def test_job_has_exactly_its_rounds_and_each_takes_a_step(system, has_failover):
    system.send_updates()
    if has_failover:
        system.restart()
        for member in system.members:
            member.connect()
    for _ in range(2):
        system.send_updates()
    job = system.get_status().job
    assert (job.state, job.last_version, system.count_steps()) == ("finished", 2, 2)
    for member in system.members:
        digests = [compute_payload_digest(update.payload) for update in member.updates]
        receipts = [(receipt.status, receipt.digest) for receipt in member.receipts]
        assert receipts == [("accepted", digest) for digest in digests[1:]]


def test_copy_of_an_update_of_the_closed_attempt_is_not_accepted(system):
    system.send_updates()
    system.members[0].send(system.members[0].updates[0])
    while system.get_status().job.last_version == 0:
        system.send_updates(range(1, 6))
        system.run_until_idle(60)
    assert system.list_participants() == [[1, 2, 3, 4, 5]]


def test_update_for_the_closed_attempts_broadcast_is_computed_again(system):
    member = system.members[0]
    old_model, old_update = member.session.get_task(), member.compute_update()
    system.send_updates(range(1, 6))
    system.run_until_idle(60)
    member.session.submit_update(old_model, old_update)
    assert member.updates == []
    model = member.session.get_task()
    assert model.position == old_model.position and model.broadcast != old_model.broadcast


def test_member_outside_the_job_does_not_receive_the_repeated_model(system):
    outsider = ManualMember(system, 6, (100, 300))
    outsider.connect()
    system.send_updates()
    assert system.members[0].helper_key.repeated_model
    assert outsider.helper_key.repeated_model is None


def test_attempt_of_a_new_leader_describes_the_pool_of_its_base_version():
    system = System([(2000, 200), (150, 200), *[(0, 200)] * 4])
    system.start_job(rounds=8)
    system.send_updates()
    system.restart()
    for member in system.members:
        member.connect()
    system.send_updates([0, 2, 3, 4, 5])
    system.run_until_idle(0.5)
    expected = system.list_records()[0].snapshot
    actual = system.list_records(RoundRepeated)[0].attempt.snapshot
    assert (actual.pool_size, actual.pool_mean_age) == (expected.pool_size, expected.pool_mean_age)
