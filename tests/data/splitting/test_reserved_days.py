"""With `has_member_rows`, a member trains on exactly the unreserved days, or refuses its file."""

from contextlib import suppress
from zoneinfo import ZoneInfo

import numpy as np
import pyarrow as pa
import pytest

from fedauc.data.errors import DataError
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.holdout.reading import read_holdout
from fedauc.data.partitions.loading import load_member_rows
from testing.card_tables import ID_COLUMN
from testing.split_tables import (
    create_window,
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


@pytest.mark.parametrize("pattern", ZONE_PATTERNS.values(), ids=ZONE_PATTERNS)
def test_table_with_named_zones_keeps_the_days_of_release_0_5(tmp_path, pattern):
    """Its members and its stored rules give such a timestamp the day that it spells."""
    results = []
    for item in pattern, "%Y-%m-%d":
        holdout_table, member_table = (
            format_times(table, item, ZoneInfo("America/New_York"))
            for table in (HOLDOUT_TABLE, MEMBER_TABLE)
        )
        holdout = read_table(tmp_path, holdout_table, **SETTINGS)
        path = write_table(tmp_path / "member.parquet", member_table)
        results.append((holdout.row_hashes.tolist(), count_trained_rows(path, holdout.spec)))
    assert results[0] == results[1]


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
