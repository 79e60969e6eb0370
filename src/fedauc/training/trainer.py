"""The leader's side of a round: weight the updates, take the step, and build the next tables.

Everything that a later round depends on is in the snapshot, so a restored trainer continues
bit-identically. Nothing here sees a report row.
"""

from collections.abc import Mapping, Sequence

import msgspec
import numpy as np
from ml_dtypes import bfloat16
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray, Model
from fedauc.algorithms.noise import Noise, compute_correlations
from fedauc.algorithms.objectives import compute_class_scales
from fedauc.algorithms.optimizer import Gradient, Optimizer, OptimizerState
from fedauc.algorithms.pool import GROUP_DTYPE, Segment
from fedauc.algorithms.regularization import NOMINAL_ROW_COUNT, compute_noise_deviations
from fedauc.screening.interface import MULTIPLIER_DENOMINATOR, RoundUpdates
from fedauc.screening.leader import LeaderScreening
from fedauc.screening.screener import screen_products
from fedauc.training import schedule
from fedauc.training.aggregator import Summaries, combine_partial_sums, decode_summaries
from fedauc.training.broadcast import Broadcast, decode_broadcast, encode_broadcast
from fedauc.training.interface import Snapshot, TrainingError, TrainingPlan, Validation
from fedauc.training.open_round import OpenRound, WeightedUpdates, create_open_round
from fedauc.training.participation import Participation
from fedauc.training.reference import CoordinatorRows
from fedauc.training.score_tables import ScoreTables
from fedauc.training.validation import Validator, ValidatorState

FORMAT_VERSION = 3
# Two rounds have the same members, and a round has all members, if they differ by less than this.
NEGLIGIBLE_SHARE = 0.02


