"""Turns a round's class gradients into weights, and decides when the job ends.

    prepare_step     the round's problem -> `StepSolver`
    compute_step     the class gradients -> `Step`
    validate_step    the next optimizer state -> `RoundOutcome`
    advance_tables   the pool -> the next round's coefficient tables

The weights that are kept between rounds have the full model's layout.
"""

from collections.abc import Callable, Mapping
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.gauss_newton import DEFAULT_LEARNING_RATE, RAMP_STEP_COUNT, GaussNewton
from fedauc.algorithms.hyperparameters import Hyperparameters
from fedauc.algorithms.model import FloatArray, Model
from fedauc.algorithms.noise import Noise, compute_correlations
from fedauc.algorithms.objectives import PAIR_OBJECTIVES, compute_class_scales, compute_loss_ratio
from fedauc.algorithms.optimizer import Gradient, Optimizer, OptimizerState
from fedauc.algorithms.regularization import compute_noise_deviations
from fedauc.algorithms.score_shift import remove_shift
from fedauc.algorithms.scores import compute_pair_error
from fedauc.masking.plan import REQUIRED_ROW_COUNT, REQUIRED_ROW_SHARE
from fedauc.training.contract.interface import TrainingError, TrainingPlan, Validation
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.leader.anchor import compute_anchor_gradient, encode_anchor
from fedauc.training.leader.overfitting import (
    BASELINE_ROUND_INDEX,
    OverfittingState,
    compute_step_auc,
)
from fedauc.training.leader.planner import ClassGradients
from fedauc.training.leader.problem import RoundProblem
from fedauc.training.leader.reference import CoordinatorRows
from fedauc.training.leader.schedule import (
    MIN_PHASE_ROUND_COUNT,
    NetworkSchedule,
    create_network_schedule,
)
from fedauc.training.leader.score_tables import HistogramLimit, ScoreTables
from fedauc.training.leader.stopping import Phase
from fedauc.training.leader.synthetic_anchor import SyntheticAnchor, has_absent_holders
from fedauc.training.leader.validation import Validator, ValidatorState

# The reference has no curvature of a pattern that it lacks, so a descent can oscillate. Each of its
# versions that is not selected raises that damping. In the first steps, it would slow the pattern.
UNCOVERED_GROWTH_FACTOR, MAX_UNCOVERED_FACTOR = 1.5, 4.0

StepSolver = Callable[[Gradient], OptimizerState]


class LearnerState(msgspec.Struct):
    """An empty field has its value at the start of a job."""

    hyperparameters: Hyperparameters
    iterate: bytes
    optimizer_memory: bytes
    schedule: NetworkSchedule
    anchor: bytes | None  # See `encode_anchor`. None without an anchor.
    score_tables: bytes = b""  # Includes the dual variables.
    validator: ValidatorState | None = None
    empty_round_count: int = 0  # The rounds that took no step, apart from the deferred ones.
    needs_slow_members: bool = False  # The other members have too few rows for a sum.
    synthetic_anchor: bytes | None = None
    has_absent_holders: bool = False  # In the last round of a job with an anchor.
    overfitting: OverfittingState = msgspec.field(default_factory=OverfittingState)
    uncovered_factor: float = 1.0


class Step(NamedTuple):
    """Every vector has the layout of the round's working set."""

    gradient: FloatArray  # Of the objective.
    state: OptimizerState  # After the step.


class RoundOutcome(NamedTuple):
    weights: bytes  # Those that the version publishes.
    is_step_rejected: bool
    is_final: bool
    validation: Validation | None


def create_optimizer(
    settings: TrainingSettings, model: Model, hyperparameters: Hyperparameters
) -> Optimizer:
    return GaussNewton(model, hyperparameters, settings.learning_rate, settings.regularization)


def create_learner_state(
    settings: TrainingSettings,
    model: Model,
    hyperparameters: Hyperparameters,
    weights: FloatArray,
    is_warm_start: bool,
    min_descent_round_count: int,
) -> LearnerState:
    """Return the state of a job that starts from `weights`."""
    optimizer = create_optimizer(settings, model, hyperparameters)
    iterate, _, memory = optimizer.create_state(weights, is_warm_start)
    schedule = create_network_schedule(
        settings, min_descent_round_count, hyperparameters.min_refinement_round_count, is_warm_start
    )
    anchor = b"" if is_warm_start else None
    return LearnerState(hyperparameters, iterate.tobytes(), memory, schedule, anchor)


