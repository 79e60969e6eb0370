from itertools import islice

import numpy as np
import pytest

from fedauc.algorithms.metrics import compute_metrics
from fedauc.data.features.spec import LOOKUP_INPUT_UNIT
from fedauc.trees.columns import FOLD_COUNT, list_plain_inputs
from fedauc.trees.rows import ScoredRows
from fedauc.trees.selection import finish_ensemble
from testing.boosting import run_boosting

MERCHANT_COUNT = 4000
FEATURES = list_plain_inputs(2, [(1, MERCHANT_COUNT)])
STEP_ROW_COUNT = 1000


def draw_classes(seed, risky_merchants=None):
    """Half of the fraud rows are at `risky_merchants`, if given."""
    generator, class_rows = np.random.default_rng(seed), []
    for row_count in (6000, 20_000):
        merchants = generator.integers(MERCHANT_COUNT, size=row_count)
        if risky_merchants is not None and not class_rows:
            merchants[::2] = generator.choice(risky_merchants, row_count // 2)
        numbers = generator.normal(size=row_count)
        class_rows.append(np.float32([numbers, merchants * LOOKUP_INPUT_UNIT]).T.copy())
    return class_rows


def list_zero_scores(class_rows):
    return [np.zeros(len(rows), np.float32) for rows in class_rows]


def run_rounds(class_rows, round_count, **options):
    scores = list_zero_scores(class_rows)
    rounds = run_boosting(FEATURES, class_rows, scores, step_row_count=STEP_ROW_COUNT, **options)
    return list(islice(rounds, round_count))


def list_fold_columns(rounds):
    return [column for column in rounds[-1].growth.increment.columns if column.fold_bins]


def test_rules_learn_merchants_that_the_step_rows_lack():
    risky_merchants = np.arange(0, MERCHANT_COUNT, 10)
    ensemble = run_rounds(draw_classes(0, risky_merchants), 15)[-1].ensemble
    ensemble, test_rows = finish_ensemble(ensemble), draw_classes(1, risky_merchants)
    scores = map(ensemble.compute_scores, test_rows, list_zero_scores(test_rows))
    assert compute_metrics(*scores).auc > 0.71  # The best possible is 0.725.
    assert not any(getattr(column, "fold_bins", b"") for column in ensemble.columns)


@pytest.mark.parametrize("is_training", [True, False])
def test_only_bins_from_other_folds_are_independent_of_the_label(is_training):
    class_rows, bins = draw_classes(seed=0), []
    ensemble = run_rounds(class_rows, FOLD_COUNT)[-1].ensemble
    index = next(i for i, column in enumerate(ensemble.columns) if getattr(column, "fold_bins", 0))
    for rows, scores in zip(class_rows, list_zero_scores(class_rows), strict=True):
        scored = ScoredRows(rows, scores, is_training)
        scored.apply_increment(ensemble)
        bins.append(scored.bins[:, index].astype(np.float32))
    assert (abs(compute_metrics(*bins).auc - 0.5) < 0.02) == is_training


@pytest.mark.parametrize("has_lookup_weights", [False, True])
def test_fraud_rate_of_bursts_is_not_used(has_lookup_weights):
    """The members' risky merchants are not those of the step rows."""
    persistent, bursts = draw_classes(0, np.arange(400)), draw_classes(0, np.arange(400))
    bursts[0][:STEP_ROW_COUNT] = draw_classes(1, np.arange(400, 800))[0][:STEP_ROW_COUNT]
    for class_rows, column_count in (persistent, 2), (bursts, 1):
        rounds = run_rounds(class_rows, FOLD_COUNT, has_lookup_weights=has_lookup_weights)
        assert len(list_fold_columns(rounds)) == column_count


@pytest.mark.parametrize("general_share", [0.3, 0.45, 0.6])
def test_partly_general_fraud_rate_is_used_and_weakened_for_training(general_share):
    """As with a short window, only a part of the step rows' risky merchants are the members'."""
    class_rows, start = draw_classes(0, np.arange(200)), round(200 * (1 - general_share))
    step_rows = draw_classes(1, start + np.arange(200))[0][:STEP_ROW_COUNT]
    class_rows[0] = np.concatenate(
        [step_rows, *(draw_classes(s, np.arange(200))[0] for s in (2, 3))]
    )
    rounds = run_rounds(class_rows, 15, has_lookup_weights=False)
    ensemble, test_rows = (
        finish_ensemble(rounds[-1].ensemble),
        draw_classes(4, np.arange(200)),
    )
    scores = list(map(ensemble.compute_scores, test_rows, list_zero_scores(test_rows)))
    assert compute_metrics(*scores).auc > 0.72  # The best possible is 0.738.
    _, rate_column = list_fold_columns(rounds[:FOLD_COUNT])
    fold_bins = np.frombuffer(rate_column.fold_bins, np.uint8).reshape(FOLD_COUNT, -1)
    kept_share = np.mean(fold_bins[:, :200] > np.quantile(rate_column.get_bins()[200:], 0.99))
    assert general_share - 0.1 < kept_share < general_share + 0.35
    assert len(list_fold_columns(run_rounds(class_rows, FOLD_COUNT))) == 1


@pytest.mark.parametrize("class_index", [0, 1])
@pytest.mark.parametrize(("absent_value_count", "column_count"), [(0, 2), (20, 0)])
def test_feature_is_not_used_if_members_lack_some_values_rows_of_one_class(
    class_index, absent_value_count, column_count
):
    """An absent member has that class's rows of the first `absent_value_count` of 200 values."""
    class_rows = draw_classes(seed=0)
    for rows in class_rows:
        rows[:, 1] %= 200 * LOOKUP_INPUT_UNIT
    is_present = class_rows[class_index][:, 1] >= absent_value_count * LOOKUP_INPUT_UNIT
    is_present[:STEP_ROW_COUNT] = True
    class_rows[class_index] = class_rows[class_index][is_present]
    rounds = run_rounds(class_rows, FOLD_COUNT)
    assert len(rounds[-1].growth.increment.columns) == column_count


def create_counted_columns(class_rows):
    return run_rounds(class_rows, FOLD_COUNT, has_lookup_weights=False)[-1].growth.increment.columns


@pytest.mark.parametrize("burst_row_count", [700, 1200])
def test_burst_that_the_step_rows_lack_weakens_no_other_rate(burst_row_count):
    class_rows = draw_classes(0, np.arange(400))
    burst = draw_classes(1)[0][:burst_row_count]
    burst[:, 1] = (MERCHANT_COUNT - 1) * LOOKUP_INPUT_UNIT
    *_, rate_column = create_counted_columns(
        [np.concatenate([class_rows[0], burst]), class_rows[1]]
    )
    fold_bins = np.frombuffer(rate_column.fold_bins, np.uint8).reshape(FOLD_COUNT, -1)
    assert np.mean(fold_bins[:, :400] > np.quantile(rate_column.get_bins()[400:], 0.9)) > 0.85


@pytest.mark.parametrize("attack_row_count", [35, 150, 600])
def test_attack_at_a_safe_merchant_that_only_the_step_rows_have_removes_no_column(attack_row_count):
    fraud, legitimate = draw_classes(0, np.arange(1, 100))
    fraud[:attack_row_count, 1] = legitimate[::50, 1] = 0
    assert len(create_counted_columns([fraud, legitimate])) == 3


@pytest.mark.parametrize("seed", range(3))
def test_attack_that_only_the_step_rows_have_keeps_rates_that_are_not_extreme(seed):
    """Half of 200 merchants have three times the others' fraud. The attack has 8% of the fraud."""
    fraud, legitimate = draw_classes(seed)
    generator, odds = np.random.default_rng(seed), np.repeat([3, 1], 100)
    for rows, shares in (fraud, odds / odds.sum()), (legitimate, None):
        rows[:, 1] = (1 + generator.choice(200, len(rows), p=shares)) * LOOKUP_INPUT_UNIT
    fraud[: STEP_ROW_COUNT * 8 // 100, 1] = legitimate[::25, 1] = 0
    assert len(create_counted_columns([fraud, legitimate])) == 3
