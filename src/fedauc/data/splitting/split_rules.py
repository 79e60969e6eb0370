"""A job inherits weights only if its table is unchanged or its row identity is declared.

Such a job also inherits the split rule, so no report row has trained the model or an ancestor.
The alternatives and their measurements are in journal/decisions/declared-row-identity.md.
"""

import logging
from dataclasses import dataclass
from pathlib import Path
from typing import get_args

import numpy as np
from msgspec.structs import replace

from fedauc.data.encoding.days import (
    UTC_ZONE,
    find_zone_name,
    is_named_as_mutable,
    is_named_as_time,
)
from fedauc.data.errors import DataError
from fedauc.data.features.spec import FeatureSpec, normalize_column_name
from fedauc.data.features.split import UNUSED_ROW_HASH, DateOrder, IdFormat, Split, SplitRule
from fedauc.data.splitting.hashed_table import HashedTable
from fedauc.data.splitting.row_hashes import (
    decode_days,
    exclude_columns,
    map_column_names,
)
from fedauc.data.splitting.trained_rows import RowIdentityError, get_stored_split
from fedauc.data.storage.hive import parse_partitions

logger = logging.getLogger(__name__)

MIN_ID_SHARE = 0.5  # Distinct IDs per held-out row.
MIN_DAY_COUNT = 6
# Of the smaller part's size, in each class, when whole days are assigned. Uneven parts only widen
# the intervals, while the next key divides bursts, and so biases the figures.
MAX_SHARE_ERROR = 0.5
MAX_UNDATED_SHARE = 0.01  # Of each class. Rows without a date are in neither part.


@dataclass(frozen=True)
class SplitSettings:
    """The job file's keys."""

    reference_fraction: float
    id_column: str | None = None
    split_column: str | None = None
    time_column: str | None = None
    has_immutable_rows: bool = False
    has_reference_table: bool = False
    has_member_rows: bool | None = None

    def list_columns(self) -> list[str]:
        return list(filter(None, [self.split_column, self.id_column, self.time_column]))

    def create_rule(self, columns: list[str]) -> SplitRule:
        return SplitRule(
            () if self.id_column else tuple(columns),
            self.split_column,
            self.reference_fraction,
            self.id_column,
            expands_java_codes=bool(self.split_column),
        )


def require_keys(table: HashedTable, settings: SplitSettings) -> None:
    """Raise `DataError` if rows lack a value that the job declares."""
    if column := settings.id_column:
        is_missing = table.hash_ids(column) == UNUSED_ROW_HASH
        table.reject_rows(is_missing, column, "every held-out row needs a value in id_column")
        # Members count the rows of one ID once, so a card's ID would cost them most of their rows.
        # `np.unique` would build a hash table of 40 bytes per row.
        id_count = 1 + int(np.count_nonzero(np.diff(np.sort(table.hash_ids(column)))))
        if id_count < MIN_ID_SHARE * len(is_missing):
            raise DataError(
                f"id_column must identify one transaction, but {len(is_missing):,} rows have only "
                f"{id_count:,} values; remove repeated rows, or use split_column for a card's ID",
                table.batches[0].path,
                column=column,
            )
    elif (column := settings.split_column) and not settings.has_immutable_rows:
        reason = "a row without a value in split_column needs id_column or has_immutable_rows"
        table.reject_rows(table.mark_empty_cells(column), column, reason)
    if column := settings.time_column:
        is_missing = table.hash_rows(_create_day_rule(table, column, 0)) == UNUSED_ROW_HASH
        if max(table.compute_class_shares(is_missing)) > MAX_UNDATED_SHARE:
            reason = "time_column needs timestamps, dates such as 2026-03-31, or Unix times"
            table.reject_rows(is_missing, column, reason)


