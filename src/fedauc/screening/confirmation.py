"""Gives lowered members their weight back in a boosting round, as far as the step rows miss them.

Invariant: the restored weights move the sum's support of the proposed values towards the step rows'
support, and move no part of the sum further than the difference between the two.

Without a member, the rules fit its rows worse. It then opposes the next proposals, and loses more
weight. An attacker that reverses the leaves opposes them too, but the step rows do not.
See journal/decisions/screening-histograms.md.
"""

import numpy as np

from fedauc.screening.cohort import Vector
from fedauc.screening.interface import CELLS, LEAVES, SUPPORT
from fedauc.screening.messages import StepSummary
from fedauc.screening.vectors import TINY

MIN_Z_SCORE = 1.5  # A false confirmation has an effect of only that many standard errors.
CLASS_SIGNS = np.array([1, -1])


def compute_confirmed_shares(
    step: StepSummary | None,
    products: Vector,
    class_weights: Vector,
    multipliers: Vector,
    removed_weights: Vector,
) -> Vector:
    """Return the share of each update's `removed_weights` that the step rows confirm."""
    weights = class_weights * multipliers[:, None]
    if step is None or not weights.any(axis=0).all():
        return np.zeros(len(products))
    step_products, totals = np.array(step.products), weights.sum(axis=0)
    means = np.einsum("uc,uck->ck", weights / totals, products)
    # The step rows' classes have the mass 1, and most of a class's cell products follow its mass.
    cells = step_products[:, CELLS]
    masses = (means[:, CELLS] * cells).sum(axis=1) / (np.square(cells).sum(axis=1) + TINY)
    masses = masses.clip(TINY)[:, None]
    difference = (CLASS_SIGNS @ (step_products - means / masses)[:, SUPPORT]).item()
    if abs(difference) <= MIN_Z_SCORE * step.support_error:
        return np.zeros(len(products))
    shares = removed_weights[:, None] * class_weights / totals
    effects = shares[..., None] * (products - means) / masses
    gains = np.sign(difference) * effects[..., SUPPORT.start] @ CLASS_SIGNS
    squares = [np.square(effects[..., part]).mean(axis=2).sum(axis=1) for part in (CELLS, LEAVES)]
    is_confirmed = gains > np.sqrt(np.maximum(*squares))
    return np.asarray(is_confirmed * min(abs(difference) / (gains @ is_confirmed + TINY), 1))
