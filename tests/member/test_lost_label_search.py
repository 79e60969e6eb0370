"""The search for changed labels neither reads a whole valid window nor leaves out merged cases."""

import numpy as np
import pytest

from fedauc.member import lost_labels
from tests.member.support import ROW_COUNT, WindowBank
from tests.member.test_rewritten_labels import export_files, set_labels


@pytest.fixture
def searched_paths(monkeypatch):
    searched_paths, count_matching_rows = [], lost_labels.count_matching_rows

    def record_search(partition, hashes):
        searched_paths.append(partition.path)
        return count_matching_rows(partition, hashes)

    monkeypatch.setattr(lost_labels, "count_matching_rows", record_search)
    return searched_paths


@pytest.mark.parametrize("fraud_count", [1, 20])
def test_window_is_not_read_again_for_expired_fraud_rows(tmp_path, searched_paths, fraud_count):
    bank = WindowBank(tmp_path, day_count=0)
    rows = set_labels(bank.draw_table(None, 7000, 0), np.arange(7000) < fraud_count)
    for offset in 0, 100:
        parts = {f"part-{index}": rows.slice(offset + 600 * index, 600) for index in range(10)}
        export_files(bank, parts)
    assert len(searched_paths) <= 1


def test_window_is_not_read_again_when_it_is_sorted_by_label(tmp_path, searched_paths):
    bank = WindowBank(tmp_path, day_count=0)
    rows = set_labels(bank.draw_table(None, 6000, 0), np.arange(6000) % 30 == 0)
    for window in rows, rows.sort_by([("label", "descending")]):
        export_files(bank, {f"part-{index}": window.slice(600 * index, 600) for index in range(10)})
    assert searched_paths == []


@pytest.mark.parametrize(
    ("case_count", "open_count", "day_size"),
    [(400, 1, ROW_COUNT), (400, 20, ROW_COUNT), (120, 12, 200)],
)
def test_merged_case_files_with_few_confirmed_cases_are_used(
    tmp_path, case_count, open_count, day_size
):
    bank = WindowBank(tmp_path, day_count=0)
    days = {f"day-{day}": bank.draw_table(None, day_size, 0) for day in range(3)}
    cases, starts = bank.draw_table(None, case_count, case_count), range(0, case_count, 10)
    earlier = set_labels(cases, ~np.isin(np.arange(case_count), starts[:open_count]))
    export_files(bank, days | {f"cases-{start}": earlier.slice(start, 10) for start in starts})
    assert export_files(bank, days | {"merged": cases}) == 3 * day_size + case_count
