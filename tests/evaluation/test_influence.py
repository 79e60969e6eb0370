"""False scores of 5% of the members, and honest members that differ from each other."""

import numpy as np
import pytest
from msgspec.structs import replace
from sklearn.metrics import roc_auc_score

from fedauc.evaluation.figures import compute_figures, describe_influence, summarize_result
from fedauc.evaluation.influence import REPORTED_CHANGE_STEP
from fedauc.evaluation.layout import EvaluationSettings, create_layout
from fedauc.training.member.evaluation import count_rows
from testing.count_sums import METRICS, create_rows, sum_counts
from tests.evaluation.sequences import create_fraud_rows, evaluate_rows

LAYOUT = create_layout(EvaluationSettings(version=1), METRICS)


def draw_rows(generator, row_counts, fraud_mean=2.0, legitimate_mean=0.0):
    labels = np.arange(sum(row_counts)) < row_counts[0]
    return create_rows(labels, generator.normal(np.where(labels, fraud_mean, legitimate_mean)))


def evaluate_members(generator, members, ceilings, has_screener=True):
    updates = [count_rows(LAYOUT, rows, None) for rows in members]
    result = sum_counts(LAYOUT, updates, list(map(tuple, ceilings)), generator, has_screener)
    return compute_figures(LAYOUT, result.sums.histograms).auc, result.screening


def compute_pooled_auc(members):
    return roc_auc_score(*map(np.concatenate, list(zip(*members, strict=True))[:2]))


@pytest.mark.parametrize("seed", range(10))
def test_fraud_attack_on_an_honest_bank_is_counted_and_reported(seed):
    """The model misses the attack, which has up to 20 times the bank's usual fraud rows."""
    generator = np.random.default_rng(seed)
    members = [draw_rows(generator, (40, 360)) for _ in range(29)]
    members.append(draw_rows(generator, (generator.integers(200, 800), 360), fraud_mean=0))
    auc, screening = evaluate_members(generator, members, [(1800, 18_000)] * 30, seed % 3 > 0)
    assert auc == pytest.approx(compute_pooled_auc(members), abs=2e-4)
    assert screening.auc_change


@pytest.mark.parametrize("seed", range(30))
def test_false_scores_change_the_auc_within_the_stated_change(seed):
    """Each hostile member declares up to five times its share, and has its own false scores."""
    generator = np.random.default_rng(seed)
    sizes = (generator.lognormal(0, 1, (60, 1)) * [100, 400]).astype(int) + 1
    honest = [draw_rows(generator, pair) for pair in sizes[3:]]
    hostile = [
        draw_rows(generator, (pair * generator.uniform(1, 5)).astype(int), *means)
        for pair, means in zip(sizes[:3], generator.uniform([-4, 0], [2, 5], (3, 2)), strict=True)
    ]
    auc, screening = evaluate_members(generator, hostile + honest, 45 * sizes, seed % 3 > 0)
    change = abs(auc - compute_pooled_auc(honest))
    assert change <= screening.auc_change + REPORTED_CHANGE_STEP


@pytest.mark.parametrize("seed", range(30))
def test_honest_members_are_counted_whatever_their_row_counts(seed):
    """Members deliver up to 30 days, or have equal ceilings. Their AUCs are from 0.86 to 0.97."""
    generator = np.random.default_rng(seed)
    sizes = (generator.lognormal(0, 1.5, (40, 1)) * [10, 100]).astype(int) + 1
    counts = generator.poisson(sizes * generator.choice([0, 1, 1, 1, 7, 30], (40, 1)))
    members = [draw_rows(generator, pair, generator.uniform(1.5, 2.6)) for pair in counts]
    ceilings = 45 * (sizes if seed % 2 else np.full_like(sizes, sizes.max()))
    auc, _ = evaluate_members(generator, members, ceilings, seed % 3 > 0)
    assert auc == pytest.approx(compute_pooled_auc(members), abs=2e-4)


def test_broken_feed_of_a_usual_size_is_counted_and_reported():
    generator = np.random.default_rng(0)
    sizes = np.array([(2000, 8000), *[(200, 800)] * 30])
    members = [draw_rows(generator, pair, 2.0 * (i > 0)) for i, pair in enumerate(sizes)]
    auc, screening = evaluate_members(generator, members, 45 * sizes)
    assert auc == pytest.approx(compute_pooled_auc(members), abs=2e-4)
    assert screening.auc_change == pytest.approx(0.1)


@pytest.mark.parametrize("auc_change", [0.1, 0.0])
def test_summary_has_the_warning(auc_change):
    result = evaluate_rows([], create_fraud_rows(np.random.default_rng(0), np.zeros(50, int)))
    result = replace(result, margin=describe_influence(auc_change))
    assert bool(summarize_result(result).warning) == bool(auc_change)
