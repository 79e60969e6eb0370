"""The member's side of a network round: class gradients and scores from its own rows."""

import math
from collections.abc import Sequence
from functools import lru_cache, partial
from typing import NamedTuple

import numpy as np

from fedauc.algorithms.lookup import LookupModel
from fedauc.algorithms.model import FloatArray, Model
from fedauc.algorithms.noise import LossBatch
from fedauc.algorithms.objectives import has_tail_loss
from fedauc.algorithms.scores import interpolate_table, quantize_scores
from fedauc.masking.required_noise import MAX_COUNTED_ROWS
from fedauc.training.contract.broadcast import Broadcast
from fedauc.training.contract.fraud_weights import (
    compute_row_factors,
    draw_priorities,
    request_weight_ratio,
)
from fedauc.training.contract.imputation import impute_rows
from fedauc.training.contract.payload import MAX_BATCH_ROWS, MAX_GRADIENT_VALUE, LocalUpdate
from fedauc.training.contract.rotation import compute_member_factors
from fedauc.training.member.batches import compute_sampling_rate, select_batch_indexes
from fedauc.training.member.data import MemberData
from fedauc.training.member.hard_negatives import HardNegativeSampler
from fedauc.training.member.shared_scores import MAX_REUSE_ROUND_COUNT, hide_scores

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


class NetworkMember:
    def __init__(self, data: MemberData) -> None:
        self._plan, self._model, self._min_class_rows = data.plan, data.model, data.min_class_rows
        self._hard_negatives = HardNegativeSampler(data.rows.negative)
        self._class_rows, self._row_counts = data.rows[:2], data.rows.row_counts
        self._get_fraud_factors = lru_cache(1)(
            partial(compute_row_factors, data.rows.fraud_weights)
        )
        self._weight_ratio = request_weight_ratio(data.rows.fraud_weights)

    def compute_update(
        self,
        broadcast: Broadcast,
        increments: list[memoryview],
        generator: np.random.Generator,
        row_share: float,
    ) -> LocalUpdate:
        model = broadcast.restrict_model(self._model)
        batches, batch_sizes = [], [0, 0]
        factors = compute_member_factors(broadcast.rotation, broadcast.round_index, self._plan)
        for class_index, factor in enumerate(factors):
            if factor and self._row_counts[class_index]:
                batch, size = self._select_class_batch(
                    model, broadcast, class_index, factor, generator, row_share
                )
                batches.append(batch)
                batch_sizes[class_index] = size
        gradients = np.zeros((2, len(broadcast.weights)), np.float32)
        codes = [np.empty(0, np.int16)] * 2
        results = compute_class_gradients(model, broadcast, batches, generator) if batches else []
        for batch, (scores, gradient) in zip(batches, results, strict=True):
            class_index = batch.class_index
            reuse_round_count = len(self._class_rows[class_index]) / batch_sizes[class_index]
            reuse_round_count *= factors[class_index]
            if class_index == 1 and reuse_round_count <= MAX_REUSE_ROUND_COUNT:
                scores = hide_scores(scores, broadcast.max_legitimate_score, generator)
            codes[class_index] = quantize_scores(scores[: batch_sizes[class_index]])
            if not gradient.dot(gradient) <= MAX_GRADIENT_VALUE**2:  # Cheaper than clipping always.
                gradient.clip(-MAX_GRADIENT_VALUE, MAX_GRADIENT_VALUE, out=gradient)
            gradients[class_index] = gradient
        if broadcast.sum_noise:
            broadcast.sum_noise.add_noise(gradients, self._row_counts, generator)
        fields = (batch_sizes[0], batch_sizes[1]), gradients, (codes[0], codes[1])
        return LocalUpdate(self._row_counts, *fields, weight_ratio=self._weight_ratio)

    def _select_class_batch(
        self,
        model: Model,
        broadcast: Broadcast,
        class_index: int,
        weight_factor: int,
        generator: np.random.Generator,
        row_share: float,
    ) -> tuple[ClassBatch, int]:
        """Also return the size to declare, which excludes the hard negatives."""
        row_count, rows = self._row_counts[class_index], self._class_rows[class_index]
        plan = self._plan
        round_rows = plan.settings.compute_round_rows(
            broadcast.class_totals[0], broadcast.weight_ratio
        )
        totals = broadcast.class_totals[class_index], round_rows[class_index]
        rate = weight_factor * float(compute_sampling_rate(row_count, *totals, plan.member_count))
        is_clipped = broadcast.row_sensitivities[class_index] < math.inf
        max_size = MAX_BATCH_ROWS
        if broadcast.batch_limits[class_index]:
            max_size = (plan.row_ceilings or broadcast.batch_limits)[class_index]
        size = math.ceil(rate * row_count)
        # A clipped class would lose weight, and under `MAX_COUNTED_ROWS` a sum could need noise.
        if row_share < 1 and not is_clipped:
            size = min(size, max(math.ceil(row_share * min(size, max_size)), MAX_COUNTED_ROWS))
        priorities = None
        ratio = max(len(rows) / max(min(size, max_size), 1), 1)
        if class_index == 0 and (factors := self._get_fraud_factors(ratio)) is not None:
            priorities = draw_priorities(factors, generator)
        # Known windows would help a fit to small sums.
        indexes = select_batch_indexes(
            rows,
            size,
            self._min_class_rows,
            broadcast.round_index // weight_factor,
            generator if is_clipped else None,
            max_size,
            priorities,
        )
        size, row_weights = len(indexes), None
        if class_index == 1 and has_tail_loss(plan.settings.objective, broadcast.tables):
            indexes, row_weights = self._hard_negatives.extend_batch(
                model, broadcast, indexes, generator
            )
        rows, imputation = rows.take(indexes, axis=0), broadcast.imputation
        if imputation and plan.member_index in imputation.member_indexes:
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
