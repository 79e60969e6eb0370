"""The expected count of fraud labels on each of a member's days.

    expected labels = fraud rate * legitimate rows * maturity(age)

A day's *maturity* is the share of its labels that have arrived. Its curve is the most probable one
of a grid, under errors with heavy tails, because fraud comes in bursts. The grid also has the
shapes of a real fall of fraud and of a stopped label feed, which leave every maturity at 1. Days
far below the expected count have lost their labels. See journal/decisions/label-model.md.
"""

from collections.abc import Sequence
from itertools import groupby
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

MIN_EXPECTED_FRAUD_COUNT = 50  # Of a run of consecutive days that has lost its labels.
MAX_KEPT_LABEL_SHARE, EMPTY_SHARE = 0.1, 0.02  # Of a lost day's labels.
# The days with labels must be this many, and this share of all days: fewer may be one attack.
MIN_OTHER_DAY_COUNT, MIN_OTHER_DAY_SHARE = 3, 1 / 3
MATURITY_ERROR = 0.2  # The checks subtract it, because a real curve is not on the grid.
MAX_ROW_WEIGHT = 20

# A delay curve starts at its prompt share. After its onset, which is a share of its median delay,
# it is a Weibull distribution. A higher prompt share could not be told from a fall of fraud.
_PROMPT_SHARES, _ONSETS, _SHAPES = (0, 0.1, 0.2, 0.3), (0, 0.3, 0.6, 0.85), (1, 2)
MIN_RISE_DAYS, MAX_DELAY_DAYS = 1.5, 128  # From the onset to the median; of the median.
_FALL_FACTORS = 0, 0.1, 0.2, 0.3, 0.45, 0.65
# Negative log prior probabilities. A declared curve has none. A curve with a prompt share or a late
# onset resembles a fall, so it needs more evidence, as does a fall to zero.
_PROMPT_PENALTY, _CURVE_PENALTY, _DOUBT_PENALTY = 3, 6, 3
MIN_EDGE_SHARE = 0.4  # Of the next days' rate, on the last day before a label feed stopped.
_DAILY_VARIATION, _DEGREES_OF_FREEDOM = 0.1, 4
_SMALL_SHARE = 0.05  # Of the usual count. The grid is too coarse to fit smaller ones.

Floats = NDArray[np.float64]


class DailyCounts(NamedTuple):
    """Each array is in ascending order of age."""

    ages: Floats  # In days. The member's newest file has 0.
    fraud_counts: Floats
    legitimate_counts: Floats  # Positive.


class LabelModel(NamedTuple):
    """Each array has one value per day."""

    maturities: Floats
    expected_counts: Floats
    weights: Floats  # Of a fraud row, which also stands for the labels that are still due.
    lost_counts: Floats  # The expected labels of the day's whole gap, or 0 outside a gap.


def fit_label_model(
    counts: DailyCounts,
    delay_quantiles: Sequence[float] = (),
    has_live_feed: bool = False,
    min_expected_count: float = MIN_EXPECTED_FRAUD_COUNT,
) -> LabelModel:
    """`delay_quantiles` is the job's `label_delay_days`, which clear evidence overrules.

    With `has_live_feed`, labels are known to be arriving still, so a step is a delay too.
    """
    ages, fraud_counts, legitimate_counts = counts
    daily_rates, prompt = fraud_counts / legitimate_counts, np.ones_like(ages)
    usual_rate = _compute_usual_rate(daily_rates)
    is_lost = _find_gaps(counts, prompt, min_expected_count) > 0
    # A gap that is older than a day with most of its labels is no delay, and would distort the fit.
    is_used = ~(is_lost & np.logical_or.accumulate(daily_rates >= usual_rate / 2))
    edge, *older = daily_rates[(edge_index := np.argmin(is_lost)) :][:4]
    is_pending = has_live_feed or edge < MIN_EDGE_SHARE * max(usual_rate, np.median(older or 0))

    declared = _compute_declared_curve(ages, delay_quantiles)
    (delays, delay_penalties), (falls, fall_penalties) = _create_delays(ages), _create_falls(ages)
    curves = np.vstack([prompt, declared, delays, falls])
    penalties = np.hstack([_PROMPT_PENALTY, 0, delay_penalties, fall_penalties])
    is_step_delay = has_live_feed & (falls[:, 0] <= MAX_KEPT_LABEL_SHARE)
    is_delay = np.hstack([False, declared[0] < 1, np.full(len(delays), True), is_step_delay])
    if edge_index and is_pending:
        penalties = np.where(is_delay, penalties, np.inf)
    rates, losses = _fit_rates(fraud_counts[is_used], (curves * legitimate_counts)[:, is_used])
    index = np.argmin(losses + penalties)
    maturities = curves[index] if is_delay[index] else prompt

    mature_counts = rates[index] * legitimate_counts
    # A day with too few labels for its weight passes the rest on to the next older days.
    exposures = legitimate_counts * maturities
    totals = np.minimum(legitimate_counts.cumsum(), MAX_ROW_WEIGHT * exposures.cumsum())
    weights = (np.diff(totals, prepend=0) / exposures.clip(1e-9)).round(6).clip(1, MAX_ROW_WEIGHT)
    # Only the expected labels get that weight, since an attack may be reported sooner.
    weights = 1 + (weights - 1) * (mature_counts * maturities / fraud_counts.clip(1)).clip(max=1)
    # A feed that stops only shifts a curve, so it takes a declaration to notice that.
    min_maturities = np.maximum(maturities, declared * bool(delay_quantiles))
    lost_counts = _find_gaps(counts, min_maturities, min_expected_count)
    return LabelModel(maturities, mature_counts * curves[index], weights, lost_counts)