def inherit_rule(
    table: HashedTable, settings: SplitSettings, spec: FeatureSpec, parent: FeatureSpec
) -> SplitRule:
    """Return the rule of a warm start. Raise `RowIdentityError` if the job must start cold."""
    split = get_stored_split(parent, table.column_names)
    require_identity(table, settings, split)
    if settings.has_member_rows and not parent.member_rule:
        raise RowIdentityError("has no has_member_rows")
    if not (rules := split.list_selecting_rules()):
        return create_rule(table, settings, spec, None)
    rule = replace(rules[0], reference_fraction=settings.reference_fraction, keeps_float_ids=False)
    distinct_rules = {
        replace(item, reference_fraction=0, time_zone=None, id_format=None) for item in rules
    }
    if rule.guessed_id_column or len(distinct_rules) > 1:
        raise RowIdentityError("has split rules of an earlier release that cannot be continued")
    time_column = settings.time_column or rule.time_column
    for key, old, new in (
        ("id_column", rule.id_column, settings.id_column),
        ("split_column", rule.split_column, settings.split_column),
        ("time_column", rule.time_column, time_column),
    ):
        if normalize_column_name(old or "") != normalize_column_name(new or ""):
            raise RowIdentityError(f"has {key} = {old!r}" if old else f"has no {key}")
    if rule.reference_fraction < (fraction := max(item.reference_fraction for item in rules)):
        raise RowIdentityError(f"has the larger reference_fraction {fraction:g}")
    is_keyless = table.hash_rows(rule) == UNUSED_ROW_HASH
    if max(table.compute_class_shares(is_keyless)) > MAX_UNDATED_SHARE:
        raise RowIdentityError(
            f"splits rows by {rule.describe_key()}, which {is_keyless.sum():,} rows lack"
        )
    shares = table.compute_class_shares(table.mark_selected_rows(rule))
    if max(shares) == 1 or (rule.time_column and min(shares) <= MAX_UNDATED_SHARE):
        raise RowIdentityError(
            f"splits rows by {rule.describe_key()}, which leaves a part without a class"
        )
    return rule


def create_rule(
    table: HashedTable, settings: SplitSettings, spec: FeatureSpec, promoted: FeatureSpec | None
) -> SplitRule:
    """Return the rule of a job that inherits none."""
    columns = spec.column_names
    # With the promoted model's columns, a change of features costs the report no row.
    for rule in promoted.split.list_selecting_rules()[:1] if promoted and promoted.split else ():
        if rule.columns and not exclude_columns(rule.columns, table.column_names):
            columns = list(rule.columns)
    rule = settings.create_rule(columns)
    day_rule, fraction = None, rule.reference_fraction
    if settings.time_column:
        day_rule = _create_day_rule(table, settings.time_column, fraction)
    elif fraction and not rule.split_column:
        day_rule = _find_day_rule(table, fraction, spec, promoted)
    if day_rule:
        rule = replace(rule, time_column=day_rule.time_column, date_order=day_rule.date_order)
    if max(table.compute_class_shares(table.mark_selected_rows(rule))) == 1:
        return replace(rule, reference_fraction=0.0)  # The report needs both classes.
    return rule


def select_time_zone(table: HashedTable, rule: SplitRule) -> SplitRule:
    """Let members read named zones, in a `time_zone` that changes the day of no row of `table`.

    Earlier rules and members of fedauc 0.5 give such a row the day that it spells.
    """
    batch, days = table.batches[0], table.hash_keys(rule.get_day_rule())
    column = map_column_names(batch)[normalize_column_name(rule.time_column or "")]
    for time_zone in filter(None, [find_zone_name(batch, column), UTC_ZONE]):
        zoned_rule = replace(rule, time_zone=time_zone)
        if np.array_equal(days, table.hash_keys(zoned_rule.get_day_rule())):
            return zoned_rule
    return rule


def list_zone_rules(
    table: HashedTable, rule: SplitRule, settings: SplitSettings, parent: FeatureSpec | None
) -> list[SplitRule]:
    """Return `rule`, and then `rule` in each other `time_zone` that a member may have applied.

    Members convert their instants to the first zone that is not None. Those of fedauc 0.5, and
    those whose timestamps have no zone, follow the days that the table spells.
    """
    earlier = parent.split.list_selecting_rules()[1:] if parent and parent.split else []
    zones = [rule.time_zone, *(item.time_zone for item in earlier)]
    if settings.has_member_rows and rule.time_column:
        spelled = replace(rule, time_zone=None)
        days, spelled_days = (table.hash_keys(item.get_day_rule()) for item in (rule, spelled))
        if not np.array_equal(days, spelled_days):
            zones.append(select_time_zone(table, spelled).time_zone)
        if not any(zones):
            zones.append(UTC_ZONE)
    return [replace(rule, time_zone=zone) for zone in dict.fromkeys(zones)]


def list_format_rules(
    table: HashedTable, rule: SplitRule, settings: SplitSettings, parent: FeatureSpec | None
) -> list[SplitRule]:
    """Return `rule` in the `id_format` that members apply, if they apply one.

    The table and members of fedauc 0.5 hash an ID such as `17,0` as it is spelled. So the format is
    the one that keeps most of the table's hashes, and both rules must reserve a report row.
    """
    earlier = parent.split.list_selecting_rules() if parent and parent.split else []
    if id_format := next((item.id_format for item in earlier if item.id_format), None):
        return [replace(rule, id_format=id_format)]
    is_split_by_id = settings.has_member_rows and not (rule.split_column or rule.time_column)
    if not (is_split_by_id and rule.id_column and table.has_float_ids(rule.id_column)):
        return []
    if parent and parent.expands_float_ids and not any(item.keeps_float_ids for item in earlier):
        return [replace(rule, id_format="17")]  # The parent's members have applied that.
    rules = [replace(rule, id_format=item) for item in get_args(IdFormat)]
    return [max(rules, key=lambda item: (table.hash_keys(item) == table.hash_keys(rule)).sum())]


