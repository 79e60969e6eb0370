"""A valid CSV file gives the written cells, and one that lost rows gives an error."""

import random

import pytest

from fedauc.data import csv_parsing
from fedauc.data.errors import DataError
from fedauc.data.selection import Selection
from fedauc.data.tables import open_table

COLUMNS = ["id", "amount", "product", "address", "note"]
ALPHABETS = {
    "minimal": 'a",\\\n',
    "quote_all": 'a",\\\n',
    "spark": 'a",\\',
    "lenient": 'a"\\',
}
TITLES = ["", "Export\n", "From,2024-01-01,To,2024-01-31\n", "From,01.01.2024,To,31.01.2024,\n"]


def format_cell(cell, dialect):
    if dialect == "lenient" and not cell.startswith('"') and not cell.endswith("\\"):
        return cell  # A quote inside it stays as it is.
    if not set(cell) & set(',"\n') and dialect not in ("quote_all", "lenient"):
        return cell
    if dialect == "spark":
        return '"' + cell.replace("\\", "\\\\").replace('"', '\\"') + '"'
    return '"' + cell.replace('"', '""') + '"'


def format_lines(rows, dialect):
    return [",".join(format_cell(cell, dialect) for cell in row) + "\n" for row in rows]


def draw_text(generator, dialect):
    text = "".join(generator.choices(ALPHABETS[dialect], k=generator.randrange(4)))
    # Without a quote, a cell with an escaped backslash is also valid under RFC 4180.
    return text.replace("\\", "") if dialect == "spark" and '"' not in text else text


def draw_rows(generator, dialect, padded_share):
    row_count, width = generator.choice([4, 60]), generator.choice([40, 512, 1000])
    padded_indexes = generator.sample(range(row_count), round(padded_share * row_count))
    if len(padded_indexes) == 1:
        padded_indexes = [0, row_count - 1]
    encoding, rows = generator.choice(["utf-8", "latin-1"]), []
    for index in range(row_count):
        note = generator.choice(["", "refund", "é" * generator.randrange(9)])
        note += "\0" * (width - len(note.encode(encoding))) * (index in padded_indexes)
        texts = [draw_text(generator, dialect) for _ in range(2)]
        rows.append([f"t{index}", f"{index}.5", *texts, note])
    return rows


def read_rows(path, data, eager_column=None):
    """Return the cells, or the error's text."""
    path.write_bytes(data)
    selection = Selection(COLUMNS, eager_column=eager_column)
    try:
        return [
            [cell or "" for cell in row.values()]
            for batch in open_table(path, COLUMNS).read_batches(selection)
            for row in batch.complete_columns().cells.select(COLUMNS).to_pylist()
        ]
    except DataError as error:
        return str(error).replace(str(path), "")


@pytest.mark.parametrize("padded_share", [0, 0.05, 0.4, 1])
@pytest.mark.parametrize("dialect", ALPHABETS)
def test_file_is_read_exactly_unless_it_lost_rows(tmp_path, monkeypatch, dialect, padded_share):
    path = tmp_path / "rows.csv"
    for seed in range(100):
        generator = random.Random(seed)
        monkeypatch.setattr(csv_parsing, "CHUNK_BYTES", generator.choice([256, 4096, 1 << 22]))
        eager_column = generator.choice([None, "id"])
        expected = draw_rows(generator, dialect, padded_share)
        header = f"{generator.choice(TITLES)}{','.join(COLUMNS)}\n".encode()
        lines = [line.encode() for line in format_lines(expected, dialect)]
        data = (header + b"".join(lines)).removesuffix(generator.choice([b"", b"\n"]))
        assert read_rows(path, data, eager_column) == expected, seed

        # A run from one row's last cell to another's leaves a row of the expected length.
        first, last = sorted(generator.sample(range(1, len(lines)), 2))
        start, end = (len(header + b"".join(lines[:index])) - 1 for index in (first, last))
        offset = generator.randrange(len(header), len(data))
        runs = [(start, end), (start, len(data)), (offset, offset + 512), (offset, len(data))]
        for start, end in runs:
            if (end - start >= 512 or end == len(data)) and b"\n" in data[start : end - 1]:
                damaged = data[:start] + bytes(len(data[start:end])) + data[end:]
                assert isinstance(read_rows(path, damaged, eager_column), str), seed

        older_line = generator.choice([b"s,7.5,atm,Bonn\n", b"s,7.5,atm,Bonn,refund\n"])
        parts = [older_line, header, b"t,1.5,chip,Oslo,\n", *lines]
        assert "precedes the header" in read_rows(path, b"".join(parts), eager_column), seed


@pytest.mark.parametrize("tail_bytes", [100, 512, 5000])
@pytest.mark.parametrize("row_count", [0, 1, 300])
def test_error_names_a_zeroed_end(tmp_path, row_count, tail_bytes):
    lines = [f"{','.join(COLUMNS)},extra", *["t,1.5,chip,Oslo,refund,a"] * row_count]
    assert "NUL" in read_rows(tmp_path / "rows.csv", "\n".join(lines).encode() + bytes(tail_bytes))


@pytest.mark.parametrize(
    ("first_row", "row", "is_title"),
    [
        ("From,2024-01-01,To,2024-01-31", "t,1.5,chip,7,0", True),
        ("From,2024-01-01,To,2024-01-31", "t,2024-01-05,chip,7,0", True),
        ("s,2024-01-01,atm,,no", "t,2024-01-05,chip,7,no", False),
        ("s,2024-01-01,atm,8,0", "t,20240105,chip,7,0", False),
        ("s,20240101,atm,8,0", "t,2024-01-05,chip,7,0", False),
    ],
)
def test_dates_of_a_title_match_no_other_numbers(tmp_path, first_row, row, is_title):
    data = "\n".join([first_row, ",".join(COLUMNS), *[row] * 9]).encode()
    result = read_rows(tmp_path / "rows.csv", data)
    assert (result == [row.split(",")] * 9) if is_title else ("precedes the header" in result)


@pytest.mark.parametrize("chunk_bytes", [16, 1 << 22])
def test_cell_of_spark_may_have_quotes_and_line_breaks(tmp_path, monkeypatch, chunk_bytes):
    monkeypatch.setattr(csv_parsing, "CHUNK_BYTES", chunk_bytes)
    texts = ['TV 32"', ", Berlin", 'a "b" c\nd', 'a\n"b"', '{\n "a": "b",\n "c": 1\n}', "plain"]
    expected = [["t", "1.5", first, second, "refund"] for first in texts for second in texts]
    data = "".join(format_lines([COLUMNS, *expected], "spark")).encode()
    assert read_rows(tmp_path / "rows.csv", data, "id") == expected
