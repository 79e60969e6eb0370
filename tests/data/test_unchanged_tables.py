"""A model must not refuse or halve a table in which no value has changed. False is the control."""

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

pytestmark = pytest.mark.parametrize("has_trigger", [False, True])


def create_labelled_window(first_day, as_of_day):
    """A fraud row has label 0 until its report arrives, after a median delay of three days."""
    parts = []
    for day in range(first_day, first_day + 7):
        table = create_day(0, day, 12, 2000, 0.1)
        delays = 3 * np.random.default_rng(day).lognormal(0, 0.7, len(table))
        is_reported = day + table["hour"].to_numpy() / 24 + delays <= as_of_day
        parts.append(replace_column(table, "label", table["label"].to_numpy() & is_reported))
    return pa.concat_tables(parts)


def test_file_accepts_a_sliding_window_with_late_labels(tmp_path, has_trigger):
    spec = create_file_spec(tmp_path, create_labelled_window(0, 7))
    assert try_count_excluded_rows(spec, create_labelled_window(4, 11 if has_trigger else 7))


@pytest.mark.parametrize("prefix", ["", "TX"])
def test_file_accepts_a_new_sample_with_row_numbers_and_minutes(tmp_path, has_trigger, prefix):
    rows = pa.concat_tables(create_day(0, day, 12, 20_000) for day in range(2))
    if has_trigger:
        minutes = rows["created_at"].to_numpy().astype("M8[m]")
        rows = replace_column(rows, "created_at", minutes.astype("M8[s]"))
    ids = [f"{prefix}{index}" for index in range(24_000)]
    old, new = (
        replace_column(rows.take(np.sort(indexes)), "id", ids)
        for indexes in (np.random.default_rng(s).permutation(len(rows))[:24_000] for s in (0, 1))
    )
    assert try_count_excluded_rows(create_file_spec(tmp_path, old), new)


def create_card_day(day, cards, card_columns):
    """Each card has one row. The two `card_columns` are functions of the card."""
    values = np.random.default_rng(0).lognormal(7, 1, (2, 6000)).round(2)
    table = (
        create_day(0, day, 4).drop_columns("id").append_column("card_id", pa.array(10**9 + cards))
    )
    for column, column_values in zip(card_columns, values, strict=True):
        table = table.append_column(column, pa.array(column_values[cards]))
    return table


def test_recurring_cards_in_split_column_are_no_shared_rows(tmp_path, has_trigger):
    """The column names are not adjacent in sorted order, so they form no key of their own."""
    cards, columns = np.arange(3000), ("credit_limit", "yearly_income")
    spec = read_table(tmp_path, create_card_day(0, cards, columns), split_column="card_id").spec
    new = create_card_day(1, cards + 3000 * (not has_trigger), columns)
    assert try_count_excluded_rows(spec, new) == 0


def test_file_accepts_a_new_day_with_prefixed_row_numbers(tmp_path, has_trigger):
    ids = [f"{'TX' * has_trigger}{index:06}" for index in range(20_000)]
    old, new = (replace_column(create_day(0, day, 12, len(ids)), "id", ids) for day in (0, 1))
    assert try_count_excluded_rows(create_file_spec(tmp_path, old), new) == 0


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("column", ["id", "booking_key"])
def test_prefixed_row_numbers_in_split_column_are_no_shared_rows(
    tmp_path, has_trigger, seed, column
):
    ids = [f"{'TX' * has_trigger}{index:06}" for index in range(20_000)]
    old, new = (
        replace_column(
            create_day(seed, day, 3, len(ids)).drop_columns(["id", "local_hour"]), column, ids
        )
        for day in (0, 1)
    )
    assert try_count_excluded_rows(create_file_spec(tmp_path, old, split_column=column), new) == 0


def test_file_accepts_a_new_legitimate_sample_after_the_same_fraud_rows(tmp_path, has_trigger):
    rows = create_day(0, 0, 12, 20_000).drop_columns("created_at")
    fraud, legitimate = (np.flatnonzero(rows["label"].to_numpy() == v) for v in (True, False))
    ids = [f"{'TX' * has_trigger}{index:06}" for index in range(len(fraud) + 6000)]
    old, new = (
        replace_column(rows.take(np.r_[fraud, generator.permutation(legitimate)[:6000]]), "id", ids)
        for generator in map(np.random.default_rng, (0, 1))
    )
    assert try_count_excluded_rows(create_file_spec(tmp_path, old), new)


@pytest.mark.parametrize("seed", range(3))
def test_row_numbers_need_an_unsorted_column_to_show_shared_rows(tmp_path, seed, has_trigger):
    """Both tables have 500 rows per hour. The control is a copy with three changed columns."""
    hours, tables = np.repeat(np.arange(24), 500), []
    for day in (0, int(has_trigger)):
        table = replace_column(create_day(seed, day, 4, len(hours)), "hour", hours)
        table = replace_column(table, "local_hour", (hours + 2) % 24)
        tables.append(replace_column(table, "id", 1 + np.arange(len(hours))))
    old, new = tables
    for column in ("x0", "x1", "x2"):
        new = change_rows(new, column=column)
    excluded_count = try_count_excluded_rows(read_table(tmp_path, old).spec, new)
    assert excluded_count == (0 if has_trigger else None)


def create_card_table(day, cards, column_count):
    table = create_day(0, day, column_count, len(cards)).drop_columns(["hour", "local_hour"])
    for index, values in enumerate(np.random.default_rng(0).lognormal(7, 1, (3, 2000)).round(2)):
        table = table.append_column(f"card_value_{index}", pa.array(values[cards]))
    return table


def test_version_accepts_new_rows_with_row_numbers_in_card_order(tmp_path, has_trigger):
    """Each export has five transactions of each card."""
    cards = np.repeat(np.arange(2000), 5)
    old, new = (create_card_table(day, cards, 5) for day in (0, 1))
    if has_trigger:
        old, new = (replace_column(table, "id", np.arange(len(cards))) for table in (old, new))
    assert try_count_excluded_rows(read_table(tmp_path, old).spec, new) == 0
