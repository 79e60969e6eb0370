"""Other ways to train a 64-64 network on the same members, for benchmarks/quality/final_auc.py.

Each federated baseline takes `LOCAL_STEP_COUNT` local SGD steps per round and then averages the
members' weights. None uses screening or a privacy threshold.
"""

from dataclasses import dataclass
from functools import partial
from typing import Literal

import numpy as np
from scipy.special import expit

from fedauc.algorithms.factory import create_model
from fedauc.algorithms.metrics import Metrics, compute_metrics
from fedauc.algorithms.model import FloatArray, Model, ModelSettings
from fedauc.training.contract.settings import TrainingSettings
from testing.in_process import Consortium

LOCAL_STEP_COUNT = 8
MIN_BATCH_ROWS = 16  # Per class and local step.
ROUND_ROWS = 64_000  # Per class, divided among the members by their shares.
PASSIVE_SCORE_COUNT = 32
ALONE_STEP_COUNT = 400


@dataclass(frozen=True)
class Baseline:
    """`fedxl` is FeDXL1: equal member weights, and passive scores sampled from the last round."""

    method: Literal["fedavg", "fedadam", "fedxl", "alone"]
    client_rate: float = 0.0
    server_rate: float = 0.0
    weight_decay: float = 0.0  # For Adam, multiplied by its rate; for SGD, by `client_rate`.
    rounds: int = 200


class Adam:
    def __init__(self, rate: float, weight_decay: float) -> None:
        self._rate, self._weight_decay, self._step_count = rate, weight_decay, 0
        self._mean = self._square = np.zeros(1, np.float32)

    def apply_step(self, weights: FloatArray, gradient: FloatArray, rate_factor: float) -> None:
        self._step_count += 1
        self._mean = 0.9 * self._mean + 0.1 * gradient
        self._square = 0.99 * self._square + 0.01 * gradient**2
        scale = np.sqrt(self._square / (1 - 0.99**self._step_count)) + 1e-12
        direction = self._mean / (1 - 0.9**self._step_count) / scale
        weights -= self._rate * rate_factor * (direction + self._weight_decay * weights)


def compute_rate_factor(step: int, step_count: int) -> float:
    return min(1, (step + 1) / 5, (step_count - step) / (0.6 * step_count))


def compute_loss_slopes(sign: int, passive_scores: FloatArray, scores: FloatArray) -> FloatArray:
    """The logistic loss's mean slope against `passive_scores`; [0] gives the cross-entropy."""
    return sign * expit(sign * (scores[:, None] - passive_scores)).mean(axis=1) / len(scores)


def evaluate_weights(consortium: Consortium, model: Model, weights: FloatArray) -> Metrics:
    report, _ = consortium.split_holdout(TrainingSettings())
    scores = np.nan_to_num(model.compute_scores(weights, report.features))
    return compute_metrics(scores[report.labels], scores[~report.labels])


def train_federated(consortium: Consortium, baseline: Baseline, seed: int) -> Metrics:
    model = create_model(ModelSettings(hidden_sizes=(64, 64)), consortium.holdout_features.shape[1])
    weights, generator = model.initialize_weights(seed), np.random.default_rng(seed)
    members = [rows for rows in consortium.members if any(rows.row_counts)]
    shares = np.array([rows.row_counts for rows in members], float)
    shares /= shares.sum(axis=0)
    batch_sizes = np.maximum(shares * ROUND_ROWS / LOCAL_STEP_COUNT, MIN_BATCH_ROWS).astype(int)
    if baseline.method == "fedxl":
        shares = (shares > 0) / len(members)
    member_weights = shares.mean(axis=1) / shares.mean(axis=1).sum()
    class_weights = (shares / shares.mean(axis=1, keepdims=True)).tolist()
    server = Adam(baseline.server_rate, baseline.weight_decay)
    pools = [np.zeros(1, np.float32)] * 2
    for step in range(baseline.rounds):
        factor = compute_rate_factor(step, baseline.rounds)
        rate = baseline.client_rate * (1 if baseline.method == "fedadam" else factor)
        change, new_scores = np.zeros_like(weights), ([], [])
        for index, rows in enumerate(members):
            local = weights.copy()
            for _ in range(LOCAL_STEP_COUNT):
                gradient = np.zeros_like(local)
                for class_index, sign in enumerate((-1, 1)):
                    if not len(sample := rows[class_index]):
                        continue
                    batch = sample[
                        generator.integers(len(sample), size=batch_sizes[index, class_index])
                    ]
                    pool = pools[1 - class_index]
                    passive = pool[
                        generator.integers(len(pool), size=min(len(pool), PASSIVE_SCORE_COUNT))
                    ]
                    scores, part = model.compute_gradient(
                        local, batch, partial(compute_loss_slopes, sign, passive)
                    )
                    gradient += class_weights[index][class_index] * part
                    new_scores[class_index].append(scores[:MIN_BATCH_ROWS])
                local -= rate * gradient
            change += member_weights[index] * (weights - local)
        if baseline.method == "fedxl":
            pools = [np.concatenate(scores) for scores in new_scores]
        if baseline.method == "fedadam":
            server.apply_step(weights, change, factor)
        else:
            weights -= change + LOCAL_STEP_COUNT * rate * baseline.weight_decay * weights
    return evaluate_weights(consortium, model, weights)


def train_alone(consortium: Consortium, baseline: Baseline, seed: int) -> list[Metrics]:
    """Return the metrics of each member that holds both classes, trained on its own rows."""
    model = create_model(ModelSettings(hidden_sizes=(64, 64)), consortium.holdout_features.shape[1])
    generator, results = np.random.default_rng(seed), []
    for rows in consortium.members:
        if not all(rows.row_counts):
            continue
        weights = model.initialize_weights(seed)
        optimizer = Adam(baseline.server_rate, baseline.weight_decay)
        for step in range(ALONE_STEP_COUNT):
            gradient = sum(
                model.compute_gradient(
                    weights,
                    sample[generator.integers(len(sample), size=128)],
                    partial(compute_loss_slopes, sign, np.zeros(1, np.float32)),
                )[1]
                for sample, sign in ((rows.positive, -1), (rows.negative, 1))
            )
            optimizer.apply_step(weights, gradient, compute_rate_factor(step, ALONE_STEP_COUNT))
        results.append(evaluate_weights(consortium, model, weights))
    return results
