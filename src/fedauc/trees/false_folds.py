"""Finds a counting round's sum that a hostile member has falsified.

Invariant: the step rows' fraud rates have no significantly higher AUC without a counted fold.

Screening has one round for a count, and no later round can correct it. A true fold adds
information, so only a false one lowers that AUC, whatever form its error has.
See journal/bugs/screening/flipped-count-passes-screening.md.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.trees.columns import FOLD_COUNT
from fedauc.trees.count_tables import Array, compute_prior, list_fold_sets

MIN_GAIN, MIN_STANDARD_ERRORS = 0.001, 1.5  # The AUC's gain must exceed their sum.
MAX_CLUSTER_SIZE = 30  # This many rows of a value may be a single burst.
RATE_STEP = 0.01  # Logarithms of rates that round to one multiple of it are tied.


class StepValues(NamedTuple):
    """One feature's codes in the step rows. The counts include only the legitimate ones."""

    fraud_codes: NDArray[np.intp]
    legitimate_codes: NDArray[np.intp]
    legitimate_folds: NDArray[np.uint8]


def find_false_fold(
    estimates: Sequence[Array], deviations: Array, is_counted: NDArray[np.bool_], step: StepValues
) -> int | None:
    """Return the fold whose omission gains most, if any does. `estimates` are by class."""
    if is_counted.sum() < 2:
        return None
    *omitted, complete = (
        _compute_placements(counts, deviations, folds, step)
        for *counts, folds in zip(*estimates, list_fold_sets(is_counted), strict=True)
    )
    gains = np.array(omitted) - complete
    errors = np.array([estimate_mean_error(item, step.fraud_codes) for item in gains])
    min_gains = gains.mean(axis=1) - MIN_STANDARD_ERRORS * errors
    return int(min_gains.argmax()) if min_gains.max() > MIN_GAIN else None


def estimate_mean_error(values: Array, codes: NDArray[np.intp]) -> float:
    """Return the standard error of the mean of `values`, whose rows have `codes`."""
    cluster_sizes = np.bincount(codes)[codes].clip(max=MAX_CLUSTER_SIZE)
    return float(np.sqrt(cluster_sizes @ (values - values.mean()) ** 2) / len(codes))


def _compute_placements(
    counts: Sequence[Array], deviations: Array, folds: NDArray[np.bool_], step: StepValues
) -> Array:
    """Return for each fraud step row the share of the legitimate ones that have a lower rate."""
    codes, fraud_count = np.append(step.fraud_codes, step.legitimate_codes), len(step.fraud_codes)
    row_counts = np.array([item[codes] for item in counts])
    # A legitimate row would otherwise lower its own rate.
    row_counts[1, fraud_count:] -= folds[step.legitimate_folds] * FOLD_COUNT / folds.sum()
    totals = np.array([item.sum() for item in counts]).clip(1)
    fraud, legitimate = row_counts.clip(0) / totals[:, None] + compute_prior(totals, deviations)
    levels = np.rint(np.log(fraud / legitimate) / RATE_STEP).astype(np.intp)
    levels -= levels.min()
    histogram = np.bincount(levels[fraud_count:], minlength=levels.max() + 1)
    return np.asarray((histogram.cumsum() - histogram / 2)[levels[:fraud_count]] / histogram.sum())
