"""Spellings that the readers or an ONNX graph still misread."""

import numpy as np
import pyarrow as pa
import pytest

from fedauc.api import export_onnx, predict_table
from fedauc.data.loading import read_holdout
from fedauc.data.spec import FeatureSettings, NumericFeature
from tests.client.support import create_basis_model, run_onnx_outputs
from tests.data.support import fit_holdout

SHOPS = [f"Café Straße {index}" for index in range(200)]


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def fit_model(directory, column, values, **settings):
    table = pa.table({column: values * 6, "label": np.arange(6 * len(values)) % 7 == 0})
    return create_basis_model(fit_holdout(directory, table, **settings).spec)


def fit_csv_feature(directory, cells):
    lines = (f"{cell},{index % 7 == 0}\n" for index, cell in enumerate(cells * 6))
    (directory / "rows.csv").write_text("count,label\n" + "".join(lines))
    return read_holdout(directory / "rows.csv", "label", FeatureSettings()).spec.features[0]


@expect_failure("an ONNX graph does not normalize every spelling")
@pytest.mark.parametrize(
    ("column", "values", "is_public", "text"),
    [
        ("merchant", SHOPS, True, "Café straße 99"),
        ("merchant", [f"Vi\u1ec7t {index}" for index in range(200)], False, "Vi\u00ea\u0323t 99"),
        ("mcc", list(range(5400, 5440)), True, "5,411"),
        ("mcc", list(range(5400, 5440)), False, "5.411e+3"),
    ],
)
def test_onnx_equals_predict_for_any_spelling(tmp_path, column, values, is_public, text):
    model = fit_model(tmp_path, column, values, public=(column,) * is_public)
    export_onnx(model, tmp_path / "model.onnx")
    table = pa.table({column: [text]})
    actual = run_onnx_outputs(tmp_path / "model.onnx", table)["score"]
    np.testing.assert_allclose(actual, predict_table(model, table), atol=1e-5)


@expect_failure("a digest has one length of its text")
def test_hidden_value_matches_its_upper_case(tmp_path):
    model = fit_model(tmp_path, "merchant", SHOPS)
    scores = predict_table(model, pa.table({"merchant": [SHOPS[99], SHOPS[99].upper()]}))
    assert scores[0] == pytest.approx(scores[1], abs=1e-5)


@expect_failure("with decimal commas, a hidden code's point is taken for a digit group")
def test_hidden_code_keeps_its_point_in_a_file_with_decimal_commas(tmp_path):
    columns = {"amount": [1.5, 2.5] * 60, "rule": ["5.012"] * 6 + ["A", "B"] * 57}
    model = create_basis_model(fit_holdout(tmp_path, columns | {"label": [0, 0, 0, 1] * 30}).spec)
    (tmp_path / "rows.csv").write_text("amount;rule\n1,5;5.012\n")
    expected = predict_table(model, pa.table(columns)[:1])
    np.testing.assert_allclose(predict_table(model, tmp_path / "rows.csv"), expected, atol=1e-5)


@expect_failure("integers that a Parquet file stores as text are codes")
def test_integers_as_text_give_one_feature_in_both_formats(tmp_path):
    cells = list(map(str, range(40)))
    model = fit_model(tmp_path, "count", cells)
    assert model.feature_spec.features[0] == fit_csv_feature(tmp_path, cells)


@expect_failure("a point, the missing value of SAS, is text")
def test_integers_with_points_for_missing_values_are_numbers(tmp_path):
    assert isinstance(fit_csv_feature(tmp_path, [*range(40), "."]), NumericFeature)


@expect_failure("predict scores a total row, and skips an empty row")
@pytest.mark.parametrize(
    ("text", "expected_count"),
    [("id,amount\na,1.5\nb,2.5\nTotal,4\n", 2), ("id,amount\na,1.5\n,\nb,2.5\n", 3)],
)
def test_scores_correspond_to_the_lines_above_a_total(tmp_path, text, expected_count):
    model = fit_model(tmp_path, "amount", [1.5, 2.5, 3.5])
    (tmp_path / "rows.csv").write_text(text)
    assert len(predict_table(model, tmp_path / "rows.csv")) == expected_count
