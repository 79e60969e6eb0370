"""A generated file is read exactly, or refused with the key that makes it readable."""

import random

import pytest

from fedauc.data.batches.selection import Selection
from fedauc.data.csv import parsing
from fedauc.data.storage.local import LocalFile
from fedauc.data.tables.reading import open_table
from testing.csv_files import COLUMNS, WRITER_ESCAPES, format_rows, read_rows

TITLES = [[], [], [["Export"], []], [["From", "2024-01-01", "To", "31.01.2024", ""]]]


def create_rows(*texts):
    """Each of `texts` holds a row's last cells."""
    return [[*["t", "1.5", "Book", "Bonn"][: 5 - len(cells)], *cells] for cells in texts]


def count_readings(directory, data):
    """Return how many different tables the declared dialects give."""
    dialects = [("none", False), *((escape, True) for escape in ("none", "quoted", "all"))]
    results = [read_rows(directory, data, escape=key, quoting=value) for key, value in dialects]
    return len({repr(rows) for rows in results if not isinstance(rows, str)})


@pytest.mark.parametrize("writer", WRITER_ESCAPES)
def test_generated_file_is_read_exactly_or_refused(tmp_path, monkeypatch, writer):
    for seed in range(200):
        generator = random.Random(seed)
        delimiter, line_end = generator.choice(",;\t|"), generator.choice(["\n", "\r\n", "\r"])
        alphabet = ["a", *generator.sample(['"', "\\", "\n", "\r", " ", "é", ",", delimiter], 5)]
        cells = ["".join(generator.choices(alphabet, k=generator.randrange(5))) for _ in range(90)]
        expected = create_rows(*(cells[i::30] for i in range(generator.choice([1, 3, 30]))))
        rows = [*generator.choice(TITLES), COLUMNS, *expected]
        rows.insert(generator.choice([-1, len(rows)]), generator.choice([[], [""] * 5]))
        text = format_rows(rows, writer, delimiter, line_end)
        text = text.removesuffix(generator.choice(["", line_end]))
        data = text.encode(generator.choice(["utf-8", "utf-8-sig", "utf-16"]))

        monkeypatch.setattr(parsing, "CHUNK_BYTES", 1 << 16)
        actual = read_rows(tmp_path, data)
        assert actual == expected or "set csv.escape" in actual or "set csv.quoting" in actual, seed
        assert actual == expected or count_readings(tmp_path, data) > 1, seed
        monkeypatch.setattr(parsing, "CHUNK_BYTES", generator.randrange(1, 100))
        assert read_rows(tmp_path, data) == actual, seed
        if actual != expected or seed % 4 == 0:
            actual = read_rows(tmp_path, data, escape=WRITER_ESCAPES[writer], quoting=True)
            assert actual == expected, seed


@pytest.mark.parametrize("chunk_bytes", [64, 1 << 22])
@pytest.mark.parametrize("writer", WRITER_ESCAPES)
def test_usual_text_needs_no_declaration(tmp_path, monkeypatch, writer, chunk_bytes):
    monkeypatch.setattr(parsing, "CHUNK_BYTES", chunk_bytes)
    texts = ["a\\b, c", 'TV, 32"', ", Berlin", 'a "b" c\nd', 'a\n"b"', '{\n "a": "b",\n "c": 1\n}']
    if writer != "pandas_escapes":
        texts += ['TV 32"', '"Blue" Cafe', "C:\\", "\\\\server\\share", "\\N"]
    expected = create_rows(*([first, second, "refund"] for first in texts for second in texts))
    assert read_rows(tmp_path, format_rows([COLUMNS, *expected], writer)) == expected


@pytest.mark.parametrize("gap_row_count", [0, 20])
@pytest.mark.parametrize("chunk_bytes", [16, 1 << 22])
@pytest.mark.parametrize(
    ("writer", "first_cells", "last_cells", "is_ambiguous"),
    [
        ("lenient", ['Cafe "B", Bonn', '12" pizza'], ['TV 32\\",', ' Berlin"', "refund"], False),
        ("lenient", [",C:\\", "1", 'TV 32"'], ["refund"], False),
        ("lenient_escapes", ['"B", Bonn', '12" a'], ['TV, 32"', ", Berlin", '12" a'], False),
        ("minimal", ['TV 32\\"\nis broken'], ["refund"], False),
        ("minimal", ['Hotel "Adler", 2\nBonn\nDE', 'TV 32\\"\nis broken'], ["refund"], False),
        ("spark", ['TV 32"'], ["refund"], False),
        ("spark", ['TV 32"'], ['TV 32"'], False),
        ("spark", ['TV 32", black'], ["refund"], False),
        ("spark", ["a\\b, c"], ['TV 32"'], False),
        ("spark", ["a\\b, c"], ["refund"], True),
        ("spark", ['TV 32"\nu,v,w,x,y'], ["refund"], True),
        ("pandas_escapes", ['TV 32"', "Bonn", "refund"], ["refund"], True),
        ("pandas_escapes", ['TV 32"', '"Mitte", Berlin', "refund"], ["refund"], True),
        ("pandas_escapes", ["", 'TV, 32"', "Bonn", "a"], ["", 'Monitor 27"', "Bonn", "a"], True),
        ("pandas_escapes", ["Main St 5\nBonn", 'Order:\nTV 32"'], ['Monitor 27"'], True),
    ],
)
def test_only_a_file_with_two_readings_needs_the_escape(
    tmp_path, monkeypatch, writer, first_cells, last_cells, is_ambiguous, chunk_bytes, gap_row_count
):
    monkeypatch.setattr(parsing, "CHUNK_BYTES", chunk_bytes)
    expected = create_rows(first_cells, *[["refund"]] * gap_row_count, last_cells)
    actual = read_rows(tmp_path, text := format_rows([COLUMNS, *expected], writer))
    assert "set csv.escape" in actual if is_ambiguous else actual == expected
    assert read_rows(tmp_path, text, escape=WRITER_ESCAPES[writer], quoting=True) == expected


