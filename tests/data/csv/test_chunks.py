"""Total rows and footers."""

import pytest

from fedauc.data.csv import chunks, parsing
from testing.csv_files import read_rows

COLUMNS, ROWS = ["id", "amount"], [["a", "1.5"], ["b", "2.5"]]
TEXT = "id,amount\r\na,1.5\r\nb,2.5\r\n"


@pytest.fixture(autouse=True, params=[1, 7, 1 << 22])
def set_chunk_bytes(request, monkeypatch):
    monkeypatch.setattr(parsing, "CHUNK_BYTES", request.param)


@pytest.mark.parametrize("name", ["Total", "Grand Total", "SUMME:"])
@pytest.mark.parametrize("suffix", ["", "\r\n", "\r\n,\r\n\r\n"])
def test_last_row_that_may_be_a_total_must_be_declared(tmp_path, name, suffix):
    text = f"{TEXT}{name},4{suffix}"
    assert "row 4: the last row may be a total" in read_rows(tmp_path, text, COLUMNS)
    assert read_rows(tmp_path, text, COLUMNS, footer_row_count=1) == ROWS
    assert read_rows(tmp_path, text, COLUMNS, footer_row_count=0) == [*ROWS, [name, "4"]]


@pytest.mark.parametrize("lines", ["Total,4\nc,1", "Total,Paris", "Total 24,4", "Totally,4"])
def test_other_row_with_that_word_is_data(tmp_path, lines):
    expected = ROWS + [line.split(",") for line in lines.splitlines()]
    assert read_rows(tmp_path, TEXT + lines, COLUMNS) == expected


def test_footer_may_have_any_text(tmp_path):
    text = TEXT + '\r\n(2 rows affected)\r\n\r\n"Completed, at, 10:00\r\n'
    assert "csv." in read_rows(tmp_path, text, COLUMNS)
    assert read_rows(tmp_path, text, COLUMNS, footer_row_count=2) == ROWS


def test_file_without_line_ends_is_not_read_into_memory(tmp_path, monkeypatch):
    monkeypatch.setattr(chunks, "MAX_ROW_BYTES", 100)
    text = TEXT + "x" * (200 + 2 * parsing.CHUNK_BYTES)
    assert "a line exceeds 100 bytes" in read_rows(tmp_path, text, COLUMNS)
