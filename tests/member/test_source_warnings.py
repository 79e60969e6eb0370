import pytest

from fedauc.member.source_warnings import list_source_warnings


@pytest.mark.parametrize(
    ("row_counts", "expected"),
    [
        ((8, 8), []),
        ((0, 100), []),
        ((7, 100), ["7 fraud rows are fewer than min_class_rows=8"]),
        ((0, 0), ["the files hold no rows"]),
    ],
)
def test_row_counts_that_give_empty_updates_are_reported(tmp_path, row_counts, expected):
    warnings = list_source_warnings(str(tmp_path), row_counts, 8)
    assert [warning.partition(",")[0] for warning in warnings] == expected


@pytest.mark.parametrize("pattern", ["", "/*"])
def test_entries_that_are_not_read_are_reported(tmp_path, pattern):
    for name in ("day1.csv", "day2.xlsx", "_SUCCESS", ".day1.csv.crc", "~$day1.csv"):
        (tmp_path / name).touch()
    (tmp_path / "archive").mkdir()
    (tmp_path / "archive/day0.csv").touch()
    (warning,) = list_source_warnings(f"{tmp_path}{pattern}", (10, 10), 8)
    assert warning.endswith(": day0.csv, day2.xlsx")
