import csv

import pyarrow as pa
import pytest

from fedauc.api import Predictor
from fedauc.data.errors import DataError
from fedauc.data.features.spec import FeatureSpec, NumericFeature
from tests.client.support import create_basis_model
from tests.data.support import write_parquet


def write_kept_column(directory, values):
    model = create_basis_model(FeatureSpec((NumericFeature("x", (0, 1), (0, 1)),)))
    path = write_parquet(directory / "rows.parquet", {"x": [0.5] * len(values), "note": values})
    Predictor(model).write_scores(path, directory / "scores.csv", ["note"])
    with (directory / "scores.csv").open(newline="") as file:
        return [row["note"] for row in csv.DictReader(file)]


@pytest.mark.parametrize(
    "data_type",
    [pa.string(), pa.large_string(), pa.binary(), pa.dictionary(pa.int8(), pa.string())],
)
def test_kept_text_is_not_a_formula_and_numbers_are_unchanged(tmp_path, data_type):
    values = pa.array(["=1+2", " @A1\n=2", "-1+A1", "-12.5", "a=b"], data_type)
    assert write_kept_column(tmp_path, values) == ["'=1+2", "' @A1\n=2", "'-1+A1", "-12.5", "a=b"]


def test_kept_bytes_that_are_not_text_name_their_column(tmp_path):
    with pytest.raises(DataError, match=r"'note'.*write \.parquet"):
        write_kept_column(tmp_path, [b"\xff"])
