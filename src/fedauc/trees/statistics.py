"""Columns for large vocabularies, from all members' counts of each hashed value.

Invariant: a row that enters the sums gets a rare value's bins from the other folds' counts, so they
do not depend on its own label. A counting round counts one fold. Its request has the ordinary
form: three columns hold a code's digits, and each probe fixes the first two.
"""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.algorithms.scores import GRID
from fedauc.trees.binning import EDGE_LEVELS, create_category_column
from fedauc.trees.columns import (
    BIN_COUNT,
    FOLD_COUNT,
    MISSING_BIN,
    Column,
    FeatureInputs,
    compute_codes,
    compute_folds,
    count_codes,
)
from fedauc.trees.nodes import NO_NODES, Nodes, pack_masks
from fedauc.trees.request import RoundRequest, Segments
from fedauc.trees.state import Counts

RADIX, DIGIT_COUNT = MISSING_BIN, 3
ROOT_SCALE = 0.25
PRIOR_ROW_COUNT = 3.0  # Of the rarer class. A count's noise deviation is added.
LISTED_PRIOR_MULTIPLE = 10  # A value with this many times the prior's rows can have its own bin.
# Folds would identify a frequent value's rows, whose labels correlate negatively between folds.
MAX_FOLDED_ROW_COUNT = 30
LOG_RESOLUTION = 0.1
# Bursts and drift make a fraud rate separate the counted rows better than new ones. A rate that
# keeps less than this share of its separation on the step rows is weakened for training. It is not
# used at all if the network has weights for the values, because it then only repeats their bursts.
MIN_GENERAL_SHARE = 0.7
# That separation must be significant, if this many rows of a value may be a single burst.
MIN_STANDARD_ERRORS, MAX_CLUSTER_SIZE = 3.0, 30
EXTREME_RATE = 1.0  # Beyond it, a value has e times as much of one class as of the other.

Array = NDArray[np.float64]


class ValueEstimates(NamedTuple):
    """By code. The first two have a row per fold, and a last one for rows that enter no sum."""

    frequencies: Array  # The logarithm of the share of legitimate rows.
    rates: Array  # The logarithm of the ratio of the classes' shares.
    ranks: NDArray[np.uint8]  # From 1 for the most frequent values, and 0 for the others.
    weights: Array  # The sum of both classes' shares.


def create_digit_columns(feature: FeatureInputs) -> list[Column]:
    digits = np.unravel_index(np.arange(count_codes(feature)), (RADIX,) * DIGIT_COUNT)
    return [create_category_column(feature, bins, is_ordered=False) for bins in digits]


