"""An error in the sums changes the leaves' values only in proportion to its size."""

from itertools import islice, pairwise

import numpy as np
import pytest

from fedauc.trees.columns import list_plain_inputs
from fedauc.trees.grower import apply_sums
from fedauc.trees.splitting import MAX_NEWTON_STEP
from testing.boosting import RULE_FEATURES, run_boosting
from tests.trees.support import ROW_COUNTS, create_scored_rows, draw_classes

RELATIVE_ERROR = 0.02  # Below the step rows' sampling error, so no screen can find it.


@pytest.mark.parametrize("target", ["root", "leaves", "random"])
def test_small_relative_error_of_the_fraud_sums_has_a_bounded_effect(target):
    (class_rows, class_scores), generator = draw_classes(seed=0), np.random.default_rng(0)
    rounds = islice(run_boosting(RULE_FEATURES, class_rows, class_scores), 5, 16)
    changes = []
    for previous, (request, means, *_) in pairwise(rounds):
        root_start, root_end = request.cell_starts[request.segment_starts[:2]]
        errors = np.zeros(request.length)
        if target == "root":
            errors[root_start:root_end] = 1
        else:
            errors[:root_start] = 1 if target == "leaves" else generator.choice([-1, 1], root_start)
        changed = means * [1 + RELATIVE_ERROR * errors, np.ones(request.length)]
        step_rows = [create_scored_rows(rows, previous.ensemble) for rows in class_rows]
        scores = []
        for values in means, changed:
            increment = apply_sums(previous.growth.state, request, step_rows, values, ROW_COUNTS)[1]
            is_matched = increment.nodes.match_rows(step_rows[1].bins)
            scores.append(is_matched @ increment.values)
        changes.append(abs(scores[1] - scores[0]).mean())
    assert np.mean(changes) < 5 * RELATIVE_ERROR


def measure_changes(seed, copy_count, round_count):
    """Return each round's largest change of a score. The step rows lack a pattern's region."""
    class_rows = np.random.default_rng(seed).standard_normal((2, 20_000, 2), np.float32)
    class_rows[0, 10_000:] = 1.3 + abs(class_rows[0, 10_000:]) / 4
    class_rows[:, :1000][class_rows[:, :1000].min(axis=2) > 1] = 0
    class_rows, scores = class_rows.repeat(copy_count, axis=2), np.zeros((2, 20_000), np.float32)
    features = list_plain_inputs(2 * copy_count)
    rounds = run_boosting(features, class_rows, scores, seed=seed, step_row_count=1000)
    ensembles = (item.ensemble for item in islice(rounds, round_count))
    history = [ensemble.compute_scores(class_rows[0], scores[0]) for ensemble in ensembles]
    return abs(np.diff(history, axis=0)).max(axis=1)


@pytest.mark.parametrize("seed", range(3))
def test_leaves_that_no_step_row_matches_share_one_step(seed):
    assert 1 < measure_changes(seed, copy_count=1, round_count=12).max() < 2 * MAX_NEWTON_STEP


@pytest.mark.parametrize("seed", range(3))
def test_steps_converge_although_the_covariances_miss_an_overlap(seed):
    """A synthetic row breaks the equality of copied columns, so their leaves seem independent."""
    changes = measure_changes(seed, copy_count=10, round_count=24)
    assert changes[-4:].max() < MAX_NEWTON_STEP


@pytest.mark.parametrize("seed", range(3))
def test_noise_in_the_leaves_alone_cannot_multiply_the_steps(seed):
    (class_rows, class_scores), generator = draw_classes(seed), np.random.default_rng(seed)
    rounds, deviations = islice(run_boosting(RULE_FEATURES, class_rows, class_scores), 4, 18), []
    for previous, (request, means, growth, _) in pairwise(rounds):
        means[:, : request.leaf_count] *= generator.lognormal(0, 0.5, (2, request.leaf_count))
        step_rows = [create_scored_rows(rows, previous.ensemble) for rows in class_rows]
        attacked = apply_sums(previous.growth.state, request, step_rows, means, ROW_COUNTS)
        rules = growth.increment, attacked.increment
        deviations.append([(x.nodes.match_rows(step_rows[1].bins) @ x.values).std() for x in rules])
    honest_total, attacked_total = np.sum(deviations, axis=0)
    assert attacked_total < 1.6 * honest_total
