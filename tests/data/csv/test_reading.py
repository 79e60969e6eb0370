"""A CSV export gives the same rows as clean Parquet, or an error with its file, row and column."""

import csv
import io
import pickle
import unicodedata

import numpy as np
import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedauc.data.batches.batch import Batch
from fedauc.data.batches.selection import Selection
from fedauc.data.csv import parsing as csv_parsing
from fedauc.data.csv.settings import CsvSettings
from fedauc.data.errors import DataError
from fedauc.data.features.spec import FeatureSettings, FeatureSpec, NumericFeature
from fedauc.data.partitions.loading import (
    check_member_rows,
    count_member_rows,
    load_member_rows,
    read_holdout,
)
from fedauc.data.tables.reading import Dataset
from tests.data.support import create_table, fit_holdout

TABLE = create_table()
IDENTITY_SPEC = FeatureSpec((NumericFeature("amount", (0, 100), (0, 100)),))
SWAP_MARKS = str.maketrans(".,", ",.")


def format_csv(
    delimiter=",",
    format_float=str,
    format_text=str,
    format_name=str,
    labels=("0", "1"),
    missing="",
    order=1,
    prefix="",
    row_suffix="",
    suffix="",
    **dialect,
):
    def format_cell(name, value):
        if value is None:
            return missing
        if name == "label":
            return labels[value]
        return {float: format_float, str: format_text}.get(type(value), str)(value)

    output = io.StringIO()
    writer = csv.writer(output, delimiter=delimiter, **dialect)
    writer.writerow(map(format_name, TABLE.column_names[::order]))
    for row in TABLE.to_pylist():
        writer.writerow([format_cell(*item) for item in row.items()][::order])
        output.write(row_suffix)
    return prefix + output.getvalue() + suffix


EXPORTS = {
    "plain": {},
    "semicolons": {"delimiter": ";"},
    "tabs": {"delimiter": "\t"},
    "pipes": {"delimiter": "|", "lineterminator": "\n"},
    "quoted": {"quoting": csv.QUOTE_ALL},
    "decimal_commas": {"delimiter": ";", "format_float": lambda x: str(x).replace(".", ",")},
    "quoted_decimal_commas": {"format_float": lambda x: str(x).replace(".", ",")},
    "thousands": {"format_float": "{:,.2f}".format},
    "german": {"delimiter": ";", "format_float": lambda x: f"{x:,.2f}".translate(SWAP_MARKS)},
    "swiss": {"delimiter": ";", "format_float": lambda x: f"{x:,.2f}".replace(",", "'")},
    "accounting": {"format_float": lambda x: f"({-x})" if x < 0 else str(x)},
    "byte_order_mark": {"prefix": "\ufeff"},
    "title_rows": {"delimiter": ";", "prefix": "\ufeffExport, März\r\nlabel;day 1\r\n\r\n"},
    "empty_rows": {"row_suffix": "\r\n,,,,,,\r\n  \r\n,,\r\n", "suffix": "\r\n\r\n"},
    "reversed_columns": {"order": -1},
    "title_case_names": {"format_name": lambda name: f" {name.replace('_', ' ').title()} "},
    "boolean_labels": {"labels": ("FALSE", "True")},
    "float_labels": {"labels": ("0.0", "1.0")},
    "null_text": {"missing": "NULL"},
    "padded_cells": {"format_text": " {} ".format, "format_float": "{:>12}".format},
}


@pytest.mark.parametrize("name", EXPORTS)
def test_export_equals_parquet(tmp_path, monkeypatch, name):
    monkeypatch.setattr(csv_parsing, "CHUNK_BYTES", 4096)
    expected = fit_holdout(tmp_path, TABLE)
    path = tmp_path / "holdout.csv"
    path.write_bytes(format_csv(**EXPORTS[name]).encode())
    for spec in (None, expected.spec):
        actual = read_holdout(path, "label", FeatureSettings(), spec)
        np.testing.assert_array_equal(actual.features, expected.features)
        np.testing.assert_array_equal(actual.labels, expected.labels)
    samples = [
        load_member_rows(source, expected.spec, "label", (20, 20), 0)
        for source in (path, tmp_path / "holdout.parquet")
    ]
    np.testing.assert_equal(*samples)


