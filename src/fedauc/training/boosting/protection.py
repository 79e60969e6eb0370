"""The boosting stage's `SumPlanner`: its noise, its screening, and the usable part of a sum.

Members keep their suspect status, and the weight that the network stage left them.
"""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.masking.codec import Aggregate
from fedauc.masking.quantization import Vectors, quantize_vectors
from fedauc.screening import scores
from fedauc.screening.interface import RANDOM_VECTOR_COUNT, Finding
from fedauc.screening.leader import create_boosting_state
from fedauc.screening.messages import StepSummary
from fedauc.training.boosting.vectors import (
    compute_class_masses,
    create_histogram_vectors,
    estimate_support_error,
)
from fedauc.training.contract.boosting_broadcast import BoostingBroadcast
from fedauc.training.contract.histogram_noise import HistogramNoise, count_useful_rows, create_noise
from fedauc.training.contract.imputation import ImputationPlanner
from fedauc.training.contract.interface import TrainingPlan
from fedauc.training.holdout.chunks import ClassRows
from fedauc.training.leader.participation import Participation
from fedauc.training.leader.planner import MAX_SCORE_QUANTILES, MAX_SUM_NORM_RATIO
from fedauc.training.leader.rotation_planner import BOOSTING_POLICY
from fedauc.training.leader.sum_planner import (
    PlannedSum,
    PlannerState,
    SumPlanner,
    SumRules,
)
from fedauc.training.member.shared_scores import hide_scores
from fedauc.trees.missing_rows import StepMeans
from fedauc.trees.request import RoundRequest, decode_request, encode_request
from fedauc.trees.rows import ScoredRows

# Of a class. Rules can learn the absence of one small bank, and would then raise its rows' scores.
MIN_MISSING_SHARE = 0.004


class BoostingProblem(NamedTuple):
    """What the leader knows about a round before any update."""

    broadcast: BoostingBroadcast
    request: RoundRequest  # As members decode it.
    step_rows: Sequence[ScoredRows]  # By class, with the base version's scores.
    step_means: FloatArray  # [2, request.length]: their mean vectors, without noise.


class PreparedHistograms(NamedTuple):
    problem: BoostingProblem
    vectors: Vectors
    weight_factors: NDArray[np.int64]

    @property
    def rules(self) -> SumRules:
        broadcast = self.problem.broadcast
        noise = broadcast.sum_noise
        return SumRules(
            broadcast.kind,
            broadcast.class_totals,
            broadcast.batch_limits,
            noise.compute_unit_deviations() if noise else np.zeros(2),
            self.problem.request.tables,
            broadcast.row_sensitivities,
            broadcast.round_index,
            broadcast.rotation,
        )


class ClassMeans(NamedTuple):
    """The input of `apply_sums`."""

    values: FloatArray  # [2, request.length]: of the members' rows and the step rows together.
    row_counts: tuple[float, float]
    noise_deviations: tuple[float, float]  # Of one coordinate of `values` times `row_counts`.


def convert_planner_state(
    plan: TrainingPlan, state: PlannerState, findings: list[Finding]
) -> PlannerState:
    """Return the stage's first state, from the network stage's last state and `findings`."""
    removed_shares = Participation(plan.row_ceilings, state.participation).get_removed_shares()
    data = create_boosting_state(state.screening, removed_shares, findings)
    rotation = msgspec.structs.replace(state.rotation, ceiling_limits=None)
    return msgspec.structs.replace(state, screening=data, imputing_members=[], rotation=rotation)


