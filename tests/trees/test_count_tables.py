from itertools import islice

import numpy as np
import pytest

from fedauc.algorithms.metrics import compute_metrics
from fedauc.data.features.spec import LOOKUP_INPUT_UNIT
from fedauc.trees.columns import (
    FOLD_COUNT,
    FeatureInputs,
    compute_codes,
    compute_folds,
    list_plain_inputs,
)
from fedauc.trees.count_tables import (
    MIN_CELL_COUNT,
    allocate_cells,
    compute_cells,
    estimate_counts,
    estimate_fold_counts,
)
from fedauc.trees.ensemble import encode_ensemble
from fedauc.trees.grower import apply_sums, skip_fold, start_growth
from fedauc.trees.rows import ScoredRows
from fedauc.trees.selection import finish_ensemble
from fedauc.trees.state import Counts
from fedauc.trees.statistics import create_statistic_columns
from testing.boosting import run_boosting

MERCHANT_COUNT, COUNTRY_COUNT, COUNTRY_CODE_COUNT = 2**18, 100, 4096
FEATURES = list_plain_inputs(2, [(0, MERCHANT_COUNT), (1, COUNTRY_CODE_COUNT)])
STEP_ROW_COUNT = 10_000
MERCHANTS = np.random.default_rng(0).permutation(MERCHANT_COUNT)  # By falling popularity.
RISKY_MERCHANTS = MERCHANTS[-2000:]


def draw_classes(seed, risky_share=0.0, row_count=150_000):
    generator, class_rows = np.random.default_rng(seed), []
    popularity = 1 / np.arange(10, MERCHANT_COUNT + 10)
    for share in risky_share, 0:
        merchants = generator.choice(MERCHANTS, row_count, p=popularity / popularity.sum())
        is_risky = generator.random(row_count) < share
        merchants[is_risky] = generator.choice(RISKY_MERCHANTS, is_risky.sum())
        countries = 37 * generator.integers(COUNTRY_COUNT, size=row_count)
        class_rows.append(np.float32([merchants, countries]).T * np.float32(LOOKUP_INPUT_UNIT))
    return [rows.copy() for rows in class_rows]


def list_zero_scores(class_rows):
    return [np.zeros(len(rows), np.float32) for rows in class_rows]


def run_rounds(class_rows, round_count, noise_factor):
    arguments = class_rows, list_zero_scores(class_rows), noise_factor, 0, STEP_ROW_COUNT
    return list(islice(run_boosting(FEATURES, *arguments, has_lookup_weights=False), round_count))


def draw_tables(seed):
    """Return the codes' means, their counts by fold, the cells, and the tables' sums."""
    generator = np.random.default_rng(seed)
    code_count = generator.integers(20_000, 30_000)
    cell_count = code_count // generator.integers(2, 5)
    means = np.where(generator.random(code_count) < 0.01, 100, 0.2)
    counts = generator.poisson(means, (FOLD_COUNT, code_count))
    cells = compute_cells(FeatureInputs(lookup_input=0, lookup_size=code_count), cell_count)
    sums = np.array([np.bincount(*pair, cell_count) for pair in zip(cells, counts, strict=True)])
    return means, counts, cells, sums + generator.normal(size=sums.shape)


@pytest.fixture(scope="module")
def risky_rounds():
    return run_rounds(draw_classes(0, risky_share=0.3), 10, noise_factor=1)


def test_large_job_sends_a_third_of_its_codes_and_receives_small_columns(risky_rounds):
    for item in risky_rounds[:FOLD_COUNT]:
        assert item.request.length < 0.34 * (MERCHANT_COUNT + COUNTRY_CODE_COUNT)
    assert len(encode_ensemble(risky_rounds[FOLD_COUNT - 1].ensemble)) < MERCHANT_COUNT


def test_rules_learn_merchants_that_share_cells(risky_rounds):
    ensemble = finish_ensemble(risky_rounds[-1].ensemble)
    test_rows = draw_classes(1, risky_share=0.3)
    scores = map(ensemble.compute_scores, test_rows, list_zero_scores(test_rows))
    assert compute_metrics(*scores).auc > 0.643  # The best possible is 0.65.


@pytest.mark.parametrize("is_training", [True, False])
def test_training_bins_of_shared_cells_are_independent_of_the_label(is_training):
    class_rows, bins = draw_classes(0), []
    *_, last = run_rounds(class_rows, FOLD_COUNT, noise_factor=0)
    index = len(last.ensemble.columns) - len(last.growth.increment.columns)
    for rows, scores in zip(class_rows, list_zero_scores(class_rows), strict=True):
        scored = ScoredRows(rows, scores, is_training)
        scored.apply_increment(last.ensemble)
        bins.append(scored.bins[:, index].astype(np.float32))
    assert (abs(compute_metrics(*bins).auc - 0.5) < 0.005) == is_training


