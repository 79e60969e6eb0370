"""Sparse columns, and tables sorted by card. `has_trigger=False` is the control."""

import numpy as np
import pyarrow as pa
import pytest

from tests.data.support import replace_column
from tests.data.test_model_file_lineage import (
    change_rows,
    create_day,
    create_file_spec,
    try_count_excluded_rows,
)
from tests.data.test_unchanged_tables import create_card_table

pytestmark = pytest.mark.parametrize(
    "has_trigger",
    [False, pytest.param(True, marks=pytest.mark.xfail(strict=True, raises=AssertionError))],
)


def test_file_refuses_a_changed_wide_table_with_one_sparse_column(tmp_path, has_trigger):
    """In 2% of the rows, each column equals `x0`. Only those rows have a `first_amount`."""
    table = create_day(0, 0, 17, 10_000).drop_columns("id")
    amounts, is_first = table["x0"].to_numpy(), np.random.default_rng(1).random(len(table)) < 0.02
    for column in (f"x{index}" for index in range(1, 17)):
        table = replace_column(table, column, np.where(is_first, amounts, table[column].to_numpy()))
    values = amounts if has_trigger else amounts[::-1].copy()
    table = table.append_column("first_amount", pa.array(values, mask=~is_first))
    spec = create_file_spec(tmp_path, table)
    assert try_count_excluded_rows(spec, change_rows(table, column="x1")) is None


def test_file_finds_changed_rows_by_split_column_in_card_order(tmp_path, has_trigger):
    cards = np.random.default_rng(1).integers(0, 2000, 16_000)
    table = create_card_table(0, np.sort(cards) if has_trigger else cards, 1)
    spec = create_file_spec(tmp_path, table, split_column="id")
    assert try_count_excluded_rows(spec, change_rows(table))
