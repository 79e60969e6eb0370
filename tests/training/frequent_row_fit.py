"""Fits a frequent row to one job's fraud sums, as a replica that knows no member's row."""

from functools import partial
from itertools import pairwise, product

import numpy as np

from fedauc.algorithms.factory import create_model
from fedauc.training.contract.broadcast import decode_broadcast
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.member.network import compute_class_gradient
from testing.in_process import run_rounds
from tests.training.support import INPUT_WIDTH, PERCEPTRON, create_consortium

CONTINUOUS_INPUTS, INDICATOR_INPUTS = (0, 1, 2), slice(3, None)
FREQUENT_ROW = 1.3, 0.6, -1.8, 0, 1, 0
GRID_ROWS = np.float32(
    [[*numbers, *category] for numbers in product(range(-2, 3), repeat=3) for category in np.eye(3)]
)
CANDIDATE_ROWS = np.float32(GRID_ROWS + FREQUENT_ROW - np.rint(FREQUENT_ROW))


def estimate_frequent_row(copy_count, seed=0):
    """Return the entry of `CANDIDATE_ROWS` that best explains the sums beside the held-out rows."""
    consortium, generator = create_consortium([(600, 600)] * 3, 1 + seed), np.random.default_rng(0)
    for rows in [consortium.holdout_features, *(r for m in consortium.members for r in m[:2])]:
        rows[:, INDICATOR_INPUTS] = np.eye(3)[rows[:, INDICATOR_INPUTS].argmax(axis=1)]
    consortium.continuous_inputs = CONTINUOUS_INPUTS
    consortium.members[0].positive[:copy_count] = FREQUENT_ROW
    holdout_rows = consortium.holdout_features[consortium.holdout_labels]
    model, errors = create_model(PERCEPTRON, INPUT_WIDTH, CONTINUOUS_INPUTS, ()), 0
    settings = TrainingSettings(model=PERCEPTRON, rounds=6, seed=seed)
    for previous, result in pairwise(run_rounds(consortium, settings)):
        broadcast = decode_broadcast(previous.snapshot.broadcast)
        compute_gradient = partial(compute_class_gradient, model, broadcast, 0)
        vectors = [result.trace.opened.aggregate.gradients[0]] + [
            compute_gradient(rows, 1, generator)[1]
            for rows in (holdout_rows, *CANDIDATE_ROWS[:, None].repeat(64, axis=1))
        ]
        noise = np.array([broadcast.sum_noise.metric.draw_noise(generator) for _ in range(1000)])
        root = np.linalg.cholesky(np.cov(noise.T))
        total, background, *candidates = np.linalg.solve(root, np.transpose(vectors)).T
        errors += np.array([np.linalg.lstsq(np.c_[background, c], total)[1] for c in candidates])
    return CANDIDATE_ROWS[np.argmin(errors)].tolist()
