"""Only counts that can be a histogram of a member's declared rows enter the sum.

The screening vectors are secret sets of bins. A histogram of n rows has exactly n in the set of all
bins, and from 0 to n in every other. So the screener never refuses an honest group, and a member
gains little from negative counts. The leader refuses a declaration above the member's ceilings.
The sets above a quantile also give each group's mean rank, whose effect `influence` estimates.
"""

from itertools import accumulate
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.metrics import Metrics
from fedauc.evaluation.holders import write_absences
from fedauc.evaluation.influence import (
    QUANTILE_COUNT,
    ClassGroups,
    count_hostile_members,
    draw_quantile_scores,
    estimate_auc_change,
)
from fedauc.evaluation.layout import CountVectors, Layout
from fedauc.masking.plan import FULL_LEVEL, Integers, SumPlan, create_plan, decode_plan, encode_plan
from fedauc.masking.quantization import FULL_SCALE_ROWS, TYPICAL_NORM, Vectors
from fedauc.masking.summaries import Summaries
from fedauc.screening.admission import compute_unenrolled_limits, convert_row_ceilings

RANGE_VECTOR_COUNT, SCORE_SET_COUNT, SEGMENT_SET_COUNT = 12, 32, 12
TAIL_SET_COUNT = 2 * QUANTILE_COUNT  # The last vectors.
UNIT_NORMS = TYPICAL_NORM, TYPICAL_NORM  # Under these, the screener's products are counts.
MAX_TOTAL_ROWS = 2**31 - 1  # Of a class. The sum of more could wrap around.
TOLERANCE = 1e-12  # Relative. The screener's products are exact integers over a weight.

RowCeilings = list[tuple[int, int] | None]


class CountPlan(NamedTuple):
    plan: SumPlan
    screening_request: bytes
    row_counts: (
        Integers  # [update_count, 2]: each term's rows in the sum, unless it is screened out.
    )


class CountScreening(msgspec.Struct, frozen=True):
    """The screener's reply."""

    auc_change: float  # Of `estimate_auc_change`, for the valid groups.


class _Request(msgspec.Struct, frozen=True, tag_field="kind", tag="evaluation"):
    """Each list is [update_count, 2]."""

    group_indexes: list[tuple[int, int]]
    row_counts: list[tuple[float, float]]  # The mean of the term's group.
    enrolled_shares: list[tuple[float, float]]
    hostile_count: int


def complete_ceilings(row_ceilings: RowCeilings) -> RowCeilings:
    """Limit each member without ceilings as training does, in each class that has any."""
    enrolled = convert_row_ceilings(row_ceilings)
    limits = np.ceil(compute_unenrolled_limits(np.nan_to_num(enrolled), enrolled))
    positive, negative = limits.clip(max=MAX_TOTAL_ROWS).astype(np.int64).tolist()
    default = (positive, negative) if np.isfinite(limits).any() else None
    return [ceilings or default for ceilings in row_ceilings]


def create_vectors(layout: Layout, metrics: Metrics, generator: np.random.Generator) -> Vectors:
    """`metrics` are those of the evaluated version."""
    sizes = RANGE_VECTOR_COUNT, SCORE_SET_COUNT, SEGMENT_SET_COUNT, TAIL_SET_COUNT
    *starts, vector_count = accumulate(sizes)
    matrix = np.zeros((vector_count, layout.length), np.int8)
    ranges, scores, segments, tails = np.split(matrix, starts)
    ranges[:] = generator.integers(-2, 2, ranges.shape) * generator.choice([-1, 1], ranges.shape)
    # An honest member's products must pass the range check whatever its row count. So they have
    # only the amounts' limbs, and the differences between the segments' totals and their bins.
    factors = CountVectors(layout, ranges)
    factors.histograms[:] = factors.amount_row_counts[:] = 0
    factors.segments[:] = -factors.segment_totals[..., None]
    histograms = CountVectors(layout, scores).histograms
    histograms[:] = _draw_sets(histograms.shape, generator)
    histograms[0] = 1
    cells = CountVectors(layout, segments).segments
    cells[:] = _draw_sets(cells.shape, generator)
    last_bins = layout.find_bins(draw_quantile_scores(metrics, generator).ravel())
    CountVectors(layout, tails).histograms[:] = np.arange(layout.bin_count) > last_bins[:, None]
    if layout.has_absence_bin:
        write_absences(CountVectors(layout, matrix), 0)
    return Vectors(matrix.tobytes(), [1.0] * vector_count, RANGE_VECTOR_COUNT)


