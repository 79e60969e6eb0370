"""CSV files that are misread or refused."""

import csv
import io

import pytest

from fedauc.data.errors import DataError
from fedauc.data.selection import Selection
from fedauc.data.tables import open_table
from tests.data.test_csv_round_trip import COLUMNS, read_rows


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def format_lenient_csv(rows, escaped_quote):
    """Quote only the cells with a comma, and write their quotes as `escaped_quote`."""

    def format_cell(cell):
        return '"' + cell.replace('"', escaped_quote) + '"' if "," in cell else cell

    return "".join(",".join(map(format_cell, row)) + "\n" for row in [COLUMNS, *rows]).encode()


def format_escaped_csv(rows):
    """Return the bytes of `DataFrame.to_csv` with `doublequote=False` and a backslash escape."""
    output = io.StringIO()
    csv.writer(output, doublequote=False, escapechar="\\").writerows([COLUMNS, *rows])
    return output.getvalue().encode()


def assert_exact_or_refused(path, data, expected):
    actual = read_rows(path, data)
    assert isinstance(actual, str) or actual == expected


@expect_failure("each row has its own reading, and the last row is also a valid row of Spark")
def test_doubled_quotes_beside_a_quote_in_an_unquoted_cell(tmp_path):
    expected = [
        ["t0", "0.5", 'Cafe "Blue", Bonn', "Bonn", '12" pizza'],  # Valid only with doubled quotes.
        ["t1", "1.5", 'TV 32\\",', ' Berlin"', "refund"],
    ]
    assert_exact_or_refused(tmp_path / "rows.csv", format_lenient_csv(expected, '""'), expected)


@expect_failure("with a quote in an unquoted cell, the reading with doubled quotes has priority")
def test_escaped_quotes_beside_a_quote_in_an_unquoted_cell(tmp_path):
    expected = [
        ["t0", "0.5", 'Cafe "Blue", Bonn', "Bonn", '12" pizza'],  # Valid only with escapes.
        ["t1", "1.5", 'TV, 32"', ", Berlin", '12" pizza'],
    ]
    assert_exact_or_refused(tmp_path / "rows.csv", format_lenient_csv(expected, '\\"'), expected)


@expect_failure("the rows are one valid row under RFC 4180, and the comma hides the stray quote")
def test_escaped_final_quotes_do_not_join_rows(tmp_path):
    products = ['Samsung TV, 32"', *["Book"] * 20, 'Monitor 27"']
    rows = [[f"t{index}", "1.5", text, "Bonn", "refund"] for index, text in enumerate(products)]
    actual = read_rows(tmp_path / "rows.csv", format_escaped_csv(rows))
    assert isinstance(actual, str) or len(actual) == len(rows)


@expect_failure("a backslash escape in an unquoted cell is kept")
def test_escaped_quote_in_an_unquoted_cell_is_converted(tmp_path):
    expected = [["t0", "0.5", 'TV 32"', '"Mitte", Berlin', "refund"]]
    assert_exact_or_refused(tmp_path / "rows.csv", format_escaped_csv(expected), expected)


@expect_failure("the first row stays open in all chunks that are sampled for the decimal mark")
def test_final_quote_of_spark_does_not_hide_the_decimal_mark(tmp_path):
    path = tmp_path / "rows.csv"
    path.write_text('amount|product\n1.5|"TV 32\\""\n' + "2.25|Book\n1.533|Book\n" * 60000)
    selection = Selection(["amount"], number_columns=["amount"])
    try:
        batches = open_table(path, ["amount", "product"]).read_batches(selection)
        row_count = sum(len(batch.read_numbers("amount")) for batch in batches)
    except DataError:
        row_count = 0
    assert row_count == 120001


@expect_failure("no other cell has the same width in bytes or characters")
def test_padding_to_utf16_code_units_is_read(tmp_path):
    notes = ["refund", "refund", "thanks \U0001f642"]
    expected = [
        ["t", "1.5", "Book", "Bonn", note + "\0" * (1000 - len(note.encode("utf-16-le")) // 2)]
        for note in notes
    ]
    assert read_rows(tmp_path / "rows.csv", format_lenient_csv(expected, '""')) == expected


@expect_failure("each joined cell confirms the other's width")
def test_two_zeroed_blocks_in_padding_lose_no_rows(tmp_path):
    rows = [
        [f"t{index:02}", "1.5", "Book", "Bonn", "refund".ljust(1005, "\0")] for index in range(40)
    ]
    data = bytearray(format_lenient_csv(rows, '""'))
    for start in 4096, 16384:
        data[start : start + 4096] = bytes(4096)
    actual = read_rows(tmp_path / "rows.csv", bytes(data))
    assert isinstance(actual, str) or len(actual) == len(rows)
