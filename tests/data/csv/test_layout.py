"""A cell of a data row never becomes a column name."""

import csv
import random

import pytest

from fedauc.data.csv.layout import detect_layout
from fedauc.data.errors import DataError
from fedauc.data.features.spec import FeatureSettings, LabelValues
from fedauc.data.partitions.loading import read_holdout
from fedauc.data.partitions.samples import ColumnRequest, SamplePlan, read_partition
from fedauc.data.storage.local import LocalFile
from testing.csv_files import COLUMNS, read_rows

CELL_FACTORIES = {
    "iban": lambda generator: f"XX00{generator.randrange(10**17)}",
    "customer": lambda generator: f"Person, {generator.randrange(10**6)}",
    "amount": lambda generator: f"{generator.uniform(1, 900):.2f}",
    "fee": lambda generator: f"{generator.uniform(1, 9):.2f}".replace(".", ","),
    "age": lambda generator: generator.choice(["", "NA", ".", *map(str, range(20, 30))]),
    "day": lambda generator: f"2026-03-{generator.randrange(10, 30)}",
    "tags": lambda generator: generator.choice(["a|fraud|b", "c;fraud", "d"]),
}


def write_random_table(path, seed, label, has_header=True):
    """Return the delimiter, and the header's row number and cells."""
    generator = random.Random(seed)
    names = [*generator.sample(list(CELL_FACTORIES), generator.randint(2, 7)), "channel", label]
    names += ["amount"] * (has_header and "amount" not in names)
    generator.shuffle(names)
    names = [""] * generator.randrange(3) + names  # The index levels of pandas.
    rows = []
    for index in range(generator.choice([6, 30, 150])):
        cells = {name: create_cell(generator) for name, create_cell in CELL_FACTORIES.items()}
        cells |= {"": index, "channel": ("chip", "online")[index % 2]}
        cells[label] = generator.choice(["fraud", "legit", "legit"])
        rows.append([cells[name] for name in names])
    titles = generator.choices(
        [["Export"], [], ["Rows", "150"], ["Bank", "North"]], k=generator.choice([0, 0, 1, 3, 50])
    )
    if generator.random() < 0.5:  # A spreadsheet pads each row.
        titles = [title + [""] * (len(names) - len(title)) for title in titles]
    delimiter = generator.choice(",;\t|")
    with path.open("w", newline="") as file:
        csv.writer(file, delimiter=delimiter).writerows([*titles, names] * has_header + rows)
    return delimiter, len(titles) + 1, names


@pytest.mark.parametrize(
    ("label", "expected_columns"),
    [("fraud", ["fraud"]), ("fraud", ["label"]), ("is_fraud", ["is_fraud", "online", "absent"])],
)
def test_header_does_not_depend_on_the_expected_columns(tmp_path, label, expected_columns):
    for seed in range(300):
        expected = write_random_table(tmp_path / "rows.csv", seed, label)
        layout = detect_layout(LocalFile.from_path(tmp_path / "rows.csv"), expected_columns)
        assert (layout.delimiter, layout.header_row, layout.column_names) == expected, seed


def assert_no_spec(path, label):
    labels = LabelValues(positive=("fraud",), negative=("legit", "no"))
    with pytest.raises(DataError):
        read_holdout(path, label, FeatureSettings(labels=labels))


@pytest.mark.parametrize(
    ("label", "has_header"), [("fraud", False), ("label", False), ("fraud", True)]
)
def test_file_without_the_label_in_a_header_is_refused(tmp_path, label, has_header):
    for seed in range(300):
        write_random_table(tmp_path / "rows.csv", seed, "is_fraud", has_header)
        assert_no_spec(tmp_path / "rows.csv", label)


@pytest.mark.parametrize(
    ("text", "header_row"),
    [
        (",0,1,2,fraud\n0,1.5,2.5,3.5,fraud\n1,4.5,5.5,6.5,legit\n", 1),
        ("2024,2025,fraud\n1.5,2.5,1\n4.5,5.5,0\n", 1),
        ("payment,payment,outcome\namount,fee,fraud\n1.5,2.5,fraud\n4.5,5.5,legit\n", 2),
        ("Rows,2\namount,fraud\n1.5,1\n4.5,0\n", 2),
        ("Fraud\namount,fraud\n1.5,fraud\n4.5,legit\n", 2),
        ("Fraud,,\ncity,channel,fraud\n", 2),
    ],
)
def test_unusual_header_is_found(tmp_path, text, header_row):
    (tmp_path / "rows.csv").write_text(text)
    assert (
        detect_layout(LocalFile.from_path(tmp_path / "rows.csv"), ["fraud"]).header_row
        == header_row
    )