@pytest.mark.parametrize(
    "format_text",
    [
        str.upper,
        str.lower,
        lambda text: text.lstrip("0"),
        lambda text: unicodedata.normalize("NFD", text),
    ],
)
def test_other_spellings_match_the_fitted_categories(tmp_path, format_text):
    expected = fit_holdout(tmp_path, TABLE)
    path = tmp_path / "holdout.csv"
    path.write_bytes(format_csv(format_text=format_text, missing="NA").encode())
    actual = read_holdout(path, "label", FeatureSettings(), expected.spec)
    np.testing.assert_array_equal(actual.features, expected.features)


def test_error_names_the_spreadsheet_row_and_its_summary_hides_the_cell(tmp_path, monkeypatch):
    monkeypatch.setattr(csv_parsing, "CHUNK_BYTES", 1024)
    spec = fit_holdout(tmp_path, TABLE).spec
    path = tmp_path / "bank.csv"
    text = format_csv(prefix="Title\r\n\r\n", row_suffix="\r\n \r\n") + "1,secret,1,1,Oslo,1,0\r\n"
    path.write_bytes(text.encode())
    with pytest.raises(DataError) as caught:
        check_member_rows(path, "label", spec)
    error = pickle.loads(pickle.dumps(caught.value))
    position = f"bank.csv, row {len(text.splitlines())}, column 'balance'"
    assert position in str(error)
    assert "secret" in str(error)
    assert error.summary.startswith(position)
    assert "secret" not in error.summary


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b"x,label\n1,0\n2,2\n", "row 3, column 'label': the label must be 0 or 1"),
        (b"x,label\n1,0\n2,\n", "row 3, column 'label'.*the cell is empty"),
        (b"x,label\n1,0\n\n2,1,3\n", "row 4: expected 2 cells, found 3"),
        (b"x,label,LABEL\n1,0,0\n", "2 columns have this name"),
        (b"export failed\n", "column 'label' is missing"),
        (b"x,fraud\n1,0\n", "column 'label' is missing"),
        (b"x,label\nZ\xfcrich,0\n", "row 2: the text is not UTF-8"),
    ],
)
def test_bad_file_is_rejected(tmp_path, content, message):
    path = tmp_path / "bank.csv"
    path.write_bytes(content)
    with pytest.raises(DataError, match=message):
        count_member_rows(path, "label")


@pytest.mark.parametrize(
    ("other_cell", "expected"), [("0,5", 1250), ("0.5", 1.25), ("1.000.000", 1250), ("7", None)]
)
def test_ambiguous_number_follows_the_file_or_is_rejected(tmp_path, other_cell, expected):
    path = tmp_path / "bank.csv"
    path.write_text(f"x;y;label\n1.250;{other_cell};0\n")
    (batch,) = Dataset(path, ["label"]).read_batches(Selection(["x", "y"], ["x", "y"]))
    if expected is None:
        with pytest.raises(DataError, match=r"row 2, column 'x'.*thousands separator"):
            batch.read_numbers("x")
    else:
        assert batch.read_numbers("x").tolist() == [expected]


@pytest.mark.parametrize(("mark", "text"), [(",", "12.5"), (".", "12,5"), (".", "1,23,4")])
def test_number_that_contradicts_the_decimal_mark_is_rejected(mark, text):
    batch = Batch("bank.csv", pa.table({"x": [text]}), np.array([2]), mark)
    with pytest.raises(DataError, match="expected a number"):
        batch.read_numbers("x")


