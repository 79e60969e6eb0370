"""Attacks that hostile members compute jointly. See journal/colluding-attacks.md.

They read only `RoundView.coalition_rows` and the broadcast, so real members could run them. Those
that cancel in the sum assume `count_inflation`, which makes each weight the member's row ceiling.
"""

import numpy as np

from fedauc.simulation.attacks.interface import Attack
from fedauc.simulation.attacks.knowledge import RoundView
from fedauc.training.payload import Update

ALERT_QUANTILE = 0.997  # Of the pooled legitimate scores, which are too few for a higher one.


class SharedNoise(Attack):
    """All members add one vector with `strength` times the deviation of one row's gradient.

    It is new in each version, so earlier discrepancies do not predict its direction.
    """

    default_strength = 0.5

    def change_update(self, update: Update, view: RoundView) -> None:
        update.gradients += self.strength * view.coalition_rows.row_noise


class Padding(Attack):
    """Two halves of the coalition add opposite multiples of `shared_noise`, whose sum is 0.

    That increases each member's norm, and so lowers a z-score that is relative to that norm.
    """

    default_strength = 0.4

    def change_update(self, update: Update, view: RoundView) -> None:
        rows = view.coalition_rows
        for class_index, noise in enumerate(rows.row_noise):
            weights = {name: int(pair[class_index]) for name, pair in rows.row_ceilings.items()}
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

    def change_update(self, update: Update, view: RoundView) -> None:
        fraud, legitimate = view.coalition_rows.jacobians
        masses = abs(view.coalition_rows.coefficients[0])
        is_alert = fraud.scores > np.quantile(legitimate.scores, ALERT_QUANTILE)
        values = is_alert * masses.mean() - masses * float(is_alert.mean())
        alert_count = max(int(is_alert.sum()), len(masses) / 20)
        update.gradients[0] += self.strength * fraud.sum_gradients(values / alert_count)
