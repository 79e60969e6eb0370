"""FedAdam (Reddi et al., ICLR 2021) with local SGD steps on class-weighted cross-entropy.

With s+ and s- a member's shares of the two classes, it minimizes (s+ L+ + s- L-) / (s+ + s-) on
stratified batches and has the weight s+ + s-, so the aggregate follows the class-balanced loss.
Unlike Flower's built-in FedAdam, this one has a schedule, bfloat16 uploads and the same kinds of
regularization as fedauc. The defaults come from journal/decisions/flower-comparison.md.
"""

import math
import random
from collections.abc import Sequence
from functools import partial
from typing import Any

import msgspec
import numpy as np
from ml_dtypes import bfloat16

from benchmarks.peers.flower.interface import Federation, MemberTask
from fedauc.algorithms.factory import create_model
from fedauc.algorithms.model import FloatArray, Model, ModelSettings
from fedauc.data.encoding.rows import MemberRows

WARMUP_ROUNDS = 5
MIN_BATCH_ROWS = 16
MIN_ROW_LIMIT = 1024
MAX_SAMPLE_ROWS = 4_000_000  # Per class, over all members.
# Drawing new normal values would cost more than the gradient.
_NOISE_TABLE = np.random.default_rng(0).standard_normal(2**19, np.float32)


class FedAdamSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    rounds: int = 500  # With a tenth of the clients in each round, 750 are needed.
    local_steps: int = 4
    client_learning_rate: float = 0.35
    server_learning_rate: float = 0.12
    weight_decay: float = 0.03  # Decoupled, on the server.
    l1_penalty: float = 0.1  # Proximal, on the server.
    input_noise: float = 0.1  # The standard deviation of additive noise.
    dropout: float = 0.15  # The standard deviation of multiplicative noise on hidden units.
    beta_1: float = 0.9
    beta_2: float = 0.9
    tau: float = 1e-6  # Adam's epsilon, in units of the mean local gradient.
    decay_fraction: float = 0.3  # The final fraction of rounds with a linearly decaying rate.
    # The rows of each class in one round, divided among the members and their local steps.
    batch_rows: tuple[int, int] = (12_000, 32_000)
    seed: int = 0


class FedAdam:
    def __init__(self, federation: Federation, overrides: dict[str, Any]) -> None:
        self._settings = msgspec.convert(overrides, FedAdamSettings)
        self.model = self._model = create_model(
            ModelSettings(hidden_sizes=(64, 64)), federation.input_width
        )
        self._shares = federation.row_counts / federation.row_counts.sum(axis=0)
        self._rates = federation.selection_rates
        self._weights = self._model.initialize_weights(self._settings.seed)
        self._momentum, self._second_moment = np.zeros((2, len(self._weights)), np.float32)
        self._round_number = 0
        self.round_count = self._settings.rounds
        self.weights = self.broadcast = self._weights.tobytes()
        self.is_final = False

    def create_member_task(self, member_index: int) -> MemberTask:
        settings, shares = self._settings, self._shares[member_index]
        job_rows = np.minimum(settings.rounds * np.array(settings.batch_rows), MAX_SAMPLE_ROWS)
        positive, negative = (max(math.ceil(rows), MIN_ROW_LIMIT) for rows in shares * job_rows)
        step_rows = shares * settings.batch_rows / settings.local_steps / self._rates[member_index]
        batch_sizes = [max(math.ceil(rows), MIN_BATCH_ROWS) for rows in step_rows]
        return MemberTask(
            (positive, negative),
            partial(LocalSgd, settings, self._model, shares.tolist(), batch_sizes),
        )

    def apply_updates(self, member_indexes: Sequence[int], payloads: Sequence[bytes]) -> None:
        settings, indexes = self._settings, list(member_indexes)
        member_weights = self._shares[indexes].sum(axis=1) / self._rates[indexes]
        gradient = np.zeros_like(self._weights)
        for weight, payload in zip(member_weights / member_weights.sum(), payloads, strict=True):
            gradient += float(weight) * np.frombuffer(payload, bfloat16).astype(np.float32)
        self._round_number = step = self._round_number + 1
        self._momentum += (1 - settings.beta_1) * (gradient - self._momentum)
        self._second_moment += (1 - settings.beta_2) * (gradient**2 - self._second_moment)
        scale = np.sqrt(self._second_moment / (1 - settings.beta_2**step)) + settings.tau
        direction = self._momentum / (1 - settings.beta_1**step) / scale
        decay = (settings.rounds + 1 - step) / (settings.decay_fraction * settings.rounds)
        learning_rate = settings.server_learning_rate * min(1, step / WARMUP_ROUNDS, decay)
        self._weights -= learning_rate * (direction + settings.weight_decay * self._weights)
        threshold = learning_rate * settings.l1_penalty
        self._weights -= self._weights.clip(-threshold, threshold)
        self.weights = self.broadcast = self._weights.tobytes()
        self.is_final = step == settings.rounds


class LocalSgd:
    def __init__(
        self,
        settings: FedAdamSettings,
        model: Model,
        shares: list[float],
        batch_sizes: list[int],
        rows: MemberRows,
    ) -> None:
        self._settings, self._model = settings, model
        self._class_rows = rows.positive, rows.negative
        self._batch_sizes = np.minimum(batch_sizes, [len(rows.positive), len(rows.negative)])
        self._labels = np.repeat(np.array([1, 0], np.float32), self._batch_sizes)
        class_weights = np.array(shares) / (sum(shares) or 1) / np.maximum(self._batch_sizes, 1)
        self._row_weights = np.repeat(class_weights, self._batch_sizes).astype(np.float32)
        self._step_count = 0
        self._generator = random.Random(f"{settings.seed} {rows.row_counts}")

    def compute_update(self, broadcast: bytes, base_version: int) -> bytes:
        """Return the weight change as a mean gradient, so `tau` is independent of the rate."""
        initial = np.frombuffer(broadcast, np.float32)
        total = np.zeros_like(initial)
        for _ in range(self._settings.local_steps):
            weights = initial - self._settings.client_learning_rate * total
            batch = self._read_next_batch()
            batch += self._settings.input_noise * self._draw_noise(*batch.shape)
            total += self._model.compute_gradient(
                weights, batch, self._compute_loss_slopes, self._draw_dropout
            )[1]
        return (total / self._settings.local_steps).astype(bfloat16).tobytes()

    def _read_next_batch(self) -> FloatArray:
        self._step_count += 1
        return np.concatenate(
            [
                rows.take((self._step_count * size + np.arange(size)) % max(len(rows), 1), axis=0)
                for rows, size in zip(self._class_rows, self._batch_sizes, strict=True)
            ]
        )

    def _draw_noise(self, row_count: int, column_count: int) -> FloatArray:
        size = row_count * column_count
        table = _NOISE_TABLE if size < len(_NOISE_TABLE) else np.resize(_NOISE_TABLE, 2 * size)
        start = self._generator.randrange(len(table) - size)
        return table[start : start + size].reshape(row_count, column_count)

    def _draw_dropout(self, row_count: int, column_count: int) -> FloatArray:
        return 1 + self._settings.dropout * self._draw_noise(row_count, column_count)

    def _compute_loss_slopes(self, scores: FloatArray) -> FloatArray:
        slopes: FloatArray = (0.5 + 0.5 * np.tanh(0.5 * scores) - self._labels) * self._row_weights
        return slopes
