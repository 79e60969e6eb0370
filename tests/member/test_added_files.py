"""Evaluations of a table without IDs, whose new rows often equal trained ones."""

import numpy as np
import pyarrow as pa
import pytest

from fedauc.member.trained_rows import UnknownRowsError
from testing.window_bank import replace_column
from tests.member.evaluating_bank import EvaluatingBank, create_model, draw_day

ROW_COUNTS = 200, 1800


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    return create_model(tmp_path_factory.mktemp("model"), None, ignore=("amount",))


def train_on_three_days(directory, model, seed):
    """Return the bank, and five days. A row has one of 24 to about 30,000 values."""
    generator, bank, days = np.random.default_rng(seed), EvaluatingBank(directory), []
    for index in range(5):
        table, scale = draw_day(generator, sum(ROW_COUNTS), ROW_COUNTS[0]), 6.0 ** (seed % 6 - 1)
        days.append(replace_column(table, "risk", np.round(table["risk"].to_numpy() * scale)))
        if index < 3:
            bank.write_file(f"{index}.parquet", days[-1])
    bank.join_job(model)
    return bank, days


@pytest.mark.parametrize("seed", range(12))
def test_all_rows_of_new_daily_files_count(tmp_path, model, seed):
    bank, days = train_on_three_days(tmp_path, model, seed)
    (tmp_path / "data/0.parquet").unlink()
    bank.write_file("3.parquet", days[3])
    bank.write_file("4.csv", days[4])
    bank.restart()
    assert bank.count_rows(model) == (2 * ROW_COUNTS[0], 2 * ROW_COUNTS[1])


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("export", ["rewritten", "copied", "cumulative", "merged", "renamed"])
def test_member_declines_if_a_file_has_trained_rows(tmp_path, model, seed, export):
    bank, days = train_on_three_days(tmp_path, model, seed)
    name, tables, removed_names = {
        "rewritten": ("2.parquet", [days[2][:1500], days[3][:500]], ""),
        "copied": ("3.csv", [days[2][::-1]], ""),
        "cumulative": ("3.parquet", days[2:4], ""),
        "merged": ("3.parquet", days[:2], "01"),
        "renamed": ("3.parquet", [days[2][:1500], days[3][:500]], "012"),
    }[export]
    for removed_name in removed_names:
        (tmp_path / f"data/{removed_name}.parquet").unlink()
    bank.write_file(name, pa.concat_tables(tables))
    with pytest.raises(UnknownRowsError, match="cannot be told apart"):
        bank.count_rows(model)


@pytest.mark.parametrize("file_count", [2, 3, 6])
def test_overlapping_exports_of_distinct_rows_are_no_chance_matches(tmp_path, model, file_count):
    generator, bank = np.random.default_rng(0), EvaluatingBank(tmp_path)
    days = [draw_day(generator) for _ in range(file_count + 2)]
    for index in range(file_count + 1):
        if index == file_count:
            bank.join_job(model)
        bank.write_file(f"{index}.parquet", pa.concat_tables(days[index : index + 2]))
    with pytest.raises(UnknownRowsError):
        bank.count_rows(model)
