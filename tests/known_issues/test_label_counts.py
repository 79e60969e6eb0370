"""Wrong counts of fraud labels that real days also have."""

import pyarrow.parquet as pq
import pytest

from tests.member.support import ROW_COUNT, WindowBank, replace_column
from tests.member.test_label_excess import correct_file_to_no_fraud
from tests.member.test_valid_label_layouts import count_excluded_rows

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an attack or a quiet day has the same counts"
)


@pytest.mark.parametrize("min_false_velocity", [3, 4])
def test_file_with_too_many_fraud_labels_is_not_used(tmp_path, min_false_velocity):
    bank = WindowBank(tmp_path, day_count=5)
    bank.run_job()
    bank.add_day(lambda c: {"label": c["label"] | (c["velocity"] >= min_false_velocity)})
    bank.run_job()
    assert bank.row_count == 5 * ROW_COUNT


@pytest.mark.parametrize("min_false_velocity", [3, 4, 5])
def test_excess_that_is_corrected_to_no_fraud_is_used(tmp_path, min_false_velocity):
    assert correct_file_to_no_fraud(tmp_path, min_false_velocity) == 7 * ROW_COUNT


def test_quiet_day_after_an_attack_with_the_same_path_and_row_count_is_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=2)
    for fraud_count in 0, 20, 0:
        pq.write_table(bank.draw_table(fraud_count=fraud_count), bank.paths[-1])
        bank.run_job()
    assert bank.row_count == 2 * ROW_COUNT


def test_file_that_loses_its_labels_and_changes_a_column_and_its_row_count_is_not_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=3)
    bank.add_day(fraud_count=0)
    bank.run_job()
    table = pq.ParquetFile(bank.paths[0]).read()[1:]
    table = replace_column(table, "age_days", table["age_days"].to_numpy() + 1)
    pq.write_table(replace_column(table, "label", [False] * len(table)), bank.paths[0])
    bank.run_job()
    assert bank.row_count == 3 * ROW_COUNT


def test_sorted_window_with_few_distinct_rows_is_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=0)
    bank.fit_spec(ignore=("amount", "age_days", "risk", "weekday"))
    rows = bank.draw_table(None, 6000, 1200)
    for row_count in 4000, 6000:
        window = rows[:row_count].sort_by([("label", "descending")])
        parts = {f"part-{start}": window.slice(start, 1000) for start in range(0, row_count, 1000)}
        assert count_excluded_rows(bank, parts) == 0
