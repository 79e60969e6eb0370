"""Finds the columns and the values that live rows have far more often than the held-out table.

The newest days lack late fraud labels, so a model can take whatever only they have for a sign of a
legitimate row. The promotion measures that: see `training/holdout/optional_columns.py`. The table's
days show what is recent. Without them, it is what the promoted model lacks.
"""

from collections.abc import Iterator

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.data.encoding.days import MISSING_DAY
from fedauc.data.encoding.rows import Holdout, compute_row_hashes
from fedauc.data.features.column_statistics import MIN_SHARE_INCREASE
from fedauc.data.features.spec import (
    CategoricalFeature,
    Feature,
    FeatureSpec,
    normalize_column_name,
)
from fedauc.data.splitting.hashed_table import HashedTable
from fedauc.data.splitting.row_hashes import Hashes, Mask, decode_days
from fedauc.data.splitting.split_rules import find_transaction_days, list_time_columns
from fedauc.protocol.data_report import MAX_VALUE_HASH_COUNT, DataFinding
from fedauc.rounds.policy.model_comparison import NEW_CATEGORY, RECENT_COLUMN, RECENT_VALUE
from fedauc.training.contract.imputation import list_optional_inputs
from fedauc.training.holdout.optional_columns import MAX_PARTIAL_SHARE

SAMPLE_ROW_COUNT, MIN_NEWEST_ROW_COUNT = 16_384, 256  # Legitimate rows.
MIN_VALUE_SHARE = 1 / MAX_VALUE_HASH_COUNT  # About one day of a quarter.
MIN_VALUE_ROW_COUNT = 10  # Of the newest rows. Smaller counts reach `MIN_SHARE_FACTOR` by chance.
MIN_SHARE_FACTOR = 2.0  # Between a recent value's shares of the newest rows and of older ones.
MIN_PRESENCE_FACTOR = 1 / (1 - MIN_SHARE_INCREASE)  # The least that such an increase implies.
MIN_DAY_COUNT = 8  # In fewer days, a weekday looks like a new value.
MAX_DAY_COUNT = 400  # Of the central 90% of the rows. The dates of accounts or cards span more.
MIN_DAILY_ROW_COUNT = 30

Days = NDArray[np.int32]


def list_recent_findings(holdout: Holdout, promoted: FeatureSpec | None) -> list[DataFinding]:
    """`holdout` must have the job's final spec, because `value_hashes` depend on the encoding."""
    spec, (rows, days) = holdout.spec, _sample_rows(holdout)
    if days is None and promoted is None:
        return []
    earlier = {normalize_column_name(f.column): f for f in (promoted.features if promoted else ())}
    all_inputs = list_optional_inputs(replace(spec, optional_columns=tuple(spec.column_names)))
    encoded, findings = holdout.encode_rows(rows), []
    is_long = days is not None and np.ptp(np.quantile(days, [0.05, 0.95])) >= MAX_DAY_COUNT
    value_days = None if is_long else days
    for feature, inputs in zip(spec.features, all_inputs, strict=True):
        parent, block = (
            earlier.get(normalize_column_name(feature.column)),
            inputs.get_block(encoded),
        )
        found: list[DataFinding] = []
        if _has_many_missing_values(spec, feature) and (days is not None or parent is None):
            found += _check_presence(feature.column, ~inputs.find_missing_rows(encoded), days)
        if value_days is not None and np.ptp(value_days) + 1 >= MIN_DAY_COUNT:
            found += _check_newest_values(feature.column, block, value_days)
        elif isinstance(feature, CategoricalFeature) and isinstance(parent, CategoricalFeature):
            found += _check_new_categories(feature, parent, block, value_days)
        findings += found[:1]
    return findings


def _sample_rows(holdout: Holdout) -> tuple[NDArray[np.intp], Days | None]:
    """Return the ascending indexes of legitimate rows, and their days if the table has several."""
    generator, labels = np.random.default_rng(0), holdout.labels
    samples = [
        generator.choice(rows, min(len(rows), count), replace=False)
        for rows, count in (
            (np.flatnonzero(~labels), SAMPLE_ROW_COUNT),
            (np.flatnonzero(labels), MIN_NEWEST_ROW_COUNT),  # A timestamp needs both classes.
        )
    ]
    rows, days = np.sort(np.concatenate(samples)), None
    if holdout.spec.split and holdout.spec.split.rules[0].time_column:
        days = decode_days(holdout.row_hashes[rows])
    else:
        batches = list(holdout.take_rows(rows))
        table = HashedTable(batches, labels[rows], batches[0].cells.column_names)
        if rule := find_transaction_days(
            table, list_time_columns(table.column_names, holdout.spec)
        ):
            days = decode_days(table.hash_rows(rule))
    if days is None or len(np.unique(days[is_kept := ~labels[rows] & (days != MISSING_DAY)])) < 2:
        return rows[~labels[rows]], None
    return rows[is_kept], days[is_kept]


def _mark_newest_rows(days: Days) -> Mask:
    return np.asarray(days >= np.sort(days)[-MIN_NEWEST_ROW_COUNT:][0])


def _has_many_missing_values(spec: FeatureSpec, feature: Feature) -> bool:
    columns = spec.statistics.columns if spec.statistics else {}
    column = columns.get(normalize_column_name(feature.column))
    return bool(column and column.shares.get("missing_values", 0) >= MIN_SHARE_INCREASE)


