"""Each rule of the round timer, with default timeouts. Member 0 is the one that is awaited."""

import numpy as np
import pytest

from tests.rounds.timers import IS_ANY, IS_FIRST, OTHERS, create_timer, reach_quorum


def open_next_round(timer, now, is_waiting_round=False, is_connected=IS_ANY):
    timer.select_deferred_members(is_waiting_round, is_connected, now)
    timer.open_round(is_waiting_round, now)


def test_round_stays_open_while_answers_arrive_but_at_most_doubles():
    timer = create_timer(is_slow=True)
    for index in OTHERS[:3]:
        timer.record_answers([index], 10 * index)
    assert timer.compute_close_time(IS_FIRST, IS_ANY, 30) == 30 + 20
    timer.record_answers([4], 35)
    assert timer.compute_close_time(IS_FIRST, IS_ANY, 35) == 35 + 20
    timer.record_answers([5], 50)
    assert timer.compute_close_time(IS_FIRST, IS_ANY, 50) == 2 * 30


def measure_close_time(commit_seconds, answer_seconds):
    """Times count from the proposal. The quorum has three answers, and member 0 never answers."""
    timer = create_timer(is_slow=True)
    timer.record_answers([0, *OTHERS], 0)
    timer.select_deferred_members(False, IS_ANY, 0)
    timer.open_round(False, commit_seconds)
    for index, seconds in zip(OTHERS, answer_seconds, strict=True):
        timer.record_answers([index], seconds)
        if index >= 3:
            close_time = timer.compute_close_time(IS_FIRST, IS_ANY, seconds)
    return close_time


@pytest.mark.parametrize("seed", range(10))
def test_commit_during_the_uploads_does_not_shorten_the_round(seed):
    generator = np.random.default_rng(seed)
    quorum_seconds = generator.uniform(0.5, 5)
    answer_seconds = quorum_seconds * np.array([1, 1, 1, 1.5, 1.99])
    commit_seconds = quorum_seconds * generator.uniform(0, 0.95)
    assert measure_close_time(commit_seconds, answer_seconds) == pytest.approx(2 * quorum_seconds)


def test_delayed_commit_lengthens_a_round_by_one_timeout_at_most():
    assert measure_close_time(100, [101, 101, 101, 104, 107.5]) == 101 + 1 + 6


@pytest.mark.parametrize(("previous_seconds", "expected_seconds"), [(1, 6), (40, 40)])
def test_long_quorum_counts_as_a_slow_link_only_if_it_repeats(previous_seconds, expected_seconds):
    timer = create_timer()
    timer.record_answers([0], 0)
    reach_quorum(timer, previous_seconds)
    open_next_round(timer, 100)
    assert reach_quorum(timer, 140) == 140 + expected_seconds


@pytest.mark.parametrize(("ready_indexes", "is_awaited"), [(OTHERS, True), ([0, *OTHERS], False)])
def test_disconnected_member_is_awaited_only_if_it_never_connected(ready_indexes, is_awaited):
    assert (reach_quorum(create_timer(ready_indexes), 1, ~IS_FIRST) > 1) == is_awaited


@pytest.mark.parametrize(("is_connected", "is_deferred"), [(IS_ANY, True), (~IS_FIRST, False)])
def test_only_a_connected_member_is_deferred(is_connected, is_deferred):
    timer = create_timer()
    reach_quorum(timer, 0.1)
    open_next_round(timer, 5, is_connected=is_connected)
    assert timer.is_deferred[0] == is_deferred


@pytest.mark.parametrize("reports_loading", [False, True])
def test_time_for_reading_files_does_not_make_a_member_slow(reports_loading):
    timer = create_timer(OTHERS)
    reach_quorum(timer, 0.1)
    if reports_loading:
        timer.record_rows_loaded(0, 19.9)
    timer.record_answers([0], 20)
    open_next_round(timer, 20)
    assert not timer.is_deferred[0]


def test_prompt_round_does_not_wait_for_a_slow_member_that_got_its_model():
    timer = create_timer()
    reach_quorum(timer, 0.1)
    timer.record_answers([0], 5)
    open_next_round(timer, 5)
    timer.send_deferred_models(6)
    assert reach_quorum(timer, 6.1) <= 6.1


@pytest.mark.parametrize(("answer_count", "is_awaited"), [(1, True), (2, False)])
def test_waiting_round_skips_a_member_that_exceeded_the_timeout_twice(answer_count, is_awaited):
    timer = create_timer()
    for index in range(answer_count):
        reach_quorum(timer, 20 * index + 0.1)
        timer.record_answers([0], 20 * index + 20)
        open_next_round(timer, 20 * index + 20, is_waiting_round=True)
    now = 20 * answer_count + 0.1
    assert (reach_quorum(timer, now) > now) == is_awaited