def _compute_declared_curve(ages: Floats, delay_quantiles: Sequence[float]) -> Floats:
    """A day's transactions are half a day older than its age, on average."""
    quantiles = np.resize(delay_quantiles or 0, max(len(delay_quantiles), 2))
    return np.asarray(np.interp(ages + 0.5, quantiles, np.linspace(0, 1, len(quantiles))))


def _create_delays(ages: Floats) -> tuple[Floats, Floats]:
    """Return the curves as [curve, day], relative to the oldest day, and their penalties."""
    medians = np.geomspace(1, min(ages[-1] + 1, MAX_DELAY_DAYS), 28)
    axes = np.meshgrid(medians, _PROMPT_SHARES, _ONSETS, _SHAPES)
    median, share, onset, shape = (axis.ravel() for axis in axes)
    rise_days = median * (1 - onset)
    progress = (ages[:, None] + 0.5 - median * onset).clip(0) / rise_days
    curves = 1 - (1 - share) * 0.5 ** (progress**shape)
    penalties = _CURVE_PENALTY + _DOUBT_PENALTY * ((share > 0) + 2 * (onset == max(_ONSETS)))
    # A rate that is constant on the newer days, and high on the oldest ones, is an ended attack.
    is_valid = (
        (rise_days >= MIN_RISE_DAYS) & (curves[-1] > 0) & ((share == 0) | (median < ages[-1] / 2))
    )
    return (curves[:, is_valid] / curves[-1, is_valid]).T, penalties[is_valid]


def _create_falls(ages: Floats) -> tuple[Floats, Floats]:
    """Return the same for a fall on any one day, and for one over all days."""
    steps = [np.where(ages < ages[1:MAX_DELAY_DAYS, None], factor, 1) for factor in _FALL_FACTORS]
    trends = [np.linspace(factor, 1, len(ages)) for factor in _FALL_FACTORS[-2:]]
    curves = np.vstack([*steps, *trends])
    return curves, _CURVE_PENALTY + _DOUBT_PENALTY * (curves[:, 0] == 0)


def _fit_rates(fraud_counts: Floats, exposures: Floats) -> tuple[Floats, Floats]:
    """Return each curve's fraud rate, and its negative log likelihood under Student's t errors.

    `exposures` is [curve, day]: the legitimate rows times the curve. The first curve is 1.
    """
    daily_rates = fraud_counts / exposures[0]
    usual_counts = _compute_usual_rate(daily_rates) * exposures[0]

    def stabilize_variance(counts: Floats) -> Floats:
        """A Poisson count whose mean varies by `_DAILY_VARIATION` gets a variance of about 1."""
        roots = np.sqrt(counts + 0.1 + _SMALL_SHARE * usual_counts)
        return np.asarray(2 / _DAILY_VARIATION * np.arcsinh(_DAILY_VARIATION * roots))

    observed = stabilize_variance(fraud_counts)
    changes = np.diff(observed - stabilize_variance(usual_counts), prepend=0)
    scale = _DEGREES_OF_FREEDOM * max(1, float(np.median(changes**2)))
    # The rates leave out the bursts, or the iteration could converge to theirs.
    counts, weights = np.minimum(fraud_counts, 3 * usual_counts + 3), np.ones_like(exposures)
    for _ in range(3):
        rates = weights @ counts / (weights * exposures).sum(axis=1).clip(1e-9)
        weights = 1 / (1 + (observed - stabilize_variance(rates[:, None] * exposures)) ** 2 / scale)
    return rates, -(_DEGREES_OF_FREEDOM + 1) / 2 * np.log(weights).sum(axis=1)


def _find_gaps(counts: DailyCounts, maturities: Floats, min_expected_count: float) -> Floats:
    """Return `LabelModel.lost_counts`.

    Every run of low days starts as a gap. One that expects too few labels joins the other days,
    which can lower their rate, and so refute further gaps.
    """
    ages, fraud_counts, legitimate_counts = counts
    shares = (maturities - MATURITY_ERROR).clip(0) / (1 - MATURITY_ERROR)
    rates = fraud_counts / legitimate_counts / maturities.clip(1e-9)
    # Most of the newest day's labels may be due in any bank, so it counts by half.
    exposures = legitimate_counts * shares * np.where(ages, 1, 0.5)
    lost_counts, is_mature = np.zeros(len(rates)), shares > 0
    if not is_mature.any():
        return lost_counts
    # A long attack can set the usual rate, so only nearly empty days may be the majority.
    usual_rate = _compute_usual_rate(rates[is_mature])
    median_rate = np.quantile(rates[is_mature], 0.5, method="lower")
    is_low = is_mature & (
        rates <= max(MAX_KEPT_LABEL_SHARE * median_rate, EMPTY_SHARE * usual_rate)
    )
    while is_low.any() and (is_other := is_mature & ~is_low & (ages > 0)).any():
        # Fraud comes in bursts, so a mean would overestimate the rate of a day without one.
        rate = min(np.quantile(rates[is_other], 0.25, method="lower"), usual_rate)
        lost_counts[:] = 0
        for run in (list(items) for key, items in groupby(range(len(ages)), is_low.item) if key):
            expected = rate * exposures[run].sum()
            if max(min_expected_count, fraud_counts[run].sum() / MAX_KEPT_LABEL_SHARE) <= expected:
                lost_counts[run] = expected
        if (is_low == (is_low := lost_counts > 0)).all():
            break
    return np.where(np.count_nonzero(is_mature & ~is_low) >= MIN_OTHER_DAY_COUNT, lost_counts, 0)


def _compute_usual_rate(rates: Floats) -> float:
    """Return the rate that `MIN_OTHER_DAY_SHARE` of the days reach."""
    return float(np.quantile(rates, 1 - MIN_OTHER_DAY_SHARE, method="lower"))
