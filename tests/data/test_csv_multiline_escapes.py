"""Rows with a multi-line cell and a backslash before a quote."""

import csv
import io
import random

import pytest

from tests.data.test_csv_escapes_and_padding import format_escaped_csv
from tests.data.test_csv_round_trip import COLUMNS, read_rows

EARLIER_CELLS = ["Bonn", "Main St 5\nBonn", 'Hotel "Adler" Bonn', 'Hotel "Adler", 2\nBonn\nDE']


def format_standard_csv(rows):
    output = io.StringIO()
    csv.writer(output).writerows([COLUMNS, *rows])
    return output.getvalue().encode()


@pytest.mark.parametrize("address", EARLIER_CELLS)
def test_escaped_final_quote_after_another_cell_joins_no_rows(tmp_path, address):
    notes = ['Order:\nSamsung TV 32"', *["refund"] * 20, 'Monitor 27"']
    rows = [[f"t{index}", "1.5", "Book", "Bonn", note] for index, note in enumerate(notes)]
    rows[0][3] = address
    actual = read_rows(tmp_path / "rows.csv", format_escaped_csv(rows))
    assert isinstance(actual, str) or len(actual) == len(rows)


@pytest.mark.parametrize("address", EARLIER_CELLS)
def test_valid_row_with_two_multiline_cells_and_a_backslash_is_read(tmp_path, address):
    expected = [["t0", "1.5", "Book", address, 'TV 32\\"\nis broken']]
    assert read_rows(tmp_path / "rows.csv", format_standard_csv(expected)) == expected


@pytest.mark.parametrize("seed", range(3))
def test_random_multiline_rows_are_never_joined_and_valid_ones_are_read(tmp_path, seed):
    generator = random.Random(seed)
    for _ in range(60):
        note = generator.choice(['Order:\nTV 32"', 'TV, 32"', 'A "B"\nC\nTV 32"', 'TV 32\\"\nbad'])
        notes = [note, *["refund"] * generator.randrange(4), 'Monitor 27"']
        notes = ["refund"] * generator.randrange(3) + notes
        rows = [[f"t{index}", "1.5", "Book", "Bonn", text] for index, text in enumerate(notes)]
        rows[notes.index(note)][2:4] = generator.choices(EARLIER_CELLS, k=2)
        actual = read_rows(tmp_path / "escaped.csv", format_escaped_csv(rows))
        assert isinstance(actual, str) or len(actual) == len(rows)
        assert read_rows(tmp_path / "standard.csv", format_standard_csv(rows)) == rows
