"""Sorted tables whose IDs start at 1. `has_small_ids=False` is the control."""

import numpy as np
import pyarrow as pa
import pytest

from tests.data.support import replace_column
from tests.data.test_lineage import read_table
from tests.data.test_model_file_lineage import change_rows, create_day, try_count_excluded_rows
from tests.data.test_unchanged_tables import create_card_table


def parametrize_small_ids(reason):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.mark.parametrize("has_small_ids", [False, pytest.param(True, marks=mark)])


@parametrize_small_ids("serial IDs with new timestamps look like row numbers")
def test_version_refuses_changed_rows_with_serial_ids_and_shifted_times(tmp_path, has_small_ids):
    """The table gains a day, and `x0` and the timestamps change. Each row keeps its ID."""
    table = pa.concat_tables(create_day(0, day, 1, 5000) for day in range(3))
    table = replace_column(table, "id", (1 if has_small_ids else 4_718_305) + np.arange(len(table)))
    spec = read_table(tmp_path, table[:10_000]).spec
    times = table["created_at"].to_numpy() + np.timedelta64(100, "D")
    table = replace_column(table, "created_at", times)
    assert try_count_excluded_rows(spec, change_rows(table)) is None


@parametrize_small_ids("without timestamps, row numbers look like serial IDs")
def test_version_accepts_new_rows_in_card_order_without_timestamps(tmp_path, has_small_ids):
    cards = np.repeat(np.arange(2000), 5)
    old, new = (create_card_table(day, cards, 5).drop_columns("created_at") for day in (0, 1))
    if has_small_ids:
        old, new = (replace_column(table, "id", 1 + np.arange(len(cards))) for table in (old, new))
    assert try_count_excluded_rows(read_table(tmp_path, old).spec, new) == 0
