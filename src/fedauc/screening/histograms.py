"""The screen of the boosting stage.

Invariant: no member keeps moving the sum much further than a typical one of its weight does, in
norm or along the proposed leaf values. The center and the typical distance are medians over the
members, so neither drift nor a hostile minority moves them far.

Lowering an honest member biases the rules against its region, which raises its distance. So a brief
excess spends a member's credit, and a lasting small one a budget that all members share. Neither
applies to correlation.py, which comes last.
See journal/decisions/screening-histograms.md.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.screening.alignment import compute_alignment_factors, record_alignments
from fedauc.screening.budget import select_restored
from fedauc.screening.cohort import Vector
from fedauc.screening.confirmation import compute_confirmed_shares
from fedauc.screening.correlation import (
    CORRELATION_PARTS,
    VECTOR_PARTS,
    CorrelationInputs,
    estimate_masses,
    update_correlation_factors,
)
from fedauc.screening.findings import EVIDENCE_KEY, record_evidence
from fedauc.screening.interface import CELLS, MULTIPLIER_DENOMINATOR, SUPPORT
from fedauc.screening.masses import compute_mass_factors
from fedauc.screening.messages import UPDATE_DTYPE, ScreeningReply, ScreeningRequest
from fedauc.screening.noise import NoiseScreen
from fedauc.screening.norm import NormScreen
from fedauc.screening.pattern_allowance import select_exempt_update
from fedauc.screening.vectors import TINY

# Of the 16ths of each member's weight that the network stage removed, among the penalties.
INHERITED_KEY = "inherited"
# A large member differs from the consortium like a sample of one of these sizes. It is fitted.
HETEROGENEITY_ROW_COUNTS = np.geomspace(8, 32_768, 13)
MAX_RATIOS = 3.0, 4.5, 10.0  # Of each part's norm to its median. Fewer vectors vary more by chance.
MIN_TYPICAL_RATIO = 1 / 3  # Of a part's typical distance to the cells', which have more noise.
# In the sum's sampling errors. One false cell per probe needs little norm, so the first is small.
SHARED_BUDGETS = 0.1, 0.75, 1.5
# Up to this multiple of a limit, an update keeps the effect of one at the limit. With less, the
# model would fit an unusual honest member worse, and its excess would grow.
MAX_CLIPPED_EXCESS = 3.0
MIN_EVIDENCE_EXCESS, MAX_EXCUSED_MASS_RATIO = 4.0, 3.0
# In multiples of a limit. One round's leaves can single out an honest member's region.
MAX_CREDIT, CREDIT_PER_ROUND, CREDIT_UNIT = 4.0, 1 / 8, 1 / 32
LEAST_MULTIPLIER = 1 / MULTIPLIER_DENOMINATOR


class Terms(NamedTuple):
    """The first two axes are the update and the class. A third has the vectors' three parts."""

    distances: Vector  # How far each term moves its sum.
    limits: Vector  # How far it may.
    typical_norms: Vector  # Of the term's own residual.
    supports: Vector  # Its signed product with the proposed values, on the scale of `distances`.
    is_grouped: NDArray[np.bool_]


