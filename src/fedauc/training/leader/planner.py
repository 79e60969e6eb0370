"""The network stage's `SumPlanner`: what the step may use of a round's sum.

add_row_protection        the broadcast -> its limits and its noise
prepare_round             reference gradients -> `PreparedRound`, with the screening vectors
compute_class_gradients   the screened sum -> `ClassGradients`
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.lookup import LookupModel
from fedauc.algorithms.model import BLOCK_ROW_COUNT, FloatArray, Model
from fedauc.algorithms.objectives import PAIR_OBJECTIVES
from fedauc.algorithms.scores import GRID
from fedauc.masking.codec import MIN_GRADIENT_NORM, Aggregate
from fedauc.masking.quantization import Vectors, quantize_vectors
from fedauc.masking.required_noise import NOISELESS_ROW_COUNT, SumRows, measure_sum_rows
from fedauc.screening.interface import RANDOM_VECTOR_COUNT, PullVector
from fedauc.training.contract.broadcast import Broadcast
from fedauc.training.contract.interface import TrainingPlan
from fedauc.training.contract.sum_noise import RoundLoss, create_sum_noise
from fedauc.training.leader.problem import RoundProblem
from fedauc.training.leader.reference import CoordinatorRows, ReferenceGradients
from fedauc.training.leader.rotation_planner import NETWORK_POLICY
from fedauc.training.leader.sum_planner import PlannedSum, PlannerState, SumPlanner, SumRules
from fedauc.training.member.network import compute_class_gradient

MAX_SUM_NORM_RATIO = 4  # Of an honest aggregate to the gradient of the probe rows.
# By class. A member's highest score belongs to one row in most rounds, which noise alone does not
# hide. The loss depends on the high legitimate scores, so fewer of them are clamped.
MAX_SCORE_QUANTILES = 0.9, 0.99


class PreparedRound(NamedTuple):
    problem: RoundProblem
    reference: ReferenceGradients | None
    vectors: Vectors  # See `LeaderScreening.create_vectors`.
    weight_factors: NDArray[np.int64]

    @property
    def rules(self) -> SumRules:
        broadcast = self.problem.broadcast
        noise = broadcast.sum_noise
        return SumRules(
            "network",
            broadcast.class_totals,
            broadcast.batch_limits,
            noise.compute_unit_deviations() if noise else np.zeros(2),
            np.array([broadcast.compute_class_table(index) for index in range(2)]),
            broadcast.row_sensitivities,
            broadcast.round_index,
            broadcast.rotation,
        )


class ClassGradients(NamedTuple):
    """The input of a step. The arrays have the shape [2, gradient_length]."""

    values: FloatArray  # Of the members' rows and the step rows together.
    discrepancy: FloatArray | None  # The members' aggregate minus the step rows' gradients.
    has_same_members: bool
    noise_sample: FloatArray  # Has the distribution of the noise that the members added.


class RoundPlanner(SumPlanner[PreparedRound]):
    def __init__(
        self, plan: TrainingPlan, full_model: Model, rows: CoordinatorRows, state: PlannerState
    ) -> None:
        self._rows = rows
        self._constant_inputs = np.flatnonzero(np.ptp(rows.unlabelled, axis=0) == 0)
        is_uncovered = np.isin(full_model.input_indexes, self._constant_inputs)
        super().__init__(plan, rows.step, is_uncovered, state, NETWORK_POLICY)

    def add_row_protection(
        self, broadcast: Broadcast, model: Model, histograms: FloatArray, is_waiting_round: bool
    ) -> Broadcast:
        """Return `broadcast` with the limits on scores and batches, and the noise of small sums."""
        settings, rows, weights = self._settings, self._rows, broadcast.weights
        max_scores = []
        for class_index, quantile in enumerate(MAX_SCORE_QUANTILES):
            if rows.step:
                scores = model.compute_scores(weights, rows.step[class_index][:BLOCK_ROW_COUNT])
                max_scores.append(np.quantile(scores, quantile))
            else:  # The scores' noise lets this limit rise, although the pool's scores are clamped.
                max_scores.append(GRID[np.searchsorted(histograms[class_index].cumsum(), quantile)])
        sum_rows = self.compute_expected_rows()
        round_rows = settings.compute_round_rows(broadcast.class_totals[0], self.weight_ratio)
        sampling_rates = round_rows / np.maximum(broadcast.class_totals, round_rows)
        sum_noise = create_sum_noise(
            settings.sum_noise,
            sum_rows,
            RoundLoss(model, weights, broadcast.noise, broadcast.tables, histograms),
            rows.step or (rows.unlabelled, rows.unlabelled),
            broadcast.round_index,
            sampling_rates[sum_rows.row_counts.argmin()],
        )
        # Screening discounts a constant input's weights, so noise must not give them an effect.
        deviations = broadcast.noise.input_deviations.copy()
        deviations[self._constant_inputs] = 0
        noise = broadcast.noise._replace(input_deviations=deviations)
        may_rotate = self._find_rotatable_classes(broadcast, sum_rows) & (not is_waiting_round)
        return broadcast._replace(
            noise=noise,
            max_fraud_score=float(max_scores[0]),
            max_legitimate_score=float(max_scores[1]),
            sum_noise=sum_noise,
            batch_limits=self.compute_batch_limits(),
            imputation=self.imputation.create_imputation(),
            rotation=self.rotation.create_rotation(
                self.participation, may_rotate, broadcast.round_index
            ),
            share_check=self.shares.create_check(self.participation.class_weights),
            weight_ratio=self.weight_ratio,
        )

    def prepare_round(
        self,
        problem: RoundProblem,
        reference: ReferenceGradients | None,
        generator: np.random.Generator,
    ) -> PreparedRound:
        model, step_rows, pull_vector = problem.working_set.model, self._rows.step, None
        if reference and step_rows and isinstance(model, LookupModel):
            weights, noise = problem.broadcast.weights, problem.broadcast.sum_noise
            gradients = reference.shard_gradients
            values = model.create_pull_vector(weights, step_rows[0], gradients, *generator.spawn(1))
            deviations = noise.compute_product_deviations(values) if noise else [0.0, 0.0]
            pull_vector = PullVector(values, deviations)
        values = self.screening.create_vectors(
            reference,
            problem.local.curvature.kronecker,
            problem.shift_direction * (self._settings.objective in PAIR_OBJECTIVES),
            generator,
            problem.working_set.coordinates,
            pull_vector,
            reference.member_gradients if reference else None,
        )
        vectors = quantize_vectors(values, RANDOM_VECTOR_COUNT, generator)
        broadcast = problem.broadcast
        factors = self.rotation.compute_weight_factors(broadcast.rotation, broadcast.round_index)
        return PreparedRound(problem, reference, vectors, factors)

    def estimate_gradient_norms(self, model: Model, broadcast: Broadcast) -> tuple[float, float]:
        """Return the scale of the first round. Later rounds use the previous aggregate's."""
        norms, probe = [], self._rows.probe
        for class_index, rows in enumerate(self._rows.step or (probe, probe)):
            batch, generator = rows[:BLOCK_ROW_COUNT], np.random.default_rng(0)
            _, gradient = compute_class_gradient(model, broadcast, class_index, batch, 1, generator)
            norms.append(max(float(np.linalg.norm(gradient)), MIN_GRADIENT_NORM))
        return norms[0], norms[1]

    def compute_class_gradients(
        self, planned: PlannedSum[PreparedRound], opened: Aggregate
    ) -> ClassGradients:
        """The step rows count as one more member's rows."""
        reference, aggregate = planned.prepared.reference, opened.gradients
        noise = self._draw_sum_noise(planned, opened)
        if reference is None:
            return ClassGradients(aggregate, None, planned.has_same_members, noise)
        row_count, own_gradients = reference.row_counts[0], reference.shard_gradients.mean(axis=0)
        member_rows = float(self.participation.count_accepted_rows(is_present_only=True)[0])
        values = self.screening.limit_aggregate(aggregate, noise, opened.rounding_variance)
        values = values + row_count / (row_count + member_rows) * (own_gradients - values)
        return ClassGradients(values, aggregate - own_gradients, planned.has_same_members, noise)

    def _find_rotatable_classes(self, broadcast: Broadcast, sum_rows: SumRows) -> NDArray[np.bool_]:
        """Return whether each class's rows stay as well hidden with rotated terms.

        Their larger batches need enough rows, or those would be heavier than the others. And the
        sum must need no noise, even without them.
        """
        totals, strength = broadcast.class_totals, self._settings.sum_noise
        round_rows = np.array(self._settings.compute_round_rows(totals[0], self.weight_ratio))
        rows = self.participation.list_present_rows() * ~self.rotation.find_small_terms()
        sizes = self._compute_batch_sizes(rows, totals)
        row_counts = measure_sum_rows(sizes, sizes, sizes, rows).row_counts
        is_large = np.minimum(row_counts, sum_rows.row_counts) >= strength * NOISELESS_ROW_COUNT
        return np.asarray(is_large & (NETWORK_POLICY.weight_factor * round_rows <= totals))

    def _draw_sum_noise(
        self, planned: PlannedSum[PreparedRound], aggregate: Aggregate
    ) -> FloatArray:
        """Return another sample of the noise that members added to `aggregate.gradients`."""
        noise, broadcast = np.zeros_like(aggregate.gradients), planned.prepared.problem.broadcast
        if broadcast.sum_noise:
            row_counts = self.participation.class_weights[planned.plan.member_indexes].clip(1)
            effective_counts = 1 / (np.square(aggregate.coefficients) / row_counts).sum(axis=0)
            generator = np.random.default_rng(broadcast.round_index)
            broadcast.sum_noise.add_noise(noise, effective_counts, generator)
        return noise

    def _is_sum_plausible(self, prepared: PreparedRound, aggregate: Aggregate) -> bool:
        """Detect a hostile member that screening missed, which needs a reference or 3 groups."""
        if prepared.reference is not None:
            return True
        problem = prepared.problem
        expected_norms = self.estimate_gradient_norms(problem.working_set.model, problem.broadcast)
        return bool(np.divide(aggregate.gradient_norms, expected_norms).max() <= MAX_SUM_NORM_RATIO)
