import pytest

from fedauc.training.schedule import (
    MIN_WAITING_ROUND_COUNT,
    UNVALIDATED_ROUND_COUNT,
    Schedule,
    ScheduleState,
)
from fedauc.training.settings import TrainingSettings


def list_round_kinds(compute_auc, is_validated=True, **settings):
    """Return whether each round of the job is a waiting round."""
    schedule, kinds = Schedule(TrainingSettings(**settings), is_validated, ScheduleState()), []
    while True:
        kinds.append(schedule.is_waiting_round(len(kinds)))
        if schedule.record_round(len(kinds) - 1, compute_auc(kinds)):
            return kinds


def compute_saturating_auc(kinds):
    return 0.01 * min(len(kinds), 10)


@pytest.mark.parametrize(
    ("settings", "round_count"),
    [
        ({}, 19),
        ({"rounds": 2}, 2),
        ({"rounds": 90}, 90),
        ({"min_rounds": 42}, 42),
        ({"min_rounds": 500}, 500),
        ({"is_validated": False}, UNVALIDATED_ROUND_COUNT),
    ],
)
def test_every_job_ends_with_consecutive_waiting_rounds(settings, round_count):
    kinds = list_round_kinds(compute_saturating_auc, **settings)
    assert len(kinds) == round_count
    assert kinds == sorted(kinds)
    assert all(kinds[-MIN_WAITING_ROUND_COUNT:])
    assert sum(kinds) <= max(MIN_WAITING_ROUND_COUNT, round_count / 5)


def test_job_continues_while_slow_members_raise_the_auc():
    assert sum(list_round_kinds(lambda kinds: 0.001 * min(sum(kinds), 12))) > 12


def test_rejected_steps_do_not_end_a_job():
    kinds = list_round_kinds(lambda kinds: None if 0 < sum(kinds) <= 7 else 0.9)
    assert sum(kinds) == 7 + MIN_WAITING_ROUND_COUNT
