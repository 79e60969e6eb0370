"""A job pauses for a large member, for a bounded total time. Member 0 is the awaited one."""

import numpy as np
import pytest

from tests.rounds.harness import System
from tests.rounds.timers import IS_ANY, IS_FIRST, OTHERS, create_timer, reach_quorum

OTHER_CEILINGS = 12_000, 60_000
LARGE_CEILINGS, LARGE_CREDIT, LARGE_ALLOWANCE = (30_000, 150_000), 300 * (1 / 3 - 0.01), 1


def run_rounds(timer, outages):
    """In each round, member 0 is disconnected, and then computes, for a pair of `outages`.

    Return each round's seconds, and whether it has that member's update.
    """
    now, results = 0.0, []
    for absent_seconds, delay in outages:
        start_time, is_served = now, not timer.is_deferred[0]
        close_time = reach_quorum(timer, now := now + 0.1, ~IS_FIRST if absent_seconds else IS_ANY)
        if absent_seconds and now + absent_seconds < close_time:
            timer.record_model_requests([0], now := now + absent_seconds)
            close_time = timer.compute_close_time(IS_FIRST, IS_ANY, now)
        elif absent_seconds:
            is_served = False
        has_update = is_served and now + delay < close_time
        now = now + delay if has_update else max(close_time, now)
        timer.record_answers([0] if has_update else [], now)
        timer.compute_close_time(IS_FIRST & (not has_update), IS_ANY, now)
        results.append((now - start_time, has_update))
        timer.select_deferred_members(False, IS_ANY if not absent_seconds else ~IS_FIRST, now)
        timer.open_round(False, now)
    return np.array(results).T


def create_large_timer(ready_indexes=range(6), ceilings=LARGE_CEILINGS):
    return create_timer(ready_indexes, first_ceilings=ceilings, other_ceilings=OTHER_CEILINGS)


@pytest.mark.parametrize("ceilings", [LARGE_CEILINGS, OTHER_CEILINGS])
@pytest.mark.parametrize("seed", range(5))
def test_no_round_lacks_a_large_member_that_restarts(seed, ceilings):
    generator, outages = np.random.default_rng(seed), np.zeros((60, 2))
    outages[generator.choice(60, 4, replace=False)] = generator.uniform(1, 5, (4, 2))
    seconds, has_update = run_rounds(create_large_timer(ceilings=ceilings), outages)
    assert has_update.all()
    assert seconds.sum() == pytest.approx(outages.sum() + 60 * 0.1)


@pytest.mark.parametrize("seed", range(10))
def test_hostile_member_delays_a_job_by_at_most_its_credit_and_its_allowances(seed):
    generator = np.random.default_rng(seed)
    outages = generator.uniform(0, generator.choice([3, 12, 40]), (200, 2))
    outages[:, 0] *= generator.random(200) < seed / 10
    seconds, _ = run_rounds(create_large_timer(), outages)
    assert seconds.sum() <= LARGE_CREDIT + 200 * (0.35 + LARGE_ALLOWANCE) + 0.01


def test_member_that_leaves_costs_one_load_timeout():
    seconds, _ = run_rounds(create_large_timer(), [(0, 0), *[(1000, 0)] * 9])
    assert seconds == pytest.approx([0.1, 30, *[0.1] * 8])


def test_connected_member_may_spend_its_credit_in_one_round():
    assert run_rounds(create_large_timer(), [(0, 0), (0, 90), (0, 0.1), (0, 20)])[1].tolist() == [
        1,
        1,
        1,
        0,
    ]


def test_member_that_never_connected_has_no_credit():
    assert reach_quorum(create_large_timer(OTHERS), 0.1, ~IS_FIRST) < 1


@pytest.mark.parametrize("ceilings", [(600, 3000), (0, 0)])
def test_negligible_member_has_no_credit(ceilings):
    assert reach_quorum(create_large_timer(ceilings=ceilings), 0.1, ~IS_FIRST) <= 0.1


def test_proposal_tells_members_how_long_a_round_waits():
    system = System()
    system.start_job(rounds=5, slow_member_timeout_seconds=4)
    system.send_updates()
    assert system.members[0].session.round_seconds == pytest.approx((0.25, 4), abs=0.1)
