"""See journal/frequent-rows-bias-the-report.md."""

import numpy as np
import pyarrow as pa
import pytest

from fedauc.training.holdout import compute_report_mask
from tests.data.support import replace_column
from tests.data.test_frequent_rows import add_regions
from tests.data.test_lineage import NUMBER_COLUMNS, create_table
from tests.data.test_model_file_lineage import try_count_excluded_rows
from tests.data.test_reference_ids import read_with_optional_numbers

pytestmark = pytest.mark.parametrize("has_trigger", [False, True])


def clear_ids(table, mask):
    ids = pa.array(table["transaction_id"].to_numpy(), mask=mask)
    return replace_column(table, "transaction_id", ids)


def create_burst_table(seed, legitimate_count, fraud_count):
    table, rows = create_table(seed, 3000), np.arange(3000)
    is_burst = rows < legitimate_count + fraud_count
    table = replace_column(table, "channel", np.where(is_burst, "phone", table["channel"]))
    return replace_column(table, "label", np.where(is_burst, rows < fraud_count, table["label"]))


def test_fraud_burst_in_a_formerly_rare_pattern_is_divided(tmp_path, has_trigger):
    spec = read_with_optional_numbers(tmp_path, create_burst_table(0, 12 * has_trigger, 0)).spec
    holdout = read_with_optional_numbers(tmp_path, create_burst_table(1, 12, 100), parent_spec=spec)
    assert 0.3 < compute_report_mask(holdout, None, False)[:100].mean() < 0.7


def test_patterns_of_a_small_first_table_are_divided_in_a_large_one(tmp_path, has_trigger):
    first = add_regions(create_table(0, 600 if has_trigger else 6000), 20)
    second = add_regions(create_table(1, 12_000), 20)
    spec = read_with_optional_numbers(tmp_path, first).spec
    holdout = read_with_optional_numbers(tmp_path, second, promoted_spec=spec)
    report = second.filter(compute_report_mask(holdout, None, False))
    assert len(report.group_by(["region", "channel"]).aggregate([])) == 40


def test_fraud_rows_without_ids_are_in_both_parts(tmp_path, has_trigger):
    table = add_regions(create_table(0, 8000), 40)
    is_imported = table["label"].to_numpy() & (np.arange(len(table)) % 3 == 0)
    holdout = read_with_optional_numbers(tmp_path, clear_ids(table, is_imported & has_trigger))
    assert 0.3 < compute_report_mask(holdout, None, False)[is_imported].mean() < 0.7


def test_recurring_payments_are_accepted_with_an_account_date(tmp_path, has_trigger):
    """A fifth of the rows recur after one window, with new IDs and timestamps."""
    table, rows = create_table(0, 8000), np.arange(8000)
    accounts = np.where((rows % 5 == 0) & ~table["label"].to_numpy(), rows % 5000, rows)
    for column in (*NUMBER_COLUMNS, "channel"):
        table = replace_column(table, column, table[column].to_numpy()[accounts])
    amounts = np.where((rows % 5 == 0) & ~table["label"].to_numpy(), 9.99, table["x0"])
    table = replace_column(table, "amount", amounts)
    table = replace_column(table, "event_time", (1_700_000_000 + 97 * rows).astype("M8[s]"))
    if has_trigger:
        table = replace_column(table, "account_open_date", (accounts % 900).astype("M8[D]"))
    spec = read_with_optional_numbers(tmp_path, table[:5000]).spec
    assert try_count_excluded_rows(spec, table[3000:]) is not None


def test_report_has_fraud_rows_of_every_region_if_they_lack_ids(tmp_path, has_trigger):
    table, is_fraud = add_regions(create_table(0, 8000), 40), np.arange(8000) % 12 == 0
    table = replace_column(table, "label", is_fraud).drop_columns("channel")
    holdout = read_with_optional_numbers(tmp_path, clear_ids(table, is_fraud & has_trigger))
    report = table.filter(compute_report_mask(holdout, None, False) & is_fraud)
    assert len(report["region"].unique()) == 40


def test_window_is_accepted_after_online_rows_get_their_ids(tmp_path, has_trigger):
    """A fifth of the rows are online, with four times the fraud rate of the others."""
    table, rows = add_regions(create_table(0, 8000), 20), np.arange(8000)
    is_online = rows % 5 == 0
    labels = np.random.default_rng(1).random(len(rows)) < np.where(is_online, 0.2, 0.05)
    table = replace_column(table, "channel", np.where(is_online, "online", "chip"))
    table = replace_column(table, "label", labels)
    first = clear_ids(table, is_online & (rows >= 4000) & has_trigger)[:6000]
    spec = read_with_optional_numbers(tmp_path, first).spec
    assert try_count_excluded_rows(spec, table[2000:]) is not None
