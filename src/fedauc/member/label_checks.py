"""Checks the labels and the row counts of the changed partitions. See journal/data-checks.md."""

import math
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from itertools import compress, dropwhile, takewhile
from statistics import median_low
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.data.column_statistics import (
    GROSS_SHARE,
    MIN_ROW_COUNT,
    MIN_SHARE_INCREASE,
    MISSING,
    Values,
)
from fedauc.data.labels import AMBIGUOUS_LABEL_REASON, lists_label_f
from fedauc.data.partitions import RowCounts
from fedauc.data.spec import FeatureSpec
from fedauc.member.baselines import Baselines
from fedauc.member.partition_profiles import PartitionFinding, PartitionProfile, PartitionWindow
from fedauc.protocol.data_report import DataFinding

LABEL_RATE_FACTOR = 5.0
FAULT_LABEL_RATE_FACTOR = 10.0
VOLUME_FACTOR = 3.0
WARNING_STANDARD_ERRORS = 3.5
FAULT_STANDARD_ERRORS = 5.0
SIGNAL_WARNING_STANDARD_ERRORS = 4.0
REWRITE_STANDARD_ERRORS = 2.5  # A rewrite with this loss keeps a `label_signal` fault.
MIN_RUN_PROBABILITY = 0.001  # Of a run of partitions without fraud.


class _SignalLoss(NamedTuple):
    # By which the class differences fall short of the baselines'. 0 if they are not consistent
    # with random labels, as those of a new fraud pattern are not.
    standard_errors: float
    log_odds: float  # The log-likelihood ratio of valid labels to random ones.
    shortfall: float = 0  # As `standard_errors`, but 0 only if valid labels are more likely.


def check_label_spellings(window: PartitionWindow, spec: FeatureSpec) -> Iterator[PartitionFinding]:
    """`F` means false only if the member also writes `T`, or the held-out table writes `F`."""
    if lists_label_f(spec.labels) or (spec.statistics and spec.statistics.has_label_f):
        return

    def list_profiles(spelling: str) -> list[PartitionProfile]:
        return [
            profile
            for profile in window.present
            if any(spelling in partition.label_spellings for partition in profile.partitions)
        ]

    if (profiles := list_profiles("f")) and not list_profiles("t"):
        message = DataFinding(kind="label_spelling", text=AMBIGUOUS_LABEL_REASON, is_fault=True)
        yield PartitionFinding(message, profiles)


def check_volume(window: PartitionWindow, previous_total: int | None) -> Iterator[PartitionFinding]:
    def has_changed(count: int, expected: int) -> bool:
        return _has_changed(count, expected, VOLUME_FACTOR, FAULT_STANDARD_ERRORS)

    total = sum(sum(profile.row_counts) for profile in window.present)
    if previous_total is not None and has_changed(total, previous_total):
        text = f"{total:,} rows, against {previous_total:,} in the previous job"
        yield PartitionFinding(DataFinding(kind="volume", text=text))
    elif counts := [sum(profile.row_counts) for profile in window.accepted]:
        profiles = [
            profile
            for profile in window.changed
            if all(has_changed(sum(profile.row_counts), count) for count in counts)
        ]
        if profiles:
            text = (
                f"a partition has {sum(profiles[-1].row_counts):,} rows, "
                f"against {min(counts):,} to {max(counts):,} in earlier ones"
            )
            yield PartitionFinding(DataFinding(kind="volume", text=text), profiles)


