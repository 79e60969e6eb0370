"""The leader's side of a round: weight the updates, take the step, and build the next tables.

Everything that a later round depends on is in the snapshot, except the secret random generator.
Nothing here sees a report row.
"""

from collections.abc import Callable, Mapping, Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.hyperparameters import select_hyperparameters
from fedauc.algorithms.model import BLOCK_ROW_COUNT, FloatArray, Model
from fedauc.algorithms.noise import Noise, compute_correlations
from fedauc.algorithms.objectives import PAIR_OBJECTIVES, compute_class_scales
from fedauc.algorithms.optimizer import Gradient, LocalProblem, Optimizer, OptimizerState
from fedauc.algorithms.pool import GROUP_DTYPE, Segment
from fedauc.algorithms.regularization import NOMINAL_ROW_COUNT, compute_noise_deviations
from fedauc.algorithms.score_shift import remove_shift
from fedauc.masking.opening import MIN_GRADIENT_NORM, Aggregate
from fedauc.masking.plan import SumPlan, create_plan
from fedauc.masking.quantization import Vectors, quantize_vectors
from fedauc.screening.interface import MULTIPLIER_DENOMINATOR, RANDOM_VECTOR_COUNT, RoundUpdates
from fedauc.screening.leader import LeaderScreening
from fedauc.training.broadcast import Broadcast, decode_broadcast, encode_broadcast
from fedauc.training.interface import OpenedSum, Snapshot, TrainingError, TrainingPlan, Validation
from fedauc.training.local import compute_class_gradient
from fedauc.training.open_round import OpenRound, WeightedUpdates, create_local_problem
from fedauc.training.participation import Participation
from fedauc.training.reference import (
    CoordinatorRows,
    combine_reference_results,
    create_reference_tasks,
    run_reference_task,
)
from fedauc.training.schedule import Schedule, ScheduleState
from fedauc.training.score_tables import ScoreTables
from fedauc.training.sum_noise import SAMPLING_VARIANCE_RATIO, compute_noise_variance
from fedauc.training.summaries import Summaries
from fedauc.training.validation import Validator, ValidatorState

FORMAT_VERSION = 3
# Two rounds have the same members, and a round has all members, if they differ by less than this.
NEGLIGIBLE_SHARE = 0.02
MAX_SUM_NORM_RATIO = 4  # Of an honest aggregate to the gradient of the probe rows.


class TrainerState(msgspec.Struct):
    """The content of `Snapshot.state`. An empty field has its value at the start of a job."""

    format_version: int
    iterate: bytes
    optimizer_memory: bytes
    schedule: ScheduleState
    participation: bytes = b""
    score_tables: bytes = b""  # Includes the dual variables.
    screen: bytes = b""
    validator: ValidatorState = msgspec.field(default_factory=ValidatorState)
    empty_round_count: int = 0  # The rounds that opened no sum of a class, and so took no step.