@pytest.mark.parametrize("seed", range(5))
def test_estimates_of_a_fold_do_not_depend_on_its_table(seed):
    (_, _, cells, sums), fold_index = draw_tables(seed), seed % FOLD_COUNT
    expected = estimate_counts(sums, cells, 1)
    sums[fold_index] = np.random.default_rng(seed).permutation(sums[fold_index])
    is_equal = (estimate_counts(sums, cells, 1) == expected).all(axis=1)
    assert np.flatnonzero(is_equal).tolist() == [fold_index]


@pytest.mark.parametrize("seed", range(5))
def test_frequent_codes_keep_their_counts_and_give_them_to_few_others(seed):
    means, _, cells, sums = draw_tables(seed)
    for estimates in estimate_counts(sums, cells, FOLD_COUNT**0.5) / FOLD_COUNT:
        assert np.median(abs(estimates[means == 100] - 100)) < 10
        assert np.mean(estimates[means < 100] > 20) < 0.005


@pytest.mark.parametrize("seed", range(5))
def test_fold_counts_give_the_mean_of_a_function_of_the_other_folds(seed):
    _, counts, cells, sums = draw_tables(seed)
    estimates = estimate_counts(sums, cells, FOLD_COUNT**0.5)
    values = np.log1p(estimates[:-1].clip(0))
    actual = np.average(values, weights=estimate_fold_counts(sums, cells, estimates))
    assert actual == pytest.approx(np.average(values, weights=counts), rel=0.03)


@pytest.mark.parametrize("code_count", [100, MIN_CELL_COUNT, MIN_CELL_COUNT + 1, 2**17, 2**20])
def test_cell_count_grows_with_the_code_count_without_a_jump(code_count):
    rows = np.float32(LOOKUP_INPUT_UNIT * np.arange(100))[:, None]
    (cell_count,) = allocate_cells(list_plain_inputs(1, [(0, code_count)]), [rows, rows])
    expected = max(min(code_count, MIN_CELL_COUNT), code_count / 3)
    assert expected <= cell_count <= min(1.01 * expected, code_count)


@pytest.mark.parametrize(
    ("network_auc", "cells_per_code"), [(0.5, 1), (0.7, 1), (0.85, 1 / 2), (0.93, 1 / 3)]
)
def test_weaker_network_gets_more_cells(network_auc, cells_per_code):
    rows = np.float32(LOOKUP_INPUT_UNIT * np.arange(100))[:, None]
    features = list_plain_inputs(1, [(0, MERCHANT_COUNT)])
    (cell_count,) = allocate_cells(features, [rows, rows], network_auc)
    assert cell_count == pytest.approx(cells_per_code * MERCHANT_COUNT, rel=0.01)


def test_rates_rank_merchants_with_few_fraud_rows_and_many_legitimate_ones():
    generator = np.random.default_rng(0)
    codes, risks = MERCHANTS[:50_000], np.exp(generator.normal(size=50_000))

    def draw_codes(row_count):
        fraud_codes = generator.choice(codes, row_count, p=risks / risks.sum())
        return fraud_codes, generator.choice(codes, 6 * row_count)

    class_rows = [np.float32(LOOKUP_INPUT_UNIT * np.c_[c, 0 * c]) for c in draw_codes(150_000)]
    *_, last = run_rounds(class_rows, FOLD_COUNT, noise_factor=1)
    rate_bins = last.growth.increment.columns[2].get_bins().astype(np.float32)
    assert compute_metrics(*(rate_bins[item] for item in draw_codes(100_000))).auc > 0.597


@pytest.mark.parametrize(
    ("skipped_folds", "min_auc"), [((0,), 0.95), ((2,), 0.95), ((0, 1), 0.55), ((0, 1, 2), None)]
)
def test_columns_come_from_the_folds_that_are_not_skipped(risky_rounds, skipped_folds, min_auc):
    class_rows = draw_classes(0, risky_share=0.3)
    step_rows = [ScoredRows(rows[:STEP_ROW_COUNT], np.empty(0)) for rows in class_rows]
    growth = start_growth(FEATURES, [rows.rows for rows in step_rows], 0, has_lookup_weights=False)
    for index, item in enumerate(risky_rounds[:FOLD_COUNT]):
        if index in skipped_folds:
            growth = skip_fold(growth.state, step_rows)
        else:
            sums = item.means, (len(class_rows[0]),) * 2, item.request.max_row_norms
            growth = apply_sums(growth.state, item.request, step_rows, *sums)
    assert not growth.has_uncounted_folds
    if min_auc is None:
        assert not growth.increment.columns
    else:
        rate_bins = growth.increment.columns[2].get_bins().astype(np.float32)
        assert compute_metrics(rate_bins[RISKY_MERCHANTS], rate_bins).auc > min_auc


