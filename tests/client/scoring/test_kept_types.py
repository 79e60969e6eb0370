"""Copying a column to the output changes none of its values, and no score."""

import json
from decimal import Decimal
from itertools import product

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedauc.api import FedaucError, Predictor, predict_table
from tests.client.support import create_basis_model, fit_model
from tests.data.support import fit_holdout

# A kept column that has decimals in one file and other numbers in another remains a join key.


def copy_ids(tmp_path, *id_columns):
    """Write one file per column, and return the kept column of their scores."""
    model = fit_model(tmp_path, "amount", [index + 0.5 for index in range(40)])
    (directory := tmp_path / "rows").mkdir()
    for index, ids in enumerate(id_columns):
        table = pa.table({"id": ids, "amount": [2.5] * len(ids)})
        pq.write_table(table, directory / f"{index}.parquet")
    return Predictor(model).score_table(directory, ["id"])["id"]


def test_kept_float_id_beside_decimal_ids_has_no_exponent(tmp_path):
    decimal_ids = pa.array([Decimal(123456789001)], pa.decimal128(18, 0))
    ids = copy_ids(tmp_path, decimal_ids, pa.array([123456789002.0]))
    assert ids[1].as_py() in (123456789002, "123456789002")


def test_kept_decimal_beside_int32_has_at_most_38_digits(tmp_path):
    """Polars refuses a higher precision, and DuckDB reads it as a double."""
    decimal_ids = pa.array([Decimal(10**17 + 1)], pa.decimal128(38, 20))
    ids = copy_ids(tmp_path, decimal_ids, pa.array([7], pa.int32()))
    assert not pa.types.is_decimal(ids.type) or ids.type.precision <= 38


def test_kept_nested_decimal_beside_a_float_is_exact_or_refused(tmp_path):
    expected_key = {"number": Decimal(10**17 + 1)}
    decimal_keys = pa.array([expected_key], pa.struct({"number": pa.decimal128(18, 0)}))
    float_keys = pa.array([{"number": None}], pa.struct({"number": pa.float64()}))
    try:
        keys = copy_ids(tmp_path, decimal_keys, float_keys)
    except FedaucError as error:
        if "column 'id'" in str(error):
            return
        raise
    assert Decimal(keys[0].as_py()["number"]) == expected_key["number"]


def test_every_pair_of_number_types_is_exact_and_has_no_exponent(tmp_path):
    columns = [
        pa.array([Decimal(10**37 + 1), None], pa.decimal128(38, 0)),
        pa.array([Decimal(0), Decimal("1e-9")], pa.decimal128(38, 20)),
        pa.array(["123456789001"]),
        pa.array([2.0**62, 0, 2.0**-22, None]),
        pa.array([123456792.0], pa.float32()),
        pa.array([-(2**63), 2**60 + 1]),
        pa.array([2**64 - 1], pa.uint64()),
        pa.array([None], pa.float64()),
        pa.array([2**32 - 1], pa.uint32()),
    ]
    for index, pair in enumerate(product(columns, columns)):
        (directory := tmp_path / str(index)).mkdir()
        ids = copy_ids(directory, *pair)
        assert getattr(ids.type, "precision", 0) <= 38
        actual, expected = ids.to_pylist(), pair[0].to_pylist() + pair[1].to_pylist()
        assert [v and Decimal(v) for v in actual] == [v and Decimal(v) for v in expected]
        assert not any("e" in value.lower() for value in actual if isinstance(value, str))


def test_nested_decimals_of_two_precisions_are_kept(tmp_path):
    keys = [[{"number": Decimal(7)}]]
    types = (pa.list_(pa.struct({"number": pa.decimal128(n, 0)})) for n in (9, 18))
    assert copy_ids(tmp_path, *(pa.array(keys, type_) for type_ in types)).to_pylist() == keys * 2


