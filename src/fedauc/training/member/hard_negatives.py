"""Importance sampling of a member's legitimate rows with high scores.

The tail loss gives a few legitimate rows most of their class's weight, and a uniform batch has too
few of them. So the member scores all its N rows, and adds row i to a batch of n rows with a
probability p_i that follows the row's coefficient. The batch has each row with the probability
n / N, so the weight 1 / (n + (N - n) p_i) keeps the mean unbiased, however stale p_i is.
See journal/decisions/tail-loss.md.
"""

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray, Model
from fedauc.algorithms.sampling import compute_inclusion_probabilities, draw_systematic_sample
from fedauc.algorithms.scores import interpolate_table
from fedauc.training.contract.broadcast import Broadcast
from fedauc.training.member.batches import Indexes

SAMPLE_FRACTION = 0.5  # The count of hard rows over that of the uniform batch.
MAX_SCORE_AGE = 16  # In rounds.


class HardNegativeSampler:
    def __init__(self, rows: FloatArray) -> None:
        self._rows = rows
        self._probabilities = self._cumulative_probabilities = np.empty(0)
        self._expiry_round_index = 0

    def extend_batch(
        self,
        model: Model,
        broadcast: Broadcast,
        batch_indexes: Indexes,
        generator: np.random.Generator,
    ) -> tuple[Indexes, FloatArray]:
        """Return the uniform `batch_indexes`, then the hard rows', and their weights in a mean."""
        row_count, batch_size = len(self._rows), len(batch_indexes)
        if broadcast.round_index >= self._expiry_round_index:
            self._probabilities = _compute_probabilities(model, broadcast, self._rows, batch_size)
            self._cumulative_probabilities = self._probabilities.cumsum()
            self._expiry_round_index = broadcast.round_index + MAX_SCORE_AGE
        hard_indexes = draw_systematic_sample(self._cumulative_probabilities, generator)
        is_outside_batch = np.bincount(batch_indexes, minlength=row_count)[hard_indexes] == 0
        indexes = np.concatenate([batch_indexes, hard_indexes[is_outside_batch]])
        divisors = batch_size + (row_count - batch_size) * self._probabilities[indexes]
        return indexes, (len(indexes) / divisors).astype(np.float32)


def estimate_row_weights(
    model: Model, broadcast: Broadcast, rows: FloatArray, sampling_rate: float
) -> FloatArray:
    """Return the weights that `extend_batch` would give a uniform sample of a member's rows.

    `sampling_rate` is the size of that member's uniform batch over its row count.
    """
    rate = min(sampling_rate, 1)
    hard_shares = (1 - rate) * _compute_probabilities(model, broadcast, rows, rate * len(rows))
    return np.asarray((rate + hard_shares.mean()) / (rate + hard_shares), np.float32)


def _compute_probabilities(
    model: Model, broadcast: Broadcast, rows: FloatArray, batch_size: float
) -> NDArray[np.float64]:
    scores = model.compute_scores(broadcast.weights, rows)
    coefficients = interpolate_table(broadcast.tables[1], scores)
    return compute_inclusion_probabilities(coefficients, SAMPLE_FRACTION * batch_size)
