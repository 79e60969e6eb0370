"""Computes an evaluation's figures from the opened counts. Rows in one bin count as ties."""

import math

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedauc.algorithms.thresholds import ALERT_RATE
from fedauc.evaluation.counts import join_limbs
from fedauc.evaluation.influence import HOSTILE_SHARE
from fedauc.evaluation.layout import CountVectors, Layout
from fedauc.evaluation.refinement import compute_tie_errors
from fedauc.evaluation.result import (
    AlertFigures,
    Drift,
    EvaluationResult,
    EvaluationSummary,
    Figures,
    MemberCounts,
)

MAX_USAGE_RATIO, MIN_EXCESS_ROWS, MIN_EXCESS_SHARE = 5, 10, 0.01
_WARNING_PREFIX = " Warning: "  # Stored results have it in `margin`.

Counts = NDArray[np.int64]


def compute_figures(layout: Layout, histograms: Counts) -> Figures:
    """`histograms` is [2, bin_count], with zeros for a class that was not opened."""
    # The rows from each bin upwards. Negative counts that passed the screening are removed here.
    totals = histograms.sum(axis=1).clip(0)
    tails = np.pad(histograms[:, ::-1].cumsum(axis=1).clip(0, totals[:, None]), ((0, 0), (1, 0)))
    tails = np.maximum.accumulate(tails, axis=1)[:, ::-1]
    (positive, negative), has_classes = totals.tolist(), bool(totals.all())
    counts = -np.diff(tails, axis=1).astype(np.float64)

    def compute_recall(denominator: int) -> float | None:
        """A bin's legitimate rows are taken to divide its fraud rows evenly."""
        if not has_classes:
            return None
        rank = negative // denominator + 1
        index = np.flatnonzero(tails[1] >= rank)[-1]
        share = (rank - tails[1, index + 1]) / (counts[1, index] + 1)
        return float((tails[0, index + 1] + share * counts[0, index]) / positive)

    pair_count = float(counts[1] @ (tails[0, 1:] + counts[0] / 2))
    max_error = float(compute_tie_errors(layout, -np.diff(tails, axis=1)).sum())
    alert_counts = tails[:, layout.first_alert_bins].T.tolist()
    return Figures(
        fraud_row_count=positive or None,
        legitimate_row_count=negative or None,
        auc=pair_count / (positive * negative) if has_classes else None,
        max_auc_error=max_error if has_classes else None,
        recall_at_0_1_percent=compute_recall(1000),
        recall_at_1_percent=compute_recall(100),
        thresholds=[
            AlertFigures(
                stated_false_positive_rate=threshold.false_positive_rate,
                score=threshold.score,
                recall=alerts[0] / positive if positive else None,
                false_positive_rate=alerts[1] / negative if negative else None,
                alert_rate=sum(alerts) / (positive + negative) if has_classes else None,
            )
            for threshold, alerts in zip(layout.thresholds, alert_counts, strict=True)
        ],
    )


def add_weighted_recalls(figures: Figures, sums: CountVectors, is_opened: CountVectors) -> Figures:
    *amounts, total = join_limbs(sums.amounts[0]).tolist()
    thresholds = [
        replace(item, weighted_recall=min(max(amount / total, 0), 1)) if flag and total else item
        for item, amount, flag in zip(
            figures.thresholds, amounts, is_opened.amounts[0, :-1, 0], strict=True
        )
    ]
    return replace(figures, thresholds=thresholds)


def compute_drift(earlier: EvaluationResult, current: Figures) -> Drift | None:
    """The bands lie between the exported thresholds, so they mean the same in every version."""
    rates = [
        {item.stated_false_positive_rate: item.alert_rate for item in figures.thresholds}
        for figures in (earlier, current)
    ]
    if not (stated_rates := sorted(rates[0].keys() & rates[1].keys())):
        return None
    row_count = earlier.fraud_row_count + earlier.legitimate_row_count
    row_count = min(row_count, (current.fraud_row_count or 0) + (current.legitimate_row_count or 0))
    old, new = (  # Half a row keeps an empty band's term finite.
        np.diff([0, *(item[rate] for rate in stated_rates), 1]) + 0.5 / row_count for item in rates
    )
    return Drift(earlier.job_id, earlier.version, float((new - old) @ np.log(new / old)))


def describe_margin(members: list[MemberCounts], has_ceilings: bool) -> str:
    counts = np.array([member.row_counts for member in members])
    count = math.ceil(HOSTILE_SHARE * len(members))
    shares = np.sort(counts, axis=0)[-count:].sum(axis=0) / counts.sum(axis=0)
    prefix = "" if has_ceilings else "No margin is enforced, because a class has no ceilings. "
    return (
        f"{prefix}Any {count} of the {len(members)} members have at most {shares[0]:.1%} of the "
        f"counted fraud rows and {shares[1]:.1%} of the legitimate rows. With false scores, they "
        "can change the AUC by about the sum of their shares. Amounts have no limit."
    )


def describe_excess(members: list[MemberCounts], ceilings: Counts) -> str:
    """Ceilings cover a training window, so a member can claim a far too large share of one day."""
    counts = np.array([member.row_counts for member in members])
    weights = ceilings.sum(axis=1) * counts.any(axis=1)
    usages = counts.sum(axis=1) / weights.clip(1)
    usage = np.quantile(usages, 0.5, weights=weights, method="inverted_cdf")
    excess = (counts - MAX_USAGE_RATIO * usage * ceilings).clip(0)
    excess *= excess >= MIN_EXCESS_ROWS
    if (excess.sum(axis=0) < MIN_EXCESS_SHARE * counts.sum(axis=0)).all():
        return ""
    shares = counts[is_excess := excess.any(axis=1)].sum(axis=0) / counts.sum(axis=0)
    largest = members[(excess / counts.sum(axis=0)).max(axis=1).argmax()]
    return (
        f"{_WARNING_PREFIX}{is_excess.sum()} of them, such as {largest.name}, used over "
        f"{MAX_USAGE_RATIO} times the median share of their ceilings. They have {shares[0]:.1%} "
        f"of the fraud rows and {shares[1]:.1%} of the legitimate rows. If they really have those "
        "rows, the figures are right: `fedauc enroll` each bank with ceilings that follow its size."
    )


def describe_influence(auc_change: float) -> str:
    if not auc_change:
        return ""
    return (
        f"{_WARNING_PREFIX}a few counted members' scores differ from the others', and change the "
        f"AUC by about {auc_change:.2f}. Hostile members do that, and so can a fraud attack "
        "or a broken feed, which a bank finds with `fedauc drift`."
    )


def summarize_result(result: EvaluationResult) -> EvaluationSummary:
    thresholds = (
        item for item in result.thresholds if item.stated_false_positive_rate == ALERT_RATE
    )
    threshold = next(thresholds, None)
    return EvaluationSummary(
        created_at=result.created_at,
        auc=result.auc,
        recall_at_0_1_percent=result.recall_at_0_1_percent,
        threshold_recall=threshold.recall if threshold else None,
        threshold_alert_rate=threshold.alert_rate if threshold else None,
        population_stability_index=result.drift.population_stability_index
        if result.drift
        else None,
        weights_digest=result.weights_digest,
        member_count=result.member_count,
        warning=result.margin.partition(_WARNING_PREFIX)[2],
    )