@pytest.mark.parametrize(("mark", "expected"), [(",", "5012"), (".", "5.012")])
def test_code_with_digit_groups_follows_the_decimal_mark(mark, expected):
    others = ["1.10", "192.168.100.200", "A.100"]
    batch = Batch("bank.csv", pa.table({"x": ["5.012", *others]}), np.arange(4), mark, {"x"})
    assert batch.read_categories("x")[0] == [expected, *others]


@settings(derandomize=True, max_examples=150, deadline=None)
@given(st.text('label x,;"\n\r01.-\ufeff\0', max_size=40), st.sampled_from(["", "x,label\n"]))
def test_any_text_is_read_or_rejected_with_a_data_error(tmp_path_factory, text, header):
    path = tmp_path_factory.getbasetemp() / "fuzz.csv"
    path.write_bytes((header + text).encode())
    try:
        features = read_holdout(path, "label", FeatureSettings()).features
    except DataError as error:
        assert error.summary.startswith("fuzz.csv")
    else:
        assert np.isfinite(features).all()


@pytest.mark.parametrize("chunk_bytes", [10, 1000])
@pytest.mark.parametrize("line_end", ["\n", "\r\n", "\r"])
@pytest.mark.parametrize(
    ("first", "third"),
    [('"Blue Door Ca', '"Blue Door Ca'), ('"Blue', 'Pipe 5"'), ('"', '"'), ('"Blue', '"Red"')],
)
def test_stray_quotes_do_not_join_rows(tmp_path, monkeypatch, first, third, line_end, chunk_bytes):
    monkeypatch.setattr(csv_parsing, "CHUNK_BYTES", chunk_bytes)
    rows = ["amount|label|shop", '0|0|"a\nb"', f"1|0|{first}", "2|1|Deli", f"3|0|{third}", ""]
    (tmp_path / "bank.csv").write_bytes(line_end.join(rows).encode())
    with pytest.raises(DataError, match="row 3: a cell starts with a quote"):
        load_member_rows(tmp_path / "bank.csv", IDENTITY_SPEC, "label", (9, 9), 0)


@pytest.mark.parametrize(
    "cell", ["192.168.100.7", "192.168.100.200", "1.234.567", '"1,5"', "x" * 131_073], ids=len
)
def test_unused_column_does_not_change_a_number(tmp_path, cell):
    path = tmp_path / "bank.csv"
    path.write_text(f"amount,other,label\n12.500,{cell},1\n")
    assert load_member_rows(path, IDENTITY_SPEC, "label", (1, 1), 0).positive.tolist() == [[12.5]]


@pytest.mark.parametrize(
    ("column", "cell", "ignore"),
    [
        ("ip", "192.168.100.{}", ()),
        ("customer_id", "1.234.{}", ()),
        ("other", "1.234.{}", ("other",)),
        ("note", "x" * 131_073, ()),
    ],
    ids=lambda value: value[:20],
)
def test_unused_column_does_not_change_the_fit(tmp_path, column, cell, ignore):
    path = tmp_path / "holdout.csv"
    rows = [f"1{index}.500,{cell.format(100 + index)},{index % 2}" for index in range(4)]
    path.write_text("\n".join([f"amount,{column},label", *rows]))
    (feature,) = read_holdout(path, "label", FeatureSettings(ignore=ignore)).spec.features
    np.testing.assert_allclose(feature.knots, [10.5, 11.5, 12.5, 13.5])


@pytest.mark.parametrize(("mark", "expected"), [(",", 1250), (".", 1.25)])
def test_delimiter_and_decimal_mark_may_be_declared(tmp_path, mark, expected):
    (path := tmp_path / "bank.csv").write_text("x~label\n1.250~0\n")
    dataset = Dataset(path, ["label"], CsvSettings(delimiter="~", decimal_mark=mark))
    (batch,) = dataset.read_batches(Selection(["x"], ["x"]))
    assert batch.read_numbers("x").tolist() == [expected]
