"""Valid CSV files that are refused."""

import csv
import io

import pytest

from fedauc.data.errors import DataError
from fedauc.data.selection import Selection
from fedauc.data.tables import open_table
from tests.data.test_csv_escapes_and_padding import format_escaped_csv, format_lenient_csv
from tests.data.test_csv_round_trip import COLUMNS, read_rows


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def count_amounts(path, columns):
    """Return the row count, or the error's text."""
    try:
        batches = open_table(path, columns).read_batches(Selection(["amount"]))
        return sum(len(batch.read_numbers("amount")) for batch in batches)
    except DataError as error:
        return str(error)


def write_unused_escapes(path):
    notes = ['Joe "Big" Doe, Bonn', "refund", '12" pizza']
    path.write_bytes(format_escaped_csv([["t", "1.5", "Book", "Bonn", note] for note in notes]))
    return path


@expect_failure("the evidence of escapes includes columns that are not selected")
def test_escapes_in_an_unselected_column_are_accepted(tmp_path):
    assert count_amounts(write_unused_escapes(tmp_path / "rows.csv"), COLUMNS) == 3


@expect_failure("three lines with one comma each count as rows without a column of numbers")
def test_multiline_cell_in_two_columns_is_read(tmp_path):
    output, path = io.StringIO(), tmp_path / "rows.csv"
    note = 'Ordered a TV 32\\"\nHello, it is broken\nThanks, Joe'
    csv.writer(output).writerows([["amount", "note"], ["1.5", note]])
    path.write_bytes(output.getvalue().encode())
    assert count_amounts(path, ["amount", "note"]) == 1


@expect_failure("the first repeated width limits all later widths")
def test_padding_that_widens_is_read(tmp_path):
    rows = [["t", "1.5", "Book", "Bonn", "refund".ljust(n, "\0")] for n in [255] * 9 + [1024] * 9]
    assert read_rows(tmp_path / "rows.csv", format_lenient_csv(rows, '""')) == rows