@pytest.mark.parametrize(("load_time", "expected_time"), [(25, 25 + 6), (31, 2 * 6)])
def test_member_that_loads_in_time_gets_a_whole_timeout(load_time, expected_time):
    timer = create_timer(OTHERS, is_waiting_round=True)
    assert reach_quorum(timer, 0.1) == 30
    timer.record_rows_loaded(0, load_time)
    assert timer.compute_close_time(IS_FIRST, IS_ANY, load_time) == expected_time


def test_reconnecting_extends_a_waiting_round_by_one_timeout_at_most():
    timer = create_timer(now=100, is_waiting_round=True)
    assert reach_quorum(timer, 100.1) == 106
    timer.record_model_requests([0], 111)
    assert timer.compute_close_time(IS_FIRST, IS_ANY, 111) == 112


def test_waiting_round_waits_for_a_connection_until_the_connect_timeout():
    assert reach_quorum(create_timer(OTHERS, is_waiting_round=True), 0.1, ~IS_FIRST) == 5


def test_member_without_rows_gets_a_timeout_after_the_load_deadline():
    assert reach_quorum(create_timer(OTHERS, now=100, is_waiting_round=True), 100.1) == 106


def test_deferred_member_that_reconnects_gets_a_whole_waiting_round():
    timer = create_timer()
    reach_quorum(timer, 0.1)
    timer.record_answers([0], 5)
    open_next_round(timer, 5)
    timer.record_model_requests([0], 5)
    reach_quorum(timer, 5.1)
    open_next_round(timer, 50, is_waiting_round=True)
    assert reach_quorum(timer, 50.1) == 56


@pytest.mark.parametrize(("is_waiting_round", "expected_time"), [(False, 1.25 * 40), (True, 80)])
def test_only_a_prompt_round_leaves_out_a_tail(monkeypatch, is_waiting_round, expected_time):
    monkeypatch.setattr("fedauc.rounds.policy.timing.TAIL_SHARE", 0.2)
    timer = create_timer(is_waiting_round=is_waiting_round, is_slow=True)
    assert reach_quorum(timer, 40) == expected_time


def test_one_members_repeated_answers_do_not_shorten_the_round():
    timer = create_timer(is_slow=True)
    for _ in range(20):
        timer.record_answers([1], 0)
        timer.record_model_requests([1], 0)
    assert reach_quorum(timer, 10) == 20


@pytest.mark.parametrize("ceilings", [(125, 200), (50, 500)])
@pytest.mark.parametrize(("is_connected", "allowance"), [(IS_ANY, 1), (~IS_FIRST, 0)])
def test_connected_member_gets_its_excess_share_of_the_slow_member_timeout(
    ceilings, is_connected, allowance
):
    """Member 0 has a third of one class, which is a sixth more than an equal share."""
    timer = create_timer(OTHERS, first_ceilings=ceilings)
    assert reach_quorum(timer, 0.1, is_connected) == pytest.approx(0.1 + 0.25 + allowance)


def run_prompt_rounds(timer, delays):
    """Return each round's start time, and whether it has the update of member 0.

    That member answers a model of round i after `delays[i]` seconds, and the others after 0.1.
    """
    now, answer_time, results = 0.0, None, []
    for delay in delays:
        start_time = now
        if is_current := answer_time is None and not timer.is_deferred[0]:
            answer_time = now + delay
        now = max(reach_quorum(timer, now + 0.1), now + 0.1)
        results.append((start_time, is_current and answer_time <= now))
        if results[-1][1]:
            now = max(answer_time, start_time + 0.1)
        now += 0.2
        if answer_time is not None and answer_time <= now:
            timer.record_answers([0], answer_time)
            answer_time = None
        open_next_round(timer, now)
    return np.array(results).T


@pytest.mark.parametrize("seed", range(5))
def test_large_member_takes_part_in_every_round_while_its_delay_is_within_its_allowance(seed):
    delays = np.random.default_rng(seed).uniform(0.1, 1.3, 100)
    assert run_prompt_rounds(create_timer(first_ceilings=(125, 500)), delays)[1].all()


@pytest.mark.parametrize("late_seconds", [0.6, 1, 3])
def test_member_returns_to_the_prompt_rounds_after_a_transient_delay(late_seconds):
    start_times, has_update = run_prompt_rounds(create_timer(), [late_seconds] * 20 + [0.1] * 300)
    assert not has_update[:20].any()
    assert has_update[start_times > start_times[20] + 17 * late_seconds].all()
    assert has_update[-1]


def test_permanently_slow_member_lengthens_no_round_after_its_first_answers():
    start_times, _ = run_prompt_rounds(create_timer(), [3] * 500)
    assert np.diff(start_times[20:]) == pytest.approx(0.3)
