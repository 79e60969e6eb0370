"""Gives lowered members their weight back in a boosting round, as far as the step rows miss them.

Invariant: the restored weights move the sum towards the step rows, in its support of the proposed
values or as a whole, and move no part of it further than the difference between the two.

Without a member, the rules fit its rows worse. It then opposes the next proposals, and loses more
weight. An attacker that reverses the leaves opposes them too, but the step rows do not. They also
have the unusual cells of a pattern that the operator has confirmed.
See journal/decisions/screening-histograms.md.
"""

import numpy as np

from fedauc.screening.cohort import Vector
from fedauc.screening.interface import CELLS, LEAVES, SUPPORT, VECTOR_COUNT
from fedauc.screening.messages import StepSummary
from fedauc.screening.vectors import TINY

MIN_Z_SCORE = 1.5  # A false confirmation has an effect of only that many standard errors.
MIN_T_SCORE = 3.5  # An unrelated update exceeds it in under one round of 100.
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
    differences = CLASS_SIGNS @ (step_products - means / masses)
    shares = removed_weights[:, None] * class_weights / totals
    effects = shares[..., None] * (products - means) / masses
    return np.maximum(
        _confirm_supports(effects, differences[SUPPORT.start], step.support_error),
        _confirm_directions((CLASS_SIGNS @ effects)[:, :VECTOR_COUNT], differences[:VECTOR_COUNT]),
    )


def _confirm_supports(effects: Vector, difference: float, error: float) -> Vector:
    """`effects` is [update_count, 2, vector_count], and `difference` is in the support."""
    if abs(difference) <= MIN_Z_SCORE * error:
        return np.zeros(len(effects))
    gains = np.sign(difference) * effects[..., SUPPORT.start] @ CLASS_SIGNS
    squares = [np.square(effects[..., part]).mean(axis=2).sum(axis=1) for part in (CELLS, LEAVES)]
    is_confirmed = gains > np.sqrt(np.maximum(*squares))
    return np.asarray(is_confirmed * min(abs(difference) / (gains @ is_confirmed + TINY), 1))


def _confirm_directions(effects: Vector, differences: Vector) -> Vector:
    """Regress the `differences` on each update's `effects`. No member knows the vectors."""
    norms = np.linalg.norm(effects, axis=1) + TINY
    projections = effects @ differences / norms
    remainders = (differences @ differences - projections**2).clip(0)
    errors = np.sqrt(remainders / max(np.count_nonzero(differences) - 1, 1))
    shares = (projections > MIN_T_SCORE * errors) * (projections / norms).clip(max=1)
    total = shares @ effects
    return np.asarray(shares * np.clip(total @ differences / (total @ total + TINY), 0, 1))
