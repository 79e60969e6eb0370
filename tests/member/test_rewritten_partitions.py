"""Rewritten files with wrong labels are left out, and valid ones with similar counts are used."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.member.support import ROW_COUNT, WindowBank, replace_column


def set_labels(table, value):
    return replace_column(table, "label", np.broadcast_to(value, len(table)).copy())


def export_files(bank, tables, is_renamed=False):
    """Replace the source with `tables`, by name. Return the row count that a job uses."""
    source = bank.directory / "data"
    source.mkdir(exist_ok=True)
    for path in source.iterdir():
        path.unlink()
    suffix = bank.generator.bytes(4).hex() if is_renamed else "0"
    for name, table in tables.items():
        pq.write_table(table, source / f"{name}-{suffix}.parquet")
    bank.run_job()
    return bank.row_count


def draw_days(bank):
    counts = enumerate([30, 30, 30, 0])
    return {f"day-{day}": bank.draw_table(fraud_count=count) for day, count in counts}


def test_file_of_mostly_fraud_that_loses_its_legitimate_labels_is_not_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=0)
    tables = {f"day-{day}": bank.draw_table(fraud_count=360) for day in range(4)}
    export_files(bank, tables)
    tables["day-1"] = set_labels(tables["day-1"], True)
    assert export_files(bank, tables) == 3 * ROW_COUNT


def test_file_that_loses_its_labels_beside_a_copy_of_its_fraud_rows_is_not_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=0)
    export_files(bank, tables := draw_days(bank))
    tables |= {"copy": tables["day-1"], "day-1": set_labels(tables["day-1"], False)}
    assert export_files(bank, tables) == 4 * ROW_COUNT


def test_moving_window_that_loses_every_label_is_not_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=0)
    days = [bank.draw_table(None, ROW_COUNT + day) for day in range(6)]
    tables = [*days[:4], set_labels(days[4], False)]
    export_files(bank, {f"part-{index}": table for index, table in enumerate(tables)}, True)
    tables = {f"part-{index}": set_labels(table, False) for index, table in enumerate(days[1:])}
    assert export_files(bank, tables, is_renamed=True) < 3 * ROW_COUNT


def test_renamed_file_with_inverted_labels_beside_many_cases_is_not_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=0)
    bank.fit_spec(ignore=("age_days", "velocity", "risk"))  # These would have column faults.
    tables = draw_days(bank) | {"cases": bank.draw_table(None, 300, 300)}
    export_files(bank, tables, is_renamed=True)
    tables["day-1"] = set_labels(tables["day-1"], ~tables["day-1"]["label"].to_numpy())
    assert export_files(bank, tables, is_renamed=True) == 3 * ROW_COUNT + 300


def test_file_that_loses_its_labels_and_doubles_its_rows_is_not_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=0)
    export_files(bank, tables := draw_days(bank))
    tables["day-1"] = set_labels(pa.concat_tables([tables["day-1"]] * 2), False)
    assert export_files(bank, tables) == 3 * ROW_COUNT


def split_window(tables, sort_order=None):
    window = pa.concat_tables(tables)
    window = window.sort_by([("label", sort_order)]) if sort_order else window
    starts = range(0, len(window), 1000)
    return {f"part-{start:05}": window.slice(start, 1000) for start in starts}


@pytest.mark.parametrize("is_renamed", [False, True])
@pytest.mark.parametrize("has_other_fraud", [False, True])
def test_case_file_that_loses_its_legitimate_labels_and_a_row_is_not_used(
    tmp_path, is_renamed, has_other_fraud
):
    bank = WindowBank(tmp_path, day_count=0)
    tables = {f"day-{day}": bank.draw_table(None, 900, 30 * has_other_fraud) for day in range(3)}
    cases = bank.draw_table(fraud_count=360)
    export_files(bank, tables | {"cases": cases}, is_renamed)
    assert export_files(bank, tables | {"cases": set_labels(cases[1:], True)}, is_renamed) == 2700


@pytest.mark.parametrize("is_renamed", [False, True])
@pytest.mark.parametrize("seed", range(4))
def test_day_of_a_moving_window_stays_out_while_its_labels_are_lost(tmp_path, seed, is_renamed):
    """Each export has the day in another part. The newest day has no labels yet."""
    bank = WindowBank(tmp_path, seed, day_count=0)
    days = [bank.draw_table(None, 600 + 7 * index, 30) for index in bank.generator.permutation(12)]
    for start in range(6):
        lost_days = {5} if 1 <= start <= 4 else set()
        tables = {
            f"part-{index}": set_labels(days[day], False)
            if day in {start + 6, *lost_days}
            else days[day]
            for index, day in enumerate(start + bank.generator.permutation(7))
        }
        expected = sum(map(len, tables.values())) - sum(len(days[day]) for day in lost_days)
        assert export_files(bank, tables, is_renamed) == expected


@pytest.mark.parametrize("seed", range(3))
def test_parts_that_split_the_days_are_not_used_after_losing_every_label(tmp_path, seed):
    bank = WindowBank(tmp_path, seed, day_count=0)
    days = [bank.draw_table(None, 1500, 75) for _ in range(6)]
    export_files(bank, split_window([*days[:4], set_labels(days[4], False)]), is_renamed=True)
    tables = split_window([set_labels(table, False) for table in days[1:]])
    # Only the last 3,000 rows never had labels.
    assert 2500 <= export_files(bank, tables, is_renamed=True) <= 3500


@pytest.mark.parametrize("sort_order", ["ascending", "descending"])
@pytest.mark.parametrize("seed", range(3))
def test_valid_parts_of_a_growing_window_sorted_by_label_are_used(tmp_path, seed, sort_order):
    bank = WindowBank(tmp_path, seed, day_count=0)
    days = [bank.draw_table(None, count, 230) for count in bank.generator.integers(1500, 3200, 10)]
    for stop in range(5, 11):
        tables = split_window(days[:stop], sort_order)
        assert export_files(bank, tables, is_renamed=True) == sum(map(len, days[:stop]))
