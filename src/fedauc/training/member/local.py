"""The member's side of a round: class gradients and scores from its own rows.

Each update has new secret noise. No gradient is computed from fewer than `min_class_rows` rows.
"""

import math
import secrets
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedauc.algorithms.factory import create_model
from fedauc.algorithms.lookup import LookupModel
from fedauc.algorithms.model import FloatArray, Model
from fedauc.algorithms.noise import LossBatch
from fedauc.algorithms.objectives import has_tail_loss
from fedauc.algorithms.scores import interpolate_table, quantize_scores
from fedauc.data.encoding.rows import MemberRows, remove_copies, remove_repetitions
from fedauc.training.contract.boosting_broadcast import split_broadcast
from fedauc.training.contract.broadcast import Broadcast, decode_broadcast, is_boosting_broadcast
from fedauc.training.contract.imputation import impute_rows
from fedauc.training.contract.interface import LocalTrainer, MemberPlan, TrainingError
from fedauc.training.contract.payload import MAX_BATCH_ROWS, MAX_GRADIENT_VALUE, LocalUpdate
from fedauc.training.contract.rotation import compute_member_factors
from fedauc.training.member.batches import (
    compute_sampling_rate,
    must_withhold_rows,
    select_batch_indexes,
)
from fedauc.training.member.boosting import BoostingMember
from fedauc.training.member.hard_negatives import HardNegativeSampler
from fedauc.training.member.shared_scores import MAX_REUSE_ROUND_COUNT, hide_scores

DEFAULT_MIN_CLASS_ROWS = 1
MAX_REPEAT_COUNTS = 8, 2
LOOKUP_STEP_FACTOR = 2  # Relates the rounding step to the coefficients of an unbounded objective.


class ClassBatch(NamedTuple):
    class_index: int
    rows: FloatArray
    # The round's rows of the class over the consortium's. Above 2, each row is used several times,
    # because the noise is strongest where rows are few.
    sampling_rate: float
    row_weights: FloatArray | None = None  # They multiply the rows' losses before clipping.
    limit_factors: FloatArray | float = 1.0  # They multiply the rows' norm limits.


class MemberTrainer:
    def __init__(
        self,
        plan: MemberPlan,
        rows: MemberRows,
        min_class_rows: int,
        noise_seed: int | None = None,
    ) -> None:
        settings, rows = plan.settings, remove_copies(remove_repetitions(rows), min_class_rows)
        self._plan, self._settings = plan, settings
        self._member_index, self._noise_seed = plan.member_index, noise_seed
        self._bit_generator = np.random.PCG64(secrets.randbits(128))
        self._member_count, self._row_ceilings = plan.member_count, plan.row_ceilings
        self._model = create_model(
            settings.model, plan.input_width, plan.continuous_inputs, plan.lookup_inputs
        )
        self._objective, self._min_class_rows = settings.objective, min_class_rows
        self._hard_negatives = HardNegativeSampler(rows.negative)
        self._class_rows = rows.positive, rows.negative
        is_withheld = must_withhold_rows(map(len, self._class_rows), min_class_rows)
        self._row_counts = (0, 0) if is_withheld else rows.row_counts
        rows = rows._replace(row_counts=self._row_counts)
        self._boosting = BoostingMember(plan, self._model, rows, min_class_rows)

    def compute_update(self, broadcast: bytes, base_version: int) -> LocalUpdate:
        if is_boosting_broadcast(broadcast):
            boosting, increments = split_broadcast(broadcast)
            generator = self._reseed_generator(boosting.round_index)
            return self._boosting.compute_update(boosting, increments, generator)
        decoded = decode_broadcast(broadcast)
        model = decoded.restrict_model(self._model)
        generator = self._reseed_generator(decoded.round_index)
        batches, batch_sizes = [], [0, 0]
        factors = compute_member_factors(decoded.rotation, decoded.round_index, self._plan)
        for class_index, factor in enumerate(factors):
            if factor and self._row_counts[class_index]:
                batch, size = self._select_class_batch(
                    model, decoded, class_index, factor, generator
                )
                batches.append(batch)
                batch_sizes[class_index] = size
        gradients = np.zeros((2, len(decoded.weights)), np.float32)
        codes = [np.empty(0, np.int16)] * 2
        results = compute_class_gradients(model, decoded, batches, generator) if batches else []
        for batch, (scores, gradient) in zip(batches, results, strict=True):
            class_index = batch.class_index
            reuse_round_count = len(self._class_rows[class_index]) / batch_sizes[class_index]
            reuse_round_count *= factors[class_index]
            if class_index == 1 and reuse_round_count <= MAX_REUSE_ROUND_COUNT:
                scores = hide_scores(scores, decoded.max_legitimate_score, generator)
            codes[class_index] = quantize_scores(scores[: batch_sizes[class_index]])
            if not gradient.dot(gradient) <= MAX_GRADIENT_VALUE**2:  # Cheaper than clipping always.
                gradient.clip(-MAX_GRADIENT_VALUE, MAX_GRADIENT_VALUE, out=gradient)
            gradients[class_index] = gradient
        if decoded.sum_noise:
            decoded.sum_noise.add_noise(gradients, self._row_counts, generator)
        fields = (batch_sizes[0], batch_sizes[1]), gradients, (codes[0], codes[1])
        return LocalUpdate(self._row_counts, *fields, follows_rotation=bool(decoded.rotation))

    def _reseed_generator(self, round_index: int) -> np.random.Generator:
        if self._noise_seed is not None:
            return np.random.default_rng([self._member_index, round_index, self._noise_seed])
        # A real member never repeats its noise. Two sums of one round that differ by one member
        # would otherwise differ by exactly that member's gradient. The period is 2**128, so this
        # selects an independent state.
        self._bit_generator.advance(secrets.randbits(128))
        return np.random.Generator(self._bit_generator)

    def _select_class_batch(
        self,
        model: Model,
        broadcast: Broadcast,
        class_index: int,
        weight_factor: int,
        generator: np.random.Generator,
    ) -> tuple[ClassBatch, int]:
        """Also return the size to declare, which excludes the hard negatives."""
        row_count, rows = self._row_counts[class_index], self._class_rows[class_index]
        round_rows = self._settings.compute_round_rows(broadcast.class_totals[0])
        totals = broadcast.class_totals[class_index], round_rows[class_index]
        rate = weight_factor * float(compute_sampling_rate(row_count, *totals, self._member_count))
        is_clipped = bool(broadcast.sum_noise and broadcast.sum_noise.classes[class_index])
        max_size = MAX_BATCH_ROWS
        if broadcast.batch_limits[class_index]:
            max_size = (self._row_ceilings or broadcast.batch_limits)[class_index]
        # Known windows would help a fit to small sums.
        indexes = select_batch_indexes(
            rows,
            math.ceil(rate * row_count),
            self._min_class_rows,
            broadcast.round_index // weight_factor,
            generator if is_clipped else None,
            max_size,
        )
        size, row_weights = len(indexes), None
        if class_index == 1 and has_tail_loss(self._objective, broadcast.tables):
            indexes, row_weights = self._hard_negatives.extend_batch(
                model, broadcast, indexes, generator
            )
        rows, imputation = rows.take(indexes, axis=0), broadcast.imputation
        if imputation and self._member_index in imputation.member_indexes:
            impute_rows(rows, imputation.class_models[class_index], generator)
        return ClassBatch(class_index, rows, rate, row_weights), size


