"""Which updates enter a round's sum, and with which weights. The rules hold in every stage.

plan_sum     the updates' summaries -> `PlannedSum`, with the screening request
screen_sum   the opened sum and the screener's reply -> `ScreenedSum`
"""

from abc import ABC, abstractmethod
from collections.abc import Iterable
from typing import Generic, NamedTuple, Protocol, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.algorithms.pool import GROUP_DTYPE, Segment
from fedauc.masking.codec import Aggregate
from fedauc.masking.plan import FULL_LEVEL, MIN_GROUP_ROWS, SumPlan, add_noise_terms, create_plan
from fedauc.masking.quantization import Vectors
from fedauc.masking.required_noise import NOISELESS_ROW_COUNT, SumRows, measure_sum_rows
from fedauc.masking.summaries import Summaries, subsample_scores
from fedauc.masking.suspects import find_group_suspects
from fedauc.screening.admission import list_usual_rows
from fedauc.screening.interface import MULTIPLIER_DENOMINATOR, Decision, RoundUpdates
from fedauc.screening.leader import LeaderScreening
from fedauc.training.contract.fraud_weights import select_weight_ratio
from fedauc.training.contract.imputation import ImputationPlanner
from fedauc.training.contract.interface import OpenedSum, Snapshot, TrainingError, TrainingPlan
from fedauc.training.contract.payload import MAX_DECLARED_ROW_COUNT
from fedauc.training.contract.rotation import Rotation
from fedauc.training.contract.volumes import ShareCheckPlanner
from fedauc.training.holdout.chunks import ClassRows
from fedauc.training.leader.expected_rows import MIN_ESTIMATED_ROW_SHARE, SumHistory
from fedauc.training.leader.false_histograms import VoidedScores
from fedauc.training.leader.participation import Participation
from fedauc.training.leader.rotation_planner import RotationPlanner, RotationPolicy, RotationState
from fedauc.training.member.batches import (
    compute_batch_sizes,
    compute_sampling_rate,
    limit_short_batches,
)

# Two rounds have the same members, and a round has all members, if they differ by less than this.
NEGLIGIBLE_SHARE = 0.02


class PlannerState(msgspec.Struct):
    """An empty field has its value at the start of a job."""

    participation: bytes = b""
    screening: bytes = b""
    sum_history: bytes = b""
    has_batch_limits: tuple[bool, bool] = (False, False)  # By class.
    late_members: list[int] = []  # Absent from the newest sum that one member dominated.
    imputing_members: list[int] = []  # See imputation.py.
    rotation: RotationState = msgspec.field(default_factory=RotationState)
    voided_scores: bytes = b""
    checked_members: list[int] = []  # See volumes.py.
    weight_ratio: int = 1  # See fraud_weights.py.


class SumRules(NamedTuple):
    """What the round's broadcast required of each update, by class."""

    kind: str
    class_totals: tuple[float, float]
    batch_limits: tuple[int, int]
    unit_deviations: NDArray[np.float64]  # See `add_noise_terms`.
    tables: FloatArray  # The loss coefficients that the members applied.
    row_sensitivities: tuple[float, float]  # See `Request`.
    round_index: int
    rotation: Rotation | None


class PreparedSum(Protocol):
    @property
    def vectors(self) -> Vectors: ...

    @property
    def weight_factors(self) -> NDArray[np.int64]: ...

    @property
    def rules(self) -> SumRules: ...


Prepared = TypeVar("Prepared", bound=PreparedSum)


class PlannedSum(NamedTuple, Generic[Prepared]):
    prepared: Prepared
    plan: SumPlan
    screening_request: bytes  # For `Engine.screen_products`.
    has_same_members: bool  # As the previous round.
    lacks_members: bool  # A class stays closed because members are absent.
    has_suspect_scores: NDArray[np.bool_]  # By update.
    is_skipped: NDArray[np.bool_]  # By update: it has rows, but none of its terms is due.


