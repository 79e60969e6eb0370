"""CSV files that are misread or refused."""

import pytest

from tests.data.test_csv_escapes_and_padding import (
    assert_exact_or_refused,
    format_escaped_csv,
    format_lenient_csv,
)
from tests.data.test_csv_round_trip import read_rows


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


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


@expect_failure("no quoted cell has an escape, so the backslash may be text")
def test_escape_that_only_unquoted_cells_have_is_not_kept(tmp_path):
    expected = [["t0", "0.5", 'TV 32"', "Bonn", "refund"]]
    assert_exact_or_refused(tmp_path / "rows.csv", format_escaped_csv(expected), expected)


@expect_failure("a zeroed run over unpadded rows also gives a cell of a unique width")
def test_padded_cell_that_was_trimmed_is_read(tmp_path):
    notes = [note.ljust(1000, "\0").strip(" ") for note in ("refund", "refund", " refund")]
    expected = [["t", "1.5", "Book", "Bonn", note] for note in notes]
    assert read_rows(tmp_path / "rows.csv", format_lenient_csv(expected, '""')) == expected


@expect_failure("two lines without a number are also one valid row under RFC 4180")
def test_escaped_final_quotes_do_not_join_two_rows_without_numbers(tmp_path):
    expected = [["t", "", text, "Bonn", "refund"] for text in ('Samsung TV, 32"', 'Monitor 27"')]
    assert_exact_or_refused(tmp_path / "rows.csv", format_escaped_csv(expected), expected)


@expect_failure("no intact padded cell shows the column's width")
def test_two_zeroed_runs_in_an_unpadded_file_lose_no_rows(tmp_path):
    rows = [["t", "1.5", "Book", "Bonn", "refund"]] * 100
    data, row_bytes = bytearray(format_lenient_csv(rows, '""')), len(",".join(rows[0])) + 1
    for end in len(data) - 1, len(data) - 1 - 50 * row_bytes:
        data[end - 30 * row_bytes : end] = bytes(30 * row_bytes)
    assert_exact_or_refused(tmp_path / "rows.csv", bytes(data), rows)
