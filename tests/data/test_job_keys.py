"""The job keys that change how files are read: labels, optional columns, splits, warm starts."""

from datetime import date, datetime

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from fedauc.data.errors import DataError
from fedauc.data.features import spec as spec_module
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.partitions.loading import load_member_rows, read_holdout
from tests.data.support import create_table, load_unfiltered_rows, replace_column, write_parquet

TABLE = create_table()
INDEXES = np.arange(len(TABLE))


def read_table(directory, table, settings="", **options):
    path = write_parquet(directory / "rows.parquet", table)
    return read_holdout(
        path, "label", msgspec.toml.decode(settings, type=FeatureSettings), **options
    )


@pytest.mark.parametrize(
    ("values", "settings"),
    [
        (["Fraud", "legit", "pending"], 'positive=["fraud"]\nnegative=["legit"]\nskip=["pending"]'),
        ([1.0, -1.0, None], 'positive=[1]\nnegative=[-1]\nskip=[""]'),
        ([0, 1, 2], "positive=[0]\nnegative=[1]\nskip=[2]"),
        ([True, False, None], 'skip=[""]'),
    ],
)
def test_labels_are_mapped_or_skipped(tmp_path, values, settings):
    clean = replace_column(TABLE, "label", INDEXES % 3 == 0).filter(INDEXES % 3 < 2)
    expected = read_table(tmp_path, clean)
    table = replace_column(TABLE, "label", values * 100)
    actual = read_table(tmp_path, table, f"[labels]\n{settings}")
    np.testing.assert_array_equal(actual.labels, expected.labels)
    np.testing.assert_array_equal(actual.features, expected.features)
    rows = load_unfiltered_rows(tmp_path / "rows.parquet", actual.spec, "label", (999, 0), 0)
    assert rows.row_counts == (100, 100)
    assert sorted(rows.positive.tolist()) == sorted(expected.features[expected.labels].tolist())
    with pytest.raises(DataError, match=r"features\.labels"):
        read_table(tmp_path, table)


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ("positive=[2]", "together"),
        ("skip=[0]", "two of"),
        ('positive=["A"]\nnegative=["a"]', "two of"),
    ],
)
def test_contradictory_labels_are_refused(settings, message):
    with pytest.raises(msgspec.ValidationError, match=message):
        msgspec.toml.decode(f"[labels]\n{settings}", type=FeatureSettings)


def test_absent_or_withheld_optional_column_is_missing(tmp_path):
    spec = read_table(tmp_path, TABLE, 'optional = ["Amount", "city"]').spec

    def load_rows(table, **options):
        path = write_parquet(tmp_path / "bank.parquet", table)
        return load_member_rows(path, spec, "label", (99, 0), 0, **options).positive.tolist()

    absent, nulls = TABLE.drop_columns(["amount", "city"]), pa.nulls(len(TABLE))
    expected = load_rows(absent.append_column("amount", nulls).append_column("city", nulls))
    assert load_rows(absent) == load_rows(TABLE, withheld_columns=["amount", "city"]) == expected
    assert load_rows(TABLE) != expected
    with pytest.raises(DataError, match="column 'mcc' is missing"):
        load_rows(absent.drop_columns("mcc"))
    with pytest.raises(DataError, match="column 'typo' is missing"):
        read_table(tmp_path, TABLE, 'optional = ["typo"]')


def test_row_hash_depends_only_on_the_rows_features(tmp_path):
    expected = read_table(tmp_path, TABLE).row_hashes
    assert len(set(expected.tolist())) == len(TABLE)
    table = pa.concat_tables([TABLE[::-1], create_table(seed=1)]).select(TABLE.column_names[::-1])
    table = replace_column(table, "label", np.arange(len(table)) % 2)
    table = replace_column(table, "transaction_id", np.arange(len(table)))
    actual = read_table(tmp_path, table).row_hashes
    np.testing.assert_array_equal(actual[: len(TABLE)], expected[::-1])


def test_row_hashes_never_change(tmp_path):
    table = {"x": [0.1, None] * 5, "city": ["Oslo", "Bern"] * 5, "label": [0, 1] * 5}
    assert read_table(tmp_path, table).row_hashes[:2].tolist() == [
        5517679124129293637,
        1171945931678176275,
    ]


@pytest.mark.parametrize(
    "converters",
    [
        [lambda n: 4 * 10**15 + n, lambda n: 4e15 + n, lambda n: f"00{4 * 10**15 + n}"],
        [lambda n: date(2024, 1, n), lambda n: datetime(2024, 1, n), "2024-01-{:02}".format],
    ],
)
def test_split_column_of_any_type_gives_one_hash_per_value(tmp_path, converters):
    results = set()
    for convert in converters:
        values = [None, *map(convert, range(1, 30))] * 10
        table = replace_column(TABLE, "group", values)
        holdout = read_table(tmp_path, table, split_column="Group", has_immutable_rows=True)
        results.add(tuple(holdout.row_hashes.tolist()))
    (hashes,) = results
    assert hashes[1:30] == hashes[31:60]
    assert len(set(hashes)) == 29 + 10  # A row without a value is hashed by its features.


def test_ranges_reach_the_spec_and_survive_json(tmp_path):
    spec = read_table(tmp_path, TABLE, "[ranges]\nAMOUNT = [0, inf]").spec
    assert spec.ranges == {"amount": (0, spec_module.MAX_MAGNITUDE)}
    assert msgspec.json.decode(msgspec.json.encode(spec), type=type(spec)).ranges == spec.ranges
    assert read_table(tmp_path, TABLE, parent_spec=spec).spec.ranges == {}


@pytest.mark.parametrize("bounds", ["[2, 1]", "[nan, 1]", "[1]"])
def test_invalid_range_is_refused(bounds):
    with pytest.raises(msgspec.ValidationError, match="ranges"):
        msgspec.toml.decode(f"ranges.amount = {bounds}", type=FeatureSettings)


def test_range_of_an_unknown_column_is_refused(tmp_path):
    with pytest.raises(DataError, match="'amuont', which is not a numeric feature"):
        read_table(tmp_path, TABLE, "ranges.amuont = [0, 1]")
