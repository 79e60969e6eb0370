"""The rounds that count a large vocabulary wait for a limited time, and are not repeated."""

import pytest

from fedauc.trees.columns import FOLD_COUNT
from testing.in_process import run_rounds
from tests.rounds.counting_job import ALL_MEMBERS, CountingJob
from tests.training.regional_merchants import (
    NETWORK_ROUND_COUNT,
    SETTINGS,
    create_counting_consortium,
)


@pytest.fixture(scope="module")
def consortium(tmp_path_factory):
    return create_counting_consortium(tmp_path_factory.mktemp("regions"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its merchants have no counts")
def test_member_that_misses_half_of_the_stage_keeps_its_merchants(consortium):
    outages = {0: range(NETWORK_ROUND_COUNT, NETWORK_ROUND_COUNT + 15)}
    *_, complete = run_rounds(consortium, SETTINGS, evaluation_interval=100)
    *_, interrupted = run_rounds(consortium, SETTINGS, outages=outages, evaluation_interval=100)
    assert interrupted.metrics.auc >= complete.metrics.auc - 0.005


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lost sum cannot be recovered")
def test_all_folds_are_counted_if_a_member_leaves_during_a_leader_crash(consortium, monkeypatch):
    job = CountingJob(consortium, monkeypatch)
    job.run_round(ALL_MEMBERS, loses_version=True)
    job.openings.clear()  # The log has no version with that sum.
    job.finish_job(ALL_MEMBERS[:-1])
    assert sorted(job.openings) == list(range(FOLD_COUNT))
