"""Lowers the members that move a boosting sum away from the step rows, in its cells or its leaves.

Invariant: a member loses weight while its mean z-score exceeds its part's `reference_z_score`.
Only contributions that are together below `SHARED_BUDGET` get that weight back.

With each class divided by its mass, as the step divides it:

    G = the sum's class difference - the step rows' class difference     the discrepancy
    b_i = sum_c sign_c share_ic (x_ic - mass_ic mean_c)                  member i's contribution
    z_i = <b_i, G> / (|G| s_i)                                           s_i is b_i's clipped scale

The honest b_i cancel in the sum, so they are uncorrelated with G, however much members differ.
An offset is in both. z_i is linear in b_i, so a coalition's total of s_i z_i depends only on its
net offset, and not on how it divides that among members. A CUSUM (Page, 1954) of z_i sets the
weight in the same round.

The step rows' sampling error hides a weak offset in G. The sum's own error is far smaller, and its
cells have little signal, so two parts take the sum's class difference alone as G. One finds noise
in the cells. The other finds a lasting offset, which supports the values that it has proposed.
See journal/decisions/correlation-screen.md.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.screening.budget import select_restored
from fedauc.screening.cohort import Vector
from fedauc.screening.confirmation import CLASS_SIGNS
from fedauc.screening.interface import (
    CELLS,
    LEAVES,
    MASS_INDEX,
    MULTIPLIER_DENOMINATOR,
    SUPPORT,
)
from fedauc.screening.messages import StepSummary
from fedauc.screening.vectors import TINY

VECTOR_PARTS = CELLS, LEAVES, SUPPORT  # In the order of `CorrelationInputs.typical_norms`.


class CorrelationPart(NamedTuple):
    vectors: slice
    step_share: float  # Of the step rows' class difference, in G.
    # The step rows are the same in every round, so an honest member's mean z-score is not 0.
    reference_z_score: float
    evidence_per_z_score: float
    # Offsets that cancel would raise s_i, so it is clipped at this multiple of the typical scale.
    max_typical_ratio: float
    # One leaf can single out a small bank. So that limit is at least this multiple of the step
    # rows' standard error over the count of updates.
    min_limit_ratio: float
    quartile_range: float  # Of the z-scores, if many independent coordinates make up the part.
    # Per round, above `THRESHOLD`. A low one keeps a weak offset from settling at half its weight.
    max_recovery: float = 0.5
    max_z_score: float = np.inf  # A single vector's z-scores have heavy tails.


# By the key of the part's evidence among the screens' penalties.
CORRELATION_PARTS = {
    "cell_correlation": CorrelationPart(CELLS, 1, 1.3, 2.2, 2.0, 4.0, 1.35),
    "leaf_correlation": CorrelationPart(LEAVES, 1, 0.7, 1.0, 1.5, 16.0, 1.6),
    "sum_correlation": CorrelationPart(CELLS, 0, 0.6, 0.7, 2.0, 4.0, 1.35, 1 / 8),
    "support_correlation": CorrelationPart(SUPPORT, 0, 1.5, 0.5, 1.0, 16.0, 2.5, 1 / 8, 4.0),
}
# It replaces the cells' part in a counting round, whose sum no later round can correct.
COUNTING_PART = CorrelationPart(CELLS, 1, 1.2, 2.75, 1.5, 4.0, 1.35)
# Each unit of evidence above the threshold divides a weight by e. The leader stores the evidence.
THRESHOLD, MAX_EVIDENCE, EVIDENCE_UNIT = 5.0, 13.0, 1 / 8
# Up to the threshold, the evidence falls by at most this per round. One honest round would
# otherwise erase an attack, and so would any large update that has no weight.
MAX_RECOVERY = 1.0
# The rules that find one member's fraud pattern give it high z-scores for some rounds, and a lower
# weight makes those last. One leaf can do the same to a small bank. So the evidence against a
# single member, or against a small |b_i| in the step rows' standard errors, changes at this rate.
SLOW_RATE, MAX_SMALL_EFFECT = 1 / 4, 0.05
SHARED_BUDGET = 0.03  # Of the restored |b_i|, in standard errors of the step rows.
MASS_ERROR_RATIO = 1 / 4  # Of a mass's privacy noise to the typical norm in the cells.
MIN_MASS_SHARE = 1 / 4  # Of the absolute masses' total. Hostile terms can have negative masses.


class CorrelationInputs(NamedTuple):
    products: Vector  # [update_count, 2, vector_count]
    class_weights: Vector  # [update_count, 2]
    typical_norms: Vector  # [update_count, 2, part_count]: of each term's residual.
    step: StepSummary


def update_correlation_factors(
    penalties: dict[str, NDArray[np.uint8]],
    inputs: CorrelationInputs,
    multipliers: Vector,
    is_exempt: NDArray[np.bool_] | bool = False,
) -> Vector:
    """Add the round's evidence to `penalties` in place, and return the factors of `multipliers`.

    The tested sum has the factors, so a lowered honest member gets a negative z-score and recovers.
    A factor rises only in the next round, which tests it. A large offset would mask a smaller one,
    so the largest reductions apply first, and the other members are tested again.
    The evidence of an exempt update can only fall.
    """
    units = np.stack([penalties[key] for key in CORRELATION_PARTS], axis=1, dtype=np.float64)
    previous: Vector = EVIDENCE_UNIT * units
    evidence, factors = previous.copy(), _compute_factors(previous)
    recoveries = [part.max_recovery for part in CORRELATION_PARTS.values()]
    min_evidence = (previous - np.where(previous > THRESHOLD, recoveries, MAX_RECOVERY)).clip(0)
    is_pending = np.ones(len(multipliers), np.bool_)
    min_norms = np.full(len(CORRELATION_PARTS), np.inf)
    while True:
        increments, norms, effects = _compute_increments(inputs, factors * multipliers)
        increments[is_exempt] = increments[is_exempt].clip(max=0)
        if is_pending.all():
            has_evidence = previous + increments.clip(0) > THRESHOLD / 2
            rates = _compute_evidence_rates(has_evidence, effects, inputs)
        increments *= rates
        # Without an honest member, G grows, and correlates with the members that it balanced.
        is_tested, min_norms = is_pending[:, None] & (norms < min_norms), norms.clip(max=min_norms)
        evidence[is_tested] = (previous + increments).clip(min_evidence, MAX_EVIDENCE)[is_tested]
        new_factors = _compute_factors(evidence)
        reductions = is_pending * (factors - new_factors).clip(0)
        if not (is_selected := reductions > reductions.max() / 2).any():
            break
        factors[is_selected], is_pending[is_selected] = new_factors[is_selected], False
    for key, values in zip(CORRELATION_PARTS, evidence.T, strict=True):
        penalties[key][:] = np.rint(values / EVIDENCE_UNIT)
    factors[select_restored((1 - factors) * multipliers * effects / SHARED_BUDGET)] = 1
    return factors


def _compute_evidence_rates(
    has_evidence: NDArray[np.bool_], effects: Vector, inputs: CorrelationInputs
) -> Vector:
    """Slow the evidence against small effects, and against over half of a part's suspect weight.

    `has_evidence` and the result are [update_count, part_count]. A count's evidence is not slowed.
    """
    shares = (inputs.class_weights / (inputs.class_weights.sum(axis=0) + TINY)).max(axis=1)
    shares = shares[:, None] * has_evidence
    is_slow = (shares > shares.sum(axis=0) / 2) | (effects < MAX_SMALL_EFFECT)[:, None]
    return np.where(is_slow & (not inputs.step.is_counting), SLOW_RATE, 1)


def _compute_factors(evidence: Vector) -> Vector:
    """An honest member can exceed `THRESHOLD` by chance, so only `MAX_EVIDENCE` excludes one."""
    largest = evidence.max(axis=1)
    factors = np.exp(THRESHOLD - largest).clip(1 / MULTIPLIER_DENOMINATOR, 1)
    return np.asarray(factors * (largest < MAX_EVIDENCE))


def estimate_masses(inputs: CorrelationInputs) -> Vector:
    """Shrink each term's mass towards the step rows', as far as privacy noise dominates it.

    A class that is one group has no `typical_norms` to measure that noise, and gets the step rows'.
    """
    step_masses = np.array(inputs.step.masses)
    noise_ratios = MASS_ERROR_RATIO * inputs.typical_norms[..., 0] / step_masses
    differences = inputs.products[..., MASS_INDEX] - step_masses
    differences *= inputs.typical_norms[..., 0] > TINY**0.5
    return np.asarray(step_masses + differences / (1 + noise_ratios**2))


class Contributions(NamedTuple):
    values: Vector  # [update_count, vector_count]: the b_i.
    shares: Vector  # [update_count, 2]
    difference: Vector  # The sum's class difference.
    noise_products: Vector  # As `values`: the part of their products with it that noise explains.


def compute_contributions(inputs: CorrelationInputs, multipliers: Vector) -> Contributions | None:
    """Return None for a sum without both classes."""
    products, class_weights, _, step = inputs
    weights, masses = class_weights * multipliers[:, None], estimate_masses(inputs)
    if not (weights * masses).any(axis=0).all():
        return None
    totals = np.maximum(
        (weights * masses).sum(axis=0), MIN_MASS_SHARE * (weights * abs(masses)).sum(axis=0)
    )
    means, shares = np.einsum("uc,uck->ck", weights / totals, products), class_weights / totals
    values = np.einsum("uc,uck->uk", CLASS_SIGNS * shares, products - masses[..., None] * means)
    # Noise follows the rows, and not the mass. So a low mass correlates with a noisy sum.
    row_shares = class_weights / weights.sum(axis=0)
    excess_shares = (row_shares * multipliers[:, None] - shares * masses).clip(0)
    variances = np.array(step.noise_variances or np.zeros(products.shape[1:]))
    return Contributions(values, shares, CLASS_SIGNS @ means, excess_shares @ variances)


def _compute_increments(inputs: CorrelationInputs, multipliers: Vector) -> tuple[Vector, ...]:
    """Return the evidence as [update_count, part_count], each part's |G|, and each update's |b_i|.

    |G| is infinite for a part that the round lacks, and for a sum without both classes. |b_i| is
    that of the larger part, in standard errors of the step rows.
    """
    products, class_weights, typical_norms, step = inputs
    increments = np.zeros((len(products), len(CORRELATION_PARTS)))
    norms = np.full(len(CORRELATION_PARTS), np.inf)
    if not (measured := compute_contributions(inputs, multipliers)):
        return increments, norms, np.full(len(products), 1 / TINY)
    contributions, shares, difference, noise_products = measured
    step_difference = CLASS_SIGNS @ step.products
    typical_scales = np.linalg.norm(shares[..., None] * typical_norms, axis=1)
    effects = np.zeros(len(products))
    parts = [COUNTING_PART] if step.is_counting else CORRELATION_PARTS.values()
    for index, part in enumerate(parts):
        direction = (difference - part.step_share * step_difference)[part.vectors]
        values, part_index = contributions[:, part.vectors], VECTOR_PARTS.index(part.vectors)
        if not direction.any():
            continue
        norms[index], vector_count = np.linalg.norm(direction), len(direction)
        min_limit = part.min_limit_ratio * step.support_error / len(values)
        limits = (part.max_typical_ratio * typical_scales[:, part_index]).clip(min_limit)
        scales = np.linalg.norm(values, axis=1) / vector_count**0.5
        effects = np.maximum(effects, scales / step.support_error * (part.vectors != SUPPORT))
        excesses = values @ direction - noise_products[:, part.vectors].sum(axis=1)
        z_scores = excesses / (norms[index] * scales.clip(max=limits) + TINY)
        # If a few coordinates or members make up the part, all correlations are large by chance.
        quartiles = np.quantile(z_scores[class_weights.any(axis=1)], (0.25, 0.75))
        z_scores /= max(np.ptp(quartiles) / part.quartile_range, 1)
        z_scores = z_scores.clip(-part.max_z_score, part.max_z_score)
        increments[:, index] = part.evidence_per_z_score * (z_scores - part.reference_z_score)
    return increments, norms, effects