FALSE_TABLES = {  # Each maps a fold's true [class, cell] to a sum with a hostile term.
    "flipped": lambda tables, generator: -0.5 * tables,
    "exchanged classes": lambda tables, generator: tables[::-1],
    "shuffled cells": lambda tables, generator: 3 * generator.permuted(tables, axis=1),
    "noise": lambda tables, generator: tables + generator.normal(0, 10, tables.shape),
}


def measure_rate_auc(seed, cell_count, change_tables=None, false_folds=(), skipped_folds=()):
    """Return the AUC on new rows of the rates of 3,000 merchants, or 0.5 without that column."""
    generator, feature = (
        np.random.default_rng(seed),
        FeatureInputs(lookup_input=0, lookup_size=3000),
    )
    risks = generator.lognormal(0, 1.2, feature.lookup_size)

    def draw_rows(row_count):
        shares = risks / risks.sum(), None
        codes = [generator.choice(len(risks), row_count, p=item) for item in shares]
        return [np.float32(LOOKUP_INPUT_UNIT * item[:, None]) for item in codes]

    step_rows, test_rows, member_rows = draw_rows(4000), draw_rows(20_000), draw_rows(20_000)
    cells, counts = compute_cells(feature, cell_count), Counts([feature], 0, [], (1, 1), False)
    counts.cell_counts = [cell_count]
    for fold_index, fold_cells in enumerate(cells):
        step_codes = [compute_codes(feature, r[compute_folds(r) == fold_index]) for r in step_rows]
        member_codes = [
            compute_codes(feature, rows[fold_index::FOLD_COUNT]) for rows in member_rows
        ]
        step_tables, tables = (
            np.array([np.bincount(fold_cells[item], minlength=cell_count) for item in codes], float)
            for codes in (step_codes, member_codes)
        )
        if fold_index in false_folds:
            tables = change_tables(tables, np.random.default_rng([seed, fold_index]))
        counts.sums.append(
            (tables + step_tables)[:, : cell_count * (fold_index not in skipped_folds)]
        )
    columns = create_statistic_columns(counts, step_rows, {})
    if len(columns) < 3:
        return 0.5
    bins = columns[2].get_bins().astype(np.float32)
    return compute_metrics(*(bins[compute_codes(feature, rows)] for rows in test_rows)).auc


@pytest.mark.parametrize("cell_count", [3000, 1500])
@pytest.mark.parametrize("false_folds", [(0,), (1,), (2,), (0, 2)])
@pytest.mark.parametrize("name", FALSE_TABLES)
def test_false_folds_cost_no_more_than_skipped_ones(name, false_folds, cell_count):
    seed = sum(false_folds)
    actual = measure_rate_auc(seed, cell_count, FALSE_TABLES[name], false_folds)
    assert actual > measure_rate_auc(seed, cell_count, skipped_folds=false_folds) - 0.005


@pytest.mark.parametrize("cell_count", [3000, 1500])
@pytest.mark.parametrize("seed", range(5))
def test_no_true_fold_is_skipped(seed, cell_count):
    aucs = [measure_rate_auc(seed, cell_count, skipped_folds=[i]) for i in range(FOLD_COUNT)]
    assert measure_rate_auc(seed, cell_count) > max(aucs)


@pytest.mark.parametrize("small_fold", range(FOLD_COUNT))
def test_fold_without_the_rows_of_a_burst_is_not_skipped(small_fold):
    """Equal rows share a fold, so true folds can differ in size."""
    class_rows = draw_classes(small_fold, risky_share=0.3, row_count=100_000)
    fraud = class_rows[0]
    burst = fraud[:100].copy()
    burst[:, 0] = fraud[0, 0]  # One merchant.
    burst = burst[compute_folds(burst) != small_fold]
    fraud[::2] = np.resize(burst, fraud[::2].shape)
    columns = run_rounds(class_rows, FOLD_COUNT, noise_factor=1)[-1].growth.increment.columns
    bins, fold_bins = columns[0].get_bins(), np.frombuffer(columns[0].fold_bins, np.uint8)
    # A skipped fold's rows get their bins from the same two tables as new rows.
    assert (fold_bins.reshape(FOLD_COUNT, -1)[small_fold] != bins).any()
