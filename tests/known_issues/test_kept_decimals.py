"""Copying a column to the output changes none of its values."""

from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedauc.api import FedaucError, Predictor
from tests.client.test_cell_readings import fit_model


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a decimal beside a float column is cast to float64"
)
def test_kept_decimal_ids_beside_a_float_column_are_exact_or_refused(tmp_path):
    model = fit_model(tmp_path, "amount", [index + 0.5 for index in range(40)])
    (directory := tmp_path / "rows").mkdir()
    expected_ids = [Decimal(10**17 + 1), Decimal(10**17 + 2)]
    columns = {"a": pa.array(expected_ids, pa.decimal128(18, 0)), "b": pa.nulls(2, pa.float64())}
    for name, ids in columns.items():
        pq.write_table(pa.table({"id": ids, "amount": [2.5, 7.5]}), directory / f"{name}.parquet")
    try:
        actual_ids = Predictor(model).score_table(directory, ["id"])["id"].to_pylist()[:2]
    except FedaucError as error:
        if "column 'id'" in str(error):
            return
        raise
    assert list(map(Decimal, actual_ids)) == expected_ids
