"""What the sums reveal of single rows."""

from functools import partial
from itertools import islice, pairwise

import numpy as np
import pytest

from fedauc.algorithms.factory import create_model
from fedauc.training.contract.broadcast import decode_broadcast
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.member.local import compute_class_gradient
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
def test_sums_do_not_reveal_the_values_of_a_row_with_200_copies():
    assert estimate_frequent_row(copy_count=200) != pytest.approx(FREQUENT_ROW)
