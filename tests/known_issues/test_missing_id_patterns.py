"""See journal/missing-ids-follow-their-pattern.md."""

import numpy as np
import pytest

from fedauc.training.holdout import compute_report_mask
from tests.data.support import replace_column
from tests.data.test_frequent_row_shares import clear_ids
from tests.data.test_frequent_rows import add_regions
from tests.data.test_lineage import NUMBER_COLUMNS, create_table
from tests.data.test_model_file_lineage import try_count_excluded_rows
from tests.data.test_reference_ids import read_with_optional_numbers

pytestmark = pytest.mark.parametrize(
    "has_trigger",
    [False, pytest.param(True, marks=pytest.mark.xfail(strict=True, raises=AssertionError))],
)


def test_recurring_payments_are_accepted_with_an_account_timestamp(tmp_path, has_trigger):
    """A fifth of the rows recur after one window, with new IDs and `event_time` values."""
    table, rows = create_table(0, 8000), np.arange(8000)
    is_recurring = (rows % 5 == 0) & ~table["label"].to_numpy()
    accounts = np.where(is_recurring, rows % 5000, rows)
    for column in (*NUMBER_COLUMNS, "channel"):
        table = replace_column(table, column, table[column].to_numpy()[accounts])
    table = replace_column(table, "amount", np.where(is_recurring, 9.99, table["x0"]))
    table = replace_column(table, "event_time", (1_700_000_000 + 97 * rows).astype("M8[s]"))
    if has_trigger:
        times = (1_300_000_000 + 331 * accounts).astype("M8[s]")
        table = replace_column(table, "account_created_at", times)
    spec = read_with_optional_numbers(tmp_path, table[:5000]).spec
    assert try_count_excluded_rows(spec, table[3000:]) is not None


def test_fraud_rows_without_ids_are_divided_in_a_large_pattern(tmp_path, has_trigger):
    table = create_table(0, 8000)
    is_imported = table["label"].to_numpy() & (np.arange(len(table)) % 3 == 0)
    is_imported &= table["channel"].to_numpy() == "online"
    holdout = read_with_optional_numbers(tmp_path, clear_ids(table, is_imported & has_trigger))
    assert 0.3 < compute_report_mask(holdout, None, False)[is_imported].mean() < 0.7


def test_moving_window_is_accepted_if_no_fraud_row_has_an_id(tmp_path, has_trigger):
    table = add_regions(create_table(0, 8000), 40)
    is_fraud = np.arange(len(table)) % 20 == 0
    table = clear_ids(replace_column(table, "label", is_fraud), is_fraud & has_trigger)
    spec = read_with_optional_numbers(tmp_path, table[:6000]).spec
    assert try_count_excluded_rows(spec, table[2000:]) is not None