class TrainerState(msgspec.Struct):
    """The content of `Snapshot.state`. An empty field has its value at the start of a job."""

    format_version: int
    iterate: bytes
    optimizer_memory: bytes
    participation: bytes = b""
    score_tables: bytes = b""  # Includes the dual variables.
    screen: bytes = b""
    validator: ValidatorState = msgspec.field(default_factory=ValidatorState)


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
        self._screening = LeaderScreening(
            self._settings.screening, len(plan.row_ceilings), model.parameter_count, state.screen
        )
        self._validator = rows.validation and Validator(
            model, rows.validation, average, state.validator
        )
        self._round: OpenRound | None = None

    def create_initial_snapshot(self) -> Snapshot:
        self._advance_tables(np.empty(0, np.int64))
        return self._add_context(self._encode_snapshot())

    def prepare_round(self) -> OpenRound:
        self._round = self._round or create_open_round(
            self._screening,
            self._settings,
            self._model,
            self._optimizer,
            self._state,
            self._rows,
            decode_broadcast(self._encode_broadcast()),
            self._tables.histograms,
            self._count_rare_rows(),
        )
        return self._round

    def compute_coefficients(
        self,
        member_indexes: NDArray[np.int64],
        base_versions: NDArray[np.int64],
        summaries: Sequence[bytes],
    ) -> FloatArray:
        current, decoded = self.prepare_round(), decode_summaries(summaries)
        changed_share = self._participation.record_updates(member_indexes, decoded.row_counts)
        self._require_both_classes()
        class_weights = self._participation.class_weights[member_indexes]
        updates = RoundUpdates(
            member_indexes,
            class_weights,
            decoded.score_counts,
            decoded.score_codes,
            batch_sizes=decoded.score_counts,
            group_indexes=member_indexes[:, None].repeat(2, axis=1),
        )
        request = self._screening.create_request(current.vectors, updates)
        decision = self._screening.create_decision(screen_products(request, decoded.products))
        self._participation.record_multipliers(member_indexes, decision.multipliers)
        class_weights *= decision.multipliers[:, None]
        totals = class_weights.sum(axis=0)
        coefficients = (class_weights / np.where(totals > 0, totals, 1)).astype(np.float32)
        current.updates = WeightedUpdates(
            decision,
            coefficients,
            _create_segment(decoded, member_indexes, base_versions, coefficients),
            has_same_members=changed_share < NEGLIGIBLE_SHARE,
        )
        return current.updates.coefficients

    def apply_step(self, partial_sums: Sequence[bytes]) -> bytes:
        current = self.prepare_round()
        assert current.updates
        current.aggregate = combine_partial_sums(partial_sums, self._model.parameter_count)
        has_all_members = (
            self._is_waiting_round() or self._participation.compute_absent_share() == 0
        )
        # One class alone gives no gradient of a ranking.
        if current.updates.coefficients.any(axis=0).all():
            self._screening.record_aggregate(current.aggregate)
            gradient = self._compute_gradient(current, current.updates, current.aggregate)
            state = current.apply_gradient(Gradient(gradient, current.updates.has_same_members))
            if not np.isfinite(state.average).all():
                raise TrainingError(f"the weights after version {self._version} are not finite")
            if self._validator and not self._validator.validate_step(
                self._version + 1, state.average
            ):
                state, current.is_step_rejected = self._optimizer.reject_step(self._state), True
            self._state = state
        current.is_final = schedule.is_final_round(
            self._settings, self._round_index + 1, has_all_members and self._has_converged()
        )
        return self._get_published_weights()

    def create_snapshot(self) -> Snapshot:
        current = self.prepare_round()
        assert current.updates and current.aggregate is not None
        self._version += 1
        self._round_index += 1
        decision, segment = current.updates.decision, current.updates.segment
        self._tables.pool.add_segment(self._version, segment)
        self._advance_tables(decision.excluded_members)
        snapshot = msgspec.structs.replace(
            self._encode_snapshot(),
            pool_entries=segment.encode_entries(),
            coefficients=current.updates.coefficients.tobytes(),
            aggregate=current.aggregate.tobytes(),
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
        return self._add_context(snapshot)

    def _add_context(self, snapshot: Snapshot) -> Snapshot:
        if snapshot.is_final:
            return snapshot
        context = self.prepare_round().vectors.astype(bfloat16).tobytes()
        return msgspec.structs.replace(snapshot, context=context)

    def _compute_gradient(
        self, current: OpenRound, updates: WeightedUpdates, aggregate: FloatArray
    ) -> FloatArray:
        """Return the objective's gradient. The step rows count as one more member's rows."""
        mean_coefficients = self._tables.compute_mean_coefficients(
            updates.segment, self._screening.limit_histograms
        )
        if reference := current.reference:
            row_count = reference.row_counts[0]
            member_rows = float(self._participation.count_accepted_rows(is_present_only=True)[0])
            share = row_count / (row_count + member_rows)
            aggregate = aggregate + share * (reference.shard_gradients.mean(axis=0) - aggregate)
            mean_coefficients = mean_coefficients + share * (
                reference.shard_coefficients.mean(axis=0) - mean_coefficients
            )
        class_scales = compute_class_scales(
            self._settings.objective, mean_coefficients, self._tables.get_mean_score()
        )
        return class_scales @ aggregate

    def _require_both_classes(self) -> None:
        totals = self._participation.compute_class_totals()
        for total, name in zip(totals, ("fraud", "legitimate"), strict=True):
            if total == 0 and self._round_index == 0:
                raise TrainingError(
                    f"no member reported {name} rows, and AUC training requires both classes; "
                    "check the label column, the row ceilings and each member's min_class_rows"
                )

    def _has_converged(self) -> bool:
        if self._validator:
            return self._validator.has_converged()
        return self._round_index + 1 >= schedule.UNVALIDATED_ROUND_COUNT

    def _is_waiting_round(self) -> bool:
        return schedule.is_waiting_round(
            self._settings, self._round_index + 1, self._has_converged()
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
        continuous, indicator, dropout = self._settings.regularization * np.array(deviations)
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

    def _encode_snapshot(self) -> Snapshot:
        """The fields that describe a round's outcome have the values of the initial snapshot."""
        pool = self._tables.pool
        state = TrainerState(
            FORMAT_VERSION,
            self._state.iterate.tobytes(),
            self._state.memory,
            self._participation.encode_state(),
            self._tables.encode_state(),
            self._screening.encode_state(),
            self._validator.state if self._validator else ValidatorState(),
        )
        return Snapshot(
            weights=self._get_published_weights(),
            broadcast=self._encode_broadcast(),
            context=b"",
            state=msgspec.msgpack.encode(state),
            pool_entries=b"",
            pool_versions=pool.get_versions(),
            pool_size=pool.size,
            pool_mean_age=pool.mean_age,
            coefficients=b"",
            aggregate=b"",
            findings=[],
            is_final=False,
            is_waiting_round=self._is_waiting_round(),
        )


def _create_segment(
    summaries: Summaries,
    member_indexes: NDArray[np.int64],
    base_versions: NDArray[np.int64],
    coefficients: FloatArray,
) -> Segment:
    is_kept = (coefficients > 0) & (summaries.score_counts > 0)
    update_indexes, class_indexes = np.nonzero(is_kept)
    groups = np.empty(len(update_indexes), GROUP_DTYPE)
    groups["scoring_version"] = base_versions[update_indexes]
    groups["member_index"] = member_indexes[update_indexes]
    groups["weight"] = coefficients[is_kept]
    groups["score_count"] = summaries.score_counts[is_kept]
    groups["class_index"] = class_indexes
    return Segment(groups, summaries.score_codes[is_kept.repeat(summaries.score_counts.ravel())])
