"""What the sums reveal of single rows."""

from functools import partial
from itertools import islice, pairwise

import numpy as np
import pytest

from fedauc.algorithms.factory import create_model
from fedauc.training.contract.boosting_broadcast import decode_boosting_broadcast
from fedauc.training.contract.broadcast import decode_broadcast
from fedauc.training.contract.incremental_scores import IncrementalScores
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.member.network import compute_class_gradient
from fedauc.trees.request import decode_request
from fedauc.trees.sums import compute_mean_vector
from testing.boosted_jobs import (
    LOOKUP_INPUTS,
    SMALL_NETWORK,
    create_rule_consortium,
    create_settings,
)
from testing.boosting import RULE_INPUT_WIDTH, draw_rule_rows
from testing.in_process import run_rounds
from tests.training.frequent_row_fit import FREQUENT_ROW, estimate_frequent_row
from tests.training.support import INPUT_WIDTH, PERCEPTRON, create_consortium, draw_rows

expect_failure = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


def compute_candidate_errors(model, broadcast, total, known_rows, candidates, generator):
    """Return how far `total` is from the sum with each candidate, in the metric of the noise."""
    known, *gradients = (
        len(rows) * compute_class_gradient(model, broadcast, 0, rows.repeat(8, 0), 8, generator)[1]
        for rows in (known_rows, *candidates[:, None])
    )
    noise = np.array([broadcast.sum_noise.metric.draw_noise(generator) for _ in range(500)])
    differences = (total - known - gradients).T
    return (differences * np.linalg.solve(np.cov(noise.T), differences)).sum(axis=0)


@expect_failure(reason="each job has new noise, so it averages out")
def test_sums_of_30_jobs_do_not_identify_an_outlier_among_20_candidates():
    consortium, generator = create_consortium([(200, 100)] * 2), np.random.default_rng(0)
    model = create_model(PERCEPTRON, INPUT_WIDTH, consortium.continuous_inputs, ())
    candidates, errors = 3 * draw_rows(generator, 20, False), np.zeros(20)
    consortium.members[0].positive[0] = candidates[0]
    rows = np.concatenate([member.positive for member in consortium.members])
    for seed in range(30):
        results = islice(run_rounds(consortium, TrainingSettings(model=PERCEPTRON, seed=seed)), 3)
        for previous, result in pairwise(results):
            broadcast = decode_broadcast(previous.snapshot.broadcast)
            total = len(rows) * result.trace.opened.aggregate.gradients[0]
            errors += compute_candidate_errors(
                model, broadcast, total, rows[1:], candidates, generator
            )
    assert errors.argmin() != 0


@expect_failure(reason="the noise is sized for one transaction")
@pytest.mark.parametrize("copy_count", [32, 200])
def test_sums_do_not_reveal_the_values_of_a_frequent_row(copy_count):
    for seed in range(100):
        assert estimate_frequent_row(copy_count, seed) != pytest.approx(FREQUENT_ROW)


def rank_burst_candidates(copy_count):
    """Return 200 rows' matches with a large job's boosting sums. The first row has the copies."""
    consortium = create_rule_consortium([(4000, 4000)] * 8)
    candidates, generator = draw_rule_rows(200, False, 99), np.random.default_rng(0)
    consortium.members[0].positive[:copy_count] = candidates[0]
    model = create_model(SMALL_NETWORK, RULE_INPUT_WIDTH, (0, 1, 3), LOOKUP_INPUTS)
    blocks = [draw_rule_rows(32_000, True, 98), *candidates[:, None]]  # No member has these rows.
    products, squares, scores = *np.zeros((2, len(candidates))), None
    for base, result in pairwise(
        run_rounds(consortium, create_settings(rounds=16, boosting_rounds=12))
    ):
        if not base.increments:
            continue
        scores = scores or IncrementalScores(model, blocks, base.increments, is_training=True)
        scores.add_increments(base.increments[scores.increment_count :])
        request = decode_request(decode_boosting_broadcast(base.snapshot.broadcast).request)
        mean, *vectors = (compute_mean_vector(request, x, 0, generator) for x in scores.blocks)
        precisions = 1 / (abs(mean) + 100 / 32_000)
        products += vectors @ (precisions * (result.trace.opened.aggregate.gradients[0] - mean))
        squares += np.square(vectors) @ precisions
    return products / np.sqrt(squares + 1e-9)


@expect_failure(reason="the noise is sized for one transaction")
def test_boosting_sums_of_32_000_fraud_rows_do_not_identify_a_row_with_50_copies():
    assert rank_burst_candidates(copy_count=50).argmax() != 0