@pytest.mark.parametrize("chunk_bytes", [64, 1 << 22])
def test_escape_is_ambiguous_only_in_a_selected_column(tmp_path, monkeypatch, chunk_bytes):
    monkeypatch.setattr(parsing, "CHUNK_BYTES", chunk_bytes)
    rows = create_rows(*[["two\nlines"]] * 30, ['12" pizza'], ['Joe "Big" Doe, Bonn'])
    text = format_rows([COLUMNS, *rows], "pandas_escapes")
    assert "row 32: a backslash" in read_rows(tmp_path, text)
    assert read_rows(tmp_path, text, ["amount"]) == [["1.5"]] * 32


def test_escape_in_the_header_must_be_declared(tmp_path):
    text = format_rows([columns := ["id", 'size in "'], ["t", "32"]], "pandas_escapes")
    assert "row 1: a backslash" in read_rows(tmp_path, text, columns)
    assert read_rows(tmp_path, text, columns, escape="all") == [["t", "32"]]


def test_declared_escape_covers_delimiters_and_keeps_null_markers(tmp_path):
    text = "a,b\nx\\,y,\\N\nu\\\nv,\\\\\n"
    assert "csv.escape" in read_rows(tmp_path, text, ["a", "b"])
    assert read_rows(tmp_path, text, ["a", "b"], escape="all") == [["x,y", "\\N"], ["u\nv", "\\"]]


@pytest.mark.parametrize("note", ["Main St\nOslo, Norway", 'TV 32\\"\nHello, broken\nThanks, Joe'])
def test_cell_whose_lines_are_complete_rows_needs_declared_quoting(tmp_path, note):
    text = format_rows([columns := ["amount", "note"], ["1.5", note]])
    assert "csv." in read_rows(tmp_path, text, columns)
    assert read_rows(tmp_path, text, columns, quoting=True, escape="none") == [["1.5", note]]
    expected = [line.split(",") for line in text.splitlines()[1:]]
    assert read_rows(tmp_path, text, columns, quoting=False) == expected


def test_only_spaces_may_follow_a_closing_quote(tmp_path):
    assert read_rows(tmp_path, 'a,b\n"x" ,"y"  \n', ["a", "b"]) == [["x ", "y  "]]
    assert "row 3: a cell starts" in read_rows(tmp_path, 'a,b\n"x" ,1\n"B" Cafe,2\n', ["a", "b"])


def test_final_quote_of_spark_does_not_hide_the_decimal_mark(tmp_path):
    path = tmp_path / "rows.csv"
    path.write_text('amount|product\n1.5|"TV 32\\""\n' + "2.25|Book\n1.533|Book\n" * 60000)
    batches = open_table(LocalFile.from_path(path), ["amount"]).read_batches(
        Selection(["amount"], ["amount"])
    )
    assert sum(len(batch.read_numbers("amount")) for batch in batches) == 120001


@pytest.mark.parametrize(("escape", "expected"), [(None, "\\\\"), ("none", "\\\\"), ("all", "\\")])
def test_backslashes_beside_doubled_quotes_are_named_until_escape_is_set(
    tmp_path, caplog, escape, expected
):
    content = 'id,name\n1,"a ""b"""\n2,c\\\\d\n'
    assert read_rows(tmp_path, content, ["id"], escape=escape) and not caplog.text
    assert read_rows(tmp_path, content, ["name"], escape=escape) == [['a "b"'], [f"c{expected}d"]]
    assert caplog.text.count("column 'name' has doubled backslashes") == (escape is None)


def test_single_backslash_shows_that_doubled_ones_are_text(tmp_path, caplog):
    assert read_rows(tmp_path, 'id,name\n1,"a ""b"""\n2,\\\\host\\d\n', ["name"])[1] == [
        "\\\\host\\d"
    ]
    assert not caplog.text
