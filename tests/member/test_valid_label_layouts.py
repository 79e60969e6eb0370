"""Valid exports whose fraud rows leave a file or move between files."""

import pyarrow as pa
import pyarrow.parquet as pq

from tests.member.support import WindowBank, replace_column


def count_excluded_rows(bank, tables):
    source = bank.directory / "data"
    source.mkdir(exist_ok=True)
    for path in source.iterdir():
        path.unlink()
    for name, table in tables.items():
        pq.write_table(table, source / f"{name}.parquet")
    bank.row_limits = 10**5, 10**5
    bank.run_job()
    return sum(map(len, tables.values())) - bank.row_count


def test_case_file_without_its_cleared_cases_is_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=0)
    days = {f"day-{day}": bank.draw_table(None, 2500, 0) for day in range(3)}
    cases, cleared = bank.draw_table(None, 605, 605), bank.draw_table(None, 20, 0)
    count_excluded_rows(bank, days | {"cases": pa.concat_tables([cases[:600], cleared])})
    assert count_excluded_rows(bank, days | {"cases": cases}) == 0


def test_unlabelled_transactions_are_used_after_their_alerts_have_expired(tmp_path):
    bank = WindowBank(tmp_path, day_count=0)
    days = [bank.draw_table(None, 900 + day).sort_by([("label", "descending")]) for day in range(5)]
    for start in range(2):
        window = pa.concat_tables(days[start : start + 4])
        transactions = replace_column(window, "label", [False] * len(window))
        tables = {"transactions": transactions, "alerts": days[start + 3][:150]}
        assert count_excluded_rows(bank, tables) == 0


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
        assert count_excluded_rows(bank, tables) == 0


def test_case_file_whose_few_open_cases_are_confirmed_is_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=0)
    days = {f"day-{day}": bank.draw_table(None, 2500, 0) for day in range(3)}
    cases = bank.draw_table(None, 625, 625)
    earlier = replace_column(cases[:620], "label", [True] * 600 + [False] * 20)
    count_excluded_rows(bank, days | {"cases": earlier})
    assert count_excluded_rows(bank, days | {"cases": cases}) == 0


def test_unlabelled_transactions_with_the_earlier_name_of_their_cases_are_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=0)
    table = bank.draw_table(None, 3000, 100)
    tables = table.filter(table["label"]), replace_column(table, "label", [False] * len(table))
    for names in ("part-0", "part-1"), ("part-1", "part-0"):
        assert count_excluded_rows(bank, dict(zip(names, tables, strict=True))) == 0
