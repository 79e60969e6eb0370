from collections import Counter

import pytest

from fedauc.evaluation import figures
from testing.deterministic.schedule import run_schedule
from testing.deterministic.scheduler import ViolationError


@pytest.mark.parametrize("first_seed", [0, 6])
def test_evaluations_between_training_jobs_keep_the_promises(first_seed):
    seeds = range(first_seed, first_seed + 6)
    counts = sum((run_schedule(seed, "evaluations").counts for seed in seeds), Counter())
    assert counts["evaluation"] and counts["version"] and counts["election"] > len(seeds)


def test_checker_detects_a_result_with_other_rows(monkeypatch):
    def add_one_row(layout, histograms):
        return figures.compute_figures(layout, histograms + (histograms.cumsum(axis=1) == 0))

    monkeypatch.setattr("fedauc.rounds.leader.evaluation_leader.compute_figures", add_one_row)
    with pytest.raises(ViolationError, match=r"evaluation: job .* other row counts"):
        for seed in range(6):
            run_schedule(seed, "evaluations")
