"""Wrong counts of fraud labels that real days also have."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.member.support import ROW_COUNT, WindowBank, replace_column

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an attack or a quiet day has the same counts"
)


def add_false_labels(columns):
    return {"label": columns["label"] | (columns["velocity"] >= 4)}


def test_file_with_a_fifth_of_fraud_labels_is_not_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=5)
    bank.run_job()
    bank.add_day(add_false_labels)
    bank.run_job()
    assert bank.row_count == 5 * ROW_COUNT


def test_moderate_excess_that_is_corrected_to_no_fraud_is_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=5)
    bank.add_day(fraud_count=0)
    bank.run_job()
    table = bank.draw_table(fraud_count=0)
    bank.add_day()
    for labels in table["velocity"].to_numpy() >= 4, table["label"].to_numpy():
        pq.write_table(replace_column(table, "label", labels), bank.paths[-1])
        bank.run_job()
    assert bank.row_count == 7 * ROW_COUNT


def test_file_that_loses_its_labels_and_gains_a_row_is_not_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=0)
    for fraud_count in (0, 2, 3, 1, 40):
        bank.add_day(fraud_count=fraud_count)
    bank.run_job()
    tables = pq.read_table(bank.paths[-1]), bank.draw_table(row_count=1, fraud_count=0)
    table = pa.concat_tables(tables)
    labels = table["label"].to_numpy() & False
    pq.write_table(replace_column(table, "label", labels), bank.paths[-1])
    bank.run_job()
    assert bank.row_count == 4 * ROW_COUNT
