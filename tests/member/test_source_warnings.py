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
def test_row_counts_that_give_empty_updates_are_reported(row_counts, expected):
    warnings = list_source_warnings(row_counts, 8)
    assert [warning.partition(",")[0] for warning in warnings] == expected
