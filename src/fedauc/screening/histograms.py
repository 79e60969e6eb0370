"""The screen of the boosting stage.

Invariant: no update moves a sum much further than a typical update of its weight does, in norm or
along the proposed leaf values. The centre and the typical distance are medians over the members,
so neither drift nor a hostile minority moves them far.
See journal/decisions/screening-histograms.md.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.screening.alignment import compute_alignment_factors, record_alignments
from fedauc.screening.cohort import Vector
from fedauc.screening.findings import EVIDENCE_KEY, record_evidence
from fedauc.screening.interface import MULTIPLIER_DENOMINATOR
from fedauc.screening.messages import UPDATE_DTYPE, Reply, Request
from fedauc.screening.noise import NoiseScreen
from fedauc.screening.norm import NormScreen
from fedauc.screening.vectors import TINY

# Of the 16ths of each member's weight that the network stage removed, among the penalties.
INHERITED_KEY = "inherited"
# A large member differs from the consortium like a sample of one of these sizes. It is fitted.
HETEROGENEITY_ROW_COUNTS = np.geomspace(32, 32_768, 11)
# The vectors: random ones on the probes' cells, random ones on the leaves, and the proposed values.
CELLS, LEAVES, SUPPORT = slice(11), slice(11, 15), slice(15, 16)
MAX_RATIOS = 2.0, 3.0, 6.0  # Of each part's norm to its median. Fewer vectors vary more by chance.
MIN_COUNTED_SHARE = 0.5  # Of the mean share. A lighter group may move the sum as if it had this.
PENALTY_FACTOR, MAX_PENALTY = 2**-0.25, 24  # A penalty falls by 1 in each round.
LEAST_MULTIPLIER = 1 / MULTIPLIER_DENOMINATOR


class Terms(NamedTuple):
    """The first two axes are the update and the class. A third has the vectors' three parts."""

    distances: Vector  # How far each term moves its sum.
    limits: Vector  # How far it may.
    typical_norms: Vector  # Of the term's own residual in the cells.
    is_grouped: NDArray[np.bool_]


def screen_histograms(request: Request, products: Vector) -> Reply:
    updates, reasons = np.frombuffer(request.updates, UPDATE_DTYPE), {}
    states = {key: np.frombuffer(data, np.uint8).copy() for key, data in request.penalties.items()}
    multipliers = 1 - states[INHERITED_KEY] / MULTIPLIER_DENOMINATOR
    floors = multipliers.clip(max=LEAST_MULTIPLIER)
    if NoiseScreen.name in states:
        multipliers *= compute_alignment_factors(states[NoiseScreen.name])
    terms = _measure_terms(updates, products, multipliers)
    if NormScreen.name in states:
        excesses, penalties = _compute_excesses(terms, True), states[NormScreen.name]
        # The square makes exceeding a limit useless.
        factors = np.minimum(excesses.clip(1) ** -2, PENALTY_FACTOR**penalties)
        penalties[:] = (np.log(factors) / np.log(PENALTY_FACTOR) - 0.5).clip(0, MAX_PENALTY)
        multipliers *= factors
        floors[LEAST_MULTIPLIER * excesses > 1] = 0  # Even the least multiplier would exceed it.
        reasons = _record_findings(terms, states[EVIDENCE_KEY])
    numerators = np.rint(MULTIPLIER_DENOMINATOR * multipliers.clip(floors)).astype(np.uint8)
    for has_class in updates["class_weights"].T > 0:
        if not numerators[has_class].any():  # No decision empties a class.
            numerators[has_class] = 1
    if NoiseScreen.name in states:
        weights = updates["class_weights"] * numerators[:, None].astype(np.float64)
        record_alignments(
            states[NoiseScreen.name], products[..., CELLS], weights, terms.typical_norms
        )
    return Reply(numerators.tobytes(), {key: row.tobytes() for key, row in states.items()}, reasons)


def _compute_excesses(terms: Terms, is_counted: NDArray[np.bool_] | bool) -> Vector:
    """Return each update's larger ratio to its limits, from the terms that are counted."""
    distances = np.linalg.norm(terms.distances * np.expand_dims(is_counted, -1), axis=1)
    return np.asarray((distances / (np.linalg.norm(terms.limits, axis=1) + TINY)).max(axis=1))


def _record_findings(terms: Terms, evidence_counts: NDArray[np.uint8]) -> dict[int, str]:
    """Name a member whose own terms keep leaving it at most the least multiplier."""
    has_evidence = LEAST_MULTIPLIER * _compute_excesses(terms, ~terms.is_grouped) ** 2 > 1
    is_finding = record_evidence(evidence_counts, has_evidence, np.zeros_like(has_evidence))
    # A pattern's holder has unusual fraud rows, but ordinary legitimate ones.
    is_finding &= has_evidence & (_compute_excesses(terms, np.array([False, True])) > 1)
    return dict.fromkeys(np.flatnonzero(is_finding).tolist(), NormScreen.reason)


def _measure_terms(updates: np.ndarray, products: Vector, multipliers: Vector) -> Terms:
    weights = updates["class_weights"].astype(np.float64)
    distances, limits = np.zeros((2, *weights.shape, len(MAX_RATIOS)))
    terms = Terms(distances, limits, np.zeros(weights.shape), np.zeros(weights.shape, np.bool_))
    for class_index in np.flatnonzero(weights.any(axis=0)):
        holders = np.flatnonzero(weights[:, class_index]), class_index
        groups = np.unique_all(updates["group_indexes"][holders])
        terms.is_grouped[holders] = groups.counts[groups.inverse_indices] > 1
        totals = np.bincount(groups.inverse_indices, weights[holders]).astype(np.float64)
        row_counts = totals[groups.inverse_indices]
        shares, group_shares = np.array([weights[holders], row_counts]) / weights[holders].sum()
        votes = shares * multipliers[holders[0]] + TINY
        centre = _compute_median(products[holders], votes)
        residuals = products[holders] - centre
        typical = _fit_distances(_compute_distances(residuals), row_counts, votes / row_counts**0.5)
        terms.typical_norms[holders] = typical[:, 0]
        allowances = (MIN_COUNTED_SHARE / len(groups.values) / group_shares).clip(1)
        # Each class is relative to its own centre, because the step gives both the same total.
        scales = shares[:, None] / (_compute_distances(centre)[0] + TINY)
        distances[holders] = scales * _compute_distances(residuals)
        limits[holders] = scales * allowances[:, None] * typical * MAX_RATIOS
    return terms


def _fit_distances(distances: Vector, row_counts: Vector, votes: Vector) -> Vector:
    """Fit `sqrt(a / row_count + b)` to the cells' norms, and its multiples to the other two."""
    units = np.sqrt(1 / row_counts[:, None] + 1 / HETEROGENEITY_ROW_COUNTS)
    logarithms = np.log(distances[:, :1] / units + TINY)
    errors = votes @ abs(logarithms - _compute_median(logarithms, votes))
    unit = units[:, [errors.argmin()]]
    return np.asarray(unit * _compute_median(distances / unit, votes))


def _compute_median(values: Vector, votes: Vector) -> Vector:
    return np.asarray(np.quantile(values, 0.5, axis=0, weights=votes, method="inverted_cdf"))


def _compute_distances(residuals: Vector) -> Vector:
    """Return the norm of each part of the vectors, as the last axis."""
    squares = [np.square(residuals[..., part]).mean(axis=-1) for part in (CELLS, LEAVES, SUPPORT)]
    return np.asarray(np.sqrt(np.stack(squares, axis=-1)))
