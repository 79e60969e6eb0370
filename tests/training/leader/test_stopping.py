"""The stopping rule, and the properties of the schedule that both stages share."""

from random import Random

import pytest

from fedauc.training.leader.stopping import (
    MIN_WAITING_ROUND_COUNT,
    Phase,
    Schedule,
    StoppingRule,
    should_stop,
)

RULES = StoppingRule(5, 2, 0.001), StoppingRule(4, 2, 0.001), StoppingRule(6, 1, 0.001)


@pytest.mark.parametrize("window_size", [1, 2, 5])
@pytest.mark.parametrize(("gain", "expected"), [(-0.002, True), (0.0009, True), (0.0011, False)])
def test_limit_is_a_gain_per_round_for_every_window(window_size, gain, expected):
    scores = [gain * index for index in range(2 * window_size)]
    assert should_stop([9.0, *scores], window_size, 0.001) == expected
    assert not should_stop(scores[1:], window_size, 0.001)


def list_phases(compute_score, compute_absent_share=lambda *_: 0.0):
    """Both functions take the phases so far."""
    schedule, phases = Schedule(RULES, [80, 90, 100]), []
    while True:
        phases.append(schedule.get_phase())
        if schedule.record_round(compute_score(phases), compute_absent_share(phases)):
            return phases


def count_phases(*arguments):
    return list(map(list_phases(*arguments).count, Phase))


@pytest.mark.parametrize(
    ("prompt_share", "waiting_share", "expected_count"),
    [
        (0, 0, 0),
        (0.001, 0, MIN_WAITING_ROUND_COUNT),
        (0.3, 0.3, MIN_WAITING_ROUND_COUNT),
        (0.3, 0.2, RULES[Phase.WAITING].min_round_count),
    ],
)
def test_waiting_rounds_follow_the_rows_that_they_add(prompt_share, waiting_share, expected_count):
    def compute_share(phases):
        return waiting_share if Phase.WAITING in phases else prompt_share

    assert count_phases(lambda _: 0.9, compute_share) == [5, 4, expected_count]


def test_members_that_miss_the_first_waiting_round_still_extend_the_stage():
    counts = count_phases(lambda _: 0.9, lambda phases: 0.3 * (phases.count(Phase.WAITING) < 2))
    assert counts[Phase.WAITING] == RULES[Phase.WAITING].min_round_count


def test_rounds_without_a_score_do_not_end_a_phase():
    assert count_phases(lambda phases: None if 2 < len(phases) <= 9 else 0.9) == [5 + 7, 4, 0]


def test_rounds_without_a_large_member_are_no_plateau():
    """The score rises until round 30, but only in the rounds that have that member."""

    def compute_share(phases):
        return 0.2 * (len(phases) % 4 != 1)

    counts = count_phases(lambda phases: 0.002 * ((min(len(phases), 30) - 1) // 4), compute_share)
    assert counts[Phase.DESCENT] > 30


def test_no_pattern_of_absences_keeps_a_stage_from_ending_on_its_plateau():
    random = Random(0)
    for _ in range(500):
        shares = [random.choice([0, 0.01, 0.1, 0.5]) for _ in range(random.randint(1, 8))]
        phases = list_phases(lambda _: 0.9, lambda past, s=shares: s[len(past) % len(s)])
        assert phases == sorted(phases) and len(phases) < 100


def test_stage_ends_with_all_members_or_with_waiting_rounds():
    random = Random(0)
    for _ in range(500):
        shares = [random.choice([0, 0, 0.001, 0.1]) for _ in range(101)]
        phases = list_phases(lambda _: random.gauss(0, 0.01), lambda past, s=shares: s[len(past)])
        assert not shares[len(phases)] or phases[-2:] == [Phase.WAITING] * 2