def check_label_rates(
    window: PartitionWindow, baselines: Baselines, previous_counts: Mapping[str, RowCounts]
) -> Iterator[PartitionFinding]:
    """A class that nearly vanishes is a fault. A rise of fraud is not: it may be a real attack.

    `previous_counts` is the result of `map_previous_counts`.
    """
    faulty, candidates = _split_known_faults(window, "label_rate")
    share = _compute_usual_fraud_share(baselines)
    previous = {item: previous_counts.get(item.partitions[0].path) for item in candidates}
    comparable = {item: _select_comparable_baselines(item, window.baselines) for item in candidates}
    is_only_partition = len(window.present) == 1
    minima = {
        item: _compute_min_counts(item, others, previous[item], share, is_only_partition)
        for item, others in comparable.items()
    }

    def has_vanished(profiles: list[PartitionProfile], index: int) -> bool:
        count = sum(profile.row_counts[index] for profile in profiles)
        minimum = sum(minima[profile][index] for profile in profiles)
        is_low = FAULT_LABEL_RATE_FACTOR * (count + 1) <= minimum
        return is_low and _has_changed(count, minimum, 1, FAULT_STANDARD_ERRORS)

    for index in range(2):
        is_general = has_vanished(candidates, index)
        faulty += [
            item
            for item in candidates
            if has_vanished([item], index)
            or (is_general and LABEL_RATE_FACTOR * item.row_counts[index] < minima[item][index])
        ]
    faulty = list(dict.fromkeys(faulty))
    unusual = [
        profile
        for profile in candidates
        if all(_has_other_rate(profile, baseline) for baseline in comparable[profile])
    ]
    if profiles := faulty or unusual or _list_unlabelled_profiles(window):
        counts, expected = _sum_counts(profiles), _sum_counts(window.accepted or window.historical)
        text = (
            f"{counts[0]:,} of {sum(counts):,} rows are fraud, "
            f"against {expected[0]:,} of {sum(expected):,} in earlier files"
        )
        yield PartitionFinding(
            DataFinding(kind="label_rate", text=text, is_fault=bool(faulty)), profiles
        )


def check_label_signal(
    window: PartitionWindow,
    known_paths: Collection[str],
    columns: list[str],
    column_faults: Collection[tuple[PartitionProfile, str]],
) -> Iterator[PartitionFinding]:
    """Finds labels that belong to other rows: the fraud rows then are like the legitimate ones."""
    known, candidates = _split_known_faults(window, "label_signal")
    known += [item for item in window.accepted if ("label_signal", "") in item.state.faults]
    usable = [item for item in window.baselines if item not in known]
    losses: dict[PartitionProfile, float] = {}
    for tested, baselines in (candidates, usable), *_list_partly_checked_groups(usable, columns):
        masks = {
            item: _select_intact_columns(item, baselines, columns, column_faults) for item in tested
        }
        losses |= _measure_signal_losses(masks, baselines, known_paths)
    # Unrepaired partitions are further evidence against a new one that gives a warning.
    limit = SIGNAL_WARNING_STANDARD_ERRORS if known else FAULT_STANDARD_ERRORS
    faulty = known + [profile for profile, loss in losses.items() if loss >= limit]
    unusual = [item for item, loss in losses.items() if loss >= SIGNAL_WARNING_STANDARD_ERRORS]
    if profiles := faulty or unusual:
        text = (
            "no column distinguishes the fraud rows from the legitimate rows, as some did in "
            "earlier files, so the labels may belong to other rows"
        )
        yield PartitionFinding(
            DataFinding(kind="label_signal", text=text, is_fault=bool(faulty)), profiles
        )


def _split_known_faults(
    window: PartitionWindow, kind: str
) -> tuple[list[PartitionProfile], list[PartitionProfile]]:
    """Return the changed profiles that had this fault in an earlier job, and those to check.

    A joint test that included the former would fail for every valid partition.
    """
    known = [item for item in window.changed if (kind, "") in item.state.faults]
    others = [item for item in window.changed if (kind, "") not in item.state.faults]
    return known, others if window.baselines else []


def _list_partly_checked_groups(
    baselines: list[PartitionProfile], columns: list[str]
) -> Iterator[tuple[list[PartitionProfile], list[PartitionProfile]]]:
    """Yield partitions whose jobs ignored the same columns, and the baselines that have those."""

    def list_unchecked_columns(profile: PartitionProfile) -> frozenset[str]:
        if profile.partitions:
            return frozenset(columns) - profile.state.label_columns
        return frozenset(compress(columns, np.isnan(_get_missing_shares(profile))))

    unchecked = {profile: list_unchecked_columns(profile) for profile in baselines}
    groups: dict[frozenset[str], list[PartitionProfile]] = defaultdict(list)
    for profile, keys in unchecked.items():
        if keys and profile.partitions:
            groups[keys].append(profile)
    for keys, profiles in groups.items():
        yield profiles, [item for item in baselines if keys.isdisjoint(unchecked[item])]


