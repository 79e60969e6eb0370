"""The leader's side of a round: it joins `RoundPlanner` and `Learner`, and encodes each version.

Everything that a later round depends on is in the snapshot, except the secret random generator.
Nothing here sees a report row.
"""

from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from fedauc.algorithms.model import BLOCK_ROW_COUNT, FloatArray, Model
from fedauc.algorithms.optimizer import OptimizerState
from fedauc.algorithms.regularization import NOMINAL_ROW_COUNT
from fedauc.algorithms.term_tests import TermTest
from fedauc.algorithms.working_set import WorkingSet, get_basis_network
from fedauc.masking.summaries import Summaries
from fedauc.training.contract.broadcast import Broadcast, decode_broadcast, encode_broadcast
from fedauc.training.contract.increments import Increments
from fedauc.training.contract.interface import (
    BaseVersion,
    OpenedSum,
    Snapshot,
    Trainer,
    TrainingPlan,
)
from fedauc.training.holdout.candidates import create_candidate_request
from fedauc.training.leader.learner import Learner, LearnerState, StepSolver
from fedauc.training.leader.planner import PreparedRound, RoundPlanner
from fedauc.training.leader.problem import RoundProblem, create_round_problem
from fedauc.training.leader.reference import (
    CoordinatorRows,
    combine_reference_results,
    create_reference_tasks,
    run_reference_task,
)
from fedauc.training.leader.sum_planner import PlannedSum, PlannerState, ScreenedSum
from fedauc.training.leader.term_selection import SelectorState, TermSelector, get_wide_network
from fedauc.training.member.hard_negatives import SAMPLE_FRACTION

FORMAT_VERSION = 6


class TrainerState(msgspec.Struct):
    """The content of `Snapshot.state`, which is compressed: most of a wide model is 0."""

    format_version: int
    learner: LearnerState
    selector: SelectorState
    planner: PlannerState = msgspec.field(default_factory=PlannerState)


class PreparedStep(NamedTuple):
    solver: StepSolver
    term_test: TermTest | None  # None if the job trains every term.


class ProposedStep(NamedTuple):
    """A round's result before validation."""

    screened: ScreenedSum
    state: OptimizerState | None  # In the full model's layout; None if the round took no step.
    weights: bytes
    increments: Increments = ()


def decode_trainer_state(data: bytes) -> TrainerState:
    return msgspec.msgpack.decode(zstandard.decompress(data), type=TrainerState)


