"""Valid exports that the data checks leave out because of their row order or partitioning."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest

from tests.member.support import WindowBank
from tests.member.test_valid_label_layouts import count_excluded_rows

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the checks expect each part to be like the window"
)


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
    count_excluded_rows(bank, split_window(window, 0))
    assert count_excluded_rows(bank, split_window(window.sort_by("label"), 1)) == 0


def test_window_sorted_by_amount_is_used_from_its_second_export(bank):
    days = [bank.draw_table(None, 800, 24) for _ in range(12)]
    count_excluded_rows(bank, split_window(pa.concat_tables(days[:10]), 0))
    for start in 1, 2:
        window = pa.concat_tables(days[start : start + 10]).sort_by("amount")
        excluded_count = count_excluded_rows(bank, split_window(window, start))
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
    count_excluded_rows(bank, {"window": window})
    assert count_excluded_rows(bank, {"window": window.sort_by("country")}) == 0


def test_small_file_with_one_customers_payments_in_yen_is_used(bank):
    def convert_to_yen(columns):
        amounts = columns["amount"]
        amounts[500:540] = (161.3 * amounts[500:540]).round()
        return {"amount": amounts}

    count_excluded_rows(bank, {"window": bank.draw_table(None, 1400, 2)})
    assert count_excluded_rows(bank, {"window": bank.draw_table(convert_to_yen, 1400, 2)}) == 0


def test_channel_whose_fraud_always_resembles_its_legitimate_rows_is_used(bank):
    def reverse_label_order(columns):
        return {"label": columns["label"][::-1]}

    tables = {}
    for day in range(6):
        tables[f"chip-{day}"] = bank.draw_table(reverse_label_order, 2000, 60)
        tables[f"online-{day}"] = bank.draw_table(None, 2000, 120)
        if day >= 4:
            excluded_count = count_excluded_rows(bank, tables)
    assert excluded_count == 0
