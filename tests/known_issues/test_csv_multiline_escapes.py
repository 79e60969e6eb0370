"""Rows with a multi-line cell and a backslash before a quote. False is the control."""

import csv
import io

import pytest

from tests.data.test_csv_escapes_and_padding import format_escaped_csv
from tests.data.test_csv_round_trip import COLUMNS, read_rows


def parametrize_trigger(reason):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.mark.parametrize("has_trigger", [False, pytest.param(True, marks=mark)])


@parametrize_trigger("the lines that are matched as the first row are only a part of it")
@pytest.mark.parametrize("address", ["Main St 5\nBonn", 'Hotel "Adler" Bonn'])
def test_escaped_final_quote_after_another_cell_joins_no_rows(tmp_path, address, has_trigger):
    notes = ['Order:\nSamsung TV 32"', *["refund"] * 20, 'Monitor 27"']
    rows = [[f"t{index}", "1.5", "Book", "Bonn", note] for index, note in enumerate(notes)]
    if has_trigger:
        rows[0][3] = address
    actual = read_rows(tmp_path / "rows.csv", format_escaped_csv(rows))
    assert isinstance(actual, str) or len(actual) == len(rows)


@parametrize_trigger("`_are_data_rows` accepts a list of one row")
def test_valid_row_with_two_multiline_cells_and_a_backslash_is_read(tmp_path, has_trigger):
    address = "Main St 5\nBonn" if has_trigger else "Bonn"
    expected = [["t0", "1.5", "Book", address, 'TV 32\\"\nis broken']]
    output = io.StringIO()
    csv.writer(output).writerows([COLUMNS, *expected])
    assert read_rows(tmp_path / "rows.csv", output.getvalue().encode()) == expected