def plan_counts(
    row_ceilings: RowCeilings,
    min_sum_rows: int,
    summaries: Summaries,
    key_indexes: Integers,
    has_screener: bool,
    generator: np.random.Generator,
) -> CountPlan:
    """Group the terms as training does, and give every row the weight 1."""
    indexes, declared_counts = summaries.member_indexes, summaries.row_counts
    is_excessive = declared_counts > (ceilings := convert_row_ceilings(row_ceilings)[indexes])
    sizes = declared_counts.clip(max=np.iinfo(np.int16).max) * ~is_excessive.any(
        axis=1, keepdims=True
    )
    distrust_levels = np.zeros(len(indexes), np.int64)
    arguments = sizes, sizes.astype(np.float64), distrust_levels, has_screener, generator
    terms = decode_plan(create_plan(indexes, key_indexes, *arguments, min_sum_rows).data)
    weights = (terms["group_index"] >= 0).astype(np.int64)
    terms["base_weight"], terms["score_group_index"] = weights, -1
    # The helper's rules then see the same weight per row in every term.
    terms["batch_size"] = terms["class_weight"] = FULL_SCALE_ROWS * weights
    plan, row_counts = SumPlan(encode_plan(terms)), declared_counts * weights
    means = plan.compute_group_totals(row_counts) / plan.compute_group_totals(weights).clip(1)
    has_ceilings = (ceilings < MAX_TOTAL_ROWS).all(axis=0)
    enrolled = np.where(has_ceilings, ceilings, row_counts) * row_counts.any(axis=1, keepdims=True)
    request = _Request(
        plan.group_indexes.tolist(),
        means.tolist(),
        (enrolled / enrolled.sum(axis=0).clip(1)).tolist(),
        count_hostile_members(len(row_ceilings)),
    )
    return CountPlan(plan, msgspec.msgpack.encode(request), row_counts)


def screen_counts(
    request: bytes, products: NDArray[np.float64], compute_level_ratios: object = None
) -> tuple[NDArray[np.float64], bytes]:
    """A `ScreenProducts`. A valid term gets level 1, at which the helper adds no noise.

    An invalid group costs no other member its rows of the other class.
    """
    terms = msgspec.msgpack.decode(request, type=_Request)
    totals = np.reshape(terms.row_counts, (-1, 2, 1))
    counts = products[..., RANGE_VECTOR_COUNT:]
    is_in_range = (counts >= 0) & (counts <= totals * (1 + TOLERANCE))
    is_in_range &= counts[..., :1] >= totals * (1 - TOLERANCE)
    is_valid = is_in_range.all(axis=2)
    indexes = np.reshape(terms.group_indexes, (-1, 2)) + 1
    is_alone = np.bincount(indexes.ravel())[indexes] == 1
    is_valid &= ~(is_alone & (is_alone & ~is_valid).any(axis=1, keepdims=True))
    changes = [_list_class_groups(terms, counts, is_valid, i).compute_changes() for i in range(2)]
    reply = CountScreening(estimate_auc_change(changes, terms.hostile_count))
    return is_valid / FULL_LEVEL, msgspec.msgpack.encode(reply)


def _list_class_groups(
    terms: _Request, counts: NDArray[np.float64], is_kept: NDArray[np.bool_], class_index: int
) -> ClassGroups:
    group_indexes, row_counts, enrolled_shares = (
        np.reshape(values, (-1, 2))[:, class_index]
        for values in (terms.group_indexes, terms.row_counts, terms.enrolled_shares)
    )
    rows = np.flatnonzero(is_kept[:, class_index] & (group_indexes >= 0))
    indexes = np.unique(group_indexes[rows], return_inverse=True)[1]
    tails = counts[:, class_index, -TAIL_SET_COUNT:].reshape(len(counts), 2, QUANTILE_COUNT)
    ranks = (1, -1)[class_index] * tails[:, class_index].mean(axis=1)
    sizes, shares, rank_sums = (
        np.bincount(indexes, values[rows]).astype(np.float64)
        for values in (row_counts, enrolled_shares, ranks)
    )
    return ClassGroups(sizes, shares, rank_sums / sizes)


def _draw_sets(shape: tuple[int, ...], generator: np.random.Generator) -> NDArray[np.int64]:
    """Return unions of intervals along the last axis, from a few long ones to single bins."""
    probabilities = np.geomspace(3 / shape[-1], 1 / 2, shape[0])
    is_boundary = probabilities > generator.random(shape).T
    return np.asarray((is_boundary.T.cumsum(-1) + generator.integers(2, size=(*shape[:-1], 1))) % 2)
