"""While members are missing, a difference from the step rows costs only the rules that it harms."""

from itertools import islice

import numpy as np
import pytest

from fedauc.algorithms.comparison import compute_shares_below
from fedauc.algorithms.scores import compute_histograms
from fedauc.trees.columns import FeatureInputs
from fedauc.trees.grower import apply_sums, plan_round, start_growth
from fedauc.trees.missing_rows import StepMeans
from fedauc.trees.rows import ScoredRows
from fedauc.trees.state import decode_state
from fedauc.trees.sums import compute_mean_vector

ROW_COUNT, STEP_ROW_COUNT, CATEGORY_COUNT, ROUND_COUNT = 20_000, 6000, 31, 12
FEATURES = FeatureInputs(0), FeatureInputs(indicator_start=1, indicator_count=CATEGORY_COUNT)


def draw_classes(row_count, seed):
    """Fraud prefers the odd categories, and has higher values of input 0 in the even ones."""
    generator, classes = np.random.default_rng(seed), []
    for odds in np.resize([1, 3], CATEGORY_COUNT), np.ones(CATEGORY_COUNT):
        codes = generator.choice(CATEGORY_COUNT, row_count, p=odds / odds.sum())
        values = generator.normal(size=row_count) + (odds.max() > 1) * (codes % 2 == 0)
        classes.append(np.float32(np.column_stack([values, np.eye(CATEGORY_COUNT)[codes]])))
    return classes


def grow_rules(seed, member_classes, change_means=None, network_weights=None):
    """Yield each round's state, and its scores of new rows. Members with 30% are missing."""
    generator = np.random.default_rng(seed)
    step_classes = draw_classes(STEP_ROW_COUNT, [seed, 1])
    weights = np.zeros(1 + CATEGORY_COUNT) if network_weights is None else network_weights
    members, step_rows, new_rows = (
        [ScoredRows(rows, np.float32(rows @ weights), is_training=True) for rows in classes]
        for classes in (member_classes, step_classes, draw_classes(ROW_COUNT, [seed, 2]))
    )
    growth, row_counts = start_growth(FEATURES, step_classes, seed), tuple(map(len, members))
    class_indexes = np.repeat([0, 1], row_counts)
    for round_index in range(ROUND_COUNT + 1):
        for rows in (*members, *step_rows, *new_rows):
            rows.apply_increment(growth.increment)
        yield decode_state(growth.state), new_rows
        scores = np.concatenate([rows.scores for rows in members])
        histograms = compute_histograms(
            scores, 1 / np.repeat(row_counts, row_counts), class_indexes
        )
        request = plan_round(growth.state, histograms, row_counts)
        means, step_means = (
            np.array([compute_mean_vector(request, rows, i, generator) for i, rows in enumerate(c)])
            for c in (members, step_rows)
        )
        if change_means:
            means = change_means(means, round_index, generator)
        step = StepMeans(step_means, 1.0, np.full(2, 0.3))
        growth = apply_sums(growth.state, request, step_rows, means, row_counts, (0, 0), step)


def measure_auc(*arguments, **options):
    *_, (_, (fraud, legitimate)) = grow_rules(*arguments, **options)
    return compute_shares_below(fraud.scores, legitimate.scores).mean()


def remove_category(classes, class_index, category):
    classes = list(classes)
    classes[class_index] = classes[class_index][classes[class_index][:, 1 + category] == 0]
    return classes


@pytest.mark.parametrize("seed", range(3))
def test_category_without_its_legitimate_rows_leaves_the_others_usable(seed):
    classes = draw_classes(ROW_COUNT, seed)
    assert measure_auc(seed, remove_category(classes, 1, 4)) > measure_auc(seed, classes) - 0.02


@pytest.mark.parametrize("seed", range(3))
def test_category_without_its_legitimate_rows_gets_no_high_scores(seed):
    """Unlimited rules raise it by 2.5 above category 5, whose fraud share is higher."""
    classes = remove_category(draw_classes(ROW_COUNT, seed), 1, 4)
    *_, (_, (_, legitimate)) = grow_rules(seed, classes)
    scores = [legitimate.scores[legitimate.rows[:, 1 + code] == 1].mean() for code in (4, 5)]
    assert scores[0] < scores[1] + 0.5


@pytest.mark.parametrize("seed", range(3))
def test_noise_in_one_sum_does_not_block_a_feature_in_later_rounds(seed):
    def add_noise(means, round_index, generator):
        return np.float32(means * generator.normal(1, 0.7 * (round_index == 0), means.shape))

    rounds = islice(grow_rules(seed, draw_classes(ROW_COUNT, seed), add_noise), 1, 5)
    is_biased = [state.is_biased.any() for state, _ in rounds]
    assert is_biased[0]
    assert not any(is_biased[1:])


@pytest.mark.parametrize("seed", range(3))
def test_categories_that_lack_both_classes_alike_do_not_block_their_feature(seed):
    generator, classes = np.random.default_rng(seed), draw_classes(ROW_COUNT, seed)
    thinned = [
        rows[(rows[:, 1:9].sum(axis=1) == 0) | (generator.random(ROW_COUNT) < 0.2)]
        for rows in classes
    ]
    assert measure_auc(seed, thinned) > measure_auc(seed, classes) - 0.02


@pytest.mark.parametrize("seed", range(3))
def test_step_rows_confirm_rules_that_correct_a_biased_feature(seed):
    classes, network_weights = draw_classes(ROW_COUNT, seed), np.zeros(1 + CATEGORY_COUNT)
    for category in (1, 3, 5):
        classes = remove_category(classes, 1, category)
    network_weights[1::2] = 2  # The even categories, which have the least fraud.
    rounds = list(grow_rules(seed, classes, network_weights=network_weights))
    state, (fraud, legitimate) = rounds[-1]
    assert state.is_biased[1]
    assert compute_shares_below(fraud.scores, legitimate.scores).mean() > 0.6
