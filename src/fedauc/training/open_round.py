"""What the leader knows about the round that members are computing.

Its preparation needs only the base version, so it runs during the members' round trip.
"""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from fedauc.algorithms.curvature import Curvature, sample_curvature_rows
from fedauc.algorithms.model import FloatArray, Model, split_blocks
from fedauc.algorithms.optimizer import Gradient, LocalProblem, OptimizerState
from fedauc.algorithms.parallel import THREAD_COUNT
from fedauc.algorithms.pool import Segment
from fedauc.algorithms.score_shift import find_shift_direction
from fedauc.masking.opening import Aggregate
from fedauc.masking.quantization import Vectors
from fedauc.screening.interface import Decision
from fedauc.training.broadcast import Broadcast
from fedauc.training.local import select_batch
from fedauc.training.reference import (
    CoordinatorRows,
    ReferenceGradients,
)
from fedauc.training.settings import TrainingSettings

CANDIDATE_ROW_COUNT = 10_240  # The rows that are scored to sample the curvature's rows.


@dataclass(frozen=True)
class WeightedUpdates:
    """The round's updates after screening."""

    decision: Decision
    aggregate: Aggregate
    segment: Segment


@dataclass
class OpenRound:
    broadcast: Broadcast  # As members decode it.
    problem: LocalProblem
    shift_direction: FloatArray
    reference: ReferenceGradients | None
    vectors: Vectors  # See `LeaderScreening.create_vectors`.
    apply_gradient: Callable[[Gradient], OptimizerState] | None = None
    has_same_members: bool = False  # As the previous round.
    updates: WeightedUpdates | None = None  # From `Trainer.apply_step` on.
    candidate: OptimizerState | None = None  # After the step, and before its validation.
    is_step_rejected: bool = False
    is_final: bool = False


def create_local_problem(
    settings: TrainingSettings,
    model: Model,
    weights: FloatArray,
    rows: CoordinatorRows,
    broadcast: Broadcast,
    histograms: FloatArray,
    rare_row_count: float,
) -> tuple[LocalProblem, FloatArray]:
    """Also return the shift direction."""
    generator = np.random.default_rng([broadcast.round_index, settings.seed])
    candidates = select_batch(rows.unlabelled, CANDIDATE_ROW_COUNT, broadcast.round_index)
    scores = model.compute_scores(weights, candidates)
    indexes, row_weights = sample_curvature_rows(
        scores, histograms.astype(np.float64), broadcast.tables, generator
    )
    sample = candidates[indexes]
    jacobians = [
        broadcast.noise.compute_jacobian(model, weights, block, generator)
        for block in np.array_split(sample, min(THREAD_COUNT, len(split_blocks(sample))))
    ]
    curvature = Curvature(model.matrix_shapes, jacobians, row_weights)
    problem = LocalProblem(curvature, sample, scores[indexes], row_weights, rare_row_count)
    return problem, find_shift_direction(jacobians[0])
