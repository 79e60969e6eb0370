"""A model file tells changed rows from new ones by shortened IDs, as the complete model does."""

from contextlib import suppress

import numpy as np
import pyarrow as pa
import pytest

from fedauc.data.errors import DataError
from fedauc.protocol.stored_model import create_member_spec
from tests.data.support import replace_column
from tests.data.test_lineage import read_table
from tests.data.test_row_identifiers import count_excluded_rows


def create_day(seed, day, column_count, row_count=3000, fraud_rate=0.03):
    generator = np.random.default_rng([seed, day])
    values = generator.lognormal(3.5, 1, (column_count, row_count)).round(2)
    seconds = np.sort(generator.integers(0, 86_400, row_count))
    columns = {f"x{index}": item for index, item in enumerate(values)} | {
        "hour": seconds // 3600,
        "local_hour": (seconds // 3600 + 2) % 24,
        "id": 10**6 * (day + 1) + np.arange(row_count),
        "created_at": (86_400 * (20_000 + day) + seconds).astype("M8[s]"),
        "label": generator.random(row_count) < fraud_rate,
    }
    return pa.table(columns)


def create_window(seed, first_day, column_count):
    return pa.concat_tables(create_day(seed, first_day + i, column_count, 1500) for i in range(5))


def change_rows(table, is_changed=True, column="x0"):
    return replace_column(table, column, table[column].to_numpy() * (1 + 0.02 * is_changed))


def create_file_spec(directory, table, **settings):
    return create_member_spec(read_table(directory, table, **settings).spec)


def try_count_excluded_rows(spec, table):
    """Return None if the evaluation refuses `table`."""
    with suppress(DataError):
        return count_excluded_rows(spec, table)
    return None


@pytest.mark.parametrize(("seed", "column_count"), list(enumerate([3, 4, 5, 2, 1])))
@pytest.mark.parametrize("changed_share", [0.15, 0.25])
def test_change_of_some_rows_is_refused(tmp_path, seed, column_count, changed_share):
    spec = create_file_spec(tmp_path, table := create_window(seed, 0, column_count))
    is_changed = np.random.default_rng(seed).random(len(table)) < changed_share
    assert try_count_excluded_rows(spec, change_rows(table, is_changed)) is None


@pytest.mark.parametrize(("seed", "column_count"), list(enumerate([2, 4, 5])))
@pytest.mark.parametrize(("first_day", "dropped_columns"), [(0, []), (0, ["created_at"]), (2, [])])
def test_change_of_the_fraud_rows_is_refused(
    tmp_path, seed, column_count, first_day, dropped_columns
):
    old, new = (
        create_window(seed, day, column_count).drop_columns(dropped_columns)
        for day in (0, first_day)
    )
    changed = change_rows(new, new["label"].to_numpy())
    assert try_count_excluded_rows(create_file_spec(tmp_path, old), changed) is None


@pytest.mark.parametrize(("seed", "column_count"), list(enumerate([2, 5, 12])))
@pytest.mark.parametrize("dropped_columns", [[], ["created_at"]])
def test_unchanged_rows_are_not_refused(tmp_path, seed, column_count, dropped_columns):
    """The days that the window loses and gains have most of the fraud."""
    days = [
        create_day(seed, day, column_count, 1500, rate).drop_columns(dropped_columns)
        for day, rate in enumerate([0.2, 0.02, 0.02, 0.2])
    ]
    complete = read_table(tmp_path, old := pa.concat_tables(days[:3])).spec
    labels = old["label"].to_numpy()
    relabelled = replace_column(old, "label", np.roll(labels, 1))
    for table in (pa.concat_tables(days[1:]), old.filter(~labels), relabelled, old[::2]):
        expected_count = count_excluded_rows(complete, table)
        assert try_count_excluded_rows(create_member_spec(complete), table) == expected_count > 0


@pytest.mark.parametrize("seed", range(3))
def test_new_day_with_row_numbers_in_time_order_is_measured(tmp_path, seed):
    old, new = (
        replace_column(create_day(seed, day, 12, 20_000), "id", np.arange(20_000))
        for day in range(2)
    )
    assert try_count_excluded_rows(create_file_spec(tmp_path, old), new) == 0


def test_sorted_columns_confirm_ids_that_are_no_row_numbers(tmp_path):
    spec = create_file_spec(tmp_path, table := create_day(0, 0, 1))
    assert try_count_excluded_rows(spec, change_rows(table)) is None


@pytest.mark.parametrize(("seed", "first_day"), list(enumerate([0, 2, 4, 4, 5])))
def test_split_column_of_any_name_finds_changed_rows(tmp_path, seed, first_day):
    old, new = (
        create_window(seed, day, 4).rename_columns({"id": "booking_key"}) for day in (0, first_day)
    )
    complete = read_table(tmp_path, old, split_column="booking_key").spec
    excluded_count = try_count_excluded_rows(create_member_spec(complete), change_rows(new))
    assert excluded_count == count_excluded_rows(complete, change_rows(new))
    assert bool(excluded_count) == (first_day < 5)


def test_split_column_of_cards_is_no_identifier(tmp_path):
    table = create_day(0, 0, 4).drop_columns(["id", "created_at"])
    table = replace_column(table, "card", np.arange(len(table)) % 2900)
    assert not create_file_spec(tmp_path, table, split_column="card").split.tables[0].identifiers
