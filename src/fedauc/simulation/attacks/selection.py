"""Attacks on a wide table's working set of terms. See journal/decisions/admitted-attacks.md.

They are sized by the coalition's share of the sum, and so assume `count_inflation`.
"""

import numpy as np

from fedauc.algorithms.working_set import get_basis_network
from fedauc.simulation.attacks.interface import Attack
from fedauc.simulation.attacks.knowledge import BATCH_ROWS, RoundView
from fedauc.training.contract.payload import LocalUpdate


def _add_to_sum(update: LocalUpdate, view: RoundView, offset: np.ndarray) -> None:
    """If all hostile members call this, the sum of both class gradients changes by `offset`."""
    ceilings = np.sum(list(view.row_ceilings.values()), axis=0)
    shares = ceilings / np.maximum(view.broadcast.class_totals, 1)
    update.gradients += np.outer(shares / (shares @ shares + 1e-20), offset)


class ColumnSuppression(Attack):
    """Cancel the honest gradient of one input's terms, so that the selection sees no effect.

    `strength` is the input's rank, from 0, by the difference between the classes' first moments.
    """

    default_strength = 0.0
    _input_index: int | None = None

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        if self._input_index is None:
            positive, negative = view.sample.class_rows
            order = np.argsort(-abs(positive.mean(axis=0) - negative.mean(axis=0)))
            self._input_index = int(order[min(round(self.strength), len(order) - 1)])
        if network := get_basis_network(view.model):
            indexes = network.list_term_coordinates()[:-1][network.term_inputs == self._input_index]
            offset = np.zeros(view.model.parameter_count)
            offset[indexes] = -view.honest_mean.sum(axis=0)[indexes]
            _add_to_sum(update, view, offset)


class SetInflation(Attack):
    """Give every term a false additive effect of `strength` standard errors, with a fixed sign."""

    default_strength = 4.0

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        if network := get_basis_network(view.model):
            indexes = network.list_term_coordinates()[:-1, view.plan.settings.model.unit_count]
            row_count = max(min(view.broadcast.class_totals), 1)
            errors = np.hypot(*view.honest_deviation) * (BATCH_ROWS / row_count) ** 0.5
            offset = np.zeros(view.model.parameter_count)
            offset[indexes] = (np.sign(view.fixed_direction) * errors)[indexes]
            _add_to_sum(update, view, self.strength * offset)
