"""Chunked parsing gives the rows that a sequential parser gives, wherever the chunks end."""

import csv
import io

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedauc.data.batches.selection import Selection
from fedauc.data.csv import parsing as csv_parsing
from fedauc.data.csv.settings import CsvSettings
from fedauc.data.errors import DataError
from fedauc.data.tables.reading import Dataset

CELLS = st.text('x,"\n\ré', max_size=6)


def read_rows(path):
    selection = Selection(["a", "b"])
    dataset = Dataset(path, ["a", "b"], CsvSettings(quoting=True))
    return [
        (row_number, list(row.values()))
        for batch in dataset.read_batches(selection)
        for row_number, row in zip(batch.row_numbers, batch.cells.to_pylist(), strict=True)
    ]


@settings(derandomize=True, max_examples=300, deadline=None)
@given(
    st.lists(st.tuples(CELLS, CELLS), max_size=8),
    st.sampled_from(["\n", "\r\n", "\r"]),
    st.integers(1, 40),
    st.booleans(),
)
def test_rows_do_not_depend_on_chunk_size(
    tmp_path_factory, rows, line_end, chunk_bytes, has_final_line_end
):
    output = io.StringIO()
    writer = csv.writer(output, lineterminator=line_end, quoting=csv.QUOTE_ALL)
    writer.writerows([("a", "b"), *rows])
    path = tmp_path_factory.getbasetemp() / "chunks.csv"
    path.write_bytes(
        output.getvalue().removesuffix("" if has_final_line_end else line_end).encode()
    )
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(csv_parsing, "CHUNK_BYTES", chunk_bytes)
        actual = read_rows(path)
    expected = [
        (row_number, [cell or None for cell in row])
        for row_number, row in enumerate(rows, start=2)
        if any(row)
    ]
    assert actual == expected


@pytest.mark.parametrize("chunk_bytes", [3, 1000])
def test_quote_inside_an_unquoted_cell_is_literal(tmp_path, monkeypatch, chunk_bytes):
    monkeypatch.setattr(csv_parsing, "CHUNK_BYTES", chunk_bytes)
    path = tmp_path / "bank.csv"
    path.write_text('a,b\n1,5" pipe\n2,"x\ny"\n')
    assert read_rows(path) == [(2, ["1", '5" pipe']), (3, ["2", "x\ny"])]


@pytest.mark.parametrize("later_row_count", [0, 10, 1_500_000])
def test_unclosed_quote_does_not_consume_the_later_rows(tmp_path, later_row_count):
    path = tmp_path / "bank.csv"
    path.write_text("a,b\n" + "0.5,0.5\n" * 200 + '1,"Oslo\n' + "2,Bern\n" * later_row_count)
    with pytest.raises(DataError, match="row 202: a quoted cell has no closing quote"):
        read_rows(path)


def test_row_may_be_longer_than_a_chunk(tmp_path, monkeypatch):
    monkeypatch.setattr(csv_parsing, "CHUNK_BYTES", 100_000)
    path = tmp_path / "bank.csv"
    path.write_text("a,b\n" + "0.5,0.5\n" * 200 + f"1,{'x' * 900_000}\n2,y\n")
    assert read_rows(path)[-2:] == [(202, ["1", "x" * 900_000]), (203, ["2", "y"])]


def test_invalid_byte_after_the_layout_sample_is_reported_with_its_row(tmp_path):
    path = tmp_path / "bank.csv"
    path.write_bytes(b"a,b\n" + b"0.5,0.5\n" * 600_000 + b"1,Z\xfcrich\n")
    with pytest.raises(DataError, match="row 600002: the text is not UTF-8"):
        read_rows(path)


@pytest.mark.parametrize("mark", ".,")
@pytest.mark.parametrize(
    "cell",
    ["", "1.250", "1,250", "1,234.5", "(7)", "7-", " 7 ", "+7", "1e3", "NA", "-inf", "0x1", "x"],
)
def test_number_columns_change_no_value_and_no_error(tmp_path, monkeypatch, mark, cell):
    monkeypatch.setattr(csv_parsing, "CHUNK_BYTES", 500)
    path = tmp_path / "bank.csv"
    plain_rows = f"0{mark}1;y\n" * 300
    path.write_text(f"a;b\n{plain_rows}{cell};y\n{plain_rows}")

    def read_numbers(converts_all_rows):
        selection = Selection(["a"], ["a"], converts_all_rows=converts_all_rows)
        batches = list(Dataset(path, ["a", "b"]).read_batches(selection))
        assert (batches[0].get_column("a").type == "double") == converts_all_rows
        try:
            return [str(number) for batch in batches for number in batch.read_numbers("a")]
        except DataError as error:
            return str(error)

    assert read_numbers(True) == read_numbers(False)
