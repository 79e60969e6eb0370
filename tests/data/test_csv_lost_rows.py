"""A CSV file is read whole, or refused."""

import pytest

from fedauc.data.errors import DataError
from fedauc.data.selection import Selection
from fedauc.data.tables import open_table

COLUMNS = ["amount", "attempts", "channel", "label", "note"]
HEADER = ",".join(COLUMNS) + "\n"
ROWS = [f"{index}.5,{index % 3},chip,{index % 2},card present purchase\n" for index in range(300)]


def count_rows(tmp_path, text):
    """Return the row count, or the error's text."""
    path = tmp_path / "rows.csv"
    path.write_text(text)
    try:
        return sum(map(len, open_table(path, COLUMNS).read_batches(Selection(COLUMNS))))
    except DataError as error:
        return str(error)


@pytest.mark.parametrize("row_count", [1, 40])
@pytest.mark.parametrize("has_older_header", [False, True])
def test_rows_above_the_header_are_refused(tmp_path, row_count, has_older_header):
    part = ROWS[:row_count]
    if has_older_header:
        part = [line.rpartition(",")[0] + "\n" for line in [HEADER, *part]]
    assert "precedes the header" in str(count_rows(tmp_path, "".join([*part, HEADER, *ROWS])))


@pytest.mark.parametrize(
    "title", ["Exported,2024-01-31,,,", "1,2,3,4,5", "1234.5,77,,30,", "EUR,count,text,flag,text"]
)
def test_title_with_numbers_is_skipped(tmp_path, title):
    assert count_rows(tmp_path, "".join([title, "\n", HEADER, *ROWS])) == len(ROWS)


def test_zeroed_sector_is_refused_at_every_offset(tmp_path):
    text = "".join([HEADER, *ROWS])
    for start in range(4096, 4140):
        assert "NUL" in str(count_rows(tmp_path, text[:start] + "\0" * 512 + text[start + 512 :]))


def test_cells_with_nul_padding_are_read(tmp_path):
    text = "".join([HEADER, *ROWS]).replace("purchase", "\0" * 255)
    assert count_rows(tmp_path, text) == len(ROWS)


def test_padding_may_exceed_a_sector(tmp_path):
    text = "".join([HEADER, *ROWS]).replace("purchase", "\0" * 1000)
    assert count_rows(tmp_path, text) == len(ROWS)


@pytest.mark.parametrize(
    ("first_row", "is_title"),
    [("2024-01-31,Daily export,1", True), ("2024-01-31,Export,1,,", True), ("7.5,,atm,0,", False)],
)
def test_sparse_row_matches_only_a_row_with_the_same_empty_cells(tmp_path, first_row, is_title):
    result = count_rows(tmp_path, "".join([first_row, "\n", HEADER, "2.5,,chip,1,\n", *ROWS]))
    assert (result == len(ROWS) + 1) if is_title else ("precedes the header" in result)


def test_final_backslash_before_an_unquoted_quote_is_no_escape(tmp_path):
    text = "".join([HEADER, '2.5,1,"C:\\",1,TV 32"\n', *ROWS])
    assert count_rows(tmp_path, text) == len(ROWS) + 1
