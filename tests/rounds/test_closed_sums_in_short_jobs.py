import pytest

from fedauc.masking.plan import SumPlan
from fedauc.training.leader.schedule import MAX_REPEATED_ROUND_COUNT
from tests.rounds.harness import System
from tests.rounds.test_masking import run_for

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
