"""The quotes, dates and codes of writers such as Spark and SAS."""

import csv
import random

import pytest

from fedauc.data import csv_parsing
from fedauc.data.errors import DataError
from fedauc.data.loading import read_holdout
from fedauc.data.selection import Selection
from fedauc.data.spec import FeatureSettings
from fedauc.data.tables import Dataset
from tests.data.support import create_table, fit_holdout, get_feature, replace_column


def read_cells(path, eager_column=None):
    selection = Selection(["id", "text"], eager_column=eager_column)
    batches = Dataset(path, selection.columns).read_batches(selection)
    return [
        cell for batch in batches for cell in batch.complete_columns().cells["text"].to_pylist()
    ]


def draw_texts(seed):
    generator = random.Random(seed)
    return ["a" + "".join(generator.choices('ab "",\\', k=5)) for _ in range(3)]


def write_spark_csv(path, texts):
    def format_cell(text):
        escaped = text.replace("\\", "\\\\").replace('"', '\\"')
        return f'"{escaped}"' if set(text) & set('",') else text

    path.write_text("id,text\n" + "".join(f"1,{format_cell(text)}\n" for text in texts))


@pytest.mark.parametrize("eager_column", [None, "id"])
def test_quotes_that_spark_escaped_are_read(tmp_path, monkeypatch, eager_column):
    monkeypatch.setattr(csv_parsing, "CHUNK_BYTES", 128)
    expected = [
        'SIA "Dzintars"',
        '"Blue" Door, Inc',
        'a\\b "c", d',
        "plain",
        'TV 32"',
        '"a", b',
    ] * 20
    write_spark_csv(tmp_path / "rows.csv", expected)
    assert read_cells(tmp_path / "rows.csv", eager_column) == expected


def test_any_text_of_spark_is_read_exactly_or_refused(tmp_path):
    for seed in range(1000):
        # Without a quote, a cell with an escaped backslash is also valid under RFC 4180.
        expected = [text if '"' in text else text.replace("\\", "") for text in draw_texts(seed)]
        write_spark_csv(tmp_path / "rows.csv", expected)
        try:
            assert read_cells(tmp_path / "rows.csv") == expected
        except DataError:
            assert any(text.partition('"')[2][:1] in ("", ",") for text in expected if '"' in text)


@pytest.mark.parametrize("chunk_bytes", [64, 1 << 22])
def test_last_quoted_cell_of_spark_may_end_in_a_quote(tmp_path, monkeypatch, chunk_bytes):
    monkeypatch.setattr(csv_parsing, "CHUNK_BYTES", chunk_bytes)
    monkeypatch.setattr(csv_parsing, "MAX_QUOTED_ROW_BYTES", 256)
    for plain_count in 0, 3, 200:
        expected = ['TV 32"', *["plain"] * plain_count] * 2
        write_spark_csv(tmp_path / "rows.csv", expected)
        assert read_cells(tmp_path / "rows.csv") == expected


def test_backslash_in_a_standard_file_stays(tmp_path):
    expected = [text.replace("b", "\n") for seed in range(1000) for text in draw_texts(seed)]
    with (tmp_path / "rows.csv").open("w", newline="") as file:
        writer = csv.writer(file, quoting=csv.QUOTE_ALL)
        writer.writerows([["text", "id"], *([text, 1] for text in expected)])
    assert read_cells(tmp_path / "rows.csv") == expected


@pytest.mark.parametrize(
    "template",
    [
        "0{}MAR2026",
        "0{}Mar26",
        "0{}MAR2026:10:00:00",
        "Sunday, March {}, 2026",
        "Sun 0{}/03/2026",
        "2026-Mar-0{}",
        "2026030{}T101500",
    ],
)
def test_date_text_is_not_a_feature(tmp_path, template):
    dates = [template.format(1 + index % 7) for index in range(300)]
    spec = fit_holdout(tmp_path, replace_column(create_table(), "booking", dates)).spec
    assert spec.ignored_columns == {"booking": "timestamp"}


def test_letters_beside_other_integers_are_codes(tmp_path):
    spec = fit_holdout(tmp_path, replace_column(create_table(), "match", list("YN012") * 60)).spec
    assert set(getattr(get_feature(spec, "match"), "categories", ())) == set("YN012")


@pytest.mark.parametrize(
    "template", ["Mon 0{}:00", "sunrise 0{}:00", "Early, {}:30", "Monitor 1-{}-24"]
)
def test_word_before_a_time_is_a_category(tmp_path, template):
    values = [template.format(1 + index % 4) for index in range(300)]
    spec = fit_holdout(tmp_path, replace_column(create_table(), "slot", values)).spec
    assert not spec.ignored_columns


def test_integers_with_points_for_missing_values_are_refused(tmp_path):
    cells = [*range(40), "."] * 6
    lines = (f"{cell},{index % 7 == 0}\n" for index, cell in enumerate(cells))
    (path := tmp_path / "rows.csv").write_text("count,label\n" + "".join(lines))
    with pytest.raises(DataError, match=r"row 42, column 'count'.*missing value as an empty cell"):
        read_holdout(path, "label", FeatureSettings())
    assert read_holdout(path, "label", FeatureSettings(categorical=("count",))).spec.features


@pytest.mark.parametrize("value_count", [2, 10, 100])
def test_text_cell_in_an_inherited_numeric_column_is_refused(tmp_path, value_count):
    lines = [f"{index % value_count},{index % 7 == 0}\n" for index in range(600)]
    (path := tmp_path / "rows.csv").write_text("count,label\n" + "".join(lines))
    parent = read_holdout(path, "label", FeatureSettings()).spec
    path.write_text(path.read_text() + "#VALUE!,False\n")
    with pytest.raises(DataError, match=r"row 602, column 'count'.*warm start"):
        read_holdout(path, "label", FeatureSettings(), parent_spec=parent)
