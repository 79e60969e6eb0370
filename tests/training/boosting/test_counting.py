"""The rounds that count a large vocabulary include slow members, and those that return soon."""

from itertools import islice, pairwise
from statistics import fmean

import pytest
from msgspec.structs import replace

from fedauc.training.contract.boosting_broadcast import decode_boosting_broadcast
from fedauc.trees.columns import FOLD_COUNT
from fedauc.trees.request import decode_request
from testing.boosted_jobs import create_settings
from testing.in_process import run_rounds
from tests.training.regional_merchants import (
    MEMBER_COUNT,
    NETWORK_ROUND_COUNT,
    SETTINGS,
    create_counting_consortium,
)


@pytest.fixture(scope="module")
def consortium(tmp_path_factory):
    return create_counting_consortium(tmp_path_factory.mktemp("regions"))


def list_counting_rounds(results):
    """Return the fold index and the result of each counting round, up to the last fold's sum."""
    rounds = []
    for base, result in pairwise(results):
        if not base.snapshot.increment_count:
            continue
        request = decode_request(decode_boosting_broadcast(base.snapshot.broadcast).request)
        if request.fold_index is not None:
            assert base.snapshot.is_waiting_round
            rounds.append((request.fold_index, result))
            if request.fold_index == FOLD_COUNT - 1 and result.trace.levels.any():
                break
    return rounds


def list_opened_folds(rounds):
    return [(index, len(item.member_indexes)) for index, item in rounds if item.trace.levels.any()]


def test_member_that_misses_the_counting_rounds_keeps_its_merchants(consortium):
    outages = {0: range(NETWORK_ROUND_COUNT, NETWORK_ROUND_COUNT + 3)}
    losses = []
    for seed in range(3):  # One pair's difference has a standard deviation of 0.004.
        arguments = consortium, replace(SETTINGS, seed=seed)
        *_, complete = run_rounds(*arguments, evaluation_interval=100)
        *_, interrupted = run_rounds(*arguments, outages=outages, evaluation_interval=100)
        losses.append(complete.metrics.auc - interrupted.metrics.auc)
    assert fmean(losses) <= 0.005


@pytest.mark.parametrize("length", [1, 5])
@pytest.mark.parametrize("start", range(NETWORK_ROUND_COUNT - 1, NETWORK_ROUND_COUNT + FOLD_COUNT))
def test_each_fold_is_opened_once_with_every_member(consortium, start, length):
    faults = {"outages": {0: range(start, start + length)}, "slow_members": [1]}
    rounds = list_counting_rounds(run_rounds(consortium, SETTINGS, **faults))
    assert list_opened_folds(rounds) == [(index, MEMBER_COUNT) for index in range(FOLD_COUNT)]


@pytest.mark.parametrize("period", [1, 2, 3])
def test_member_cannot_stall_the_counts(consortium, period):
    outages = {0: range(NETWORK_ROUND_COUNT, SETTINGS.rounds, period)}
    rounds = list_counting_rounds(run_rounds(consortium, SETTINGS, outages=outages))
    assert [index for index, _ in list_opened_folds(rounds)] == list(range(FOLD_COUNT))
    assert len(rounds) == FOLD_COUNT + 1
    assert rounds[-1][1].version <= NETWORK_ROUND_COUNT + len(rounds) + SETTINGS.boosting_rounds / 5


def test_stage_without_a_gain_before_its_counts_still_learns_merchants(consortium):
    settings = create_settings()
    start = next(
        item.version for item in run_rounds(consortium, settings) if item.snapshot.increment_count
    )
    outages = {0: range(start, start + 16)}
    *_, last = islice(run_rounds(consortium, settings, outages=outages), start + 30)
    assert last.metrics.auc > 0.85  # The best possible is 0.875.


def test_new_leader_continues_postponed_counts(consortium):
    outages = {0: range(NETWORK_ROUND_COUNT + 1, NETWORK_ROUND_COUNT + 4)}
    expected, actual = (
        list_counting_rounds(run_rounds(consortium, SETTINGS, outages=outages, resumes=resumes))
        for resumes in (False, True)
    )
    assert len(expected) == FOLD_COUNT + 1
    assert [item.snapshot for _, item in actual] == [item.snapshot for _, item in expected]
