"""The boosting stage on summed vectors, without masks, screening or a network stage."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from fedauc.algorithms.model import FloatArray
from fedauc.algorithms.scores import compute_histograms
from fedauc.data.features.spec import LOOKUP_INPUT_UNIT
from fedauc.trees.columns import FeatureInputs
from fedauc.trees.ensemble import Ensemble, join_ensembles
from fedauc.trees.grower import Growth, apply_sums, plan_round, start_growth
from fedauc.trees.request import RoundRequest
from fedauc.trees.rows import ScoredRows
from fedauc.trees.sums import compute_mean_vector

# Three numbers, the second with a missing indicator, and a category with a lookup input.
RULE_FEATURES = (
    FeatureInputs(0),
    FeatureInputs(1, missing_input=2),
    FeatureInputs(3),
    FeatureInputs(indicator_start=4, indicator_count=3, lookup_input=7, lookup_size=65),
)
RULE_INPUT_WIDTH = 8


class BoostingRound(NamedTuple):
    request: RoundRequest
    means: FloatArray
    growth: Growth  # After the round.
    ensemble: Ensemble  # The join of all increments so far.


def draw_rule_rows(row_count: int, is_fraud: bool, seed: int) -> FloatArray:
    """Return rows of `RULE_FEATURES`. Most fraud follows one of three conjunctions."""
    generator = np.random.default_rng([seed, is_fraud])
    rows = np.zeros((row_count, RULE_INPUT_WIDTH), np.float32)
    rows[:, [0, 1, 3]] = generator.normal(size=(row_count, 3))
    rows[:, 2], codes = generator.random(row_count) < 0.1, generator.integers(68, size=row_count)
    if is_fraud:
        first, second, third = generator.choice(4, row_count, p=[0.3] * 3 + [0.1]) == np.c_[:3]
        rows[first, 0] = generator.uniform(0.5, 0.8, first.sum())
        rows[first, 3] = -1 - abs(rows[first, 3])
        rows[second, 2], codes[second] = 1, 1
        codes[third] = generator.choice([20, 40], third.sum())
        rows[third, 0] = -abs(rows[third, 0])
    rows[rows[:, 2] == 1, 1] = 0
    rows[:, 4:7] = codes[:, None] == np.arange(3)
    rows[:, 7] = (codes - 3).clip(0) * LOOKUP_INPUT_UNIT
    return rows


def compute_linear_scores(rows: FloatArray) -> FloatArray:
    """Stand in for the network on rows from `draw_rule_rows`."""
    return np.asarray(0.8 * rows[:, 2] - 0.5 * rows[:, 3])


def run_boosting(
    features: Sequence[FeatureInputs],
    class_rows: Sequence[FloatArray],
    class_scores: Sequence[FloatArray],
    noise_factor: float = 0.0,
    seed: int = 0,
    step_row_count: int | None = None,
    has_lookup_weights: bool = True,
) -> Iterator[BoostingRound]:
    """Yield endless rounds. The first `step_row_count` rows of each class are the step rows.

    The noise's deviation in a sum is `noise_factor` times a row's largest norm.
    """
    generator = np.random.default_rng(seed)
    step_rows = [
        ScoredRows(rows[:step_row_count], scores[:step_row_count], is_training=True)
        for rows, scores in zip(class_rows, class_scores, strict=True)
    ]
    growth = start_growth(features, [rows.rows for rows in step_rows], seed, has_lookup_weights)
    classes = [
        ScoredRows(rows, scores, is_training=True)
        for rows, scores in zip(class_rows, class_scores, strict=True)
    ]
    ensemble, row_counts = growth.increment, (len(classes[0]), len(classes[1]))
    class_indexes = np.repeat([0, 1], row_counts)
    row_weights = 1 / np.repeat(row_counts, row_counts)
    while True:
        for rows in (*classes, *step_rows):
            rows.apply_increment(growth.increment)
        scores = np.concatenate([rows.scores for rows in classes])
        histograms = compute_histograms(scores, row_weights, class_indexes)
        request = plan_round(growth.state, histograms, row_counts)
        fraud_deviation, legitimate_deviation = noise_factor * np.array(request.max_row_norms)
        deviations = fraud_deviation, legitimate_deviation
        means = np.array(
            [
                compute_mean_vector(request, rows, index, generator)
                + generator.normal(0, deviations[index] / len(rows), request.length)
                for index, rows in enumerate(classes)
            ],
            np.float32,
        )
        growth = apply_sums(growth.state, request, step_rows, means, row_counts, deviations)
        ensemble = join_ensembles([ensemble, growth.increment])
        yield BoostingRound(request, means, growth, ensemble)


def create_rule_ensemble(round_count: int = 12) -> Ensemble:
    """Return an ensemble for `draw_rule_rows` and `compute_linear_scores`."""
    class_rows = draw_rule_rows(2000, True, seed=0), draw_rule_rows(6000, False, seed=0)
    rounds = run_boosting(RULE_FEATURES, class_rows, list(map(compute_linear_scores, class_rows)))
    return [item for _, item in zip(range(round_count), rounds, strict=False)][-1].ensemble
