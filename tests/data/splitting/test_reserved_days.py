"""With `has_member_rows`, a member trains on exactly the unreserved days, or refuses its file."""

from contextlib import suppress
from zoneinfo import ZoneInfo

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from fedauc.data.errors import DataError
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.holdout.reading import read_holdout
from fedauc.data.partitions.loading import load_member_rows
from fedauc.data.splitting.hashed_table import HashedTable
from fedauc.data.splitting.trained_rows import mark_trained_rows
from testing.card_tables import ID_COLUMN
from testing.split_tables import (
    create_window,
    mark_parts,
    read_table,
    set_column,
    write_daily_files,
    write_table,
)
from tests.data.splitting.support import ZONE_PATTERNS, format_times

SETTINGS = {"id_column": ID_COLUMN, "has_member_rows": True, "reference_fraction": 0.75}
HOLDOUT_TABLE, MEMBER_TABLE = create_window(100, 20), create_window(0, 20)


def count_trained_rows(source, spec):
    return load_member_rows(source, spec, "label", (10**5, 10**5), 0).row_counts


def assert_equal_counts_or_refusal(directory, spec, table):
    expected = count_trained_rows(write_table(directory / "typed.parquet", MEMBER_TABLE), spec)
    with suppress(DataError):
        assert count_trained_rows(write_table(directory / "text.parquet", table), spec) == expected


def test_chargeback_in_a_later_directory_has_the_day_of_its_transaction(tmp_path):
    write_daily_files(tmp_path / "holdout", HOLDOUT_TABLE, "rows.parquet")
    spec = read_holdout(tmp_path / "holdout", "label", FeatureSettings(), **SETTINGS).spec
    transactions = set_column(MEMBER_TABLE, "label", np.zeros(len(MEMBER_TABLE), np.bool_))
    chargebacks = MEMBER_TABLE.filter(MEMBER_TABLE["label"])
    for name, delay_days in ("prompt", 0), ("late", 1):
        write_daily_files(tmp_path / name, transactions, "rows.parquet")
        write_daily_files(tmp_path / name, chargebacks, "chargebacks.parquet", delay_days)
    expected = count_trained_rows(tmp_path / "prompt", spec)
    assert count_trained_rows(tmp_path / "late", spec) == expected


def test_cold_start_keeps_the_column_that_members_already_apply(tmp_path):
    write_daily_files(path := tmp_path / "holdout", HOLDOUT_TABLE, "rows.parquet")
    spec = read_holdout(path, "label", FeatureSettings(), time_column="date", **SETTINGS).spec
    later = read_holdout(path, "label", FeatureSettings(), promoted_spec=spec, **SETTINGS).spec
    assert later.member_rule == spec.member_rule


@pytest.mark.parametrize("pattern", ZONE_PATTERNS.values(), ids=ZONE_PATTERNS)
def test_timestamp_with_a_zone_has_its_day_in_utc(tmp_path, pattern):
    spec = read_table(tmp_path, HOLDOUT_TABLE, **SETTINGS).spec
    table = format_times(MEMBER_TABLE, pattern, ZoneInfo("America/New_York"))
    assert_equal_counts_or_refusal(tmp_path, spec, table)


def format_local_times(table, pattern, zone_name="America/New_York"):
    pattern = ZONE_PATTERNS[pattern].replace("America/New_York", zone_name)
    return format_times(table, pattern, ZoneInfo(zone_name))


def count_report_rows(directory, holdout, table, is_release_0_5=False):
    """Return how many report rows a member with `table` trains on, by the split rule alone."""
    spec = replace(holdout.spec, report_filter=None)
    if is_release_0_5:
        spec = replace(spec, member_rule=replace(spec.member_rule, time_zone=None))
    path = write_table(directory / "member.parquet", table.filter(mark_parts(holdout)[0]))
    return sum(count_trained_rows(path, spec))


