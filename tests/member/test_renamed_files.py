"""Each export gives the files of a window new names."""

import shutil

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from tests.member.support import ROW_COUNT, WindowBank, replace_column


def count_excluded_rows(directory, has_day_prefix, late_row_count=0):
    """The newest of six days has no labels yet. Later exports lose those of day 2."""
    bank = WindowBank(directory, day_count=0)
    tables = [bank.draw_table(row_count=ROW_COUNT + day, fraud_count=60) for day in range(6)]
    for export_index, unlabelled_days in enumerate([{5}, {2, 5}, {2, 5}]):
        shutil.rmtree(directory / "data", ignore_errors=True)
        (directory / "data").mkdir()
        if export_index == 1:
            tables[2] = pa.concat_tables([tables[2], tables[0][:late_row_count]])
        for day, table in enumerate(tables):
            labels = table["label"].to_numpy() & (day not in unlabelled_days)
            name = np.random.default_rng([day, export_index]).bytes(8).hex()
            path = directory / "data" / (f"day{day}-" * has_day_prefix + f"{name}.parquet")
            pq.write_table(replace_column(table, "label", labels), path)
        bank.run_job()
    return sum(map(len, tables)) - bank.row_count


@pytest.mark.parametrize("has_day_prefix", [True, False])
def test_renamed_file_that_loses_its_labels_is_not_used(tmp_path, has_day_prefix):
    assert count_excluded_rows(tmp_path, has_day_prefix) == ROW_COUNT + 2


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


def test_lost_labels_are_found_in_another_format_and_row_order(tmp_path):
    bank = WindowBank(tmp_path, day_count=3)
    bank.add_day(fraud_count=0)
    bank.run_job()
    table = pq.ParquetFile(bank.paths[0]).read()[::-1]
    bank.paths[0].unlink()
    table = replace_column(table, "label", [False] * ROW_COUNT)
    pyarrow.csv.write_csv(table, bank.paths[0].with_suffix(".csv"))
    assert bank.run_job()["label_rate"] and bank.row_count == 3 * ROW_COUNT


def test_equal_rows_in_columns_of_few_values_show_no_rewrite(tmp_path):
    bank = WindowBank(tmp_path, day_count=2)
    bank.fit_spec(ignore=("amount", "age_days", "risk"))
    for day, fraud_count in enumerate([0, 40, 0]):
        pq.write_table(bank.draw_table(None, 20000 + day, fraud_count), bank.paths[0])
        assert not any(bank.run_job().values())


def test_parts_of_an_export_that_lost_its_legitimate_rows_are_not_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=3, fraud_count=100)
    bank.run_job()
    window = pa.concat_tables([pq.ParquetFile(path).read() for path in bank.paths])
    for _ in range(3):
        bank.delete_oldest_day()
    for index in range(2):
        pq.write_table(
            window.filter(window["label"])[index:], tmp_path / "data" / f"{index}.parquet"
        )
    assert bank.run_job()["label_rate"] and bank.row_count == 0
