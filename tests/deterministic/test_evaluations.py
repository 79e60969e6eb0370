from collections import Counter

import pytest

from fedauc.evaluation import disclosure, figures
from fedauc.evaluation.layout import SPACED_EDGE_COUNT
from testing.deterministic.evaluations import count_member_rows
from testing.deterministic.schedule import run_schedule
from testing.deterministic.scheduler import ViolationError


@pytest.mark.parametrize("first_seed", [0, 6])
def test_evaluations_between_training_jobs_keep_the_promises(first_seed):
    seeds = range(first_seed, first_seed + 6)
    counts = sum((run_schedule(seed, "evaluations").counts for seed in seeds), Counter())
    assert counts["refined evaluation"] and counts["version"] and counts["election"] > len(seeds)


def test_checker_detects_a_result_with_other_rows(monkeypatch):
    def add_one_row(layout, histograms):
        return figures.compute_figures(layout, histograms + (histograms.cumsum(axis=1) == 0))

    monkeypatch.setattr("fedauc.rounds.leader.evaluation_driver.compute_figures", add_one_row)
    with pytest.raises(ViolationError, match=r"evaluation: job .* other row counts"):
        for seed in range(6):
            run_schedule(seed, "evaluations")


def test_refinement_that_differs_by_few_rows_is_not_opened(monkeypatch):
    def is_refined(layout):
        return layout.bin_count > SPACED_EDGE_COUNT + 2 + len(layout.thresholds)

    def omit_one_row(layout, member_index, row_counts):
        positive, negative = row_counts
        return count_member_rows(layout, member_index, (positive, negative - is_refined(layout)))

    def record_layout(layout, *arguments):
        opened_layouts.append(layout)
        return disclosure.select_opened_counts(layout, *arguments)

    opened_layouts, package = [], "fedauc.rounds.leader"
    # The simulated training jobs have min_sum_rows = 1.
    monkeypatch.setattr(f"{package}.evaluation_submission.INHERITED_KEYS", ("quorum_fraction",))
    monkeypatch.setattr(f"{package}.count_sum.select_opened_counts", record_layout)
    monkeypatch.setattr("testing.deterministic.evaluations.count_member_rows", omit_one_row)
    counts = sum((run_schedule(seed, "evaluations").counts for seed in range(3)), Counter())
    assert counts["refined evaluation"]  # The first result was committed.
    assert not any(map(is_refined, opened_layouts))