class ScreenedSum(NamedTuple):
    decision: Decision
    aggregate: Aggregate
    segment: Segment  # The scores that enter the pool.
    has_both_classes: bool
    is_deferred: bool  # A class stayed closed for a cause that the next round removes.
    suspects: list[int]  # The members that this round made suspects.
    skipped_members: list[int]

    def record_outcome(self, snapshot: Snapshot) -> Snapshot:
        """Return `snapshot` with the fields that describe this sum."""
        multipliers = MULTIPLIER_DENOMINATOR * self.decision.multipliers
        return msgspec.structs.replace(
            snapshot,
            coefficients=self.aggregate.coefficients.tobytes(),
            aggregate=self.aggregate.gradients.tobytes(),
            findings=self.decision.findings,
            multipliers=multipliers.astype(np.uint8).tobytes(),
            suspects=self.suspects,
            skipped_members=self.skipped_members,
            has_uncovered_majority=self.decision.has_uncovered_majority,
        )


class SumPlanner(ABC, Generic[Prepared]):
    def __init__(
        self,
        plan: TrainingPlan,
        step_rows: ClassRows | None,
        is_uncovered: NDArray[np.bool_],
        state: PlannerState,
        rotation_policy: RotationPolicy,
    ) -> None:
        """See `LeaderScreening` for `is_uncovered`."""
        self._settings, self._step_rows = plan.settings, step_rows
        self.participation = Participation(plan.row_ceilings, state.participation)
        self._usual_rows = list_usual_rows(plan.row_ceilings, plan.previous_row_counts)
        self._sum_history = SumHistory(plan.settings.sum_noise, state.sum_history)
        self._has_batch_limits = np.array(state.has_batch_limits)
        self._late_members, self.weight_ratio = state.late_members, state.weight_ratio
        self._voided_scores = VoidedScores(len(plan.row_ceilings), state.voided_scores)
        self.imputation = ImputationPlanner(plan.optional_inputs, step_rows, state.imputing_members)
        self.rotation = RotationPlanner(
            rotation_policy,
            plan.row_ceilings,
            plan.settings.min_sum_rows,
            state.rotation,
            plan.secret,
        )
        self.shares = ShareCheckPlanner(plan.optional_inputs, step_rows, state.checked_members)
        self._estimated_rows = self._estimate_sum_rows(plan)
        self.screening = LeaderScreening(
            self._settings.screening, len(plan.row_ceilings), is_uncovered, state.screening
        )

    def create_state(self) -> PlannerState:
        return PlannerState(
            self.participation.encode_state(),
            self.screening.encode_state(),
            self._sum_history.encode_state(),
            tuple(self._has_batch_limits.tolist()),
            self._late_members,
            self.imputation.member_indexes,
            self.rotation.create_state(),
            self._voided_scores.encode_state(),
            self.shares.member_indexes,
            self.weight_ratio,
        )

    def needs_late_members(self) -> bool:
        """Return whether a round must wait for slow members, so that no sum is one member's."""
        return bool(self.participation.find_dominated_classes(self._late_members).any())

    def lacks_rows(self) -> bool:
        """Return whether the newest sum may lack a noticeable share of a class's expected rows."""
        return self.participation.estimate_missing_share(self._usual_rows) > NEGLIGIBLE_SHARE

    def compute_class_totals(self) -> tuple[float, float]:
        """Return the totals from which the next round's batch sizes follow."""
        totals = self.participation.compute_class_totals().tolist()
        if self.participation.has_declared_rows():
            return totals[0], totals[1]
        return self._estimate_first_totals(*totals)

    def compute_expected_rows(self) -> SumRows:
        """Return the rows for which the next round's noise is sized."""
        return self._sum_history.compute_expected_rows(self._estimated_rows)

    def compute_batch_limits(self) -> tuple[int, int]:
        limits = self._has_batch_limits * self.participation.compute_batch_limits()
        return int(limits[0]), int(limits[1])

    def plan_sum(
        self,
        prepared: Prepared,
        summaries: Summaries,
        key_indexes: NDArray[np.int64],
        has_screener: bool,
        generator: np.random.Generator,
        is_waiting_round: bool,
        is_closed: bool = False,
    ) -> PlannedSum[Prepared]:
        """`is_closed` keeps both classes closed. Otherwise, only one that a member dominates."""
        rules, member_indexes = prepared.rules, summaries.member_indexes
        changed_share = self.participation.record_updates(member_indexes, summaries.row_counts)
        self.rotation.has_screener = has_screener
        class_weights = self.participation.class_weights[member_indexes]
        self._require_enough_rows(summaries, rules.batch_limits)
        deviations = rules.unit_deviations
        factors = prepared.weight_factors[member_indexes]
        requested_sizes = self._compute_batch_sizes(class_weights, rules.class_totals)
        for index in np.flatnonzero(deviations):
            class_weights[:, index] = limit_short_batches(
                class_weights[:, index], summaries.batch_sizes[:, index], requested_sizes[:, index]
            )
        absent_members = [] if is_waiting_round else self.participation.list_absent_members()
        if (is_dominated := self.participation.find_dominated_classes(absent_members)).any():
            self._late_members = absent_members
        is_suspect = self.participation.find_suspects(member_indexes)
        ranks = self.participation.compute_suspect_ranks(rules.round_index)[member_indexes]
        plan = create_plan(
            member_indexes,
            key_indexes,
            summaries.batch_sizes,
            class_weights,
            # A member that lost weight for its group must not stay with the member that caused it.
            self.participation.find_distrusted(member_indexes)
            * (1 + self.screening.find_implicated(member_indexes)),
            has_screener | is_suspect,
            generator,
            self._settings.min_sum_rows,
            suspect_ranks=is_suspect * ranks,
            is_closed=is_dominated | is_closed,
            weight_factors=factors,
            earlier_terms=summaries.earlier_terms,
            void_counts=self._voided_scores.counts[member_indexes],
        )
        # A rotated term stands for more rows, so that a later sum of all terms gets enough noise.
        held_row_counts = summaries.row_counts.clip(max=MAX_DECLARED_ROW_COUNT // factors.clip(1))
        plan = add_noise_terms(
            plan, held_row_counts * factors, deviations, self._settings.sum_noise
        )
        has_rows = summaries.row_counts > 0
        is_skipped = np.asarray(has_rows.any(axis=1) & ~(has_rows * factors).any(axis=1))
        class_totals = (class_weights * factors).sum(axis=0, where=plan.base_weights > 0)
        updates = RoundUpdates(
            member_indexes,
            plan.compute_shares() * class_totals,
            summaries.score_counts,
            summaries.score_codes,
            plan.compute_group_totals(plan.row_counts).astype(np.int64),
            plan.group_indexes,
            rules.tables,
            is_degraded=not has_screener,
            is_clipped=tuple(np.isfinite(rules.row_sensitivities).tolist()),
            is_skipped=is_skipped,
            kind=rules.kind,
        )
        scales = np.array(prepared.vectors.scales)[:, None]
        vectors = np.divide(prepared.vectors.get_matrix(), scales, dtype=np.float32)
        request = self.screening.create_request(vectors, updates)
        has_same_members = changed_share < NEGLIGIBLE_SHARE
        is_unmasked = summaries.batch_sizes >= MIN_GROUP_ROWS
        has_suspect_scores = self.screening.find_score_suspects(updates, is_unmasked)
        lacks_members = is_closed or bool(is_dominated.any())
        return PlannedSum(
            prepared, plan, request, has_same_members, lacks_members, has_suspect_scores, is_skipped
        )

    def screen_sum(
        self, planned: PlannedSum[Prepared], opened: OpenedSum, base_version: int
    ) -> ScreenedSum:
        aggregate, summaries, reply = opened
        decision = self.screening.create_decision(reply)
        member_indexes, is_skipped = summaries.member_indexes, planned.is_skipped
        self.participation.record_multipliers(
            member_indexes[~is_skipped], decision.multipliers[~is_skipped]
        )
        rules = planned.prepared.rules
        self.rotation.record_round(
            rules.rotation,
            rules.round_index,
            member_indexes,
            ~self.screening.find_implicated(member_indexes),
            self.participation.compute_class_totals(),
        )
        decision = self.imputation.record_decision(summaries.member_indexes, decision)
        levels = planned.plan.compute_levels(decision.multipliers, self._settings.min_sum_rows)
        unscreened_rows = planned.plan.measure_rows(np.full_like(levels, FULL_LEVEL))
        self._sum_history.record_sum(planned.plan.measure_rows(levels), unscreened_rows)
        if rules.kind == "network":  # A count must be repeatable, so later stages keep the ratio.
            self._raise_weight_ratio(summaries, unscreened_rows)
        opened_levels = planned.plan.compute_opened_levels(
            decision.multipliers, self._settings.min_sum_rows
        )
        is_withheld = bool(levels[opened_levels == 0].any())
        is_oversized = planned.plan.find_oversized_classes(
            decision.multipliers, self._settings.min_sum_rows
        )
        needs_batch_limits = bool((is_oversized & ~self._has_batch_limits).any())
        self._has_batch_limits |= is_oversized
        is_deferred = is_withheld or needs_batch_limits or planned.lacks_members
        is_closed = is_deferred and not opened_levels.any()
        is_plausible = is_closed or (
            # A sum that wrapped around has no coefficients.
            bool(aggregate.coefficients.any())
            and self._is_sum_plausible(planned.prepared, aggregate)
        )
        is_trusted = is_plausible & (
            needs_batch_limits | ~find_group_suspects(planned.plan, levels)
        )
        is_trusted &= ~planned.has_suspect_scores
        suspects = self.participation.record_suspects(
            summaries.member_indexes, decision.multipliers * is_trusted
        )
        self._voided_scores.record_round(planned.plan, summaries.score_counts)
        # A group's scores are divided at random, so its other terms would get an excluded one's.
        pool_weights = aggregate.coefficients * ~planned.plan.find_mixed_score_groups(levels)
        summaries = subsample_scores(summaries, pool_weights, self._settings.pool_capacity)
        segment = _create_segment(summaries, base_version, pool_weights)
        # One class alone gives no gradient of a ranking.
        has_both_classes = bool(aggregate.coefficients.any(axis=0).all())
        if is_deferred and not has_both_classes:
            self.screening.record_closed_sum()
        skipped_members = member_indexes[is_skipped].tolist()
        return ScreenedSum(
            decision, aggregate, segment, has_both_classes, is_deferred, suspects, skipped_members
        )

    def count_effective_rows(self) -> NDArray[np.float64]:
        """Return each class's accepted rows or, if its sum is noisy, the part that a sum has.

        A noisy sum's error follows its heaviest row's weight, however many rows the members hold.
        Absent members' rows count only as far as the step rows replace them.
        """
        accepted = self.participation.count_accepted_rows()
        present = self.participation.count_accepted_rows(is_present_only=True)
        rows = self._sum_history.get_newest_sum()
        if rows is None:
            rows, present = self._estimated_rows, accepted
        is_noisy = rows.compute_required_deviations(self._settings.sum_noise) > 0
        shares = (rows.effective_row_counts / present.clip(1)).clip(max=1)
        step_row_counts = list(map(len, self._step_rows)) if self._step_rows else [0, 0]
        return np.minimum(accepted, present + step_row_counts) * np.where(is_noisy, shares, 1)

    @abstractmethod
    def _is_sum_plausible(self, prepared: Prepared, aggregate: Aggregate) -> bool:
        """Return False if the opened sum shows a hostile member that screening missed."""

    def _raise_weight_ratio(self, summaries: Summaries, rows: SumRows) -> None:
        """Also expect the smaller sum of the next round, which would otherwise lack noise."""
        counts = self.participation.class_weights[:, 0]
        requests, total = summaries.weight_ratios, float(counts.sum())
        if requests is None:
            return
        ratio = select_weight_ratio(requests, counts[summaries.member_indexes], total)
        if ratio > self.weight_ratio:
            self.weight_ratio, size = ratio, self._settings.compute_round_rows(total, ratio)[0]
            counts, effective_counts = np.minimum(rows[:2], [size, np.inf])
            rows = SumRows(counts, effective_counts, rows.held_row_counts)
            self._sum_history.record_sum(rows, rows)

    def _estimate_first_totals(
        self, fraud_ceiling: float, legitimate_ceiling: float
    ) -> tuple[float, float]:
        """Members hold fewer rows than their ceilings, so the batches would fall short.

        A fraud sum that was expected to need no noise would then stay closed.
        """
        required_rows = NOISELESS_ROW_COUNT / MIN_ESTIMATED_ROW_SHARE
        round_rows = self._settings.compute_round_rows(fraud_ceiling)[0]
        if not NOISELESS_ROW_COUNT <= round_rows < min(fraud_ceiling, required_rows):
            return fraud_ceiling, legitimate_ceiling
        min_rows = self._settings.compute_round_rows(0)[0]
        return min_rows * max(fraud_ceiling / required_rows, 1), legitimate_ceiling

    def _estimate_sum_rows(self, plan: TrainingPlan) -> SumRows:
        """Assume the members and row counts of earlier jobs, or else the row ceilings."""
        previous = Participation(plan.row_ceilings, b"")
        ceilings = previous.class_weights
        if row_counts := plan.previous_row_counts:
            previous.record_updates(np.array([*row_counts]), np.array([*row_counts.values()]))
        weights, held_rows = previous.get_declared_rows()
        is_known = weights.any(axis=0)
        weights, held_rows = np.where(is_known, (weights, held_rows), ceilings)
        class_totals = self._estimate_first_totals(*ceilings.sum(axis=0))
        batch_sizes = self._compute_batch_sizes(weights, class_totals)
        rows = measure_sum_rows(weights, batch_sizes, batch_sizes, held_rows)
        min_rows = self._settings.min_sum_rows
        return SumRows(*np.where(rows.row_counts < min_rows, min_rows, rows))

    def _compute_batch_sizes(
        self, row_counts: NDArray[np.float64], class_totals: Iterable[float]
    ) -> NDArray[np.float64]:
        """Return the batch sizes that a broadcast with `class_totals` requests."""
        member_count = len(self.participation.class_weights)
        totals = list(class_totals)
        round_rows = self._settings.compute_round_rows(totals[0], self.weight_ratio)
        classes = zip(row_counts.T, totals, round_rows, strict=True)
        sizes = [
            compute_batch_sizes(counts, compute_sampling_rate(counts, total, rows, member_count))
            for counts, total, rows in classes
        ]
        return np.stack(sizes, axis=1)

    def _require_enough_rows(self, summaries: Summaries, batch_limits: tuple[int, int]) -> None:
        """Fail if a class's sum could not be opened even with the members that are absent."""
        if self.participation.has_unknown_rows():
            return
        row_counts, indexes = self.participation.class_weights.copy(), summaries.member_indexes
        # A batch at its limit grows with the next broadcast's limit.
        is_limited = summaries.batch_sizes == batch_limits
        sizes = np.where(is_limited, summaries.row_counts, summaries.batch_sizes)
        row_counts[indexes] = np.minimum(sizes, np.ceil(row_counts[indexes]))
        min_rows = self._settings.min_sum_rows
        for total, batch_total, name in zip(
            row_counts.sum(axis=0), sizes.sum(axis=0), ("fraud", "legitimate"), strict=True
        ):
            if total < min_rows <= batch_total:
                raise TrainingError(
                    f"the members' weight limits count only {total:.0f} of their {batch_total} "
                    f"{name} rows, and no sum of fewer than min_sum_rows={min_rows} is opened; "
                    "enroll ceilings for all members, at 1.5 times their row counts"
                )
            if total < min_rows:
                raise TrainingError(
                    f"the members' batches have {total:.0f} {name} rows, and no sum of "
                    f"fewer than min_sum_rows={min_rows} is opened; check the "
                    "label column, the row ceilings and each member's min_class_rows"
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