def compute_class_gradient(
    model: Model,
    broadcast: Broadcast,
    class_index: int,
    rows: FloatArray,
    sampling_rate: float,
    generator: np.random.Generator,
) -> tuple[FloatArray, FloatArray]:
    batch = ClassBatch(class_index, rows, sampling_rate)
    return compute_class_gradients(model, broadcast, [batch], generator)[0]


def compute_class_gradients(
    model: Model,
    broadcast: Broadcast,
    batches: Sequence[ClassBatch],
    generator: np.random.Generator,
) -> list[tuple[FloatArray, FloatArray]]:
    """Return one score per row of each batch, and the batch's mean loss gradient."""
    losses = [_create_loss_batch(model, broadcast, batch) for batch in batches]
    sums, results = broadcast.noise.sum_gradients(model, broadcast.weights, losses, generator), []
    for batch, loss, (scores, gradient) in zip(batches, losses, sums, strict=True):
        gradient /= len(scores)
        if batch.class_index == 0 and isinstance(model, LookupModel):
            # The exact gradient of a value that one row has would give that row's score.
            mean_coefficient = abs(float(interpolate_table(loss.table, scores).mean()))
            step = max(1, round(LOOKUP_STEP_FACTOR * mean_coefficient))
            model.round_gradient(gradient, step / len(batch.rows), generator)
        scores = scores[: len(batch.rows)]
        if batch.class_index == 0:
            scores = hide_scores(scores, broadcast.max_fraud_score, generator)
        results.append((scores, gradient))
    return results


def _create_loss_batch(model: Model, broadcast: Broadcast, batch: ClassBatch) -> LossBatch:
    class_index, rows, sampling_rate, row_weights, limit_factors = batch
    table, limits, shares = broadcast.compute_class_table(class_index), None, None
    if (sum_noise := broadcast.sum_noise) and (class_index == 1 or sum_noise.classes[0]):
        norms = sum_noise.metric.compute_row_norms(model, broadcast.weights, rows)
        if max_norm := sum_noise.compute_max_norm(class_index):
            limits = max_norm * limit_factors / norms
        if class_index == 1:
            shares = sum_noise.compute_legitimate_shares(broadcast.tables, norms)
    if (repeat_count := min(int(sampling_rate), MAX_REPEAT_COUNTS[class_index])) > 1:
        rows = np.tile(rows, (repeat_count, 1))
        row_weights = None if row_weights is None else np.tile(row_weights, repeat_count)
        limits = None if limits is None else np.tile(limits, repeat_count)
        shares = shares and shares._replace(scales=np.tile(shares.scales, repeat_count))
    return LossBatch(rows, table if class_index else -table, row_weights, limits, shares)


def create_local_trainer(
    plan: MemberPlan,
    rows: MemberRows,
    min_class_rows: int = DEFAULT_MIN_CLASS_ROWS,
    noise_seed: int | None = None,
) -> LocalTrainer:
    """`noise_seed` makes a test reproducible. Without it, the noise is a secret of the member."""
    if not 1 <= min_class_rows <= MAX_BATCH_ROWS:
        raise TrainingError(f"min_class_rows is {min_class_rows}; expected 1 to {MAX_BATCH_ROWS}")
    return MemberTrainer(plan, rows, min_class_rows, noise_seed)