class BoostingPlanner(SumPlanner[PreparedHistograms]):
    def __init__(
        self,
        plan: TrainingPlan,
        step_rows: ClassRows,
        row_limits: NDArray[np.int64],
        state: PlannerState,
    ) -> None:
        """`row_limits` has each member's `MemberPlan.row_limits`."""
        super().__init__(plan, step_rows, np.zeros(0, np.bool_), state, BOOSTING_POLICY)
        self.imputation = ImputationPlanner((), step_rows, [])  # No rule reads optional inputs.
        self._row_limits, self._step_row_counts = row_limits, np.array(list(map(len, step_rows)))

    def count_sampled_rows(self) -> NDArray[np.float64]:
        """Return the rows of each class that the newest sum's members have in memory.

        Weighted fraud rows are as precise as fewer rows, by about the root of their weight ratio.
        """
        weights = self.participation.get_declared_rows()[0]
        shares = np.minimum(weights, self._row_limits).sum(axis=0) / weights.sum(axis=0).clip(1)
        accepted = self.participation.count_accepted_rows(is_present_only=True)
        return np.asarray(shares * accepted / [self.weight_ratio**0.5, 1]).clip(1)

    def weigh_sources(self, noise: HistogramNoise | None) -> tuple[float, tuple[float, float]]:
        """Return the members' share of each class's mean, and the mean's effective row counts.

        The step rows count as one more member's, without noise. Their share is equal in both
        classes, or else a difference between their source and the members would predict the label.
        """
        member_rows, step_rows = self.count_sampled_rows(), self._step_row_counts
        useful_rows = float(member_rows[0])
        if noise:
            multiplier = useful_rows * self._expect_deviations(noise)[0] / noise.classes[0][0]
            useful_rows = count_useful_rows(useful_rows, float(multiplier))
        share = float(useful_rows / (useful_rows + step_rows[0]))
        fraud_count, legitimate_count = 1 / (share**2 / member_rows + (1 - share) ** 2 / step_rows)
        return share, (float(fraud_count), float(legitimate_count))

    def _weigh_counts(
        self, noise: HistogramNoise | None
    ) -> tuple[NDArray[np.float64], tuple[float, float]]:
        """Replace `weigh_sources` in a round that counts values. Each step row then counts once.

        Counts only define columns, so each class has its own share. A small consortium then knows
        its merchants' frequencies from all legitimate rows, although its fraud counts are noisy.
        """
        member_rows = self.count_sampled_rows()
        if noise:
            norms = [item.max_row_norm for item in noise.classes]
            multipliers = member_rows * self._expect_deviations(noise) / norms
            member_rows = np.array(list(map(count_useful_rows, member_rows, multipliers)))
        fraud_count, legitimate_count = totals = member_rows + self._step_row_counts
        return member_rows / totals, (float(fraud_count), float(legitimate_count))

    def create_broadcast(
        self,
        round_index: int,
        request: RoundRequest,
        step_rows: Sequence[ScoredRows],
        is_waiting_round: bool,
    ) -> BoostingBroadcast:
        fraud_total, legitimate_total = self.participation.compute_class_totals().tolist()
        rotation = self.rotation.create_rotation(
            self.participation, not is_waiting_round, round_index
        )
        noise = create_noise(
            self._settings.sum_noise,
            request,
            step_rows,
            self.compute_expected_rows(),
            self.count_sampled_rows() / [self.weight_ratio**0.5, 1],  # Of the heaviest row.
            self.weight_ratio,
        )
        return BoostingBroadcast(
            "rules" if request.fold_index is None else "counting",
            round_index,
            (fraud_total, legitimate_total),
            self.compute_batch_limits(),
            _compute_max_scores(step_rows),
            noise,
            encode_request(request),
            rotation,
            self.shares.create_check(self.participation.class_weights),
            self.weight_ratio,
        )

    def prepare_round(
        self, problem: BoostingProblem, generator: np.random.Generator
    ) -> PreparedHistograms:
        request, step_means = problem.request, problem.step_means
        masses = tuple(compute_class_masses(request, step_means).tolist())
        support_error = estimate_support_error(request, problem.step_rows)
        values = create_histogram_vectors(request, step_means, support_error, generator)
        deviations = self.compute_noise_norms(problem.broadcast) / request.length**0.5 / masses
        variances = np.outer(deviations**2, np.einsum("kn,kn->k", values, values)).tolist()
        summary = StepSummary([], support_error, masses, request.fold_index is not None, variances)
        self.screening.record_step_means(step_means, summary)
        vectors, broadcast = (
            quantize_vectors(values, RANDOM_VECTOR_COUNT, generator),
            problem.broadcast,
        )
        factors = self.rotation.compute_weight_factors(broadcast.rotation, broadcast.round_index)
        return PreparedHistograms(problem, vectors, factors)

    def compute_class_means(
        self, planned: PlannedSum[PreparedHistograms], aggregate: Aggregate
    ) -> ClassMeans:
        problem = planned.prepared.problem
        is_counting = problem.request.fold_index is not None
        weigh_sources = self._weigh_counts if is_counting else self.weigh_sources
        member_share, row_counts = weigh_sources(problem.broadcast.sum_noise)
        differences = aggregate.gradients - problem.step_means
        values = problem.step_means + np.reshape(member_share, (-1, 1)) * differences
        variances = np.array(aggregate.rounding_variances)
        if noise := problem.broadcast.sum_noise:
            held_rows = self.participation.class_weights[planned.plan.member_indexes].clip(1)
            effective_counts = 1 / (np.square(aggregate.coefficients) / held_rows).sum(axis=0)
            variances += np.square(noise.compute_mean_deviations(effective_counts))
        deviations = member_share * np.sqrt(variances) * row_counts
        return ClassMeans(values.astype(np.float32), row_counts, tuple(deviations.tolist()))

    def create_step_means(self, problem: BoostingProblem, means: ClassMeans) -> StepMeans:
        shares = self.participation.compute_missing_shares(self._usual_rows)
        member_share = self.weigh_sources(problem.broadcast.sum_noise)[0]
        masses, step_masses = (
            compute_class_masses(problem.request, values)
            for values in (means.values, problem.step_means)
        )
        shares *= shares > MIN_MISSING_SHARE
        return StepMeans(problem.step_means, member_share, shares, masses / step_masses)

    def limit_histograms(
        self, step_rows: Sequence[ScoredRows], histograms: NDArray[np.float64]
    ) -> NDArray[np.float64]:
        """Limit the pool's normalized histograms by the step rows' scores of the same version."""
        if not (self._settings.screening.enabled and self._settings.screening.scores):
            return histograms
        fraud, legitimate = (rows.scores for rows in step_rows)
        fraud = hide_scores(fraud, _compute_max_scores(step_rows)[0], np.random.default_rng(0))
        return scores.limit_histograms(histograms, (fraud, legitimate))

    def compute_noise_norms(self, broadcast: BoostingBroadcast) -> NDArray[np.float64]:
        """Return the expected norm of the noise in each class's aggregate."""
        if not (noise := broadcast.sum_noise):
            return np.zeros(2)
        return np.asarray(
            self._expect_deviations(noise) * decode_request(broadcast.request).length ** 0.5
        )

    def _expect_deviations(self, noise: HistogramNoise) -> NDArray[np.float64]:
        return noise.compute_mean_deviations(self.compute_expected_rows().held_row_counts)

    def _is_sum_plausible(self, prepared: PreparedHistograms, aggregate: Aggregate) -> bool:
        step_norms = np.linalg.norm(prepared.problem.step_means, axis=1)
        expected_norms = np.hypot(step_norms, self.compute_noise_norms(prepared.problem.broadcast))
        return bool((aggregate.gradient_norms <= MAX_SUM_NORM_RATIO * expected_norms).all())


def _compute_max_scores(step_rows: Sequence[ScoredRows]) -> tuple[float, float]:
    fraud, legitimate = map(np.quantile, (rows.scores for rows in step_rows), MAX_SCORE_QUANTILES)
    return float(fraud), float(legitimate)
