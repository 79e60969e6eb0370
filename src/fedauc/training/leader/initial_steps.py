"""A cold start's first steps, which the leader takes on the step rows alone.

These steps are coarse, so a few thousand fraud rows give them as well as all members do, and each
saves a round. More steps would overfit those rows. See journal/decisions/initial-steps.md.

Every member receives the resulting weights, so the rows are clipped and get the noise of a sum.
"""

import hashlib
from functools import partial

import numpy as np

from fedauc.algorithms.hyperparameters import Hyperparameters
from fedauc.algorithms.model import FloatArray, Model
from fedauc.algorithms.optimizer import OptimizerState
from fedauc.algorithms.parallel import call_in_parallel
from fedauc.algorithms.regularization import NOMINAL_ROW_COUNT
from fedauc.algorithms.sampling import select_window
from fedauc.algorithms.working_set import WorkingSet, get_basis_network
from fedauc.masking.required_noise import SumRows
from fedauc.training.contract.broadcast import Broadcast
from fedauc.training.contract.interface import TrainingPlan
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.contract.sum_noise import RoundLoss, create_sum_noise
from fedauc.training.holdout.chunks import ClassRows
from fedauc.training.leader.learner import Learner, LearnerState, StepSolver
from fedauc.training.leader.participation import Participation
from fedauc.training.leader.planner import ClassGradients
from fedauc.training.leader.problem import RoundProblem, create_round_problem
from fedauc.training.leader.reference import SHARD_BATCH_ROWS, SHARD_COUNT, CoordinatorRows
from fedauc.training.leader.term_selection import get_wide_network
from fedauc.training.member.network import compute_class_gradient

FRAUD_ROWS_PER_STEP = 1200  # Of one batch of the step rows.


def count_initial_steps(
    model: Model, hyperparameters: Hyperparameters, step_rows: ClassRows | None
) -> int:
    """A wide table needs its first rounds to test terms, and another model's step can be slow."""
    if (
        step_rows is None
        or not get_basis_network(model)
        or get_wide_network(model, hyperparameters)
    ):
        return 0
    return min(len(step_rows[0]), SHARD_COUNT * SHARD_BATCH_ROWS[0]) // FRAUD_ROWS_PER_STEP


def take_initial_steps(
    plan: TrainingPlan, model: Model, rows: CoordinatorRows, state: LearnerState
) -> OptimizerState:
    """Return the optimizer's state for the first round. `state` has the random initial weights."""
    learner = Learner(plan, model, rows._replace(validation=None), state.iterate, state, {})
    class_totals = Participation(plan.row_ceilings, b"").compute_class_totals()
    rare_row_count = float(class_totals.min()) or NOMINAL_ROW_COUNT
    assert rows.step

    def prepare_step(broadcast: Broadcast) -> tuple[RoundProblem, StepSolver]:
        problem = create_round_problem(
            broadcast,
            WorkingSet(model, None),
            broadcast.weights,
            rows,
            learner.tables.histograms,
            rare_row_count,
            plan.settings.seed,
        )
        return problem, learner.prepare_step(problem)

    for index in range(count_initial_steps(model, state.hyperparameters, rows.step)):
        learner.advance_tables(
            plan.start_version, np.zeros(0, bool), lambda histograms, *_: histograms
        )
        noise, iterate = learner.compute_noise(rare_row_count), learner.optimizer_state.iterate
        batches = [
            class_rows[select_window(len(class_rows), SHARD_COUNT * size, index)]
            for class_rows, size in zip(rows.step, SHARD_BATCH_ROWS, strict=True)
        ]
        counts = np.array(list(map(len, batches)), np.float64)
        loss = RoundLoss(model, iterate, noise, learner.tables.tables, learner.tables.histograms)
        sum_rows = SumRows(counts, counts, counts)
        sum_noise = create_sum_noise(plan.settings.sum_noise, sum_rows, loss, rows.step, index)
        broadcast = Broadcast(index, (0, 0), noise, loss.tables, iterate, sum_noise=sum_noise)
        prepared, values = call_in_parallel(
            partial(prepare_step, broadcast),
            partial(_compute_noisy_gradients, model, broadcast, batches, plan.settings),
        )
        gradients = ClassGradients(values, None, False, np.zeros_like(values))
        step = learner.compute_step(*prepared, gradients)
        learner.optimizer_state = step.state
    return learner.optimizer_state


def _compute_noisy_gradients(
    model: Model, broadcast: Broadcast, batches: list[FloatArray], settings: TrainingSettings
) -> FloatArray:
    stream = 2
    if broadcast.sum_noise:  # It must be secret. Members know `seed`, but not the rows.
        digest = hashlib.sha256(np.concatenate(batches).tobytes())
        # One noise sample at two scales would cancel in a weighted difference of two jobs' steps.
        if (scales := (settings.sum_noise, settings.regularization)) != (1, 1):
            digest.update(np.array(scales, "<f8").tobytes())
        stream = int.from_bytes(digest.digest())
    generator = np.random.default_rng([broadcast.round_index, settings.seed, stream])
    gradients = np.empty((2, model.parameter_count), np.float32)
    for index, rows in enumerate(batches):
        gradients[index] = compute_class_gradient(model, broadcast, index, rows, 1, generator)[1]
    if broadcast.sum_noise:
        broadcast.sum_noise.add_noise(gradients, map(len, batches), generator)
    return gradients
