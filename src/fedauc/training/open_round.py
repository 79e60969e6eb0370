"""What the leader knows about the round that members are computing.

`create_open_round` needs only the committed version, so it runs during the members' round trip,
and any replica computes the same result.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from fedauc.algorithms.curvature import Curvature, sample_curvature_rows
from fedauc.algorithms.model import FloatArray, Model
from fedauc.algorithms.objectives import PAIR_OBJECTIVES
from fedauc.algorithms.optimizer import Gradient, LocalProblem, Optimizer, OptimizerState
from fedauc.algorithms.pool import Segment
from fedauc.algorithms.score_shift import find_shift_direction
from fedauc.masking.opening import Aggregate
from fedauc.masking.quantization import Vectors, quantize_vectors
from fedauc.screening.interface import RANDOM_VECTOR_COUNT, Decision
from fedauc.screening.leader import LeaderScreening
from fedauc.training.broadcast import Broadcast
from fedauc.training.local import select_batch
from fedauc.training.reference import (
    CoordinatorRows,
    ReferenceGradients,
    compute_reference_gradients,
)
from fedauc.training.settings import TrainingSettings

CANDIDATE_ROW_COUNT = 10_240  # The rows that are scored to sample the curvature's rows.
CURVATURE_BLOCK_ROW_COUNT = 1056  # One block per thread, also if a few more rows are sampled.


@dataclass(frozen=True)
class WeightedUpdates:
    """The round's updates after screening."""

    decision: Decision
    aggregate: Aggregate
    segment: Segment


@dataclass
class OpenRound:
    broadcast: Broadcast  # As members decode it.
    curvature: Curvature
    shift_direction: FloatArray
    reference: ReferenceGradients | None
    vectors: Vectors  # See `LeaderScreening.create_vectors`.
    apply_gradient: Callable[[Gradient], OptimizerState]
    has_same_members: bool = False  # As the previous round.
    updates: WeightedUpdates | None = None  # From `Trainer.apply_step` on.
    candidate: OptimizerState | None = None  # After the step, and before its validation.
    is_step_rejected: bool = False
    is_final: bool = False


def create_open_round(
    screening: LeaderScreening,
    settings: TrainingSettings,
    model: Model,
    optimizer: Optimizer,
    state: OptimizerState,
    rows: CoordinatorRows,
    broadcast: Broadcast,
    histograms: FloatArray,
    rare_row_count: float,
    secret_generator: np.random.Generator,
) -> OpenRound:
    generator = np.random.default_rng([broadcast.round_index, settings.seed])
    candidates = select_batch(rows.unlabelled, CANDIDATE_ROW_COUNT, broadcast.round_index)
    scores = model.compute_scores(state.iterate, candidates)
    indexes, row_weights = sample_curvature_rows(
        scores, histograms.astype(np.float64), broadcast.tables, generator
    )
    sample = candidates[indexes]
    jacobians = [
        broadcast.noise.compute_jacobian(model, state.iterate, block, generator)
        for block in np.array_split(sample, math.ceil(len(sample) / CURVATURE_BLOCK_ROW_COUNT))
    ]
    curvature = Curvature(model.matrix_shapes, jacobians, row_weights)
    problem = LocalProblem(curvature, sample, scores[indexes], row_weights, rare_row_count)
    round_rows = settings.positive_batch_rows, settings.negative_batch_rows
    rates = (round_rows / np.maximum(broadcast.class_totals, 1)).tolist()
    reference = rows.step and compute_reference_gradients(
        model, broadcast, rows.step, rates, generator
    )
    shift_direction = find_shift_direction(jacobians[0])
    values = screening.create_vectors(
        reference,
        curvature.kronecker,
        shift_direction * (settings.objective in PAIR_OBJECTIVES),
        secret_generator,
    )
    vectors = quantize_vectors(values, RANDOM_VECTOR_COUNT, secret_generator)
    return OpenRound(
        broadcast,
        curvature,
        shift_direction,
        reference,
        vectors,
        optimizer.prepare_step(state, problem),
    )