def require_identity(table: HashedTable, settings: SplitSettings, split: Split) -> None:
    if settings.id_column or settings.split_column or settings.has_immutable_rows:
        return
    # A separate `reference` table declares that the held-out rows are other rows.
    if not split.list_selecting_rules() and (
        settings.has_reference_table or not split.trained_row_hashes
    ):
        return
    if split.table_digest != table.compute_digest(rule := split.rules[0]):
        if column := rule.split_column or rule.id_column:
            key = "split_column" if rule.split_column else "id_column"
            raise RowIdentityError(f"has {key} = {column!r}")
        raise RowIdentityError(
            "has no row identity; set id_column, split_column or has_immutable_rows"
        )


def _find_day_rule(
    table: HashedTable, fraction: float, spec: FeatureSpec, promoted: FeatureSpec | None
) -> SplitRule | None:
    """Select the timestamp with the shortest range, among those whose days divide the table evenly.

    The dates of accounts and customers have longer ranges than those of the transactions. Of equal
    ranges, a directory's date comes last, because it is not that of a chargeback's transaction. But
    a column that members already apply comes first, because they may lack the others.
    """
    directory_columns = parse_partitions(Path(table.batches[0].path).parts[:-1])
    member_column = promoted and promoted.member_rule and promoted.member_rule.time_column
    max_error, day_ranges = MAX_SHARE_ERROR * min(fraction, 1 - fraction), {}
    unread_columns = []
    for column in list_time_columns(table.batches[0].cells.column_names, spec):
        rule = _create_day_rule(table, column, fraction)
        has_undated_rows, day_range, day_count = _measure_days(table, rule)
        shares = table.compute_class_shares(table.mark_selected_rows(rule))
        if has_undated_rows:
            unread_columns += [column] * (spec.ignored_columns.get(column) == "timestamp")
        elif day_count >= MIN_DAY_COUNT and all(abs(s - fraction) <= max_error for s in shares):
            rank = column != member_column, not exclude_columns([column], directory_columns)
            day_ranges[rule] = day_range, rank, normalize_column_name(column)
    if unread_columns and not day_ranges:
        logger.warning(
            "column %r: some cells have no readable date, so related rows can be in both parts of "
            "the split, and figures can be optimistic; write 2026-03-31, or set split_column",
            unread_columns[0],
        )
    return min(day_ranges, key=day_ranges.__getitem__, default=None)


def find_transaction_days(table: HashedTable, columns: list[str]) -> SplitRule | None:
    """Return the rule of the column with the shortest range of several days, if there is one."""
    day_ranges = {}
    for column in columns:
        rule = _create_day_rule(table, column, 0)
        has_undated_rows, day_range, _ = _measure_days(table, rule)
        if day_range and not has_undated_rows:
            day_ranges[rule] = day_range
    return min(day_ranges, key=day_ranges.__getitem__, default=None)


def list_time_columns(columns: list[str], spec: FeatureSpec) -> list[str]:
    return [
        column
        for column in exclude_columns(columns, spec.column_names)
        if spec.ignored_columns.get(column) == "timestamp" or is_named_as_time(column)
        if not is_named_as_mutable(column)
    ]


def _create_day_rule(table: HashedTable, column: str, fraction: float) -> SplitRule:
    """If cells such as `03/04/2026` allow both orders, the wrong one has the longer range."""
    rule = SplitRule((), None, fraction, time_column=column)
    if not _measure_days(table, rule)[0]:
        return rule
    rules = [replace(rule, date_order=order) for order in get_args(DateOrder)]
    return min(rules, key=lambda item: _measure_days(table, item))


def _measure_days(table: HashedTable, rule: SplitRule) -> tuple[bool, int, int]:
    """Return whether too many rows lack a day, and the range and the count of the days."""
    is_undated = (hashes := table.hash_rows(rule)) == UNUSED_ROW_HASH
    days = decode_days(np.unique(hashes[~is_undated]))
    has_undated_rows = max(table.compute_class_shares(is_undated)) > MAX_UNDATED_SHARE
    return has_undated_rows, int(np.ptp(days)) if len(days) else 0, len(days)
