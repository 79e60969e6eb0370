"""Copying a column to the output changes no score."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedauc.api import Predictor, predict_table
from tests.client.support import create_basis_model
from tests.client.test_cell_readings import fit_model
from tests.data.support import fit_holdout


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
