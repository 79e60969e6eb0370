"""Spellings that the readers or an ONNX graph still misread."""

import pyarrow as pa
import pytest

from fedauc.api import export_onnx
from fedauc.data.loading import read_holdout
from fedauc.data.spec import FeatureSettings
from tests.client.support import run_onnx_outputs
from tests.client.test_cell_readings import assert_equal_scores, fit_model


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def fit_csv_feature(directory, cells):
    lines = (f"{cell},{index % 7 == 0}\n" for index, cell in enumerate(cells * 6))
    (directory / "rows.csv").write_text("count,label\n" + "".join(lines))
    return read_holdout(directory / "rows.csv", "label", FeatureSettings()).spec.features[0]


@expect_failure("integers that a Parquet file stores as text are codes")
def test_integers_as_text_give_one_feature_in_both_formats(tmp_path):
    cells = list(map(str, range(40)))
    model = fit_model(tmp_path, "count", cells)
    assert model.feature_spec.features[0] == fit_csv_feature(tmp_path, cells)


@expect_failure("at most 32 integers in Parquet text get no quantity")
@pytest.mark.parametrize("value_count", [4, 20, 32])
def test_unseen_integers_keep_their_order_among_few_parquet_texts(tmp_path, value_count):
    model = fit_model(tmp_path, "count", [str(10 * index) for index in range(value_count)])
    assert model.feature_spec.features[0].quantity
    cells = ["3", "7", "14", "25"]
    assert_equal_scores(tmp_path, model, cells, [f"{cell}.0" for cell in cells])


@expect_failure("-1 is also a code for unknown, and a graph cannot refuse a cell")
def test_onnx_scores_true_that_is_written_as_minus_one_as_true(tmp_path):
    export_onnx(fit_model(tmp_path, "is_foreign", [0, 0, 0, 0, 1]), tmp_path / "model.onnx")
    scores = run_onnx_outputs(tmp_path / "model.onnx", pa.table({"is_foreign": [1, -1]}))["score"]
    assert scores[1] == pytest.approx(scores[0], abs=1e-5)