def _select_intact_columns(
    profile: PartitionProfile,
    baselines: list[PartitionProfile],
    columns: list[str],
    column_faults: Collection[tuple[PartitionProfile, str]],
) -> NDArray[np.bool_]:
    """A column that is faulty or has lost most values has no signal, even with valid labels."""
    shares = _get_missing_shares(profile)
    # The loss must be `GROSS_SHARE` of a baseline's values. It must also be `MIN_SHARE_INCREASE`
    # of the rows, or else beyond the sampling noise of a sparse column (see `_has_changed`).
    row_count = max(profile.classes[profile.main_class].row_count, 1)
    roots = np.sqrt(1 - shares) + FAULT_STANDARD_ERRORS / math.sqrt(2 * row_count)
    limits = np.maximum(shares - MIN_SHARE_INCREASE, 1 - roots**2)
    limits = np.minimum(limits, 1 - (1 - shares) / (1 - GROSS_SHARE))
    fuller_counts = sum(_get_missing_shares(item) <= limits for item in baselines)
    is_valid = np.array([(profile, column) not in column_faults for column in columns], np.bool_)
    return is_valid & (2 * fuller_counts <= len(baselines))


def _get_missing_shares(profile: PartitionProfile) -> Values:
    return profile.classes[profile.main_class].values[:, MISSING]


def _measure_signal_losses(
    column_masks: Mapping[PartitionProfile, NDArray[np.bool_]],
    baselines: list[PartitionProfile],
    known_paths: Collection[str],
) -> dict[PartitionProfile, float]:
    """Return each profile's loss in standard errors: its own, or the joint one of all.

    `column_masks` selects the columns in which each profile should have the baselines' signal.
    """
    weights = np.array(list(map(_compute_pair_count, baselines)))
    candidates = [profile for profile in column_masks if _compute_pair_count(profile)]
    if not (candidates and weights.any()):
        return {}
    differences = [profile.class_differences for profile in baselines]
    signal = np.average(differences, axis=0, weights=weights)
    signals = [(signal * column_masks[profile][:, None]).ravel() for profile in candidates]
    joint_signal = np.average(signals, axis=0, weights=list(map(_compute_pair_count, candidates)))
    joint_loss = _measure_signal_loss(candidates, joint_signal, weights.sum()).standard_errors
    losses = {}
    for profile, own_signal in zip(candidates, signals, strict=True):
        loss, log_odds, shortfall = _measure_signal_loss([profile], own_signal, weights.sum())
        # Late labels rewrite a partition daily, and each further test may give a false warning.
        is_repeated = profile.partitions[0].path in known_paths and loss < FAULT_STANDARD_ERRORS
        # If the joint test fails, the prior probability of valid labels is one in `candidates`.
        has_signal = len(candidates) > 1 and log_odds > math.log(len(candidates))
        losses[profile] = max(0 if is_repeated else loss, 0 if has_signal else joint_loss)
        if (
            "label_signal" in profile.state.inherited_faults
            and shortfall >= REWRITE_STANDARD_ERRORS
        ):
            losses[profile] = math.inf
    return losses


def _measure_signal_loss(
    profiles: Sequence[PartitionProfile], signal: Values, pair_count: float
) -> _SignalLoss:
    """`signal` holds the class differences of the baselines, with the variance 1 / `pair_count`."""
    if min(_sum_counts(profiles)) < MIN_ROW_COUNT:
        return _SignalLoss(0, 0)
    weights = list(map(_compute_pair_count, profiles))
    scale = math.sqrt(sum(weights))
    scores = np.dot(weights, [item.class_differences.ravel() for item in profiles]) / scale
    direction = np.sign(signal) * np.maximum(np.abs(signal) - pair_count**-0.5, 0)
    if not direction.any() or np.abs(scores).max() >= FAULT_STANDARD_ERRORS:
        return _SignalLoss(0, math.inf)
    projections = [
        direction @ profile.legitimate_moments.reshape(len(direction), -1)
        for profile in profiles
        if profile.legitimate_moments is not None
    ]
    deviation = max(np.concatenate(projections).std(), np.linalg.norm(direction))
    # Stein's unbiased estimate, because `direction` was fitted to the noise of `signal`.
    expected = (direction @ signal - np.count_nonzero(direction) / pair_count) * scale / deviation
    observed = direction @ scores / deviation
    log_odds = float(expected * (observed - expected / 2))
    if observed >= WARNING_STANDARD_ERRORS:
        return _SignalLoss(0, math.inf)
    loss = float((expected - observed) / math.sqrt(1 + sum(weights) / pair_count))
    return _SignalLoss(loss * (observed < expected / 3), log_odds, loss * (log_odds < 0))


