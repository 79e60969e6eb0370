"""Sorted tables with equal IDs share rows exactly if those IDs have kept their timestamps."""

import numpy as np
import pyarrow as pa
import pytest

from tests.data.support import replace_column
from tests.data.test_lineage import read_table
from tests.data.test_model_file_lineage import (
    change_rows,
    create_day,
    create_file_spec,
    try_count_excluded_rows,
)
from tests.data.test_unchanged_tables import create_card_table

ID_FORMATS = {"integer": int, "prefix": "TX{:08d}".format, "offset": lambda number: 10**6 + number}
TIME_CONVERSIONS = {
    "zone": lambda times: times + np.timedelta64(345, "m"),
    "unix": lambda times: times.astype("M8[ms]").astype(np.int64),
    "minutes": lambda times: np.array([f"{t:%d.%m.%Y %H:%M}" for t in times.astype(object)]),
    "days": lambda times: times.astype("M8[D]"),
}
parametrize_ids = pytest.mark.parametrize("format_id", ID_FORMATS.values(), ids=ID_FORMATS)


def number_rows(table, format_id=int):
    return replace_column(table, "id", np.array([format_id(1 + i) for i in range(len(table))]))


def create_daily_table(day, rows_per_card=5, format_id=int):
    cards = np.repeat(np.arange(2000), rows_per_card)
    return number_rows(create_card_table(day, cards, 5), format_id)


def split_timestamp(table):
    texts = table["created_at"].to_numpy().astype(str)
    table = table.append_column("transaction_date", [[text[:10] for text in texts]])
    table = table.append_column("transaction_time", [[text[11:19] for text in texts]])
    return table.drop_columns("created_at")


@parametrize_ids
@pytest.mark.parametrize("rows_per_card", [2, 5])
def test_version_accepts_new_rows(tmp_path, format_id, rows_per_card):
    tables = [create_daily_table(day, rows_per_card, format_id) for day in range(6)]
    specs = [read_table(tmp_path, table).spec for table in tables[:-1]]
    assert [try_count_excluded_rows(spec, tables[-1]) for spec in specs] == [0] * len(specs)


def test_version_accepts_new_rows_with_a_time_of_day(tmp_path):
    old, new = (split_timestamp(create_daily_table(day)) for day in (0, 1))
    assert try_count_excluded_rows(read_table(tmp_path, old).spec, new) == 0


def test_version_accepts_new_rows_of_the_same_period(tmp_path):
    old, new = map(create_daily_table, (0, 1))
    new = replace_column(new, "created_at", new["created_at"].to_numpy() - np.timedelta64(1, "D"))
    assert try_count_excluded_rows(read_table(tmp_path, old).spec, new) == 0


def test_version_accepts_concatenated_exports_of_new_rows(tmp_path):
    old, *new = map(create_daily_table, range(9))
    assert try_count_excluded_rows(read_table(tmp_path, old).spec, pa.concat_tables(new)) == 0


@parametrize_ids
@pytest.mark.parametrize("convert_times", TIME_CONVERSIONS.values(), ids=TIME_CONVERSIONS)
def test_version_refuses_changed_rows_with_converted_timestamps(tmp_path, format_id, convert_times):
    """The table gains a day, and `x0` and the timestamps change. Each row keeps its ID."""
    table = number_rows(
        pa.concat_tables(create_day(0, day, 1, 5000) for day in range(3)), format_id
    )
    spec = read_table(tmp_path, table[:10_000]).spec
    table = replace_column(table, "created_at", convert_times(table["created_at"].to_numpy()))
    assert try_count_excluded_rows(spec, change_rows(table)) is None


def test_model_file_has_no_minute_bits(tmp_path):
    (table,) = create_file_spec(tmp_path, create_daily_table(0)).split.tables
    assert [identifier.minute_bits for identifier in table.identifiers] == [b"", b""]


@parametrize_ids
@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize("missing_rows", [[8], [0, 1, 5]])
def test_version_accepts_new_rows_whose_ids_have_gaps(tmp_path, format_id, step, missing_rows):
    old, new = (create_daily_table(day, format_id=format_id) for day in (0, 1))
    new = new.take(np.delete(np.arange(len(new)), missing_rows)[::step])
    assert try_count_excluded_rows(read_table(tmp_path, old).spec, new) == 0
