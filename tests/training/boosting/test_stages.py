"""A job's settings divide its rounds between the stages, and the schedule ends the second."""

from random import Random

import pytest

from fedauc.algorithms.model import ModelSettings
from fedauc.training.boosting.schedule import WINDOW_SIZE, create_schedule
from fedauc.training.boosting.stages import divide_rounds, find_skip_reason
from fedauc.training.contract.interface import TrainingError
from fedauc.training.contract.settings import AUTOMATIC_BOOSTING_ROUND_LIMIT, TrainingSettings


@pytest.mark.parametrize(
    ("rounds", "boosting_rounds", "expected"),
    [
        (None, None, (None, AUTOMATIC_BOOSTING_ROUND_LIMIT, False)),
        (None, 0, (None, 0, True)),
        (None, 25, (None, 25, True)),
        (30, 25, (5, 25, True)),
        (30, None, (30, 0, True)),
        (69, None, (69, 0, True)),
        (70, None, (60, 10, True)),
        (200, None, (60, 140, True)),
        (200, 0, (200, 0, True)),
        (100_000, None, (99_000, 1000, True)),
    ],
)
def test_rounds_are_divided(rounds, boosting_rounds, expected):
    stages = divide_rounds(TrainingSettings(rounds=rounds, boosting_rounds=boosting_rounds), True)
    assert (stages.network_settings.rounds, *stages[1:]) == expected


def test_both_stages_fill_the_round_limit():
    random = Random(0)
    for _ in range(500):
        boosting_rounds = random.choice([None, 0, random.randint(1, 1000)])
        settings = TrainingSettings(
            rounds=random.choice([None, (boosting_rounds or 0) + random.randint(1, 2000)]),
            min_rounds=random.choice([0, random.randint(1, 2000)]),
            boosting_rounds=boosting_rounds,
        )
        network, boosting_limit, _ = divide_rounds(settings, True)
        assert network.get_round_limit() + boosting_limit == settings.get_round_limit()


@pytest.mark.parametrize(
    ("changes", "has_reference_rows", "expected_reason"),
    [
        ({}, False, "too few reference rows"),
        ({"model": ModelSettings(module="models:create")}, True, "the module's weights"),
        ({"objective": "min-max"}, True, "'min-max'"),
    ],
)
def test_skipped_stage_leaves_all_rounds_to_the_network(
    changes, has_reference_rows, expected_reason
):
    settings = TrainingSettings(rounds=150, boosting_rounds=None, **changes)
    assert expected_reason in find_skip_reason(settings, has_reference_rows)
    stages = divide_rounds(settings, has_reference_rows)
    assert (stages.network_settings.rounds, stages.max_boosting_rounds) == (150, 0)


def test_impossible_boosting_rounds_are_refused():
    with pytest.raises(TrainingError, match=r"boosting_rounds is 5, but .* too few reference rows"):
        divide_rounds(TrainingSettings(boosting_rounds=5), False)
    with pytest.raises(TrainingError, match="leaves the network none of rounds=5"):
        divide_rounds(TrainingSettings(rounds=5, boosting_rounds=5), True)


def list_waiting_flags(min_count, limit, gaining_count, slow_share=0.0):
    """Return whether each round of a stage is a waiting round."""
    schedule, flags, is_final = create_schedule(min_count, limit), [], False
    while not is_final:
        flags.append(schedule.is_waiting_round())
        total_gain = min(len(flags), gaining_count)
        is_final = schedule.record_round(total_gain, slow_share * (not flags[-1]))
    return flags


@pytest.mark.parametrize(("slow_share", "waiting_count"), [(0, 0), (0.01, 2), (0.1, 12)])
def test_stage_waits_only_if_members_are_slow(slow_share, waiting_count):
    prompt_count = 20 + 2 * WINDOW_SIZE - 1
    expected = [False] * prompt_count + [True] * waiting_count
    assert list_waiting_flags(0, 300, 20, slow_share) == expected


def test_every_stage_with_slow_members_keeps_its_limits_and_ends_with_waiting_rounds():
    random = Random(0)
    for _ in range(2000):
        limit = random.randint(1, 80)
        min_count = random.choice([0, limit, random.randint(0, limit)])
        flags = list_waiting_flags(min_count, limit, random.randint(1, 90), random.random() / 10)
        assert min_count <= len(flags) <= limit
        assert flags == sorted(flags) and all(flags[-2:])