class RoundTrainer(Trainer):
    # Those of the open round, in the order of its phases:
    _problem: RoundProblem
    _prepared: PreparedRound
    _prepared_step: PreparedStep
    _planned: PlannedSum[PreparedRound]
    _proposed: ProposedStep

    def __init__(
        self,
        plan: TrainingPlan,
        model: Model,
        rows: CoordinatorRows,
        version: int,
        weights: bytes,
        state: TrainerState,
        pool: Mapping[int, bytes],
        start_next_stage: Callable[[BaseVersion], tuple[Snapshot, Trainer]] | None = None,
    ) -> None:
        """`start_next_stage` receives the version that would otherwise end the job."""
        self._pool, self._start_next_stage = dict(pool), start_next_stage
        self._plan, self._model, self._rows, self._version = plan, model, rows, version
        self._planner = RoundPlanner(plan, model, rows, state.planner)
        self._learner = Learner(plan, model, rows, weights, state.learner, pool)
        self._learner.tables.pool.evict_entries(version)
        network = get_wide_network(model, state.learner.hyperparameters)
        self._selector = TermSelector(network, state.selector) if network else None
        self._working_set = self._select_working_set()
        self._broadcasts: dict[int, bytes] = {}  # By version. Only the newest is kept.

    def create_initial_snapshot(self) -> Snapshot:
        self._advance_tables(np.empty(0, np.int64))
        broadcast = decode_broadcast(self._encode_broadcast())
        norms = self._planner.estimate_gradient_norms(self._working_set.model, broadcast)
        return self._encode_snapshot(self._learner.optimizer_state.average.tobytes(), norms)

    def create_reference_tasks(self, max_task_count: int) -> list[bytes]:
        if self._rows.step is None:
            return []
        return create_reference_tasks(
            self._encode_broadcast(),
            self._working_set.model,
            self._rows.step,
            self._plan.settings,
            max_task_count,
        )

    def create_candidate_request(self, worker_count: int) -> bytes:
        broadcast = decode_broadcast(self._encode_broadcast())
        iterate = self._learner.optimizer_state.iterate
        return create_candidate_request(self._rows.segment_sizes, broadcast, iterate, worker_count)

    def start_round(self, candidate_results: Sequence[bytes] = ()) -> None:
        self._problem = create_round_problem(
            decode_broadcast(self._encode_broadcast()),
            self._working_set,
            self._learner.optimizer_state.iterate,
            self._rows,
            self._learner.tables.histograms,
            self._count_rare_rows(),
            self._plan.settings.seed,
            candidate_results,
        )

    def prepare_round(
        self, generator: np.random.Generator, reference_results: Sequence[bytes] = ()
    ) -> PreparedRound:
        results = reference_results or [
            run_reference_task(self._model, task) for task in self.create_reference_tasks(1)
        ]
        reference = combine_reference_results(results) if results else None
        self._prepared = self._planner.prepare_round(self._problem, reference, generator)
        return self._prepared

    def prepare_step(self) -> None:
        problem, term_test = self._problem, None
        if self._selector and (network := get_basis_network(problem.working_set.model)):
            term_test = TermTest(network, problem.broadcast.weights, problem.local)
        self._prepared_step = PreparedStep(self._learner.prepare_step(problem), term_test)

    def plan_sum(
        self,
        summaries: Summaries,
        key_indexes: NDArray[np.int64],
        has_screener: bool,
        generator: np.random.Generator,
    ) -> PlannedSum[PreparedRound]:
        arguments = self._prepared, summaries, key_indexes, has_screener, generator
        self._planned = self._planner.plan_sum(*arguments, self._is_waiting_round())
        return self._planned

    def apply_step(self, opened: OpenedSum) -> ProposedStep:
        self._proposed = self._compute_step(self._planned, self._prepared_step, opened)
        return self._proposed

    def finish_round(self) -> tuple[Snapshot, Trainer]:
        snapshot = self._create_snapshot(self._proposed)
        if not snapshot.is_repeated:
            pool = self._pool | {self._version: snapshot.pool_entries}
            self._pool = {version: pool[version] for version in snapshot.pool_versions}
        if snapshot.is_final and self._start_next_stage:
            return self._start_next_stage(BaseVersion(self._version, snapshot, self._pool))
        return snapshot, self

    def _compute_step(
        self, planned: PlannedSum[PreparedRound], prepared_step: PreparedStep, opened: OpenedSum
    ) -> ProposedStep:
        learner, problem = self._learner, planned.prepared.problem
        screened = self._planner.screen_sum(planned, opened, self._version)
        if not screened.has_both_classes:
            return ProposedStep(screened, None, learner.optimizer_state.average.tobytes())
        gradients = self._planner.compute_class_gradients(planned, screened.aggregate)
        step = learner.compute_step(problem, prepared_step.solver, gradients)
        state = step.state
        # Validation follows, so it rejects a harmful removal of terms together with the step.
        if self._selector and (test := prepared_step.term_test):
            noise_sample = gradients.noise_sample.sum(axis=0)
            z_scores = test.compute_z_scores(
                step.gradient, self._estimate_variance(problem), noise_sample
            )
            is_kept = self._selector.record_test(
                problem.broadcast, z_scores, test.weight_norms, problem.local.rare_row_count
            )
            state = learner.optimizer.map_state(
                state, test.create_removal_map(is_kept), step.gradient
            )
        state = learner.optimizer.map_state(state, problem.working_set.expand_coordinates)
        return ProposedStep(screened, state, state.average.tobytes())

    def _create_snapshot(self, step: ProposedStep) -> Snapshot:
        screened = step.screened
        self._learner.record_absent_members(self._planner.participation.list_absent_members())
        if screened.is_deferred and step.state is None and self._learner.schedule.repeat_round():
            self._broadcasts = {}
            snapshot = self._encode_snapshot(step.weights, screened.aggregate.gradient_norms)
            snapshot = msgspec.structs.replace(snapshot, is_repeated=True)
        else:
            snapshot = self._advance_version(step)
        return screened.record_outcome(snapshot)

    def _advance_version(self, step: ProposedStep) -> Snapshot:
        screened = step.screened
        is_sweep = bool(self._selector and self._selector.is_initial_sweep(self._round_index))
        participation = self._planner.participation
        totals = participation.compute_class_totals()
        accepted_shares = participation.count_accepted_rows() / totals.clip(1)
        self._learner.schedule.record_accepted_share(float(accepted_shares.min()))
        outcome = self._learner.validate_step(
            step.state, is_sweep, screened.is_deferred, participation.compute_absent_share()
        )
        self._version += 1
        self._working_set = self._select_working_set()
        self._learner.tables.pool.add_segment(self._version, screened.segment)
        self._advance_tables(screened.decision.excluded_members)
        return msgspec.structs.replace(
            self._encode_snapshot(outcome.weights, screened.aggregate.gradient_norms),
            pool_entries=screened.segment.encode_entries(),
            is_final=outcome.is_final,
            validation=outcome.validation,
        )

    @property
    def _round_index(self) -> int:
        return self._version - self._plan.start_version

    def _is_waiting_round(self) -> bool:
        return self._learner.is_waiting_round() or self._planner.needs_late_members()

    def _select_working_set(self) -> WorkingSet:
        selector, iterate = self._selector, self._learner.optimizer_state.iterate
        terms = selector.select_round_terms(iterate, self._round_index) if selector else None
        return WorkingSet(self._model, terms)

    def _estimate_variance(self, problem: RoundProblem) -> float:
        """Return the ratio of the gradient's sampling covariance to the curvature."""
        settings = self._plan.settings
        max_row_counts = settings.compute_round_rows(
            problem.broadcast.class_totals[0], problem.broadcast.weight_ratio
        )
        row_counts = self._planner.participation.count_accepted_rows(is_present_only=True)
        held_counts = row_counts.clip(1)[:, None]
        batch_counts = np.minimum(held_counts, np.array(max_row_counts)[:, None])
        histograms = self._learner.tables.histograms
        tables = np.abs([problem.broadcast.compute_class_table(index) for index in range(2)])
        # Hard negatives are added to a batch in proportion to their coefficients.
        factors = np.ones_like(tables)
        if settings.objective == "pairwise-tail":
            factors[1] += SAMPLE_FRACTION * tables[1] / (histograms[1] @ tables[1] + 1e-30)
        squares = [_compute_clipped_squares(problem, index) for index in range(2)]
        variances = histograms * np.array(squares) / np.minimum(batch_counts * factors, held_counts)
        return float(variances.sum() / problem.local.row_weights.sum())

    def _count_rare_rows(self) -> float:
        return float(self._planner.count_effective_rows().min()) or NOMINAL_ROW_COUNT

    def _advance_tables(self, excluded_members: NDArray[np.int64]) -> None:
        is_excluded = np.zeros(len(self._plan.row_ceilings), bool)
        is_excluded[excluded_members] = True
        self._learner.advance_tables(
            self._version, is_excluded, self._planner.screening.limit_histograms
        )

    def _encode_broadcast(self) -> bytes:
        if self._version not in self._broadcasts:
            self._broadcasts = {self._version: encode_broadcast(self._create_broadcast())}
        return self._broadcasts[self._version]

    def _create_broadcast(self) -> Broadcast:
        learner, working_set = self._learner, self._working_set
        broadcast = Broadcast(
            round_index=self._round_index,
            class_totals=self._planner.compute_class_totals(),
            noise=learner.compute_noise(self._count_rare_rows()),
            tables=learner.tables.tables,
            weights=working_set.select_coordinates(learner.optimizer_state.iterate),
            terms=working_set.terms,
        )
        return self._planner.add_row_protection(
            broadcast, working_set.model, learner.tables.histograms, self._is_waiting_round()
        )

    def _encode_snapshot(self, weights: bytes, gradient_norms: tuple[float, float]) -> Snapshot:
        """The fields that describe a round's outcome have their defaults."""
        learner, pool = self._learner, self._learner.tables.pool
        selector_state = self._selector.create_state() if self._selector else SelectorState()
        state = TrainerState(
            FORMAT_VERSION, learner.create_state(), selector_state, self._planner.create_state()
        )
        return Snapshot(
            weights=weights,
            broadcast=self._encode_broadcast(),
            gradient_norms=gradient_norms,
            gradient_length=self._working_set.model.parameter_count,
            state=zstandard.compress(msgspec.msgpack.encode(state), level=-1),
            pool_versions=pool.get_versions(),
            pool_size=pool.size,
            pool_mean_age=pool.mean_age,
            is_waiting_round=self._is_waiting_round(),
        )


def _compute_clipped_squares(problem: RoundProblem, class_index: int) -> FloatArray:
    """Return the mean square of a row's coefficient at each score, after row clipping."""
    broadcast, limits = problem.broadcast, None
    squares: FloatArray = np.square(broadcast.compute_class_table(class_index))
    if broadcast.sum_noise:
        rows = problem.local.rows[: BLOCK_ROW_COUNT // 4]
        limits = broadcast.sum_noise.compute_coefficient_limits(
            problem.working_set.model, broadcast.weights, class_index, rows
        )
    if limits is not None:
        squares = np.minimum(squares[:, None], np.square(limits)).mean(axis=1)
    return squares