def _check_presence(column: str, has_value: Mask, days: Days | None) -> Iterator[DataFinding]:
    """Without `days`, the promoted model must lack the column."""
    share = has_value.mean()
    if days is None:
        is_recent = share >= MIN_VALUE_SHARE
        text = f"it is new, and only {share:.0%} of the rows have a value"
    else:
        newest_share = has_value[_mark_newest_rows(days)].mean()
        is_recent = newest_share >= share + MIN_SHARE_INCREASE
        is_recent &= _compute_daily_shares(has_value[None], days)[0] >= MIN_PRESENCE_FACTOR * share
        text = f"{newest_share:.0%} of the newest rows have a value, against {share:.0%} of all"
    if is_recent:
        yield DataFinding(kind=RECENT_COLUMN, column=column, text=f"column {column!r:.200}: {text}")


def _check_newest_values(column: str, block: FloatArray, days: Days) -> Iterator[DataFinding]:
    is_newest = _mark_newest_rows(days)
    values, counts = np.unique_counts(compute_row_hashes(block[is_newest]))
    newest_shares = counts / is_newest.sum()
    is_frequent = (newest_shares >= MIN_VALUE_SHARE) & (counts >= MIN_VALUE_ROW_COUNT)
    values, newest_shares = values[is_frequent], newest_shares[is_frequent]
    if newest_shares.sum() < MIN_SHARE_INCREASE:
        return
    matches = compute_row_hashes(block) == values[:, None]
    daily_shares = _compute_daily_shares(matches, days)
    has_risen = daily_shares >= MIN_PRESENCE_FACTOR * matches.mean(axis=1)
    # Only the oldest rows show the rise of a value that over half of the days have. They come last,
    # so that such a value does not dilute the measurement of a newer one.
    for older in matches, matches[:, days <= np.quantile(days, 1 - MAX_PARTIAL_SHARE)]:
        is_recent = has_risen & (daily_shares >= MIN_SHARE_FACTOR * older.mean(axis=1))
        has_value = matches[is_recent].any(axis=0)
        share, newest_share = has_value.mean(), newest_shares[is_recent].sum()
        if newest_share >= share + MIN_SHARE_INCREASE and not _is_periodic(
            has_value, days, newest_share
        ):
            text = f"{newest_share:.0%} of the newest rows have values that {share:.0%} of all have"
            yield _create_value_finding(RECENT_VALUE, column, text, values[is_recent])


def _compute_daily_shares(matches: Mask, days: Days) -> NDArray[np.float64]:
    """Return each value's highest share of a usual day's row count, since the last such day.

    An incomplete day has a higher share of some hours or banks, but no more rows of them. Any
    number of the newest days may be incomplete.
    """
    counts = np.sort(np.unique_counts(days).counts)
    if np.sum(counts >= MIN_DAILY_ROW_COUNT) >= MIN_DAY_COUNT:
        counts[-1] = counts[-2]  # The day of an initial load can have most rows.
    usual_row_count = np.median(np.repeat(counts, counts))
    shares, remaining_rows, scale = np.zeros(len(matches)), np.arange(len(days)), 0.0
    while scale < 1 and len(remaining_rows):
        is_newest = _mark_newest_rows(days[remaining_rows])
        rows, remaining_rows = remaining_rows[is_newest], remaining_rows[~is_newest]
        scale = min(1, np.unique_counts(days[rows]).counts.max() / usual_row_count)
        shares = np.maximum(shares, scale * matches[:, rows].mean(axis=1))
    return shares


def _is_periodic(has_value: Mask, days: Days, newest_share: float) -> bool:
    """Return whether the daily share has already fallen from near `newest_share` to the usual."""
    _, indexes, counts = np.unique(days, return_inverse=True, return_counts=True)
    shares = (np.bincount(indexes, has_value) / counts)[counts >= MIN_DAILY_ROW_COUNT]
    positions = (shares - has_value.mean()) / (newest_share - has_value.mean())
    return bool(((np.maximum.accumulate(positions) > 2 / 3) & (positions < 1 / 3)).any())


def _check_new_categories(
    feature: CategoricalFeature, parent: CategoricalFeature, block: FloatArray, days: Days | None
) -> Iterator[DataFinding]:
    matcher, listed_count = parent.get_matcher(), len(parent.categories + parent.lookup_values)
    indicators = block[:, bool(feature.quantity) :][:, : len(feature.categories)]
    indexes = np.fromiter(map(matcher.find_index, feature.categories), np.int64)
    is_new = (indexes < 0) | (indexes >= listed_count)
    if days is not None:  # Late labels do not bias a category that the oldest rows have too.
        newest, oldest = (indicators[_mark_newest_rows(x)].mean(axis=0) for x in (days, -days))
        is_new &= newest >= MIN_SHARE_FACTOR * oldest
    has_value = indicators[:, (indicators.mean(axis=0) >= MIN_VALUE_SHARE) & is_new].any(axis=1)
    if has_value.any():
        text = f"{has_value.mean():.0%} of the rows have categories that the promoted model lacks"
        yield _create_value_finding(
            NEW_CATEGORY, feature.column, text, np.unique(compute_row_hashes(block[has_value]))
        )


def _create_value_finding(kind: str, column: str, text: str, hashes: Hashes) -> DataFinding:
    text, hashes = f"column {column!r:.200}: {text}", hashes[:MAX_VALUE_HASH_COUNT]
    return DataFinding(kind=kind, column=column, text=text, value_hashes=hashes.tolist())