@pytest.mark.parametrize("pattern", ZONE_PATTERNS)
def test_table_with_named_zones_keeps_the_days_of_release_0_5(tmp_path, pattern):
    """Its members and its stored rules give such a timestamp the day that it spells."""
    table = format_local_times(HOLDOUT_TABLE, pattern)
    dates = format_times(HOLDOUT_TABLE, "%Y-%m-%d", ZoneInfo("America/New_York"))
    holdout, expected = (read_table(tmp_path, item, **SETTINGS) for item in (table, dates))
    (is_report, is_reference), expected_parts = mark_parts(holdout), mark_parts(expected)
    assert (is_reference == expected_parts[1]).all() and (is_report <= expected_parts[0]).all()
    assert is_report.sum() > 0.75 * expected_parts[0].sum()
    assert count_report_rows(tmp_path, holdout, table, is_release_0_5=True) == 0


@pytest.mark.parametrize("member_zone", ["UTC", "Asia/Tokyo", "America/New_York"])
@pytest.mark.parametrize("patterns", [("go", "go"), ("oracle", "oracle"), ("java", "trino")])
def test_no_member_trains_on_the_report_of_a_table_with_several_zones(
    tmp_path, patterns, member_zone
):
    halves = HOLDOUT_TABLE[::2], HOLDOUT_TABLE[1::2]
    zones = "America/New_York", "Europe/Berlin"
    table = pa.concat_tables(map(format_local_times, halves, patterns, zones))
    holdout = read_table(tmp_path, table, **SETTINGS)
    assert mark_parts(holdout)[0].mean() > 0.15
    member_table = format_local_times(pa.concat_tables(halves), "java", member_zone)
    assert count_report_rows(tmp_path, holdout, member_table) == 0
    assert count_report_rows(tmp_path, holdout, table, is_release_0_5=True) == 0
    is_trained = mark_trained_rows(holdout.spec.split, create_hasher(holdout), holdout.labels)
    assert (is_trained != mark_parts(holdout)[0]).all()


def create_hasher(holdout):
    columns = holdout.batches[0].cells.column_names
    return HashedTable(holdout.batches, holdout.labels, columns).hash_keys


def test_warm_chain_reports_no_day_that_members_trained_on_in_an_earlier_zone(tmp_path):
    zones, spec, tables = ["America/New_York", "Etc/UTC", "America/New_York"], None, []
    for zone in zones:
        tables.append(format_local_times(HOLDOUT_TABLE, "trino", zone))
        holdout = read_table(tmp_path, tables[-1], parent_spec=spec, **SETTINGS)
        assert not holdout.warm_start_error and mark_parts(holdout)[0].mean() > 0.15
        for table in tables:
            assert count_report_rows(tmp_path, holdout, table) == 0
            assert count_report_rows(tmp_path, holdout, table, is_release_0_5=True) == 0
        spec = holdout.spec


@pytest.mark.parametrize("table_pattern", ["java", "trino"])
@pytest.mark.parametrize("member_pattern", [None, "java", "go", "oracle"])
def test_table_with_a_named_zone_reserves_the_same_rows_of_a_member_in_any_zone(
    tmp_path, table_pattern, member_pattern
):
    table = format_times(MEMBER_TABLE, ZONE_PATTERNS[table_pattern], ZoneInfo("America/New_York"))
    spec, member_table = read_table(tmp_path, table, **SETTINGS).spec, MEMBER_TABLE
    if member_pattern:
        pattern = ZONE_PATTERNS[member_pattern].replace("America/New_York", "Asia/Tokyo")
        member_table = format_times(MEMBER_TABLE, pattern, ZoneInfo("Asia/Tokyo"))
    else:
        times = MEMBER_TABLE["event_time"].cast(pa.timestamp("us", "UTC"))
        member_table = set_column(MEMBER_TABLE, "event_time", times)
    expected, actual = (
        load_member_rows(write_table(tmp_path / name, item), spec, "label", (10**5, 10**5), 0)
        for name, item in (("table.parquet", table), ("member.parquet", member_table))
    )
    assert 0 < len(expected.negative) < 0.8 * len(table)
    assert np.array_equal(np.sort(actual.negative, axis=0), np.sort(expected.negative, axis=0))


def test_member_with_the_other_date_order_loses_no_row(tmp_path):
    spec = read_table(tmp_path, format_times(HOLDOUT_TABLE, "%d/%m/%Y"), **SETTINGS).spec
    assert_equal_counts_or_refusal(tmp_path, spec, format_times(MEMBER_TABLE, "%m/%d/%y"))
