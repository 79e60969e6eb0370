import pytest

from tests.data.test_csv_round_trip import COLUMNS, format_lines, read_rows


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the first line is a complete row under RFC 4180"
)
def test_cell_of_spark_may_have_a_quote_before_a_line_break(tmp_path):
    expected = [["t", "1.5", "chip", "Oslo", 'TV 32"\nu,v,w,x,y']]
    data = "".join(format_lines([COLUMNS, *expected], "spark")).encode()
    assert read_rows(tmp_path / "rows.csv", data) == expected