def test_kept_float_has_no_exponent_in_csv(tmp_path):
    pq.write_table(pa.table({"id": [12345678901.0], "x": [1]}), path := tmp_path / "rows.parquet")
    predictor = Predictor(fit_model(tmp_path, "x", [1, 2, 3]))
    predictor.write_scores(path, tmp_path / "scores.csv", ["id"])
    assert "12345678901" in (tmp_path / "scores.csv").read_text()


@pytest.mark.parametrize("prefix", ["", "large_"])
def test_kept_text_must_be_utf8(tmp_path, prefix):
    ids = pa.array([b"\xff"], f"{prefix}binary").view(f"{prefix}string")
    with pytest.raises(FedaucError, match="column 'id': the text is not UTF-8"):
        copy_ids(tmp_path, ids)


# Copying a column to the output changes none of its values.


@pytest.mark.parametrize("precision", [1, 18, 38])
@pytest.mark.parametrize(
    "other_ids",
    [
        pa.nulls(2, pa.float64()),
        pa.array([0.5, 3], pa.float32()),
        pa.array([-(2**63), 2**63 - 1]),
        pa.array([0, 2**64 - 1], pa.uint64()),
        pa.array([1, 127], pa.int8()),
    ],
    ids=lambda ids: str(ids.type),
)
def test_kept_decimal_ids_beside_other_numbers_are_exact(tmp_path, precision, other_ids):
    model = fit_model(tmp_path, "amount", [index + 0.5 for index in range(40)])
    (directory := tmp_path / "rows").mkdir()
    decimal_ids = [Decimal(10 ** (precision - 1) + offset) for offset in (1, 2)]
    columns = {"a": pa.array(decimal_ids, pa.decimal128(precision, 0)), "b": other_ids}
    for name, ids in columns.items():
        pq.write_table(pa.table({"id": ids, "amount": [2.5, 7.5]}), directory / f"{name}.parquet")
    try:
        actual_ids = Predictor(model).score_table(directory, ["id"])["id"].to_pylist()
    except FedaucError as error:
        raise AssertionError("valid files were refused") from error
    actual_ids = [None if value is None else Decimal(value) for value in actual_ids]
    assert actual_ids == decimal_ids + other_ids.to_pylist()


# Copying a column to the output changes no score.


def test_kept_duration_beside_a_file_of_seconds_keeps_its_score(tmp_path):
    model = fit_model(tmp_path, "session", [index + 0.5 for index in range(40)])
    (directory := tmp_path / "rows").mkdir()
    durations = pa.array([2500, 7500], pa.duration("ms"))
    pq.write_table(pa.table({"session": durations}), directory / "a.parquet")
    pq.write_table(pa.table({"session": [2.5, 7.5]}), directory / "b.parquet")
    actual = Predictor(model).score_table(directory, ["session"])["score"].to_numpy()
    np.testing.assert_array_equal(actual, predict_table(model, directory))


@pytest.mark.parametrize("unit", ["ns", "us"])
def test_duration_of_fastparquet_is_a_feature_in_seconds(tmp_path, unit):
    microseconds = np.arange(-20, 220) * 3_600_000_000
    durations = pa.array(np.random.default_rng(0).choice(microseconds, 240), pa.duration("us"))
    columns = {"age": durations, "amount": np.arange(240) % 9 / 2, "label": np.arange(240) % 7 == 0}
    model = create_basis_model(fit_holdout(tmp_path, pa.table(columns)).spec)
    metadata = json.dumps({"columns": [{"name": "age", "numpy_type": f"timedelta64[{unit}]"}]})
    times = durations.view(pa.time64("us"))
    table = pa.table(columns | {"age": times}, metadata={"pandas": metadata})
    assert fit_holdout(tmp_path, table).spec.column_names == ["age", "amount"]
    score_table = Predictor(model).score_table
    expected = score_table(pa.table(columns), ["age"])
    assert score_table(tmp_path / "holdout.parquet", ["age"]) == expected
