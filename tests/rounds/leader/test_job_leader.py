"""The rounds of a job: how many there are, and when one is repeated."""

import re

import pytest

from fedauc.cli.progress import describe_job
from fedauc.masking.plan import SumPlan
from fedauc.protocol.member_messages import compute_payload_digest
from fedauc.rounds.state.records import RoundRepeated
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.leader.schedule import MAX_REPEATED_ROUND_COUNT, create_network_schedule
from tests.rounds.harness import ManualMember, System
from tests.rounds.job_steps import set_ceilings
from tests.rounds.masked_rounds import run_for

# A repeated round is no version, and only the updates of its last attempt count.


def list_step_phases(round_count, deferred_round_count):
    """Return the phase of each step of a job whose first rounds are deferred."""
    schedule = create_network_schedule(TrainingSettings(rounds=round_count), 0, 0, False)
    phases, is_final = [], False
    assert all(schedule.repeat_round() for _ in range(deferred_round_count))
    while not is_final:
        phases.append(schedule.get_phase())
        is_final = schedule.record_round(None, 0)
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


MEMBER_COUNT = 100


def count_steps(round_count, gradient_factor):
    """Every 20th member scales its gradient, and only two replicas are live."""
    system = System([(60, 300)] * MEMBER_COUNT)
    system.start_job(rounds=round_count)
    system.peers[2].is_reachable = False
    run_for(system, 1)
    while system.coordinator.get_model().state.get_running_job():
        for member in system.members:
            update = member.compute_update()
            update.gradients *= 1 if member.index % 20 else gradient_factor
            member.session.submit_update(member.session.get_task(), update)
        system.run_until_idle()
    return system.count_steps()


@pytest.mark.parametrize("round_count", [2, 3, 4])
def test_hostile_members_do_not_reduce_the_steps_of_a_short_job(round_count):
    assert count_steps(round_count, gradient_factor=100) == round_count


@pytest.mark.parametrize("round_count", [1, 3, 12])
def test_job_whose_sums_all_stay_closed_fails_after_a_bounded_count(round_count, monkeypatch):
    monkeypatch.setattr(SumPlan, "close_unprotected_classes", lambda _, levels: 0 * levels)
    system = System()
    system.start_job(rounds=round_count)
    for round_index in range(round_count + MAX_REPEATED_ROUND_COUNT):
        assert system.coordinator.get_model().state.get_running_job()
        if round_index == 5:
            system.restart()
            for member in system.members:
                member.connect()
        system.send_updates()
    assert "rounds took no step" in system.get_status().job.reason


# Jobs whose first round has other row counts than the leader could expect.


def test_false_row_count_of_an_earlier_job_costs_no_round():
    system = System([(50, 200)] * 20)
    set_ceilings(system, (150, 600))
    system.members[0].rows = system.members[0].rows._replace(row_counts=(2**32 - 1,) * 2)
    system.start_job(rounds=2)
    for _ in range(3):  # The false count defers one round of this job.
        system.send_updates()
    system.members[0].disconnect()
    system.start_job(rounds=1)
    system.send_updates(range(1, 20))
    system.run_until_idle(600)
    job = system.get_status().job
    assert (job.job_id, job.state, job.last_version) == (2, "finished", 3)
    assert system.count_rounds() == 4


def test_job_without_ceilings_continues_if_the_main_fraud_holder_is_late():
    system = System([(500, 200), (20, 200), *[(0, 200)] * 4])
    set_ceilings(system, None)
    system.start_job(rounds=8)
    system.send_updates(range(1, 6))
    system.run_until_idle(600)
    job = system.get_status().job
    assert (job.state, system.count_rounds()) == ("running", 1)


# The stated total of a job's rounds.


def test_job_with_a_closed_sum_does_not_exceed_its_round_count(monkeypatch):
    system = System()
    system.start_job(rounds=4)
    with monkeypatch.context() as patch:
        patch.setattr(SumPlan, "close_unprotected_classes", lambda _, levels: 0 * levels)
        system.send_updates()
    while system.coordinator.get_model().state.get_running_job():
        system.send_updates()
    job = system.get_status().job
    assert job.last_version - job.start_version == job.round_count
