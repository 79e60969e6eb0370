"""The leader side of screening: combine the layers into one multiplier per update.

- One multiplier applies to both classes and to the pool entries. Dropping one class of a member
  would turn that member's features into a predictor of the label.
- Repeated exclusions put a member on probation, which ends by itself, so every member can return.
- Excluded members are still measured, and no decision empties a class.
- Everything that a later round depends on is in `encode_state` and `encode_context`.
"""

import numpy as np
from ml_dtypes import bfloat16
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray, Model
from fedauc.algorithms.scores import GRID, GRID_POINTS_PER_UNIT, SCORE_LIMIT
from fedauc.screening import gradients, scores
from fedauc.screening.collusion import CollusionScreen
from fedauc.screening.context import Context, encode_initial_context
from fedauc.screening.influence import InfluenceScreen
from fedauc.screening.interface import Decision, Finding, Step
from fedauc.screening.peers import TINY, Cohort, compute_ramp
from fedauc.screening.scaling_audit import ScalingAudit
from fedauc.screening.settings import ScreeningSettings
from fedauc.screening.statistics import BLOCK_SHARES
from fedauc.screening.whitening import MAX_DENSE_SIZE, Whitening
from fedauc.screening.work_audit import WorkAudit

SUSPICION_DECAY = 0.95
SUSPICION_GAIN = 0.25  # Per exclusion.
RECENT_SUSPICION = 0.05  # One exclusion keeps the suspicion above this for about 30 updates.
ACCEPTED_SUSPICION = 0.5
EXCLUDED_SUSPICION = 1.0
MAX_SUSPICION = 3.0  # Probation ends at most 35 updates after the last exclusion.
MIN_FLOOR = 0.02
MAX_FLOOR = 0.5
FLOOR_RATIOS = 2.0, 1.0  # The mean slopes, relative to the median, that give these floors.
_FLOORED_REASONS = {"row_work", "collusion"}
_TABLE_OFFSETS = np.array([0, len(GRID)])[:, None, None]


