"""No valid export loses a row, whatever its order, partitioning and earlier exports."""

import math
import shutil
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from testing.window_bank import FRAUD_COUNT, ROW_COUNT, WindowBank, replace_column, set_labels


@pytest.fixture
def bank(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)  # A file's sample depends on its path.
    return WindowBank(Path(), day_count=0)


def split_window(window, export_id, part_count=8):
    size = len(window) // part_count
    return {
        f"part-{index:05}-{export_id}": window.slice(index * size, size)
        for index in range(part_count)
    }


@pytest.mark.parametrize(("row_count", "fraud_count"), [(8000, 240), (40_000, 6000)])
def test_window_that_is_newly_sorted_by_label_is_used(bank, row_count, fraud_count):
    window = bank.draw_table(None, row_count, fraud_count)
    bank.count_excluded_rows(split_window(window, 0))
    assert bank.count_excluded_rows(split_window(window.sort_by("label"), 1)) == 0


def test_window_sorted_by_amount_is_used_from_its_second_export(bank):
    days = [bank.draw_table(None, 800, 24) for _ in range(12)]
    bank.count_excluded_rows(split_window(pa.concat_tables(days[:10]), 0))
    for start in 1, 2:
        window = pa.concat_tables(days[start : start + 10]).sort_by("amount")
        excluded_count = bank.count_excluded_rows(split_window(window, start))
    assert excluded_count == 0


def test_single_file_with_yen_that_is_newly_sorted_by_country_is_used(bank):
    def convert_to_yen(columns):
        amounts = columns["amount"]
        is_yen = np.arange(len(amounts)) % 25 == 0
        return {
            "amount": np.where(is_yen, (161.3 * amounts).round(), amounts),
            "country": np.where(is_yen, "JP", columns["country"]),
        }

    bank.fit_spec(convert_to_yen)
    window = bank.draw_table(convert_to_yen, 6000, 300)
    bank.count_excluded_rows({"window": window})
    assert bank.count_excluded_rows({"window": window.sort_by("country")}) == 0


def test_small_file_with_one_customers_payments_in_yen_is_used(bank):
    def convert_to_yen(columns):
        amounts = columns["amount"]
        amounts[500:540] = (161.3 * amounts[500:540]).round()
        return {"amount": amounts}

    bank.count_excluded_rows({"window": bank.draw_table(None, 1400, 2)})
    assert bank.count_excluded_rows({"window": bank.draw_table(convert_to_yen, 1400, 2)}) == 0


def test_channel_whose_fraud_always_resembles_its_legitimate_rows_is_used(bank):
    def reverse_label_order(columns):
        return {"label": columns["label"][::-1]}

    tables = {}
    for day in range(6):
        tables[f"chip-{day}"] = bank.draw_table(reverse_label_order, 2000, 60)
        tables[f"online-{day}"] = bank.draw_table(None, 2000, 120)
        if day >= 4:
            excluded_count = bank.count_excluded_rows(tables)
    assert excluded_count == 0


def test_case_file_without_its_cleared_cases_is_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=0)
    days = {f"day-{day}": bank.draw_table(None, 2500, 0) for day in range(3)}
    cases, cleared = bank.draw_table(None, 605, 605), bank.draw_table(None, 20, 0)
    bank.count_excluded_rows(days | {"cases": pa.concat_tables([cases[:600], cleared])})
    assert bank.count_excluded_rows(days | {"cases": cases}) == 0


def test_unlabelled_transactions_are_used_after_their_alerts_have_expired(tmp_path):
    bank = WindowBank(tmp_path, day_count=0)
    days = [bank.draw_table(None, 900 + day).sort_by([("label", "descending")]) for day in range(5)]
    for start in range(2):
        window = pa.concat_tables(days[start : start + 4])
        transactions = replace_column(window, "label", [False] * len(window))
        tables = {"transactions": transactions, "alerts": days[start + 3][:150]}
        assert bank.count_excluded_rows(tables) == 0


def test_two_windows_sorted_by_label_are_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=0)
    regions = [[bank.draw_table(None, 1537, 230) for _ in range(5)] for _ in range(2)]
    for stop in (4, 5):
        windows = [
            pa.concat_tables(days[:stop]).sort_by([("label", "descending")]) for days in regions
        ]
        tables = {
            f"region-{index}-{start:05}": window.slice(start, 1000)
            for index, window in enumerate(windows)
            for start in range(0, len(window), 1000)
        }
        assert bank.count_excluded_rows(tables) == 0


def test_case_file_whose_few_open_cases_are_confirmed_is_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=0)
    days = {f"day-{day}": bank.draw_table(None, 2500, 0) for day in range(3)}
    cases = bank.draw_table(None, 625, 625)
    earlier = replace_column(cases[:620], "label", [True] * 600 + [False] * 20)
    bank.count_excluded_rows(days | {"cases": earlier})
    assert bank.count_excluded_rows(days | {"cases": cases}) == 0


def test_unlabelled_transactions_with_the_earlier_name_of_their_cases_are_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=0)
    table = bank.draw_table(None, 3000, 100)
    tables = table.filter(table["label"]), replace_column(table, "label", [False] * len(table))
    for names in ("part-0", "part-1"), ("part-1", "part-0"):
        assert bank.count_excluded_rows(dict(zip(names, tables, strict=True))) == 0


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


