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


@pytest.mark.parametrize(
    ("seed", "column_count", "changed_share"),
    [(*case, share) for case in enumerate([3, 4, 5, 2]) for share in (0.15, 0.25)] + [(4, 1, 0.25)],
)
def test_change_of_some_rows_is_refused(tmp_path, seed, column_count, changed_share):
    spec = create_file_spec(tmp_path, table := create_window(seed, 0, column_count))
    is_changed = np.random.default_rng(seed).random(len(table)) < changed_share
    assert try_count_excluded_rows(spec, change_rows(table, is_changed)) is None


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


@pytest.mark.parametrize(
    ("seed", "first_day", "column"),
    [(0, 0, "id"), (1, 2, "id"), (3, 4, "id"), (4, 5, "id"), (4, 5, "booking_key")],
)
def test_id_in_split_column_finds_changed_rows(tmp_path, seed, first_day, column):
    old, new = (
        create_window(seed, day, 4).rename_columns({"id": column}) for day in (0, first_day)
    )
    complete = read_table(tmp_path, old, split_column=column).spec
    excluded_count = try_count_excluded_rows(create_member_spec(complete), change_rows(new))
    assert excluded_count == count_excluded_rows(complete, change_rows(new))
    assert bool(excluded_count) == (first_day < 5)


def test_split_column_of_cards_is_no_identifier(tmp_path):
    table = create_day(0, 0, 4).drop_columns(["id", "created_at"])
    table = replace_column(table, "card", np.arange(len(table)))
    assert not create_file_spec(tmp_path, table, split_column="card").split.tables[0].identifiers


def test_new_fraud_rows_in_the_period_of_a_shared_table_are_accepted(tmp_path):
    old, other = (create_window(seed, 0, 4) for seed in range(2))
    other = replace_column(other, "id", 10**9 + np.arange(len(other))).filter(other["label"])
    table = pa.concat_tables([old.filter(~old["label"].to_numpy()), other.select(old.column_names)])
    complete = read_table(tmp_path, old).spec
    for spec in (complete, create_member_spec(complete)):
        assert try_count_excluded_rows(spec, table) is not None


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("dropped_columns", [[], ["created_at"]])
def test_version_refuses_changed_rows_with_serial_ids_in_time_order(
    tmp_path, seed, dropped_columns
):
    """The table gains a day, and `x0` changes. Each row keeps its ID and its timestamp."""
    table = pa.concat_tables(create_day(seed, day, 1, 5000) for day in range(3))
    table = replace_column(table, "id", 1 + np.arange(len(table))).drop_columns(dropped_columns)
    spec = read_table(tmp_path, table[:10_000]).spec
    assert try_count_excluded_rows(spec, change_rows(table)) is None