class Screen:
    def __init__(
        self,
        settings: ScreeningSettings,
        model: Model,
        probe_rows: FloatArray,
        member_count: int,
        state: bytes = b"",
        context: bytes = b"",
    ) -> None:
        """Start a job, or resume from the results of `encode_state` and `encode_context`."""
        self._settings = settings
        self._context = Context(
            Whitening(model.matrix_shapes),
            model.parameter_count,
            context or encode_initial_context(model, member_count),
        )
        self._scores = scores.ScoreScreen(member_count)
        self._rows = gradients.RowScreen(member_count)
        self._work_audit = WorkAudit(member_count)
        self._scaling_audit = ScalingAudit(member_count, model, probe_rows)
        self._collusion = CollusionScreen(member_count)
        self._influence = InfluenceScreen(member_count)
        # Where neither side of a matrix is whitened, honest residuals stay correlated.
        self._screens_collusion = settings.collusion and all(
            min(shape) <= MAX_DENSE_SIZE for shape in model.matrix_shapes
        )
        self._suspicions = np.zeros(member_count, np.float32)
        self._slope_tables = np.zeros((2, len(GRID)), np.float32)  # -phi+ and phi-.
        self._state = [self._suspicions, self._slope_tables]
        for layer in (
            self._scores,
            self._rows,
            self._work_audit,
            self._scaling_audit,
            self._collusion,
            self._influence,
        ):
            self._state += layer.state
        self._load_state(state or self.encode_state())

    def screen_updates(
        self,
        member_indexes: NDArray[np.int64],
        ages: NDArray[np.int64],
        class_weights: NDArray[np.floating],
        statistics: FloatArray,
    ) -> Decision:
        """Screen one round. Every class that has weight keeps some.

        `ages` is 0 for an update based on the newest version. `class_weights` is
        [update_count, 2]: effective row counts, and 0 for a withheld class.
        """
        if not self._settings.enabled:
            return Decision(np.ones(len(ages)), [], member_indexes[:0], scores.FULL_RANGE)
        self._cohort = Cohort(member_indexes, ages, class_weights, statistics)
        by_reason, score_range = self._apply_layers(self._cohort)
        reasons, layers = list(by_reason), np.array(list(by_reason.values()))
        multipliers = layers.min(axis=0).astype(np.float64)
        for has_class in self._cohort.has_class:
            if not multipliers[has_class].any():
                multipliers[has_class] = 1
        flagged = np.flatnonzero(multipliers < 1)
        findings = [
            Finding(member_index, "clipped" if multiplier else "excluded", reasons[reason_index])
            for member_index, multiplier, reason_index in zip(
                member_indexes[flagged].tolist(),
                multipliers[flagged].tolist(),
                layers[:, flagged].argmin(axis=0).tolist(),
                strict=True,
            )
        ]
        return Decision(multipliers, findings, member_indexes[multipliers == 0], score_range)

    def record_step(self, step: Step) -> None:
        """Finish the round. Call it once after each `screen_updates`."""
        if not self._settings.enabled:
            return
        change = step.weights - step.previous_weights
        self._work_audit.record_step(self._cohort, self._context, change)
        self._scaling_audit.record_weights(step.weights)
        self._slope_tables[:] = -step.tables[0], step.tables[1]
        has_class = self._cohort.has_class.any(axis=1, keepdims=True)
        centre = np.where(has_class, step.aggregate, self._context.centre)
        self._context = self._context.create_successor(centre, step.weights, change, step.moments)
        self._load_state(self.encode_state())  # Continue from the rounded values, as a copy would.

    def encode_state(self) -> bytes:
        return np.concatenate(self._state, axis=None).astype(bfloat16).tobytes()

    def encode_context(self) -> bytes:
        """Return the argument of `UpdateInspector.load_context` for the next round."""
        return self._context.data

    def _load_state(self, state: bytes) -> None:
        values = np.frombuffer(state, bfloat16)
        for array in self._state:
            array[...], values = values[: array.size].reshape(array.shape), values[array.size :]

    def _apply_layers(self, cohort: Cohort) -> tuple[dict[str, FloatArray], tuple[float, float]]:
        """Return each layer's multipliers by the reason that it reports, and the score range."""
        layers, score_range = {}, scores.FULL_RANGE
        blocks = self._scores.align_scores(cohort)
        if self._settings.scores:
            score_range = scores.compute_score_range(cohort, blocks)
            layers["score_range"] = scores.compute_range_multipliers(cohort, blocks, score_range)
            layers["score_separation"] = self._scores.compute_separation_multipliers(cohort, blocks)
        typical_norms = gradients.compute_typical_norms(cohort)
        if self._settings.gradients:
            was_excluded = self._suspicions[cohort.member_indexes] > RECENT_SUSPICION
            layers["gradient_norm"] = gradients.compute_norm_multipliers(
                cohort, typical_norms, was_excluded
            )
            layers["row_work"] = self._rows.compute_multipliers(cohort)
        grid_indexes = ((blocks + SCORE_LIMIT) * GRID_POINTS_PER_UNIT + 0.5).clip(0, len(GRID) - 1)
        slopes = self._slope_tables.take(grid_indexes.astype(np.intp) + _TABLE_OFFSETS)
        if self._settings.work_audit:
            norm_multipliers = layers.get("gradient_norm", np.ones(len(cohort.ages)))
            is_measurable = norm_multipliers >= gradients.MIN_MEASURABLE_MULTIPLIER
            layers["work_audit"] = self._work_audit.compute_multipliers(
                cohort, slopes, is_measurable, self._context.round_index
            )
        if self._settings.scaling_audit:
            layers["scaling_audit"] = self._scaling_audit.compute_multipliers(cohort, slopes)
        layers["probation"] = self._apply_probation(cohort.member_indexes, list(layers.values()))
        if self._screens_collusion:
            is_accepted = np.all(list(layers.values()), axis=0)
            layers["collusion"] = self._collusion.compute_multipliers(
                cohort, self._context, typical_norms, is_accepted
            )
        loss_ratios = _compute_loss_ratios(cohort, slopes)
        floors = np.maximum(MAX_FLOOR * compute_ramp(loss_ratios, *FLOOR_RATIOS), MIN_FLOOR)
        for reason in layers.keys() & _FLOORED_REASONS:
            floored = np.maximum(layers[reason], floors)
            # Otherwise a member could cancel these layers by scaling its gradient up.
            scaled = floored * layers.get("gradient_norm", 1)
            layers[reason] = np.where(floored < 1, scaled, floored)
        if self._settings.influence:
            combined = np.min(list(layers.values()), axis=0)
            factors = self._influence.compute_multipliers(
                cohort, typical_norms, combined, loss_ratios
            )
            layers["influence"] = np.where(factors < 1, factors * combined, 1)
        return layers, score_range

    def _apply_probation(
        self, member_indexes: NDArray[np.int64], layers: list[FloatArray]
    ) -> FloatArray:
        """Return the multipliers that earlier exclusions imply, and record those of `layers`."""
        suspicions = SUSPICION_DECAY * self._suspicions[member_indexes]
        is_excluded = ~np.all(layers, axis=0)
        self._suspicions[member_indexes] = np.minimum(
            suspicions + SUSPICION_GAIN * is_excluded, MAX_SUSPICION
        )
        return compute_ramp(suspicions, ACCEPTED_SUSPICION, EXCLUDED_SUSPICION)


def _compute_loss_ratios(cohort: Cohort, slopes: FloatArray) -> FloatArray:
    """Return each mean slope over the median, which relaxes the layers that honest members trigger.

    When such members lose weight, the model unlearns their pattern, their residuals grow and align,
    and they would lose more. Their loss grows too, so weight returns with the loss's mean slope.
    """
    magnitudes = BLOCK_SHARES @ np.abs(slopes)
    own = (cohort.shares * magnitudes).sum(axis=0)
    typical = (cohort.shares * cohort.compute_medians(magnitudes)).sum(axis=0) + TINY
    ratios: FloatArray = np.minimum(own, FLOOR_RATIOS[0] * typical) / typical
    return ratios
