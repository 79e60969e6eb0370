import math

import numpy as np
import pytest

from fedauc.masking.leader import compute_slots
from fedauc.rounds.policy.helper_speed import HelperSpeeds, RouteSeconds, RouteTimer

FAST, SLOW = RouteSeconds(0.4, 0.45), RouteSeconds(0.4, 4.0)


def measure_routes(routes, arrival_times, check_times):
    timer = RouteTimer(len(routes), 0.0)
    for index, slot in enumerate(compute_slots(np.arange(len(routes)), routes)):
        timer.record_arrivals(np.array([slot]), arrival_times[index])
        timer.record_checks([index], check_times[index])
    return timer.measure_routes(close_time=100.0)


def list_change_rounds(get_seconds, round_count, follower_ids=(1, 2)):
    """Return each change's round index and new helper. `get_seconds` takes the same two."""
    speeds, helper_id, changes = HelperSpeeds(), follower_ids[0], []
    for index in range(round_count):
        speeds.record_round(helper_id, get_seconds(index, helper_id))
        successor_id = speeds.select_successor(helper_id, sorted(set(follower_ids) - {helper_id}))
        if successor_id is not None:
            speeds.record_change(helper_id := successor_id)
            changes.append((index, helper_id))
    return changes


@pytest.mark.parametrize("seed", range(100))
def test_no_quarter_of_the_members_raises_the_lag_above_an_honest_one(seed):
    generator = np.random.default_rng(seed)
    member_count = int(generator.integers(2, 80))
    routes, arrival_times = np.arange(member_count) % 2, generator.random(member_count)
    lags = generator.random(member_count)
    hostile = generator.permutation(member_count)[: max(member_count // 4, 1)]
    routes[hostile], lags[hostile] = 1, generator.choice([50, math.inf])
    seconds = measure_routes(routes, arrival_times, arrival_times + lags)
    assert seconds is None or seconds.helper <= 1


def test_computing_time_is_no_lag_and_a_missing_upload_lags_until_the_close():
    routes, arrival_times = np.arange(8) % 2, np.tile([1.0, 30.0], 4)
    assert measure_routes(routes, arrival_times, arrival_times + 0.5) == (1.0, 0.5)
    assert measure_routes(routes, arrival_times, np.tile([1.0, math.inf], 4)) == (1.0, 70.0)


def test_single_slow_rounds_change_nothing():
    assert not list_change_rounds(lambda index, _: FAST if index % 2 else SLOW, 100)


def test_role_stays_with_the_less_slow_follower():
    seconds = {1: RouteSeconds(0.4, 2.0), 2: RouteSeconds(0.4, 10.0)}
    assert list_change_rounds(lambda _, id_: seconds[id_], 60) == [(1, 2), (3, 1)]


def test_one_less_slow_round_does_not_earn_the_role_back():
    changes = list_change_rounds(
        lambda index, _: RouteSeconds(0.4, 1.5) if index == 1 else SLOW, 15
    )
    assert changes == [(1, 2)]


def test_follower_that_has_recovered_is_tried_again():
    def get_seconds(index, helper_id):
        return SLOW if (index < 10) == (helper_id == 1) else FAST

    assert [id_ for _, id_ in list_change_rounds(get_seconds, 100)] == [2, 1]


@pytest.mark.parametrize("seed", range(20))
def test_changes_grow_with_the_logarithm_of_the_lost_time(seed):
    lags = np.random.default_rng(seed).choice([0.4, 2.0, 8.0], (1000, 5), p=[0.02, 0.49, 0.49])
    changes = list_change_rounds(
        lambda index, id_: RouteSeconds(0.4, lags[index, id_]), 1000, (1, 2, 3, 4)
    )
    assert 0 < len(changes) <= math.log2(lags.max(axis=1).sum())
