"""What the leader knows about a round's loss from the base version and its own rows.

It needs no update, so it is computed during the members' round trip.
"""

from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.curvature import Curvature, sample_curvature_rows, split_curvature_rows
from fedauc.algorithms.lookup import LookupModel
from fedauc.algorithms.model import FloatArray, Jacobian
from fedauc.algorithms.noise import map_noisy_blocks
from fedauc.algorithms.optimizer import LocalProblem
from fedauc.algorithms.score_shift import find_shift_direction
from fedauc.algorithms.working_set import WorkingSet
from fedauc.training.contract.broadcast import Broadcast
from fedauc.training.holdout.candidates import collect_candidate_scores, select_candidates
from fedauc.training.leader.reference import CoordinatorRows


class RoundProblem(NamedTuple):
    """Every vector has the layout of `working_set.model`."""

    broadcast: Broadcast  # As members decode it.
    working_set: WorkingSet
    local: LocalProblem
    shift_direction: FloatArray
    row_indexes: NDArray[np.intp]  # Of `local.rows` in the coordinator's unlabelled rows.
    jacobians: list[Jacobian]  # Of consecutive blocks of `local.rows`.


def create_round_problem(
    broadcast: Broadcast,
    working_set: WorkingSet,
    iterate: FloatArray,
    coordinator_rows: CoordinatorRows,
    histograms: FloatArray,
    rare_row_count: float,
    seed: int,
    candidate_results: Sequence[bytes] = (),
) -> RoundProblem:
    """`iterate` has the full model's layout. `candidate_results` are from `CandidateScorer`."""
    model, weights = working_set.model, working_set.select_coordinates(iterate)
    generator = np.random.default_rng([broadcast.round_index, seed])
    unlabelled_rows = coordinator_rows.unlabelled
    window = select_candidates(len(unlabelled_rows), broadcast)
    if candidate_results:
        scores = collect_candidate_scores(candidate_results, len(unlabelled_rows), window)
    else:  # Two slices avoid a copy of the window's rows.
        first_rows = unlabelled_rows[window[0] : window[0] + len(window)]
        parts = first_rows, unlabelled_rows[: len(window) - len(first_rows)]
        scores = np.hstack([model.compute_scores(weights, rows) for rows in parts if len(rows)])
    class_masks = coordinator_rows.class_masks[:, window]
    indexes, row_weights, curvature_weights = sample_curvature_rows(
        scores, class_masks, histograms.astype(np.float64), broadcast.tables, generator
    )
    sample = unlabelled_rows[window[indexes]]
    blocks = split_curvature_rows(model, sample)
    compute_jacobian = partial(broadcast.noise.compute_jacobian, model, weights)
    jacobians = map_noisy_blocks(model, compute_jacobian, blocks, generator)
    if sum_noise := broadcast.sum_noise:  # The step minimizes the clipped loss.
        factors = sum_noise.compute_curvature_factors(broadcast.tables, scores[indexes], jacobians)
        curvature_weights = curvature_weights * factors
    curvature = Curvature(model.matrix_shapes, jacobians, curvature_weights)
    local = LocalProblem(curvature, sample, scores[indexes], row_weights, rare_row_count)
    if isinstance(model, LookupModel):
        rows = coordinator_rows.step[1] if coordinator_rows.step else unlabelled_rows
        local = local._replace(frequency_ridge=model.compute_frequency_ridge(rows))
        if coordinator_rows.step:
            local = local._replace(max_weights=model.compute_max_weights(coordinator_rows.step[0]))
    shift_direction = find_shift_direction(jacobians[0])
    return RoundProblem(broadcast, working_set, local, shift_direction, window[indexes], jacobians)
