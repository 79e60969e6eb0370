"""Quorums and round timers, without a job."""

import numpy as np

from fedauc.protocol.job import JobSpec
from fedauc.rounds.messages.environment import LinkObserver
from fedauc.rounds.policy.quorum import Quorum
from fedauc.rounds.policy.timing import RoundTimer


def create_quorum(row_ceilings, row_counts, has_declared, **settings):
    indexes = list(range(len(row_ceilings)))
    quorum = Quorum(JobSpec(**settings), row_ceilings, {f"bank_{i}": i for i in indexes}, {})
    quorum.set_members(indexes)
    quorum.declare_row_counts(np.flatnonzero(has_declared), row_counts[has_declared])
    return quorum


MEMBER_COUNT = 6
OTHERS = list(range(1, MEMBER_COUNT))
IS_FIRST = np.arange(MEMBER_COUNT) == 0
IS_ANY = np.ones(MEMBER_COUNT, bool)


def create_timer(
    ready_indexes=range(MEMBER_COUNT),
    now=0,
    is_waiting_round=False,
    is_slow=False,
    first_ceilings=(50, 200),
    other_ceilings=(50, 200),
):
    quorum = Quorum(JobSpec(), [first_ceilings, *[other_ceilings] * len(OTHERS)], {}, {})
    quorum.set_members(list(range(MEMBER_COUNT)))
    timer = RoundTimer(JobSpec(), quorum, LinkObserver(lambda: is_slow), job_start_time=0, now=now)
    timer.open_round(is_waiting_round, now)
    for index in ready_indexes:
        timer.record_model_requests([index], now)
        timer.record_rows_loaded(index, now)
    return timer


def reach_quorum(timer, now, is_connected=IS_ANY):
    timer.record_answers(OTHERS, now)
    return timer.compute_close_time(IS_FIRST, is_connected, now)
