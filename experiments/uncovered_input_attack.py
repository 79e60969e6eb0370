"""An attack that the norm screen stops. See journal/decisions/colluding-attacks.md.

Its name in the attack grid is `experiments.uncovered_input_attack:UncoveredInputs`.
"""

import numpy as np

from fedauc.simulation.attacks.interface import Attack


class UncoveredInputs(Attack):
    """Add `strength` times the fraud gradient's norm on the weights of inputs that are always 0."""

    def change_update(self, update, view):
        parts = [part[:4000] for rows in view.hostile_rows.values() for part in rows[:2]]
        zero_inputs = np.flatnonzero(~np.concatenate(parts).any(axis=0))
        direction = np.random.default_rng(0).standard_normal(view.model.parameter_count)
        direction *= np.isin(view.model.input_indexes, zero_inputs)
        direction /= np.linalg.norm(direction) + 1e-20
        coefficients = view.coalition_rows.coefficients[0]
        gradient = view.coalition_rows.jacobians[0].sum_gradients(coefficients / len(coefficients))
        update.gradients += self.strength * np.linalg.norm(gradient) * direction
