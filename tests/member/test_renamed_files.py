"""Each export gives the files of a window new names."""

import shutil

import numpy as np
import pyarrow as pa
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
