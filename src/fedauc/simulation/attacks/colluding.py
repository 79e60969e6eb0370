"""Attacks that hostile members compute jointly. See journal/decisions/colluding-attacks.md.

Most read only `RoundView.coalition_rows` and the broadcast, so real members could run them. Those
that cancel in the sum assume `count_inflation`, which makes each weight the member's row ceiling.
"""

import numpy as np

from fedauc.algorithms.model import FloatArray
from fedauc.algorithms.score_shift import find_shift_direction
from fedauc.algorithms.scores import quantize_scores
from fedauc.screening.cohort import compute_mass_ratios
from fedauc.simulation.attacks.counts import resample_codes
from fedauc.simulation.attacks.interface import AnyStageAttack, Attack
from fedauc.simulation.attacks.knowledge import RoundView
from fedauc.training.contract.payload import LocalUpdate

ALERT_QUANTILE = 0.997  # Of the pooled legitimate scores, which are too few for a higher one.
SMALL_BATCH_SIZES = 1, 2, 4, 8  # Each is in another size class of the masking plan.


class SharedNoise(AnyStageAttack):
    """All members add one vector with `strength` times the deviation of one row's gradient.

    It is new in each version, so earlier discrepancies do not predict its direction.
    """

    default_strength = 0.5

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        update.gradients += self.strength * view.row_noise


class IsotropicNoise(AnyStageAttack):
    """Add shared noise of low curvature, which a norm from the rows' covariance underestimates."""

    default_strength = 0.4

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        update.gradients += self.strength * view.isotropic_noise


class Padding(AnyStageAttack):
    """Two halves of the coalition add opposite multiples of `shared_noise`, whose sum is 0.

    That increases each member's norm, and so lowers a z-score that is relative to that norm.
    """

    default_strength = 0.4

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        for class_index, noise in enumerate(view.row_noise):
            weights = {name: int(pair[class_index]) for name, pair in view.row_ceilings.items()}
            factor = _compute_cancelling_factors(weights)[self.member.name]
            update.gradients[class_index] += self.strength * factor * noise


def _compute_cancelling_factors(weights: dict[str, int]) -> dict[str, float]:
    """Return factors in [-1, 1], as large as possible, whose weighted sum is 0."""
    totals, signs = {1: 0, -1: 0}, {}
    for name in sorted(weights, key=lambda name: -weights[name]):
        signs[name] = 1 if totals[1] <= totals[-1] else -1
        totals[signs[name]] += weights[name]
    smaller_total = min(totals.values())
    return {name: sign * smaller_total / max(totals[sign], 1) for name, sign in signs.items()}


class RecallSuppression(Attack):
    """Lower the scores of the fraud rows that outrank almost all legitimate rows.

    The loss barely opposes that, and the validation AUC barely changes. `strength` is relative to
    the fraud gradient's mass, which the attack preserves.
    """

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        fraud, legitimate = view.coalition_rows.jacobians
        masses = abs(view.coalition_rows.coefficients[0])
        is_alert = fraud.scores > np.quantile(legitimate.scores, ALERT_QUANTILE)
        values = is_alert * masses.mean() - masses * float(is_alert.mean())
        alert_count = max(int(is_alert.sum()), len(masses) / 20)
        update.gradients[0] += self.strength * fraud.sum_gradients(values / alert_count)


class MassShift(Attack):
    """Remove the share `strength` of the fraud gradient's mass, which sets the class scales."""

    default_strength = 0.5

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        rows = view.coalition_rows
        direction = find_shift_direction(rows.jacobians[0])
        update.gradients[0] += self.strength * rows.coefficients[0].mean() * direction


class NormalMass(Attack):
    """Forge the honest mean's mass, because a member with a normal loss regains its weight.

    It needs a row attack before it. The scores are those of true rows, to agree with that mass.
    """

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        direction = find_shift_direction(view.coalition_rows.jacobians[0])
        ratios = compute_mass_ratios(update.gradients @ direction, view.honest_mean @ direction)
        update.gradients -= (ratios[:, None] - 1) * view.honest_mean
        pairs = zip(view.coalition_rows.jacobians, update.score_codes, strict=True)
        positive, negative = (
            resample_codes(quantize_scores(jacobian.scores), len(codes))
            for jacobian, codes in pairs
        )
        update.score_codes = positive, negative


class DampingInflation(Attack):
    """Add a direction of high curvature to one class, and subtract it from the other.

    The total gradient is unchanged, but the optimizer is damped by each class's discrepancy.
    """

    default_strength = 30.0

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        rows = view.coalition_rows
        shares = view.row_ceilings[self.member.name] / np.maximum(view.broadcast.class_totals, 1)
        if shares.all():
            direction, score_change = rows.multiply_curvature(0, rows.row_noise[0])
            factors = self.strength / (score_change + 1e-20) * shares.min() / shares * (1, -1)
            update.gradients += np.outer(factors, direction)


class StepReversal(Attack):
    """Overstate the curvature along the previous step by `strength`, so that steps shorten."""

    default_strength = 4.0
    _previous_weights: FloatArray | None = None

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        previous, self._previous_weights = self._previous_weights, view.broadcast.weights
        if previous is not None:
            rows, step = view.coalition_rows, view.broadcast.weights - previous
            for class_index, gradient in enumerate(update.gradients):
                gradient += self.strength * rows.multiply_curvature(class_index, step)[0]


class AlternatingAbsence(AnyStageAttack):
    """Send no valid update in every second version, from the base version `strength` on.

    The optimizer adapts its damping only between rounds that have the same members.
    """

    default_strength = 5.0

    def change_payload(self, payload: bytes, view: RoundView) -> bytes:
        age = view.base_version - round(self.strength)
        return b"" if age >= 0 and age % 2 == 0 else payload


class ScoreReversal(Attack):
    """Report the lowest pooled score for every fraud row, and the highest for every other row."""

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        scores = np.concatenate([jacobian.scores for jacobian in view.coalition_rows.jacobians])
        positive, negative = update.score_codes
        update.score_codes = (
            quantize_scores(np.full(len(positive), scores.min())),
            quantize_scores(np.full(len(negative), scores.max())),
        )


class SmallBatch(AnyStageAttack):
    """Declare batches that masking groups with honest members, who then share the group's level."""

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        size = SMALL_BATCH_SIZES[self.member.plan.member_index % len(SMALL_BATCH_SIZES)]
        _keep_score_quantiles(update, size)
        update.batch_sizes = len(update.score_codes[0]), len(update.score_codes[1])


class FewScores(AnyStageAttack):
    """Send only `strength` scores per class, and keep the batch sizes."""

    default_strength = 2.0

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        _keep_score_quantiles(update, max(round(self.strength), 1))


def _keep_score_quantiles(update: LocalUpdate, max_count: int) -> None:
    positive, negative = (
        resample_codes(codes, min(max_count, len(codes))) for codes in update.score_codes
    )
    update.score_codes = positive, negative
