"""A repeated round changes a job's phases, and is not part of its reported round count."""

import re

import pytest

from fedauc.cli.progress import describe_job
from fedauc.training.schedule import Phase, Schedule, ScheduleState
from fedauc.training.settings import TrainingSettings
from tests.rounds.harness import System
from tests.rounds.test_job_outcomes import set_ceilings


def list_step_phases(round_count, deferred_round_count):
    """Return the phase of each step of a job whose first rounds are deferred."""
    schedule = Schedule(TrainingSettings(rounds=round_count), ScheduleState(Phase.DESCENT))
    phases, round_index, is_final = [], 0, False
    while not is_final:
        if round_index < deferred_round_count:
            schedule.defer_round()
        else:
            phases.append(schedule.get_phase(round_index))
        is_final = schedule.record_round(round_index, None)
        round_index += 1
    return phases


@pytest.mark.parametrize(("round_count", "deferred_round_count"), [(2, 2), (3, 1), (4, 5), (8, 13)])
def test_deferred_rounds_do_not_change_the_phases_of_the_steps(round_count, deferred_round_count):
    assert list_step_phases(round_count, deferred_round_count) == list_step_phases(round_count, 0)


def test_status_does_not_report_more_rounds_than_its_total():
    system = System([(100, 300)] * 6)
    set_ceilings(system, (100_000, 1_000_000))
    system.start_job(rounds=2)
    for _ in range(3):  # The generous ceilings defer the first round.
        system.send_updates()
    counts = re.findall(r"(\d+) of (\d+) rounds", describe_job(system.get_status())[0])
    assert counts == [("3", "3")]
