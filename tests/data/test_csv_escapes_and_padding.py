"""A CSV file with backslash escapes or NUL padding is read exactly, or refused."""

import csv
import io
import random

import pytest

from fedauc.data import csv_parsing
from fedauc.data.errors import DataError
from fedauc.data.selection import Selection
from fedauc.data.tables import open_table
from tests.data.test_csv_round_trip import COLUMNS, read_rows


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


@pytest.mark.parametrize(("amount", "gap_row_count"), [("1.5", 0), ("1.5", 20), ("", 1), ("", 20)])
def test_escaped_final_quotes_do_not_join_rows(tmp_path, amount, gap_row_count):
    products = ['Samsung TV, 32"', *["Book"] * gap_row_count, 'Monitor 27"']
    rows = [[f"t{index}", amount, text, "Bonn", "refund"] for index, text in enumerate(products)]
    actual = read_rows(tmp_path / "rows.csv", format_escaped_csv(rows))
    assert isinstance(actual, str) or len(actual) == len(rows)


def test_escaped_quote_in_an_unquoted_cell_is_not_kept(tmp_path):
    expected = [["t0", "0.5", 'TV 32"', '"Mitte", Berlin', "refund"]]
    assert_exact_or_refused(tmp_path / "rows.csv", format_escaped_csv(expected), expected)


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


def test_padding_to_utf16_code_units_is_read(tmp_path):
    notes = ["refund", "refund", "thanks \U0001f642"]
    expected = [
        ["t", "1.5", "Book", "Bonn", note + "\0" * (1000 - len(note.encode("utf-16-le")) // 2)]
        for note in notes
    ]
    assert read_rows(tmp_path / "rows.csv", format_lenient_csv(expected, '""')) == expected


def test_two_zeroed_blocks_in_padding_lose_no_rows(tmp_path):
    rows = [
        [f"t{index:02}", "1.5", "Book", "Bonn", "refund".ljust(1005, "\0")] for index in range(40)
    ]
    data = bytearray(format_lenient_csv(rows, '""'))
    for start in 4096, 16384:
        data[start : start + 4096] = bytes(4096)
    actual = read_rows(tmp_path / "rows.csv", bytes(data))
    assert isinstance(actual, str) or len(actual) == len(rows)


@pytest.mark.parametrize("chunk_bytes", [16, 1 << 22])
def test_escapes_of_pandas_are_read_exactly_or_refused(tmp_path, monkeypatch, chunk_bytes):
    monkeypatch.setattr(csv_parsing, "CHUNK_BYTES", chunk_bytes)
    texts = ['TV 32"', 'TV, 32"', '"Blue" Cafe', "Main St, Bonn", *["plain"] * 12]
    for seed in range(300):
        generator = random.Random(seed)
        expected = [["t", "1.5", *generator.choices(texts, k=3)] for _ in range(6)]
        generator.choice(expected)[generator.randrange(2, 5)] = 'TV, 32"'
        actual = read_rows(tmp_path / "rows.csv", format_escaped_csv(expected))
        has_unquoted_escape = any(cell in texts[:3:2] for row in expected for cell in row)
        assert "export with quoting" in actual if has_unquoted_escape else actual == expected, seed


@pytest.mark.parametrize("width", [40, 600, 1000])
def test_zeroed_runs_of_equal_length_are_refused(tmp_path, width):
    rows = [["t", "1.5", "Book", "Bonn", "refund".ljust(width, "\0")]] * 100
    data, row_bytes = format_lenient_csv(rows, '""'), len(",".join(rows[0])) + 1
    for seed in range(20):
        generator, damaged = random.Random(seed), bytearray(data)
        run_bytes = generator.randrange(10, 20) * row_bytes
        for index in generator.sample(range(0, 80, 20), generator.randrange(2, 5)):
            end = len(data) - 2 - index * row_bytes
            damaged[end - run_bytes : end] = bytes(run_bytes)
        assert "NUL" in read_rows(tmp_path / "rows.csv", bytes(damaged)), seed


@pytest.mark.parametrize("line_count", [2, 3, 6])
@pytest.mark.parametrize("gap_row_count", [1, 2, 20])
def test_escaped_final_quote_of_a_multiline_cell_joins_no_rows(tmp_path, line_count, gap_row_count):
    first_note = "Order:\n" * (line_count - 1) + 'Samsung TV 32"'
    notes = [first_note, *["refund"] * gap_row_count, 'Monitor 27"']
    rows = [[f"t{index}", "1.5", "Book", "Bonn", note] for index, note in enumerate(notes)]
    actual = read_rows(tmp_path / "rows.csv", format_escaped_csv(rows))
    assert isinstance(actual, str) or len(actual) == len(rows)


@pytest.mark.parametrize("chunk_bytes", [64, 1 << 22])
@pytest.mark.parametrize("repeat_count", [1, 30])
def test_error_of_an_unquoted_escape_names_the_row(
    tmp_path, monkeypatch, repeat_count, chunk_bytes
):
    monkeypatch.setattr("fedauc.data.csv_parsing.CHUNK_BYTES", chunk_bytes)
    notes = ["refund", "refund", "two\nlines"] * repeat_count + ['12" pizza', 'Joe "Big" Doe, Bonn']
    data = format_escaped_csv([["t", "1.5", "Book", "Bonn", note] for note in notes])
    assert f"row {3 * repeat_count + 2}" in read_rows(tmp_path / "rows.csv", data)
