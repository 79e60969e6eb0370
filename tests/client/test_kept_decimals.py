"""Copying a column to the output changes none of its values."""

from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedauc.api import FedaucError, Predictor
from tests.client.test_cell_readings import fit_model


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
