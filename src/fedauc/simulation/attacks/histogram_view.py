"""One boosting round as the coalition sees it.

Attacks get each vector as the gradient of the loss by the cells' values, so its fraud class is
negated. An attack on the network's gradients then has the same meaning in both stages.
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray, Model
from fedauc.simulation.attacks.knowledge import BATCH_ROWS, HonestSample, RoundView
from fedauc.training.contract.boosting_broadcast import split_broadcast
from fedauc.training.contract.incremental_scores import IncrementalScores
from fedauc.trees.request import RoundRequest, decode_request
from fedauc.trees.sums import compute_mean_vector

BLOCK_COUNT, BLOCK_ROWS = 16, 1024  # Per class.
GRADIENT_SIGNS = np.array([[-1], [1]], np.float32)


class ScoredSample:
    """Blocks of the honest sample, whose scores follow the job's increments."""

    def __init__(self, sample: HonestSample, model: Model, seed: int) -> None:
        self._sample, self._model, self._seed = sample, model, seed
        self._scores: IncrementalScores | None = None

    def compute_block_means(self, broadcast: bytes, generator: np.random.Generator) -> FloatArray:
        """Return the fraud blocks', the legitimate blocks' and two further blocks' mean vectors.

        The last two are the fraud rows below and above the median of a fixed random projection.
        """
        decoded, increments = split_broadcast(broadcast)
        if self._scores is None or self._scores.increment_count > len(increments):
            blocks = self._create_blocks()
            self._scores = IncrementalScores(self._model, blocks, increments, is_training=True)
        self._scores.add_increments(increments[self._scores.increment_count :])
        request = decode_request(decoded.request)
        return np.array(
            [
                compute_mean_vector(request, rows, index // BLOCK_COUNT % 2, generator)
                for index, rows in enumerate(self._scores.blocks)
            ]
        )

    def _create_blocks(self) -> list[FloatArray]:
        fraud, legitimate = (rows[: BLOCK_COUNT * BLOCK_ROWS] for rows in self._sample.class_rows)
        direction = np.random.default_rng(self._seed).standard_normal(fraud.shape[1])
        ordered = fraud[np.argsort(fraud @ direction)]
        blocks = np.split(fraud, BLOCK_COUNT) + np.split(legitimate, BLOCK_COUNT)
        return blocks + np.split(ordered, 2)


@dataclass
class HistogramView(RoundView):
    """It has no `broadcast`, `model` or `coalition_rows`, which describe the network's rounds."""

    scored_sample: ScoredSample

    @cached_property
    def request(self) -> RoundRequest:
        return decode_request(split_broadcast(self.encoded_broadcast)[0].request)

    @cached_property
    def _block_means(self) -> FloatArray:
        generator = self.create_generator()
        return self.scored_sample.compute_block_means(self.encoded_broadcast, generator)

    @cached_property
    def honest_gradients(self) -> FloatArray:
        means = self._block_means[:-2].reshape(2, BLOCK_COUNT, -1).swapaxes(0, 1) * GRADIENT_SIGNS
        center = means.mean(axis=0)
        return np.asarray(center + (means - center) * (BLOCK_ROWS / BATCH_ROWS) ** 0.5)

    @cached_property
    def fixed_direction(self) -> FloatArray:
        """A coordinate's meaning changes with each request, so this is a fixed trend."""
        return self.false_trend

    @cached_property
    def is_constant_weight(self) -> NDArray[np.bool_]:
        return np.asarray(~self.honest_gradients.any(axis=(0, 1)))

    @cached_property
    def row_noise(self) -> FloatArray:
        factors = self.create_generator().standard_normal((2, BLOCK_COUNT), np.float32)
        noise = np.einsum("cb,bck->ck", factors, self.honest_gradients - self.honest_mean)
        return np.asarray(noise * (BATCH_ROWS / BLOCK_COUNT) ** 0.5)

    @cached_property
    def isotropic_noise(self) -> FloatArray:
        factors = self.create_generator().standard_normal(self.request.length, np.float32)
        return np.asarray(factors * self.honest_deviation * BATCH_ROWS**0.5)

    @cached_property
    def false_trend(self) -> FloatArray:
        return np.asarray((self._block_means[-2] - self._block_means[-1]) / 2)

    def create_generator(self) -> np.random.Generator:
        """All hostile members draw the same values."""
        return np.random.default_rng([self.plan.settings.seed, self.base_version])