def test_sample_is_not_reused_if_a_request_finds_another_header(tmp_path):
    path = tmp_path / "label=0" / "rows.csv"
    path.parent.mkdir()
    path.write_text("Export,March\ncity,channel\nOslo,chip\n")
    partition = read_partition(
        LocalFile.from_path(path), "", ColumnRequest("label"), SamplePlan((9, 9), (0, 0)), 0
    )
    assert (
        partition.convert_sample(
            LocalFile.from_path(path), ColumnRequest("label", columns=("city", "channel"))
        )
        is None
    )
    request = ColumnRequest("label", columns=("city", "channel"))
    assert read_partition(
        LocalFile.from_path(path), "", request, SamplePlan((9, 9), (0, 0)), 0
    ).row_counts == (0, 1)


def find_header_row(path, label):
    try:
        return detect_layout(LocalFile.from_path(path), [label]).header_row
    except DataError:
        return None


def test_first_data_row_with_words_above_numbers_is_not_the_header(tmp_path):
    for seed in range(300):
        generator = random.Random(seed)
        names = generator.sample(["iban", "customer", "amount", "day"], generator.randint(1, 4))
        words = generator.sample(
            ["SW1A 1AA", "unknown", "K1A", "E"], generator.randint(1, len(names))
        )
        labels = generator.choice([["legit"], ["no"], ["fraud", "legit"]])
        with (path := tmp_path / "rows.csv").open("w", newline="") as file:
            for index in range(30):
                codes = [generator.randrange(10**4, 10**5) for _ in words] if index else words
                label = generator.choice(labels) if index else "fraud"
                cells = [CELL_FACTORIES[name](generator) for name in names]
                csv.writer(file).writerow([*cells, *codes, label])
        assert_no_spec(path, "fraud")


@pytest.mark.parametrize(
    ("label", "values"),
    [
        ("label", ["True", "False"]),
        ("label", ["fraud", "legit"]),
        ("fraud", ["yes", "no"]),
        ("Is Bad", ["False"]),
    ],
)
@pytest.mark.parametrize(
    ("header", "cells"),
    [
        ("1,2,3,4", "1.5,2.5,3.5,4.5"),
        ("0,1,3,4", "7,8,9,5"),
        ("amount,30,60", "1.5,8,9"),
        ("channel,online", "chip,online"),
        ("Created by,Anna,\nchannel,mode", "chip,online"),
    ],
)
def test_header_with_numeric_or_recurring_names_is_found(tmp_path, label, values, header, cells):
    lines = [f"{header},{label}", *(f"{cells},{value}" for value in values * 10)]
    (tmp_path / "rows.csv").write_text("\n".join(lines))
    assert find_header_row(tmp_path / "rows.csv", label) == 1 + header.count("\n")


@pytest.mark.parametrize("titles", ["Created by,Anna,\n", "Bank,North\nRows,0\n", "Export\n\n"])
def test_header_of_a_file_without_rows_is_found_below_titles(tmp_path, titles):
    (tmp_path / "rows.csv").write_text(f"{titles}amount,channel,label\n")
    assert find_header_row(tmp_path / "rows.csv", "label") == 1 + titles.count("\n")


@pytest.mark.parametrize(
    ("first_row", "code", "header_row"),
    [("amount,M4", "M1", 1), ("amount,30", "7", 1)],
)
def test_word_above_decimals_outweighs_a_short_code(tmp_path, first_row, code, header_row):
    (tmp_path / "rows.csv").write_text(f"{first_row},fraud\n" + f"1.50,{code},no\n" * 20)
    assert find_header_row(tmp_path / "rows.csv", "fraud") == header_row


@pytest.mark.parametrize(
    ("lines", "may_be_data"),
    [
        *((line, False) for line in ("sep=,", "Exported,2024-01-31,,,", "text,EUR,text,km,flag")),
        ("From,2024-01-01,To,2024-01-31", False),
        *((line, True) for line in ("s,7.5,atm,8,0", "s,7.5,atm,8", "7.5,,atm,0,", "1,2,3,4,5")),
        ("s,,atm,,NA", True),
        ("id,amount,product,address" + "\ns,7.5,atm,8" * 40, True),
    ],
)
def test_row_above_the_header_is_skipped_unless_it_may_be_data(tmp_path, lines, may_be_data):
    expected = [["t", "1.5", "chip", "7", "0"]] * 9
    text = "\n".join([lines, *map(",".join, [COLUMNS, *expected])])
    actual = read_rows(tmp_path, text)
    assert "csv.header_row" in actual if may_be_data else actual == expected
    assert read_rows(tmp_path, text, header_row=2 + lines.count("\n")) == expected