def screen_histograms(request: ScreeningRequest, products: Vector) -> ScreeningReply:
    updates, reasons = np.frombuffer(request.updates, UPDATE_DTYPE), {}
    states = {key: np.frombuffer(data, np.uint8).copy() for key, data in request.penalties.items()}
    multipliers = 1 - states[INHERITED_KEY] / MULTIPLIER_DENOMINATOR
    floors, is_restorable = multipliers.clip(max=LEAST_MULTIPLIER), multipliers > LEAST_MULTIPLIER
    if NoiseScreen.name in states:
        multipliers *= compute_alignment_factors(states[NoiseScreen.name])
    terms = _measure_terms(updates, products, multipliers)
    inputs, is_exempt, cost_units = None, np.zeros(len(updates), np.bool_), 0
    if request.step and CORRELATION_PARTS.keys() <= states.keys():
        class_weights = updates["class_weights"]
        inputs = CorrelationInputs(products, class_weights, terms.typical_norms, request.step)
        is_exempt, cost_units = select_exempt_update(request.allowance_units, inputs, multipliers)
    if NormScreen.name in states:
        ratios = _compute_ratios(terms, True)
        ratios[is_exempt, -1] = 0
        excesses = _spend_credits(states[NormScreen.name], ratios.max(axis=1))
        multipliers /= excesses.clip(1) * (excesses / MAX_CLIPPED_EXCESS).clip(1)
        floors[LEAST_MULTIPLIER * excesses > 1] = 0  # Even the least multiplier would exceed it.
    costs = is_restorable * (1 - multipliers) * _compute_costs(terms)
    is_restored = is_restorable & select_restored(costs)
    multipliers[is_restored] = 1
    removed_weights = is_restorable * (1 - multipliers)
    confirmed_shares = compute_confirmed_shares(
        request.step, products, updates["class_weights"], multipliers, removed_weights
    )
    multipliers += confirmed_shares * removed_weights
    if NormScreen.name in states:
        is_lowered = ~is_restored & (confirmed_shares == 0)
        reasons = _record_findings(terms, states[EVIDENCE_KEY], is_lowered, inputs)
    multipliers = multipliers.clip(floors)
    if inputs:
        multipliers *= compute_mass_factors(inputs, multipliers)
        multipliers *= update_correlation_factors(states, inputs, multipliers, is_exempt)
    numerators = np.rint(MULTIPLIER_DENOMINATOR * multipliers).astype(np.uint8)
    for has_class in updates["class_weights"].T > 0:
        if not numerators[has_class].any():  # No decision empties a class.
            numerators[has_class] = 1
    if NoiseScreen.name in states:
        weights = updates["class_weights"] * numerators[:, None].astype(np.float64)
        oppositions = terms.supports @ (-1, 1) / (np.hypot(*terms.limits[..., -1].T) + TINY)
        arguments = products[..., CELLS], weights, terms.typical_norms[..., 0], oppositions
        record_alignments(states[NoiseScreen.name], *arguments, confirmed_shares)
    penalties = {key: row.tobytes() for key, row in states.items()}
    return ScreeningReply(numerators.tobytes(), penalties, reasons, allowance_units=cost_units)


def _compute_ratios(terms: Terms, is_counted: NDArray[np.bool_] | bool) -> Vector:
    """Return each update's ratio to each of its limits, from the terms that are counted."""
    distances = np.linalg.norm(terms.distances * np.expand_dims(is_counted, -1), axis=1)
    return np.asarray(distances / (np.linalg.norm(terms.limits, axis=1) + TINY))


def _spend_credits(spent_units: NDArray[np.uint8], ratios: Vector) -> Vector:
    """Return the ratios to the limits that a token bucket raises. Update `spent_units` in place."""
    spent = (CREDIT_UNIT * spent_units - CREDIT_PER_ROUND).clip(0)
    credits = (ratios - 1).clip(0, MAX_CREDIT - spent)
    spent_units[:] = np.ceil((spent + credits) / CREDIT_UNIT)
    return np.asarray(ratios / (1 + credits))


def _compute_costs(terms: Terms) -> Vector:
    """Return each update's effect at its whole weight, relative to `SHARED_BUDGETS`."""
    budgets = SHARED_BUDGETS * np.linalg.norm(terms.limits / MAX_RATIOS, axis=(0, 1)) + TINY
    return np.asarray((np.linalg.norm(terms.distances, axis=1) / budgets).max(axis=1))