class Learner:
    def __init__(
        self,
        plan: TrainingPlan,
        full_model: Model,
        rows: CoordinatorRows,
        weights: bytes,
        state: LearnerState,
        pool: Mapping[int, bytes],
    ) -> None:
        self._settings, self._model, self._rows = plan.settings, full_model, rows
        self._start_version, self._hyperparameters = plan.start_version, state.hyperparameters
        self._correlations = compute_correlations(rows.probe)
        self._is_continuous = np.isin(np.arange(plan.input_width), plan.continuous_inputs)
        self._lookup_inputs = [index for index, _ in plan.lookup_inputs]

        iterate, average = (np.frombuffer(data, np.float32) for data in (state.iterate, weights))
        self.optimizer = create_optimizer(self._settings, full_model, state.hyperparameters)
        self.optimizer_state = OptimizerState(iterate, average, state.optimizer_memory)
        self.tables = ScoreTables(self._settings, state.score_tables, pool)
        self._validator = rows.validation and Validator(
            full_model, rows.validation, average, state.validator
        )
        self.schedule = state.schedule
        self._anchor = state.anchor
        if self._anchor == b"":
            self._anchor = encode_anchor(full_model, average, rows.unlabelled)
        self._empty_round_count = state.empty_round_count
        self._needs_slow_members, self._overfitting = state.needs_slow_members, state.overfitting
        self._uncovered_factor = state.uncovered_factor
        self._plan, self._has_absent_holders = plan, state.has_absent_holders
        self._synthetic_anchor = SyntheticAnchor(plan, rows, state.synthetic_anchor)

    def create_state(self) -> LearnerState:
        return LearnerState(
            self._hyperparameters,
            self.optimizer_state.iterate.tobytes(),
            self.optimizer_state.memory,
            self.schedule,
            self._anchor,
            self.tables.encode_state(),
            self._validator.state if self._validator else None,
            self._empty_round_count,
            self._needs_slow_members,
            self._synthetic_anchor.state,
            self._has_absent_holders,
            self._overfitting,
            self._uncovered_factor,
        )

    def is_waiting_round(self) -> bool:
        return self._needs_slow_members or self.schedule.is_waiting_round()

    def compute_noise(self, rare_row_count: float) -> Noise:
        """Return the noise under which the next round's gradients are computed."""
        deviations = compute_noise_deviations(
            rare_row_count, compute_pair_error(self.tables.histograms)
        )
        factor = self._settings.regularization * self._hyperparameters.noise_factor
        factor *= self.schedule.get_regularization_factor()
        continuous, indicator, dropout = factor * np.array(deviations)
        input_deviations = np.where(self._is_continuous, continuous, indicator).astype(np.float32)
        input_deviations[self._lookup_inputs] = 0
        return Noise(self._correlations, input_deviations, dropout)

    def prepare_step(self, problem: RoundProblem) -> StepSolver:
        working_set = problem.working_set
        optimizer = create_optimizer(self._settings, working_set.model, self._hyperparameters)
        state = optimizer.map_state(self.optimizer_state, working_set.select_coordinates)
        anchor_gradient = None
        if self._anchor:
            anchor_gradient = compute_anchor_gradient(self._anchor, problem)
            if self._has_absent_holders:
                anchor_gradient += self._synthetic_anchor.compute_gradient(problem)
        local = problem.local._replace(
            is_refinement=self.schedule.get_phase() is not Phase.DESCENT,
            anchor_gradient=anchor_gradient,
            l1_factor=self._overfitting.l1_factor * self.schedule.get_regularization_factor(),
            uncovered_factor=self._uncovered_factor,
            loss_ratio=compute_loss_ratio(
                self._settings.objective,
                self.tables.histograms.astype(np.float64),
                problem.broadcast.tables,
            ),
        )
        return optimizer.prepare_step(state, local)

    def compute_step(
        self, problem: RoundProblem, solve_step: StepSolver, gradients: ClassGradients
    ) -> Step:
        gradient = self._combine_class_gradients(problem, gradients.values)
        state = solve_step(Gradient(gradient, gradients.has_same_members, gradients.discrepancy))
        if not np.isfinite(state.average).all():
            version = self._start_version + problem.broadcast.round_index
            raise TrainingError(f"the weights after version {version} are not finite")
        if self._settings.objective in PAIR_OBJECTIVES:
            # Such an objective ignores a shift of all scores, so they would drift off the grid.
            length = min(self._settings.learning_rate / DEFAULT_LEARNING_RATE, 1)
            shift = length * self.tables.get_mean_score() * problem.shift_direction
            state = state._replace(iterate=state.iterate - shift, average=state.average - shift)
        return Step(gradient, state)

    def record_absent_members(self, absent_members: list[int]) -> None:
        """Call before `validate_step`, so that the synthetic anchor precedes the round's step."""
        if not self._anchor:
            return
        self._has_absent_holders = has_absent_holders(self._plan, set(absent_members))
        if self._has_absent_holders and self._synthetic_anchor.state is None:
            self._synthetic_anchor.select_rows(self._model, self.optimizer_state.average)

    def validate_step(
        self, state: OptimizerState | None, is_sweep: bool, is_deferred: bool, absent_share: float
    ) -> RoundOutcome:
        """Adopt `state` unless validation rejects it. It is None if the round took no step.

        With `is_sweep`, earlier versions lack the columns that were not tested yet, so the job must
        not publish them. `is_deferred` means that a sum stayed closed for a cause that the next
        round removes. See `Schedule.record_round` for `absent_share`.
        """
        validator, schedule, is_rejected = self._validator, self.schedule, False
        if state:
            if validator and not validator.validate_step(state.average):
                state, is_rejected = self.optimizer.reject_step(self.optimizer_state), True
            elif validator:
                self._select_version(validator, is_sweep, absent_share)
            self.optimizer_state = state
        if validator and self._rows.step:
            step_auc = compute_step_auc(self._model, validator.weights, self._rows.step)
            is_baseline = schedule.round_index <= BASELINE_ROUND_INDEX or is_sweep
            self._overfitting.record_version(step_auc, validator.ranks, is_baseline)
        if validator and self._anchor and validator.has_large_gain():
            self._anchor = None  # The parent is far from the optimum.
            # A gain that takes longer can come from averaging the sums' noise. Descent undoes it.
            if schedule.round_index < MIN_PHASE_ROUND_COUNT:
                schedule.resume_descent()
        is_deferred = is_deferred and schedule.defer_round()
        auc = validator.get_auc() if validator else 0.0  # A constant gives the shortest phases.
        is_final = schedule.record_round(None if is_deferred else auc, absent_share)
        round_count = schedule.round_index - schedule.deferred_round_count
        if state is None:
            self._empty_round_count += not is_deferred
            self._check_empty_rounds(round_count, is_final)
        weights = self.optimizer_state.average.tobytes()
        if not validator:
            return RoundOutcome(weights, is_rejected, is_final, None)
        validation = Validation(
            auc=auc,
            selected_version=validator.state.selection.version,
            is_step_rejected=is_rejected,
            reference_positive_count=self._rows.distinct_fraud_row_count,
        )
        if is_final:
            weights = validator.get_selected_weights()
        return RoundOutcome(weights, is_rejected, is_final, validation)

    def advance_tables(
        self, version: int, is_excluded: NDArray[np.bool_], limit_histograms: HistogramLimit
    ) -> None:
        """`is_excluded` marks the members whose pool entries are left out."""
        rows, iterate = self._rows, self.optimizer_state.iterate
        probe_scores = self._model.compute_scores(iterate, rows.probe)
        if not np.isfinite(probe_scores).all():
            raise TrainingError(f"version {version} gives scores that are not finite")

        def compute_substitute_scores(class_index: int) -> FloatArray:
            if rows.step is None:
                return probe_scores
            return self._model.compute_scores(iterate, rows.step[class_index][: len(rows.probe)])

        objective = self._settings.objective
        # The pair loss alone finds the fraud patterns in fewer rounds.
        if objective == "pairwise-tail" and self.schedule.get_phase() is Phase.DESCENT:
            objective = "pairwise"
        self.tables.advance_tables(
            version,
            objective,
            probe_scores,
            is_excluded,
            compute_substitute_scores,
            limit_histograms,
        )

    def _select_version(self, validator: Validator, is_sweep: bool, absent_share: float) -> None:
        schedule = self.schedule
        version = self._start_version + schedule.round_index + 1
        if is_sweep:
            validator.restart_selection(version)
        # Members whose legitimate rows outrank their fraud rows contradict a warm start's parent.
        elif schedule.has_descent() or compute_pair_error(self.tables.histograms) < 0.5:
            # Earlier versions lack the slow members' rows, or had too little regularization.
            has_more_rows = (
                schedule.is_waiting_round() and absent_share < schedule.prompt_absent_share
            )
            validator.select_version(version, has_more_rows or self._overfitting.l1_factor > 1)
        is_late = schedule.get_phase() is Phase.DESCENT and schedule.round_index >= RAMP_STEP_COUNT
        if is_late and validator.state.selection.version != version:
            factor = self._uncovered_factor * UNCOVERED_GROWTH_FACTOR
            self._uncovered_factor = min(factor, MAX_UNCOVERED_FACTOR)

    def _combine_class_gradients(self, problem: RoundProblem, gradients: FloatArray) -> FloatArray:
        """Return the objective's gradient."""
        mean_coefficients = gradients @ problem.shift_direction * np.array([-1.0, 1.0])
        class_scales = compute_class_scales(self._settings.objective, mean_coefficients)
        gradient: FloatArray = class_scales @ gradients
        if self._settings.objective == "min-max":
            return remove_shift(gradient, problem.shift_direction, problem.local.curvature)
        return gradient

    def _check_empty_rounds(self, round_count: int, is_final: bool) -> None:
        """Unchanged weights look like a plateau, but a job must not finish without training."""
        if 2 * self._empty_round_count <= round_count:
            return
        self._needs_slow_members = round_count > 2
        if is_final:
            raise TrainingError(
                f"{self._empty_round_count} of {round_count} rounds took no step, because too "
                "many rows of a class were missing or excluded by screening, or its sum failed the "
                f"checksum; a sum needs min_sum_rows={self._settings.min_sum_rows} rows, and a "
                f"share of {REQUIRED_ROW_SHARE} of the reported rows or {REQUIRED_ROW_COUNT} of "
                "them; `fedauc job report` names the missing and excluded members; "
                "enroll ceilings for all members, or only a part of their rows may count"
            )