def _compute_pair_count(profile: PartitionProfile) -> float:
    """Return the inverse of the variance of each of `profile.class_differences`."""
    first, second = (item.row_count for item in profile.classes)
    return first * second / max(first + second, 1)


def _compute_usual_fraud_share(baselines: Baselines) -> float:
    """Return the median of the last job's partitions in which fraud is a nonzero minority."""
    shares = [
        record.row_counts[0] / sum(record.row_counts)
        for job in baselines.recent_jobs[-1:]
        for record in job.superseded_partitions + job.partitions
        if 0 < record.row_counts[0] < record.row_counts[1]
    ]
    return median_low(shares or [1.0])


def _select_comparable_baselines(
    profile: PartitionProfile, baselines: list[PartitionProfile]
) -> list[PartitionProfile]:
    """A much smaller partition, such as a file of fraud cases, does not show the usual counts."""
    has_both_classes = all(profile.row_counts)

    def is_comparable(old: PartitionProfile) -> bool:
        is_other_kind = has_both_classes and not old.row_counts[1]
        factor = VOLUME_FACTOR if is_other_kind else FAULT_LABEL_RATE_FACTOR
        return factor * sum(old.row_counts) >= sum(profile.row_counts)

    return list(filter(is_comparable, baselines)) or baselines


def _compute_min_counts(
    profile: PartitionProfile,
    baselines: list[PartitionProfile],
    previous: RowCounts | None,
    usual_fraud_share: float,
    is_only_partition: bool,
) -> Sequence[float]:
    """Return the lowest usual count of each class. It is low if labels arrive late."""
    total = sum(profile.row_counts)
    if previous:
        # A rewrite has at least the labels that it had, unless it corrects an excess of fraud.
        max_fraud_count = usual_fraud_share * total if profile.row_counts[0] else math.inf
        own_counts = min(previous[0], max_fraud_count), previous[1]
        if sum(previous) == total:
            return own_counts
    else:
        own_counts = 0, 0
    is_small = VOLUME_FACTOR * total < min(sum(old.row_counts) for old in baselines)
    if is_small and not profile.main_class and not is_only_partition:
        return own_counts  # A file of fraud cases.
    # The count must fall as well as the rate, so a bank that only adds legitimate rows takes part.
    return [
        max(
            own_count,
            min(old.row_counts[index] * min(1, total / sum(old.row_counts)) for old in baselines),
        )
        for index, own_count in enumerate(own_counts)
    ]


def _list_unlabelled_profiles(window: PartitionWindow) -> list[PartitionProfile]:
    """Return the newest partitions without fraud, if so many rows usually have some at once."""
    newest_first = sorted(window.present, key=lambda item: item.partitions[-1].path, reverse=True)
    profiles = list(takewhile(lambda item: not item.row_counts[0], newest_first))
    counts = _sum_counts(
        list(dropwhile(lambda item: not item.row_counts[0], window.historical[::-1]))
    )
    earlier_share = sum(counts) / max(sum(counts) + sum(_sum_counts(profiles)), 1)
    return profiles if earlier_share ** counts[0] < MIN_RUN_PROBABILITY else []


def _has_other_rate(profile: PartitionProfile, baseline: PartitionProfile) -> bool:
    growth = sum(profile.row_counts) / sum(baseline.row_counts)
    return any(
        _has_changed(count, old_count * growth, LABEL_RATE_FACTOR, WARNING_STANDARD_ERRORS, growth)
        for count, old_count in zip(profile.row_counts, baseline.row_counts, strict=True)
    )


def _has_changed(
    count: int, expected: float, factor: float, standard_errors: float, growth: float = 1
) -> bool:
    """`expected` is an earlier count times `growth`.

    The square root of a Poisson count has a variance of about 1/4.
    """
    low, high = sorted((count, expected))
    distance = 2 * (math.sqrt(high) - math.sqrt(low)) / math.sqrt(1 + growth)
    return high >= factor * low and distance >= standard_errors


def _sum_counts(profiles: Sequence[PartitionProfile]) -> list[int]:
    return [sum(profile.row_counts[index] for profile in profiles) for index in range(2)]
