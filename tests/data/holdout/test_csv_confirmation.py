"""A job publishes no cell of a valid data row as a column name."""

import random
from contextlib import nullcontext

import pytest

from fedauc.data.errors import DataError
from fedauc.data.features.spec import FeatureSettings, LabelValues
from fedauc.data.partitions.loading import read_holdout

LABELS = LabelValues(positive=("fraud",), negative=("legit",))
# Each column's first cell, and the cells below it.
COLUMNS = [
    ("Ada", ["Bo", "Cy"]),
    ("Oslo", ["Bern", "Rome"]),
    ("unknown", ["10115", "10117"]),
    ("SW1A", ["7", "8", ""]),
    ("pending", ["1.5", "2.5"]),
    ("XX0012345", ["XX0054321"]),
    ("7.5", ["8.5", "9.5"]),
    ("NA", ["1.5", "2.5"]),
    ("", ["1.5", "2.5"]),
    ("inf", ["1.5", "2.5"]),
    ("beta", ["1.5", "alpha", "gamma"]),
]


def read_columns(path, label="fraud", arguments=None, **settings):
    """Return the names in the spec, or the error's text."""
    try:
        settings = FeatureSettings(labels=LABELS, **settings)
        spec = read_holdout(path, label, settings, **arguments or {}).spec
    except DataError as error:
        return str(error)
    return [*spec.column_names, *spec.ignored_columns]


def write_rows(path, first_row, columns):
    rows = [
        [*(cells[index % len(cells)] for cells in columns), "legit" if index % 5 else "fraud"]
        for index in range(120)
    ]
    path.write_text("".join(",".join(row) + "\n" for row in [first_row, *rows]))
    return path


def test_file_without_a_header_gives_no_spec(tmp_path):
    for seed in range(100):
        generator = random.Random(seed)
        cells, columns = zip(*generator.sample(COLUMNS, generator.randint(1, 4)), strict=True)
        first_row = [*cells, generator.choice(["fraud", "FRAUD", "legit"])]
        result = read_columns(write_rows(tmp_path / "rows.csv", first_row, columns))
        assert any(
            text in result for text in ("CSV header", "no feature columns", "have this name")
        )


@pytest.mark.parametrize(("labels", "is_ambiguous"), [("01", False), ("ny", True)])
def test_default_label_spelling_is_ambiguous_only_if_it_occurs(tmp_path, labels, is_ambiguous):
    rows = (f"{index % 3},{labels[index % 5 == 0]}\n" for index in range(120))
    (tmp_path / "rows.csv").write_text("count,y\n" + "".join(rows))
    with pytest.raises(DataError, match="CSV header") if is_ambiguous else nullcontext():
        assert read_holdout(tmp_path / "rows.csv", "y", FeatureSettings()).spec.features


@pytest.mark.parametrize("key", ["numeric", "categorical", "ignore", "optional"])
def test_job_file_confirms_a_header(tmp_path, key):
    path = write_rows(tmp_path / "rows.csv", ["count", "city", "fraud"], ["123", ["Bern", "Rome"]])
    assert "csv.header_row = 1" in read_columns(path)
    assert set(read_columns(path, **{key: ("count",)})) == {"count", "city"}


@pytest.mark.parametrize("argument", ["parent_spec", "promoted_spec"])
def test_earlier_model_confirms_a_header(tmp_path, argument):
    path = write_rows(tmp_path / "rows.csv", ["count", "fraud"], ["123"])
    spec = read_holdout(path, "fraud", FeatureSettings(labels=LABELS, numeric=("count",))).spec
    assert read_columns(path, arguments={argument: spec}) == ["count"]


def test_row_that_is_invalid_as_data_needs_no_confirmation(tmp_path):
    path = write_rows(tmp_path / "rows.csv", ["V1", "outcome"], ["123"])
    assert read_columns(path, "outcome") == ["V1"]


@pytest.mark.parametrize("cell", ["AT", "ID", "booked", "part-time"])
def test_cell_that_is_spelled_like_an_identifier_column_confirms_no_header(tmp_path, cell):
    columns = [["Bo", "Cy"], ["FR", "IT", "ES"]]
    path = write_rows(tmp_path / "rows.csv", ["Ada", cell, "fraud"], columns)
    assert "CSV header" in read_columns(path)


def test_first_row_with_a_word_as_its_amount_is_not_published_as_column_names(tmp_path):
    columns = [["Bo", "Cy"], ["1.5", "2.5"]]
    result = read_columns(write_rows(tmp_path / "rows.csv", ["Ada", "pending", "fraud"], columns))
    assert "CSV header" in result, f"the column names are {result}"