def create_count_request(counts: Counts, round_index: int) -> RoundRequest:
    """Request the first fold that `counts.sums` lacks."""
    first_columns, digits, cell_counts = [], [], [1]
    for index, feature in enumerate(counts.features):
        for start in range(0, cell_count := count_codes(feature), RADIX):
            first_columns.append(counts.first_column + DIGIT_COUNT * index)
            digits.append(divmod(start // RADIX, RADIX))
            cell_counts.append(min(cell_count - start, RADIX))
    masks = pack_masks(np.arange(BIN_COUNT) == np.array(digits)[..., None])
    columns = np.add.outer(first_columns, range(DIGIT_COUNT))
    probes = Nodes.from_depths(np.append(0, [2] * len(columns)), columns[:, :2].ravel(), masks)
    sizes = np.array(cell_counts, np.uint8)
    return RoundRequest(
        round_index=round_index,
        half_tables=np.full((2, len(GRID)), 1 / FOLD_COUNT, np.float16),
        floors=(1.0, 1.0),
        dispersion=2.0,
        norm_limit=(len(counts.features) + ROOT_SCALE**2) ** 0.5,
        leaf_arrays=NO_NODES.encode_arrays(),
        proposed_values=np.empty(0, np.float16),
        probe_arrays=probes.encode_arrays(),
        queue_indexes=np.empty(0, np.uint16),
        segment_counts=np.ones(len(probes), np.uint16),
        scales=np.append(ROOT_SCALE, np.ones(len(columns))).astype(np.float16),
        segments=Segments(
            columns=np.append(columns[0, 2], columns[:, 2]).astype(np.int16),
            lows=np.zeros_like(sizes),
            highs=sizes - 1,
            cell_counts=sizes,
            has_missing=np.zeros(len(sizes), np.bool_),
        ),
        fold_index=len(counts.sums),
    )


def create_statistic_columns(counts: Counts, step_rows: Sequence[FloatArray]) -> list[Column]:
    """Return per feature its values' frequency, its most frequent values, and their fraud rate."""
    ends = np.cumsum(list(map(count_codes, counts.features)))
    parts = np.split(np.array(counts.sums, np.float64), ends[:-1], axis=2)
    deviations, step_folds = np.sqrt(counts.noise_variances), compute_folds(step_rows[0])
    columns: list[Column] = []
    for feature, sums in zip(counts.features, parts, strict=True):
        estimates = _estimate_values(sums, deviations)
        # Rates come from the members' fraud rows alone, so that the step rows can test them.
        # Each step row has the weight 1 in `sums`.
        step_codes = [compute_codes(feature, rows) for rows in step_rows]
        np.subtract.at(sums[:, 0], (step_folds, step_codes[0]), 1)
        rates = _estimate_values(sums, deviations).rates
        if any(_lacks_rows(index, rates, sums, step_codes) for index in range(2)):
            continue
        columns.append(_create_ordered_column(feature, estimates.frequencies, estimates.weights))
        columns.append(create_category_column(feature, estimates.ranks, is_ordered=False))
        kept_share = _measure_general_share(rates, sums, step_codes[0]) / MIN_GENERAL_SHARE
        if kept_share > (1 if counts.has_lookup_weights or not feature.lookup_size else 0):
            _shuffle_fold_rates(rates, estimates.frequencies, kept_share)
            columns.append(_create_ordered_column(feature, rates, estimates.weights))
    return columns


def _estimate_values(sums: Array, deviations: Array) -> ValueEstimates:
    """`sums` is [fold, class, code]. `deviations` are those of its total over the folds."""
    all_sums = sums.sum(axis=0)
    is_frequent = all_sums > MAX_FOLDED_ROW_COUNT + 3 * deviations[:, None]
    other_sums = np.where(is_frequent, all_sums, (all_sums - sums) * FOLD_COUNT / (FOLD_COUNT - 1))
    totals = all_sums.sum(axis=1).clip(1)
    shares = np.concatenate([other_sums, all_sums[None]]).clip(0) / totals[:, None]
    fraud, legitimate = shares[:, 0], shares[:, 1]
    share_deviation = float(np.linalg.norm(deviations / totals))
    weights = (fraud[-1] + legitimate[-1] - 2 * share_deviation).clip(1e-12)
    prior = PRIOR_ROW_COUNT / totals.min() + share_deviation
    listed = np.argsort(-weights, kind="stable")[: MISSING_BIN - 1]
    listed = listed[weights[listed] > LISTED_PRIOR_MULTIPLE * prior]
    ranks = np.zeros(len(weights), np.uint8)
    ranks[listed] = 1 + np.arange(len(listed))
    frequencies = np.log(legitimate + (1 + deviations[1]) / totals[1])
    return ValueEstimates(
        frequencies, np.log((fraud + prior) / (legitimate + prior)), ranks, weights
    )


def _lacks_rows(
    class_index: int, rates: Array, sums: Array, step_codes: Sequence[NDArray[np.intp]]
) -> bool:
    """Return whether values have extreme rates only because the sums lack their rows of a class.

    A card's BIN identifies its bank, whose fraud rows an investigation unit may hold. If one of the
    two is slow or excluded, every later sum would confirm such a rate.
    See journal/decisions/absent-members-in-rules.md.
    """
    is_extreme, counts = (rates if class_index else -rates) > EXTREME_RATE, sums[:, class_index]
    shares = [is_extreme[-1, codes].mean() for codes in step_codes]
    counted_share = (counts * is_extreme[:-1]).sum() / max(counts.sum(), 1)
    max_share = max(counted_share, 0) + shares[1 - class_index] / np.exp(EXTREME_RATE)
    # The square root of a count has a standard error of 1/2.
    row_count = len(step_codes[class_index])
    step_root, max_root = np.sqrt(row_count * np.array([shares[class_index], max_share]))
    return bool(step_root > max_root + MIN_STANDARD_ERRORS / 2)


def _measure_general_share(rates: Array, sums: Array, step_codes: NDArray[np.intp]) -> float:
    """Return the step rows' separation over the counted rows', or 0 unless it is significant."""
    totals = sums.sum(axis=(0, 2)).clip(1)
    member_mean, legitimate_mean = (sums * rates[:-1, None]).sum(axis=(0, 2)) / totals
    step_rates = rates[-1, step_codes] - legitimate_mean
    cluster_sizes = np.bincount(step_codes)[step_codes].clip(max=MAX_CLUSTER_SIZE)
    error = np.sqrt(cluster_sizes @ (step_rates - step_rates.mean()) ** 2) / len(step_codes)
    if step_rates.mean() <= MIN_STANDARD_ERRORS * error:
        return 0.0
    return float(step_rates.mean() / max(abs(member_mean - legitimate_mean), 1e-12))


def _shuffle_fold_rates(rates: Array, frequencies: Array, kept_share: float) -> None:
    """Exchange all but `kept_share` of each fold's rates among values of similar frequency.

    The rules then trust a high rate only as far as it holds for new rows, and learn the fraud that
    it misses from other columns. The legitimate rows' distribution over the rates is unchanged.
    """
    generator = np.random.default_rng(0)
    for fold_index in range(FOLD_COUNT):
        codes = generator.permutation(rates.shape[1])[round(kept_share * rates.shape[1]) :]
        codes = codes[frequencies[fold_index, codes].argsort(kind="stable")]
        rates[fold_index, codes] = rates[fold_index, np.roll(codes, 1)]


def _create_ordered_column(feature: FeatureInputs, values: Array, weights: Array) -> Column:
    """`values` is [FOLD_COUNT + 1, code_count]."""
    values = np.rint(values / LOG_RESOLUTION)
    quantiles = np.quantile(values[-1], EDGE_LEVELS, weights=weights, method="inverted_cdf")
    bins = np.unique(quantiles).searchsorted(values).astype(np.uint8)
    column = create_category_column(feature, bins[-1], is_ordered=True)
    return msgspec.structs.replace(column, fold_bins=bins[:-1].tobytes())
