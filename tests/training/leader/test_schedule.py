from itertools import cycle, product

import numpy as np
import pytest

from fedauc.training.boosting.stages import divide_rounds
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.leader.schedule import Phase, Schedule, ScheduleState


def count_phase_rounds(compute_auc, first_phase=Phase.DESCENT, cost_ratio=1, **settings):
    """Return the job's round count in each phase. `compute_auc` takes the phases so far."""
    network_settings = divide_rounds(TrainingSettings(**settings), False).network_settings
    schedule = Schedule(network_settings, ScheduleState(first_phase))
    phases, waits = [], []
    while True:
        phases.append(schedule.get_phase(len(phases)))
        waits.append(schedule.is_waiting_round(len(waits)))
        schedule.record_cost_ratio(cost_ratio)
        if schedule.record_round(len(phases) - 1, compute_auc(phases)):
            assert phases == sorted(phases)
            assert waits == sorted(waits) and all(waits[-2:])
            return [phases.count(phase) for phase in Phase]


def compute_saturating_auc(phases):
    return 0.01 * min(len(phases), 10)


@pytest.mark.parametrize(
    ("settings", "expected_counts"),
    [
        ({}, [17, 4, 2]),
        ({"first_phase": Phase.REFINEMENT}, [0, 13, 2]),
        ({"rounds": 2}, [2, 0, 0]),
        ({"rounds": 90}, [60, 15, 15]),
        ({"rounds": 90, "first_phase": Phase.REFINEMENT}, [0, 75, 15]),
        ({"min_rounds": 42}, [36, 4, 2]),
        ({"min_rounds": 500}, [492, 4, 4]),
    ],
)
def test_every_job_ends_with_consecutive_waiting_rounds(settings, expected_counts):
    assert count_phase_rounds(compute_saturating_auc, **settings) == expected_counts


def test_job_without_a_plateau_has_every_phase():
    assert count_phase_rounds(lambda phases: 0.001 * len(phases)) == [192, 4, 4]


def test_job_continues_while_slow_members_raise_the_auc():
    counts = count_phase_rounds(lambda phases: 0.001 * min(phases.count(Phase.WAITING), 12))
    assert counts[-1] == 13


def test_rejected_steps_do_not_end_a_job():
    counts = count_phase_rounds(
        lambda phases: None if 0 < phases.count(Phase.WAITING) <= 7 else 0.9
    )
    assert counts[-1] == 7 + 2


@pytest.mark.parametrize(
    ("has_missing_members", "expected_phase"), [(False, Phase.REFINEMENT), (True, Phase.DESCENT)]
)
def test_slow_descent_continues_only_if_members_are_missing(has_missing_members, expected_phase):
    state = ScheduleState(Phase.DESCENT, has_missing_members=has_missing_members)
    schedule = Schedule(TrainingSettings(), state)
    for round_index in range(8):
        schedule.record_round(round_index, 0.0003 * round_index)
    assert schedule.get_phase(8) is expected_phase


@pytest.mark.parametrize("seed", range(5))
def test_costlier_rounds_end_a_saturating_descent_sooner(seed):
    gain, exponent = np.random.default_rng(seed).uniform((0.03, 0.5), (0.1, 1))
    counts = [
        count_phase_rounds(lambda phases: -gain * len(phases) ** -exponent, cost_ratio=ratio)
        for ratio in (1, 2, 4)
    ]
    assert counts[0][0] > counts[1][0] > counts[2][0]
    assert sum(counts[0]) > sum(counts[2])


def test_costly_rounds_continue_while_they_gain_and_until_min_rounds():
    assert sum(count_phase_rounds(lambda phases: 0.01 * min(len(phases), 30), cost_ratio=4)) > 30
    assert sum(count_phase_rounds(compute_saturating_auc, cost_ratio=4, min_rounds=42)) == 42


def test_waiting_rounds_keep_the_ratio_of_the_rounds_without_slow_members():
    schedule = Schedule(TrainingSettings(), ScheduleState(Phase.WAITING))
    schedule.record_cost_ratio(4)
    assert not any(schedule.record_round(index, 0.001 * index) for index in range(10))


@pytest.mark.parametrize(
    ("later_ratios", "expected_phase"), [((1, 4, 1), Phase.REFINEMENT), ((4, 1, 1), Phase.DESCENT)]
)
def test_two_rounds_that_lack_rows_resume_a_short_descent(later_ratios, expected_phase):
    schedule = Schedule(TrainingSettings(), ScheduleState(Phase.DESCENT, length_ratio=4))
    for round_index, ratio in enumerate((4, 4, *later_ratios)):
        schedule.record_cost_ratio(ratio)
        schedule.record_round(round_index, 0.9)
    assert schedule.get_phase(5) is expected_phase
    assert schedule.state.length_ratio == (1 if expected_phase is Phase.DESCENT else 4)


@pytest.mark.parametrize("first_lacking_index", range(1, 5))
def test_warm_start_that_comes_to_lack_rows_has_its_whole_length(first_lacking_index):
    schedule = Schedule(TrainingSettings(), ScheduleState(Phase.REFINEMENT, 4, length_ratio=4))
    for round_index in range(9):
        schedule.record_cost_ratio(4 if round_index < first_lacking_index else 1)
        assert not schedule.record_round(round_index, 0.9)


@pytest.mark.parametrize("first_phase", [Phase.DESCENT, Phase.REFINEMENT])
@pytest.mark.parametrize("cost_ratio", [1.2, 2, 4])
def test_no_periodic_absence_keeps_the_stage_from_ending_on_a_plateau(cost_ratio, first_phase):
    for period in range(1, 7):
        for ratios in product((1, cost_ratio), repeat=period):
            state = ScheduleState(first_phase, 4, length_ratio=cost_ratio)
            schedule = Schedule(TrainingSettings(), state)
            for round_index, ratio in enumerate(cycle(ratios)):
                schedule.record_cost_ratio(min(ratio, state.length_ratio))
                if schedule.record_round(round_index, 0.9):
                    break
            assert round_index < 40, ratios