@pytest.mark.parametrize("min_false_velocity", [3, 4, 5])
def test_excess_that_is_corrected_to_no_fraud_is_used(tmp_path, min_false_velocity):
    assert correct_file_to_no_fraud(tmp_path, min_false_velocity) == 7 * ROW_COUNT


def test_quiet_day_after_an_attack_with_the_same_path_and_row_count_is_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=2)
    for fraud_count in 0, 20, 0:
        pq.write_table(bank.draw_table(fraud_count=fraud_count), bank.paths[-1])
        bank.run_job()
    assert bank.row_count == 2 * ROW_COUNT


def test_sorted_window_with_few_distinct_rows_is_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=0)
    bank.fit_spec(ignore=("amount", "age_days", "risk", "weekday"))
    rows = bank.draw_table(None, 6000, 1200)
    for row_count in 4000, 6000:
        window = rows[:row_count].sort_by([("label", "descending")])
        parts = {f"part-{start}": window.slice(start, 1000) for start in range(0, row_count, 1000)}
        assert bank.count_excluded_rows(parts) == 0


def test_days_whose_fraud_rows_belong_to_one_card_are_used(tmp_path):
    def copy_card_columns(columns):
        labels, names = columns["label"], ("age_days", "risk", "velocity")
        return {name: np.where(labels, columns[name][~labels][0], columns[name]) for name in names}

    bank = WindowBank(tmp_path, fraud_count=8)
    bank.run_job()
    for _ in range(5):
        bank.run_day(copy_card_columns, fraud_count=8)
        assert bank.row_count == len(bank.paths) * ROW_COUNT


def test_case_file_whose_many_open_cases_are_all_confirmed_is_used(bank):
    days = {f"day-{day}": bank.draw_table(fraud_count=0) for day in range(3)}
    cases = bank.draw_table(fraud_count=ROW_COUNT)
    bank.count_excluded_rows(days | {"cases": set_labels(cases, np.arange(ROW_COUNT) >= 100)})
    assert bank.count_excluded_rows(days | {"cases": cases}) == 0


def test_renamed_excess_that_is_corrected_to_no_fraud_is_used(bank):
    counts = enumerate([30, 30, 30, 0])
    tables = {f"day-{day}": bank.draw_table(fraud_count=count) for day, count in counts}
    bank.count_excluded_rows(tables, is_renamed=True)
    table = bank.draw_table(fraud_count=0)
    excess = set_labels(table, table["velocity"].to_numpy() >= 3)
    bank.count_excluded_rows(tables | {"day-4": excess}, is_renamed=True)
    assert bank.count_excluded_rows(tables | {"day-4": table}, is_renamed=True) == 0


def export_tables(bank, tables, name_format):
    """Replace the source with `tables`, and assert that a job uses all their rows."""
    source, export_id = bank.directory / "data", bank.generator.bytes(8).hex()
    shutil.rmtree(source, ignore_errors=True)
    source.mkdir()
    for index, table in enumerate(tables):
        name = name_format.format(index=index, export=export_id, file=bank.generator.bytes(8).hex())
        pq.write_table(table, source / f"{name}.parquet")
    bank.run_job()
    assert bank.row_count == sum(map(len, tables)), bank.checked.faults


@pytest.mark.parametrize(
    ("layout", "name_format"),
    [
        ("late_labels", "part-{index:05}"),
        *((name, "part-{index:05}-{export}") for name in ("late_labels", "sorted", "any_order")),
    ],
)
@pytest.mark.parametrize("seed", range(3))
def test_valid_parts_of_a_moving_window_are_used(tmp_path, seed, layout, name_format):
    bank = WindowBank(tmp_path, seed, day_count=0)
    row_counts = bank.generator.integers(2000, 3200, 11)
    days = [bank.draw_table(None, count, count // 40) for count in row_counts]
    for start in range(7):
        tables = days[start : start + 5]
        if layout != "sorted":
            tables[-1] = replace_column(tables[-1], "label", np.zeros(len(tables[-1]), bool))
        if layout == "any_order":
            tables = [tables[index] for index in bank.generator.permutation(5)]
        else:
            window = pa.concat_tables(tables)
            window = window.sort_by("label") if layout == "sorted" else window
            tables = [window.slice(index, 1000) for index in range(0, len(window), 1000)]
        export_tables(bank, tables, name_format)


@pytest.mark.parametrize("name_format", ["region-{index}", "region{index}-{export}", "{file}"])
@pytest.mark.parametrize("seed", range(4))
def test_valid_days_of_regions_with_attacks_are_used(tmp_path, seed, name_format):
    """Each file holds one region's latest day. Those with new names have a constant row limit."""
    bank = WindowBank(tmp_path, seed, day_count=0)
    for day in range(8):
        burst_counts = bank.generator.choice([0, 0, 1, 20, 400], 2) * (day > 0)
        fraud_counts = [*bank.generator.poisson(30, 2), *burst_counts]
        tables = [
            bank.draw_table(
                None, 1200 - 50 * index + day * (name_format == "region-{index}"), count
            )
            for index, count in enumerate(fraud_counts)
        ]
        export_tables(bank, tables, name_format)
