"""Wrong fraud labels replace legitimate rows. An attack adds rows."""

import pyarrow.parquet as pq
import pytest

from tests.member.support import FRAUD_COUNT, ROW_COUNT, WindowBank, replace_column


def test_file_with_far_too_many_fraud_labels_is_not_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=5)
    bank.run_job()
    bank.add_day(lambda columns: {"label": columns["label"] | (columns["velocity"] >= 3)})
    bank.run_job()
    assert bank.row_count == 5 * ROW_COUNT


@pytest.mark.parametrize("had_excess", [False, True])
def test_file_that_is_corrected_to_no_fraud_is_used(tmp_path, had_excess):
    bank = WindowBank(tmp_path, day_count=5)
    bank.add_day(fraud_count=0)  # The bank has days without fraud.
    bank.run_job()
    table = bank.draw_table(fraud_count=0)
    bank.add_day()
    for labels in (table["velocity"].to_numpy() >= 3) & had_excess, table["label"].to_numpy():
        pq.write_table(replace_column(table, "label", labels), bank.paths[-1])
        bank.run_job()
    assert bank.row_count == 7 * ROW_COUNT


@pytest.mark.parametrize("added_count", [200, 600, 3000])
def test_attack_of_any_size_is_no_fault(tmp_path, added_count):
    bank = WindowBank(tmp_path, day_count=5)
    bank.run_job()
    counts = {"row_count": ROW_COUNT + added_count, "fraud_count": FRAUD_COUNT + added_count}
    assert not any(bank.run_day(**counts).values())


def test_days_without_fraud_after_an_attack_are_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=2)  # Each file holds the latest day of one region.
    for day, fraud_count in enumerate([0, 1, 20, 0, 0]):
        for path, count in zip(bank.paths, (3, fraud_count), strict=True):
            pq.write_table(bank.draw_table(None, ROW_COUNT + day, count), path)
        assert not any(bank.run_job().values())
