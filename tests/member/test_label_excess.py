"""A rise of fraud is no fault, and neither are the days after it."""

import math

import pyarrow.parquet as pq
import pytest

from tests.member.support import FRAUD_COUNT, ROW_COUNT, WindowBank, replace_column


def correct_file_to_no_fraud(directory, min_false_velocity):
    """The file first has fraud labels from `min_false_velocity` on. Return the used row count."""
    bank = WindowBank(directory, day_count=5)
    bank.add_day(fraud_count=0)  # The bank has days without fraud.
    bank.run_job()
    table = bank.draw_table(fraud_count=0)
    bank.add_day()
    for labels in table["velocity"].to_numpy() >= min_false_velocity, table["label"].to_numpy():
        pq.write_table(replace_column(table, "label", labels), bank.paths[-1])
        bank.run_job()
    return bank.row_count


def test_file_that_is_corrected_to_no_fraud_is_used(tmp_path):
    assert correct_file_to_no_fraud(tmp_path, math.inf) == 7 * ROW_COUNT


@pytest.mark.parametrize("fraud_count", [150, 220, 290])
def test_attack_that_loses_its_labels_is_not_used(tmp_path, fraud_count):
    bank = WindowBank(tmp_path, day_count=5)
    bank.add_day(fraud_count=0)
    bank.add_day(fraud_count=fraud_count)
    bank.run_job()
    table = pq.ParquetFile(bank.paths[-1]).read()
    pq.write_table(replace_column(table, "label", [False] * ROW_COUNT), bank.paths[-1])
    assert bank.run_job()["label_rate"] and bank.row_count == 6 * ROW_COUNT


@pytest.mark.parametrize(
    ("smallest_row_count", "row_count", "fraud_count"),
    [(400, 600, 230), (ROW_COUNT, 600, 230), (ROW_COUNT, 500, 200), (100, 100, 50)],
)
def test_much_fraud_beside_the_fewest_legitimate_rows_is_no_fault(
    tmp_path, smallest_row_count, row_count, fraud_count
):
    bank = WindowBank(tmp_path, day_count=5)
    bank.add_day(row_count=smallest_row_count, fraud_count=smallest_row_count // 20)
    bank.run_job()
    assert not any(bank.run_day(row_count=row_count, fraud_count=fraud_count).values())


@pytest.mark.parametrize("added_count", [200, 600, 3000])
def test_attack_of_any_size_is_no_fault(tmp_path, added_count):
    bank = WindowBank(tmp_path, day_count=5)
    bank.run_job()
    counts = {"row_count": ROW_COUNT + added_count, "fraud_count": FRAUD_COUNT + added_count}
    assert not any(bank.run_day(**counts).values())


@pytest.mark.parametrize("other_fraud_count", [3, 30])
def test_days_without_fraud_after_an_attack_are_used(tmp_path, other_fraud_count):
    bank = WindowBank(tmp_path, day_count=2)  # Each file holds the latest day of one region.
    for day, fraud_count in enumerate([0, 1, 20, 0, 0]):
        for path, count in zip(bank.paths, (other_fraud_count, fraud_count), strict=True):
            pq.write_table(bank.draw_table(None, ROW_COUNT + day, count), path)
        assert not any(bank.run_job().values())
