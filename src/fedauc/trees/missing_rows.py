"""Finds the bins and the features from which rules would learn which members a sum lacks.

Invariant: a bin is *distorted* only while its own cell lacks rows of a class, and a feature is
*biased* only while such cells lack much more of one class than of the other.
`biased_residuals.py` applies both results.

A column can identify a bank whose fraud rows an investigation unit holds. Without that bank, its
cells have only fraud rows. A rule for them would raise the bank's coefficients, so screening would
lower its weight further. The step rows have both classes, and show what the sum lacks.

A difference counts only while rows are missing: those of a member, or those of a bank that is no
member, which a cell with only one class shows. The step rows can also have an attack that has left
the members' files, so the missing rows must be enough to explain a difference in fraud.
See journal/decisions/absent-members-in-rules.md.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.algorithms.scores import interpolate_table
from fedauc.trees.request import RoundRequest
from fedauc.trees.rows import ScoredRows
from fedauc.trees.splitting import OpenedSums
from fedauc.trees.state import GrowerState

MIN_RESIDUAL_SHARE = 0.2  # Of a cell's mass. A smaller residual gives a rule a small value.
MIN_CELL_ERRORS, MIN_STANDARD_ERRORS = 2.0, 5.0
# A network that fits the step rows gives them lower coefficients than the members' rows, which
# raises the shares of some of their cells. Beyond this ratio of the masses, amounts are compared.
MAX_MASS_RATIO = 1.25
MAX_EMPTY_RATIO = 0.25  # Of the members' share in a cell to the step rows'.
# Of the fraud share to the legitimate share in the cells of a bank whose fraud no member holds: in
# the step rows, and in the members' rows.
MAX_BANK_FRAUD_RATIO, MAX_MEMBER_FRAUD_RATIO = 3.0, 0.02
MIN_FRAUD_SHARE = 0.05  # Rules that learn a smaller absence of fraud cost less than a feature.
# Of a class. Above it, rules would also learn the absence from the feature's other cells.
MAX_LACKING_SHARE = 0.02
# So they would if the distorted cells lack this share of the missing legitimate rows, and at least
# the second share of that class: the feature then identifies the missing members.
MAX_IDENTIFIED_SHARE, MIN_IDENTIFIED_TOTAL = 0.25, 0.005
MISSING_SHARE_FACTOR = 2.0  # Missing rows may have larger coefficients than their cells' others.

Array = NDArray[np.float64]


class StepMeans(NamedTuple):
    """The step rows' part of a round's means."""

    values: FloatArray  # [2, request.length]: of the step rows alone.
    member_share: float  # The weight of the members' rows in the round's means.
    missing_shares: Array  # By class: of the enrolled members' rows. A negligible share is 0.
    mass_ratios: Array = np.ones(2)  # By class: of the sum's mean coefficient to the step rows'.


def record_biased_columns(
    state: GrowerState,
    request: RoundRequest,
    sums: OpenedSums,
    step_rows: Sequence[ScoredRows],
    step: StepMeans,
) -> None:
    """Test the root's columns. Hostile updates can empty a cell, so a bin stays distorted only
    while its cell's shares still differ by `MIN_CELL_ERRORS`, and members are missing or a cell
    shows a bank that is no member.

    A distorted cell's step rows have significantly more of a class than the sums. Either that
    explains half of the class's deficit, or the members have almost only the other class there.
    The network may already have removed the deficit of such a cell.
    """
    segment_count = request.segment_counts[0]
    starts = request.cell_starts[: segment_count + 1].astype(np.intp)
    segments = np.arange(segment_count).repeat(np.diff(starts))
    cells, starts = slice(starts[0], starts[-1]), starts[:-1] - starts[0]
    residuals, masses = sums.residuals[cells], sums.masses[cells].clip(0)
    variances = request.dispersion * masses + sums.noise_variances[len(request.proposed_values)]
    limits = np.maximum(MIN_RESIDUAL_SHARE * masses, MIN_CELL_ERRORS * np.sqrt(variances))
    errors = np.sqrt(variances) / sums.total_mass
    # The next arrays are [2, cell_count], by class.
    deficits, step_sums = np.outer([-1, 1], residuals), step.values[:, cells]
    shares = (masses - deficits / 2).clip(0) / sums.total_mass
    step_shares = step_sums * segment_count / step_sums.sum(axis=1, keepdims=True).clip(1e-30)
    step_shares *= (MAX_MASS_RATIO / step.mass_ratios).clip(max=1)[:, None]
    member_parts = shares - (1 - step.member_share) * step_shares
    member_ratios = member_parts / (step.member_share * step_shares + 1e-30)
    is_empty = member_ratios < MAX_EMPTY_RATIO
    # The counted columns follow the digit columns. `statistics.py` has tested them for non-members.
    is_uncounted = np.minimum.accumulate(state.is_splittable)[request.segments.columns[segments]]
    lacks_members = bool(step.missing_shares.any())
    root_columns = request.segments.columns[:segment_count]
    bin_cells = starts[:, None] + request.cell_maps[:segment_count]
    previous_bins = state.distorted_bins[root_columns]
    state.distorted_bins &= lacks_members
    state.is_biased &= lacks_members
    # A feature stays biased down to half of a limit. Without missing members, the limits are 0,
    # because a round without that bank's cell has no distorted bins to protect the leaves.
    limit_factors = lacks_members / (1 + state.is_biased[root_columns])
    state.is_biased[root_columns] = False
    for class_index, rows in enumerate(step_rows):
        row_count = count_effective_rows(request, rows, class_index)
        max_shares = shares[class_index] + errors
        by_cell = np.array([step_shares[class_index], max_shares, masses / sums.total_mass])
        has_excess = _is_significant(by_cell[0], by_cell[1], row_count)
        # Other features' rules can remove a deficit, but the shares differ while rows are missing.
        has_remainder = _is_significant(by_cell[0], by_cell[1], row_count, MIN_CELL_ERRORS)
        is_one_sided = has_excess & is_empty[class_index] & ~is_empty[1 - class_index]
        has_deficit = deficits[class_index] > limits
        # The mean of both classes is the class's sum plus half of its deficit.
        is_distorted = is_one_sided | has_deficit & has_excess & (by_cell[0] > by_cell[2])
        # Cells with few step rows are tested together.
        totals = np.add.reduceat(by_cell * (has_deficit & ~is_distorted), starts, axis=1)
        is_explained = _is_significant(totals[0], totals[1], row_count) & (totals[0] > totals[2])
        is_distorted |= has_deficit & is_explained[segments]
        tested = np.unique(segments[is_distorted])
        # Every job has this test in every round, so the noise must explain neither class's sum.
        margins = MIN_STANDARD_ERRORS * errors
        is_bank = is_one_sided & is_uncounted & (member_parts[1 - class_index] > margins)
        is_bank &= _is_significant(by_cell[0], shares[class_index] + margins, row_count)
        is_biased = lacks_members or is_bank.any()
        distorted_bins = is_biased & previous_bins[:, class_index] & has_remainder[bin_cells]
        if is_biased and len(tested) and class_index == 0:  # An attack adds only fraud rows.
            fraud, legitimate = (
                _count_rows(request, tested, item) / len(item) for item in step_rows
            )
            is_bank &= fraud < MAX_BANK_FRAUD_RATIO * legitimate
            is_bank &= member_ratios[0] * fraud < MAX_MEMBER_FRAUD_RATIO * legitimate
            lacking_shares = fraud * (1 - member_ratios[0]).clip(0, 1)
            required_shares, bank_shares = np.add.reduceat(
                lacking_shares * [is_distorted | has_excess, is_bank], starts, axis=1
            )[:, tested]
            max_share = MISSING_SHARE_FACTOR * max(step.missing_shares[0], bank_shares.max())
            tested = tested[(required_shares > MIN_FRAUD_SHARE) & (required_shares < max_share)]
        distorted_bins[tested] |= (
            is_biased & is_distorted[bin_cells[tested]] & request.has_bins[tested]
        )
        state.distorted_bins[root_columns, class_index] = distorted_bins
        is_marked = np.bincount(bin_cells[distorted_bins], minlength=len(segments)) > 0
        lacking_shares = is_marked * _estimate_lacking_shares(
            member_parts, step_shares, step.member_share, class_index, row_count
        )
        # A deficit cannot exceed the other class's share, which is small for a fraud campaign.
        totals = np.add.reduceat(lacking_shares.clip(max=step_shares[1 - class_index]), starts)
        state.is_biased[root_columns] |= totals > limit_factors * MAX_LACKING_SHARE
        if class_index == 1:
            max_total = max(MAX_IDENTIFIED_SHARE * step.missing_shares[1], MIN_IDENTIFIED_TOTAL)
            totals = np.add.reduceat(lacking_shares, starts)
            state.is_biased[root_columns] |= totals > limit_factors * max_total


def _estimate_lacking_shares(
    member_parts: Array, step_shares: Array, member_share: float, class_index: int, row_count: float
) -> Array:
    """Return by cell the share of a class that the members lack, beyond the other class's part.

    Drift, or an absence that lowers both classes alike, does not bias a rule. The other class
    counts as complete in a cell that has none of it, as after rules have raised the cell's scores.
    """
    own, other = class_index, 1 - class_index
    own_ratios = member_parts[own] / (member_share * step_shares[own] + 1e-30)
    other_ratios = (member_parts[other].clip(0) + 1 / row_count) / (
        member_share * step_shares[other] + 1 / row_count
    )
    return np.asarray(step_shares[own] * (other_ratios.clip(max=1) - own_ratios.clip(0, 1)).clip(0))


def _count_rows(request: RoundRequest, segments: NDArray[np.intp], rows: ScoredRows) -> Array:
    """Return the count of `rows` in each of the root's cells, or 0 outside `segments`."""
    starts = request.cell_starts[: request.segment_counts[0] + 1].astype(np.intp)
    bins = rows.bins[:, request.segments.columns[segments]]
    cells = starts[segments] - starts[0] + request.cell_maps[segments, bins]
    return np.bincount(cells.ravel(), minlength=starts[-1] - starts[0]).astype(np.float64)


def _is_significant(
    step_shares: Array, max_shares: Array, row_count: float, min_errors: float = MIN_STANDARD_ERRORS
) -> NDArray[np.bool_]:
    """The square root of a count has a standard error of 1/2."""
    differences = np.sqrt(row_count * step_shares) - np.sqrt(row_count * max_shares)
    return np.asarray(differences > min_errors / 2)


def count_effective_rows(request: RoundRequest, rows: ScoredRows, class_index: int) -> float:
    """Return the count of equally weighted rows whose shares would be as precise."""
    weights = interpolate_table(request.tables[class_index], rows.exact_scores) + 1e-9
    return float(weights.sum() ** 2 / (weights @ weights.clip(request.floors[class_index])))