def _record_findings(
    terms: Terms,
    evidence_counts: NDArray[np.uint8],
    is_lowered: NDArray[np.bool_],
    inputs: CorrelationInputs | None,
) -> dict[int, str]:
    """Name a member whose own norms keep exceeding their limits by `MIN_EVIDENCE_EXCESS`.

    The support is no evidence, because a large honest member proposes much of the values itself.
    Rules that learn a lowered bank's absence raise its legitimate mass, and so its norms. That mass
    raises the threshold, by at most `MAX_EXCUSED_MASS_RATIO`.
    """
    own_excesses, legitimate_excesses = (
        _compute_ratios(terms, is_counted)[:, :-1].max(axis=1)
        for is_counted in (~terms.is_grouped, np.array([False, True]))
    )
    if inputs:
        mass_ratios = estimate_masses(inputs)[:, 1] / inputs.step.masses[1]
        own_excesses /= mass_ratios.clip(1, MAX_EXCUSED_MASS_RATIO)
    has_evidence = is_lowered & (own_excesses > MIN_EVIDENCE_EXCESS)
    is_finding = record_evidence(evidence_counts, has_evidence, np.zeros_like(has_evidence))
    # A pattern's holder has unusual fraud rows, but ordinary legitimate ones.
    is_finding &= has_evidence & (legitimate_excesses > 1)
    return dict.fromkeys(np.flatnonzero(is_finding).tolist(), NormScreen.reason)


def _measure_terms(updates: np.ndarray, products: Vector, multipliers: Vector) -> Terms:
    weights = updates["class_weights"].astype(np.float64)
    distances, limits, typical_norms = np.zeros((3, *weights.shape, len(MAX_RATIOS)))
    supports = np.zeros(weights.shape)
    terms = Terms(distances, limits, typical_norms, supports, np.zeros(weights.shape, np.bool_))
    for class_index in np.flatnonzero(weights.any(axis=0)):
        holders = np.flatnonzero(weights[:, class_index]), class_index
        groups = np.unique_all(updates["group_indexes"][holders])
        terms.is_grouped[holders] = groups.counts[groups.inverse_indices] > 1
        totals = np.bincount(groups.inverse_indices, weights[holders]).astype(np.float64)
        row_counts = totals[groups.inverse_indices]
        shares = weights[holders] / weights[holders].sum()
        votes = shares * multipliers[holders[0]] + TINY
        center = _compute_median(products[holders], votes)
        residuals = products[holders] - center
        # A dominant group is mostly the median itself, so its distance is no sample.
        votes = votes / row_counts**0.5 * ((residuals == 0).mean(axis=1) < 1 / 2) + TINY
        typical = _fit_distances(_compute_distances(residuals), row_counts, votes)
        typical_norms[holders] = typical
        # Each class is relative to its own center, because the step gives both the same total.
        scales = shares[:, None] / (_compute_distances(center)[0] + TINY)
        distances[holders] = scales * _compute_distances(residuals)
        supports[holders] = (scales * residuals[:, SUPPORT])[:, 0]
        limits[holders] = scales * typical * MAX_RATIOS
    return terms


def _fit_distances(distances: Vector, row_counts: Vector, votes: Vector) -> Vector:
    """Fit `sqrt(a / row_count + b)` to each part's distances.

    All parts have about the same sampling error. The cells' many vectors measure it best, so their
    fit gives a lower bound for the other two.
    """
    units = np.sqrt(1 / row_counts[:, None] + 1 / HETEROGENEITY_ROW_COUNTS)
    logarithms = np.log(distances[..., None] / units[:, None] + TINY)
    medians = _compute_median(logarithms, votes)
    indexes = np.tensordot(votes, abs(logarithms - medians), 1).argmin(axis=1)
    typical = units[:, indexes] * np.exp(medians[np.arange(len(indexes)), indexes])
    return np.asarray(np.maximum(typical, MIN_TYPICAL_RATIO * typical[:, :1]))


def _compute_median(values: Vector, votes: Vector) -> Vector:
    return np.asarray(np.quantile(values, 0.5, axis=0, weights=votes, method="inverted_cdf"))


def _compute_distances(residuals: Vector) -> Vector:
    """Return the norm of each part of the vectors, as the last axis."""
    squares = [np.square(residuals[..., part]).mean(axis=-1) for part in VECTOR_PARTS]
    return np.asarray(np.sqrt(np.stack(squares, axis=-1)))
