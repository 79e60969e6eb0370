"""See journal/decisions/declared-row-identity.md."""

import pytest

from fedauc.data.loading import load_member_rows
from testing.card_tables import ID_COLUMN
from testing.split_tables import create_window, mark_parts, read_table, write_table


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a filter covers only its own table")
def test_row_that_a_member_had_before_the_held_out_table_is_not_reported(tmp_path):
    path = write_table(tmp_path / "member.parquet", create_window(0, 12))
    parent = read_table(tmp_path, create_window(0, 10), id_column=ID_COLUMN).spec
    trained_rows = load_member_rows(path, parent, "label", (2000, 2000), 0).positive
    holdout = read_table(tmp_path, create_window(2, 10), spec=parent, id_column=ID_COLUMN)
    report_rows = holdout.features[mark_parts(holdout)[0]]
    assert holdout.warm_start_error or not set(map(bytes, trained_rows)) & set(
        map(bytes, report_rows)
    )