class RoundTrainer:
    def __init__(
        self,
        plan: TrainingPlan,
        model: Model,
        optimizer: Optimizer,
        rows: CoordinatorRows,
        version: int,
        weights: bytes,
        state: TrainerState,
        pool: Mapping[int, bytes],
    ) -> None:
        if state.format_version != FORMAT_VERSION:
            raise TrainingError(f"the state format is {state.format_version}, not {FORMAT_VERSION}")
        self._settings, self._model, self._optimizer = plan.settings, model, optimizer
        self._rows, self._version, self._round_index = rows, version, version - plan.start_version
        self._correlations = compute_correlations(rows.probe)
        self._is_continuous = np.isin(np.arange(plan.input_width), plan.continuous_inputs)
        self._lookup_inputs = [index for index, _ in plan.lookup_inputs]

        iterate, average = (np.frombuffer(data, np.float32) for data in (state.iterate, weights))
        self._state = OptimizerState(iterate, average, state.optimizer_memory)
        self._participation = Participation(plan.row_ceilings, state.participation)
        self._tables = ScoreTables(self._settings, state.score_tables, pool)
        constant_inputs = np.flatnonzero(np.ptp(rows.unlabelled, axis=0) == 0)
        self._screening = LeaderScreening(
            self._settings.screening,
            len(plan.row_ceilings),
            np.isin(model.input_indexes, constant_inputs),
            state.screen,
        )
        self._validator = rows.validation and Validator(
            model, rows.validation, average, state.validator
        )
        self._schedule = Schedule(self._settings, bool(self._validator), state.schedule)
        self._empty_round_count = state.empty_round_count
        self._problem: tuple[LocalProblem, FloatArray] | None = None
        self._round: OpenRound | None = None

    def create_initial_snapshot(self) -> Snapshot:
        self._advance_tables(np.empty(0, np.int64))
        return self._encode_snapshot(self._estimate_gradient_norms())

    def create_reference_tasks(self, max_task_count: int) -> list[bytes]:
        if self._rows.step is None:
            return []
        return create_reference_tasks(
            self._encode_broadcast(), self._rows.step, self._settings, max_task_count
        )

    def prepare_curvature(self) -> tuple[LocalProblem, FloatArray]:
        self._problem = self._problem or create_local_problem(
            self._settings,
            self._model,
            self._state.iterate,
            self._rows,
            decode_broadcast(self._encode_broadcast()),
            self._tables.histograms,
            self._count_rare_rows(),
        )
        return self._problem

    def prepare_round(
        self, generator: np.random.Generator, reference_results: Sequence[bytes] = ()
    ) -> Vectors:
        results = reference_results or [
            run_reference_task(self._model, task) for task in self.create_reference_tasks(1)
        ]
        reference = combine_reference_results(results) if results else None
        (problem, shift_direction), self._problem = self.prepare_curvature(), None
        values = self._screening.create_vectors(
            reference,
            problem.curvature.kronecker,
            shift_direction * (self._settings.objective in PAIR_OBJECTIVES),
            generator,
        )
        vectors = quantize_vectors(values, RANDOM_VECTOR_COUNT, generator)
        broadcast = decode_broadcast(self._encode_broadcast())
        self._round = OpenRound(broadcast, problem, shift_direction, reference, vectors)
        return vectors

    def prepare_step(self) -> Callable[[Gradient], OptimizerState]:
        current = self._round
        assert current
        if current.apply_gradient is None:
            current.apply_gradient = self._optimizer.prepare_step(self._state, current.problem)
        return current.apply_gradient

    def plan_sum(
        self,
        summaries: Summaries,
        key_indexes: NDArray[np.int64],
        has_screener: bool,
        generator: np.random.Generator,
    ) -> tuple[SumPlan, bytes]:
        current, member_indexes = self._round, summaries.member_indexes
        assert current
        changed_share = self._participation.record_updates(member_indexes, summaries.row_counts)
        current.has_same_members = changed_share < NEGLIGIBLE_SHARE
        class_weights = self._participation.class_weights[member_indexes]
        plan = create_plan(
            member_indexes,
            key_indexes,
            summaries.batch_sizes,
            class_weights,
            self._participation.find_distrusted(member_indexes),
            has_screener | self._participation.find_suspects(member_indexes),
            generator,
        )
        self._require_enough_rows(plan)
        updates = RoundUpdates(
            member_indexes,
            class_weights * (plan.base_weights > 0),
            summaries.score_counts,
            summaries.score_codes,
            plan.compute_group_totals(plan.row_counts).astype(np.int64),
            plan.group_indexes,
            current.broadcast.tables,
            is_degraded=not has_screener,
            added_variances=tuple(
                SAMPLING_VARIANCE_RATIO * compute_noise_variance(self._settings.sum_noise, total)
                for total in current.broadcast.class_totals
            ),
        )
        scales = np.array(current.vectors.scales)[:, None]
        vectors = np.divide(current.vectors.get_matrix(), scales, dtype=np.float32)
        return plan, self._screening.create_request(vectors, updates)

    def apply_step(self, opened: OpenedSum) -> bytes:
        current, (aggregate, summaries, reply) = self._round, opened
        assert current
        decision = self._screening.create_decision(reply)
        self._participation.record_multipliers(summaries.member_indexes, decision.multipliers)
        is_plausible = self._is_sum_plausible(current, aggregate)
        self._participation.record_suspects(
            summaries.member_indexes, decision.multipliers * is_plausible
        )
        segment = _create_segment(summaries, self._version, aggregate.coefficients)
        current.updates = WeightedUpdates(decision, aggregate, segment)
        # One class alone gives no gradient of a ranking.
        if aggregate.coefficients.any(axis=0).all():
            gradient = self._compute_gradient(current, aggregate.gradients)
            discrepancy = current.reference and (
                aggregate.gradients - current.reference.shard_gradients.mean(axis=0)
            )
            state = self.prepare_step()(Gradient(gradient, current.has_same_members, discrepancy))
            if not np.isfinite(state.average).all():
                raise TrainingError(f"the weights after version {self._version} are not finite")
            current.candidate = state
        return (current.candidate or self._state).average.tobytes()

    def create_snapshot(self) -> Snapshot:
        current = self._round
        assert current and current.updates
        self._validate_step(current)
        self._version += 1
        self._round_index += 1
        if current.candidate is None:
            self._record_empty_round(current.is_final)
        decision, segment = current.updates.decision, current.updates.segment
        aggregate = current.updates.aggregate
        self._tables.pool.add_segment(self._version, segment)
        self._advance_tables(decision.excluded_members)
        snapshot = msgspec.structs.replace(
            self._encode_snapshot(aggregate.gradient_norms),
            pool_entries=segment.encode_entries(),
            coefficients=aggregate.coefficients.tobytes(),
            aggregate=aggregate.gradients.tobytes(),
            findings=decision.findings,
            multipliers=(MULTIPLIER_DENOMINATOR * decision.multipliers).astype(np.uint8).tobytes(),
            is_final=current.is_final,
            validation=self._validator
            and Validation(
                auc=self._validator.get_auc(),
                selected_version=self._validator.state.selected_version,
                is_step_rejected=current.is_step_rejected,
                reference_positive_count=sum(
                    len(rows[0]) for rows in (self._rows.step, self._rows.validation) if rows
                ),
            ),
        )
        self._round = None
        return snapshot

    def _validate_step(self, current: OpenRound) -> None:
        if state := current.candidate:
            if self._validator and not self._validator.validate_step(
                self._version + 1, state.average
            ):
                state, current.is_step_rejected = self._optimizer.reject_step(self._state), True
            self._state = state
        auc = (
            self._validator.get_auc() if self._validator and not current.is_step_rejected else None
        )
        current.is_final = self._schedule.record_round(self._round_index, auc)

    def _record_empty_round(self, is_final: bool) -> None:
        """Unchanged weights look like a plateau, but a job must not finish without training."""
        self._empty_round_count += 1
        if is_final and 2 * self._empty_round_count > self._round_index:
            raise TrainingError(
                f"{self._empty_round_count} of {self._round_index} rounds took no step, because a "
                f"class's sum had fewer than min_sum_rows={self._settings.min_sum_rows} rows or "
                "failed its checksum; `fedauc job report` names the missing and excluded members"
            )

    def _is_sum_plausible(self, current: OpenRound, aggregate: Aggregate) -> bool:
        """Detect a liar that screening missed. Without a reference, it needs three groups."""
        if not aggregate.coefficients.any():  # The sum wrapped around.
            return False
        return current.reference is not None or bool(
            np.divide(aggregate.gradient_norms, self._estimate_gradient_norms()).max()
            <= MAX_SUM_NORM_RATIO
        )

    def _estimate_gradient_norms(self) -> tuple[float, float]:
        """Return the scale of the first round. Later rounds use the previous aggregate's."""
        broadcast, probe = decode_broadcast(self._encode_broadcast()), self._rows.probe
        norms = []
        for class_index, rows in enumerate(self._rows.step or (probe, probe)):
            batch, generator = rows[:BLOCK_ROW_COUNT], np.random.default_rng(0)
            _, gradient = compute_class_gradient(
                self._model, broadcast, class_index, batch, 1, generator
            )
            norms.append(max(float(np.linalg.norm(gradient)), MIN_GRADIENT_NORM))
        return norms[0], norms[1]

    def _compute_gradient(self, current: OpenRound, aggregate: FloatArray) -> FloatArray:
        """Return the objective's gradient. The step rows count as one more member's rows."""
        if reference := current.reference:
            row_count = reference.row_counts[0]
            member_rows = float(self._participation.count_accepted_rows(is_present_only=True)[0])
            share = row_count / (row_count + member_rows)
            aggregate = self._screening.limit_aggregate(aggregate)
            aggregate = aggregate + share * (reference.shard_gradients.mean(axis=0) - aggregate)
        mean_coefficients = aggregate @ current.shift_direction * np.array([-1.0, 1.0])
        class_scales = compute_class_scales(
            self._settings.objective, mean_coefficients, self._tables.get_mean_score()
        )
        gradient: FloatArray = class_scales @ aggregate
        if self._settings.objective == "min-max":
            return remove_shift(gradient, current.shift_direction, current.problem.curvature)
        return gradient

    def _require_enough_rows(self, plan: SumPlan) -> None:
        """Fail if a class's sum could not be opened even with the members that are absent."""
        absent_rows = np.delete(self._participation.class_weights, plan.member_indexes, axis=0)
        totals = plan.row_counts.sum(axis=0) + absent_rows.sum(axis=0)
        for total, name in zip(totals, ("fraud", "legitimate"), strict=True):
            if total < self._settings.min_sum_rows:
                raise TrainingError(
                    f"the members' batches have {total:.0f} distinct {name} rows, and no sum of "
                    f"fewer than min_sum_rows={self._settings.min_sum_rows} is opened; check the "
                    "label column, the row ceilings and each member's min_class_rows"
                )

    def _get_published_weights(self) -> bytes:
        if self._validator and self._round and self._round.is_final:
            return self._validator.get_selected_weights()
        return self._state.average.tobytes()

    def _count_rare_rows(self) -> float:
        return float(self._participation.count_accepted_rows().min()) or NOMINAL_ROW_COUNT

    def _advance_tables(self, excluded_members: NDArray[np.int64]) -> None:
        rows, iterate = self._rows, self._state.iterate
        probe_scores = self._model.compute_scores(iterate, rows.probe)
        if not np.isfinite(probe_scores).all():
            raise TrainingError(f"version {self._version} gives scores that are not finite")

        def compute_substitute_scores(class_index: int) -> FloatArray:
            if rows.step is None:
                return probe_scores
            return self._model.compute_scores(iterate, rows.step[class_index][: len(rows.probe)])

        is_excluded = np.zeros(len(self._participation.class_weights), bool)
        is_excluded[excluded_members] = True
        self._tables.advance_tables(
            self._version,
            probe_scores,
            is_excluded,
            compute_substitute_scores,
            self._screening.limit_histograms,
        )

    def _encode_broadcast(self) -> bytes:
        deviations = compute_noise_deviations(
            self._count_rare_rows(), self._tables.compute_pair_error(), len(self._is_continuous)
        )
        factor = self._settings.regularization * select_hyperparameters(self._model).noise_factor
        continuous, indicator, dropout = factor * np.array(deviations)
        input_deviations = np.where(self._is_continuous, continuous, indicator).astype(np.float32)
        input_deviations[self._lookup_inputs] = 0
        positive_total, negative_total = self._participation.compute_class_totals()
        broadcast = Broadcast(
            round_index=self._round_index,
            class_totals=(positive_total, negative_total),
            noise=Noise(self._correlations, input_deviations, dropout),
            tables=self._tables.tables,
            weights=self._state.iterate,
        )
        return encode_broadcast(broadcast)

    def _encode_snapshot(self, gradient_norms: tuple[float, float]) -> Snapshot:
        """The fields that describe a round's outcome have the values of the initial snapshot."""
        pool = self._tables.pool
        state = TrainerState(
            FORMAT_VERSION,
            self._state.iterate.tobytes(),
            self._state.memory,
            self._schedule.state,
            self._participation.encode_state(),
            self._tables.encode_state(),
            self._screening.encode_state(),
            self._validator.state if self._validator else ValidatorState(),
            self._empty_round_count,
        )
        return Snapshot(
            weights=self._get_published_weights(),
            broadcast=self._encode_broadcast(),
            gradient_norms=gradient_norms,
            state=msgspec.msgpack.encode(state),
            pool_entries=b"",
            pool_versions=pool.get_versions(),
            pool_size=pool.size,
            pool_mean_age=pool.mean_age,
            coefficients=b"",
            aggregate=b"",
            findings=[],
            is_final=False,
            is_waiting_round=self._schedule.is_waiting_round(self._round_index),
        )


def _create_segment(summaries: Summaries, base_version: int, coefficients: FloatArray) -> Segment:
    is_kept = (coefficients > 0) & (summaries.score_counts > 0)
    update_indexes, class_indexes = np.nonzero(is_kept)
    groups = np.empty(len(update_indexes), GROUP_DTYPE)
    groups["scoring_version"] = base_version
    groups["member_index"] = summaries.member_indexes[update_indexes]
    groups["weight"] = coefficients[is_kept]
    groups["score_count"] = summaries.score_counts[is_kept]
    groups["class_index"] = class_indexes
    return Segment(groups, summaries.score_codes[is_kept.repeat(summaries.score_counts.ravel())])
