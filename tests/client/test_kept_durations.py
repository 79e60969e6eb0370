"""Copying a column to the output changes no score."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fedauc.api import Predictor, predict_table
from tests.client.test_cell_readings import fit_model


def test_kept_duration_beside_a_file_of_seconds_keeps_its_score(tmp_path):
    model = fit_model(tmp_path, "session", [index + 0.5 for index in range(40)])
    (directory := tmp_path / "rows").mkdir()
    durations = pa.array([2500, 7500], pa.duration("ms"))
    pq.write_table(pa.table({"session": durations}), directory / "a.parquet")
    pq.write_table(pa.table({"session": [2.5, 7.5]}), directory / "b.parquet")
    actual = Predictor(model).score_table(directory, ["session"])["score"].to_numpy()
    np.testing.assert_array_equal(actual, predict_table(model, directory))
