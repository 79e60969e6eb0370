"""A column with thousands of values gets one trained weight per value."""

import numpy as np
import pytest
from scipy.linalg import block_diag

from fedauc.algorithms.model import split_matrices
from fedauc.algorithms.row_metric import RowMetric, fit_metric_factors
from fedauc.client.model_file import load_model, save_model
from fedauc.client.onnx.export import export_onnx
from fedauc.client.prediction import predict_table
from fedauc.training.contract.settings import TrainingSettings
from testing.in_process import load_consortium, run_rounds
from tests.client.support import create_basis_model, run_onnx_outputs
from tests.data.models import create_trained_model
from tests.data.support import (
    create_merchant_table,
    fit_holdout,
    get_feature,
    replace_column,
    write_parquet,
)

TABLE = create_merchant_table(range(1000))


@pytest.fixture(scope="module")
def holdout(tmp_path_factory):
    return fit_holdout(tmp_path_factory.mktemp("holdout"), TABLE)


def test_members_rows_teach_which_merchants_have_fraud(tmp_path):
    (tmp_path / "members").mkdir()
    write_parquet(tmp_path / "holdout.parquet", TABLE)
    for seed in range(1, 5):
        write_parquet(
            tmp_path / f"members/{seed}.parquet", create_merchant_table(range(1000), seed)
        )
    settings = TrainingSettings(rounds=8, reference_fraction=0, negative_batch_rows=4000)
    *_, result = run_rounds(load_consortium(tmp_path, settings), settings, evaluation_interval=8)
    assert result.metrics.auc > 0.9  # The merchant alone gives 0.94.


@pytest.mark.parametrize("column", ["card_id", "customer_name", "email", "customer_code"])
def test_spec_does_not_list_people(tmp_path, column):
    table = TABLE.rename_columns({"merchant_id": column})
    assert column in fit_holdout(tmp_path, table).spec.ignored_columns
    spec = fit_holdout(tmp_path, table, categorical=(column,)).spec
    assert get_feature(spec, column).bucket_count


def test_jacobian_matches_finite_differences(holdout):
    model, rows = create_basis_model(holdout.spec), holdout.features[:200]
    network, weights = model.create_network(), model.get_weights()
    generator = np.random.default_rng(0)
    direction = generator.normal(0, 0.1, len(weights)).astype(np.float32)
    coefficients = generator.normal(size=len(rows)).astype(np.float32)
    jacobian = network.compute_jacobian(weights, rows)
    np.testing.assert_allclose(jacobian.scores, network.compute_scores(weights, rows), atol=1e-5)
    high, low = (network.compute_scores(weights + h * direction, rows) for h in (0.01, -0.01))
    products = jacobian.multiply_vector(direction)
    np.testing.assert_allclose(products, (high - low) / 0.02, atol=2e-3)
    gradient = jacobian.sum_gradients(coefficients)
    assert gradient @ direction == pytest.approx(coefficients @ products, abs=1e-3)


def test_row_norms_are_exact(holdout):
    model, rows = create_basis_model(holdout.spec), holdout.features[:20]
    network, weights = model.create_network(), model.get_weights()
    jacobian = network.compute_jacobian(weights, rows)
    metric = RowMetric(fit_metric_factors(network, jacobian, np.ones(20, np.float32), 0.1), 0)
    inverses = [block_diag(*factor) for factor in metric.inverse_factors]
    expected = []
    for gradient in map(jacobian.sum_gradients, np.eye(20, dtype=np.float32)):
        matrices = split_matrices(gradient, network.matrix_shapes)
        layers = zip(inverses[::2], matrices, inverses[1::2], strict=True)
        whitened = [left @ matrix @ right.T for left, matrix, right in layers]
        expected.append(np.linalg.norm(np.concatenate(whitened, axis=None)))
    np.testing.assert_allclose(metric.compute_row_norms(network, weights, rows), expected, 1e-4)


@pytest.mark.parametrize("create_model", [create_basis_model, create_trained_model])
def test_saved_and_exported_models_give_the_same_scores(tmp_path, holdout, create_model):
    save_model(create_model(holdout.spec), tmp_path / "model")
    model = load_model(tmp_path / "model")
    export_onnx(model, tmp_path / "model.onnx")
    merchants = [text.lower() for text in TABLE["merchant_id"].to_pylist()]
    table = replace_column(TABLE, "merchant_id", ["unknown", None, *merchants[2:]])
    table = replace_column(table, "mcc", list(map("{:04}".format, TABLE["mcc"].to_pylist())))
    expected = predict_table(model, table)
    np.testing.assert_array_equal(expected[2:], predict_table(model, TABLE)[2:])
    actual = run_onnx_outputs(tmp_path / "model.onnx", table)["score"]
    np.testing.assert_allclose(actual, expected, atol=1e-5)


@pytest.mark.parametrize("prefix", ["M", ""])
def test_onnx_matches_the_space_padding_of_the_holdout(tmp_path, prefix):
    merchants = [f"{prefix}{text[1:]:<14}" for text in TABLE["merchant_id"].to_pylist()]
    table = replace_column(TABLE, "merchant_id", merchants)
    model = create_basis_model(fit_holdout(tmp_path, table).spec)
    export_onnx(model, tmp_path / "model.onnx")
    actual = run_onnx_outputs(tmp_path / "model.onnx", table)["score"]
    np.testing.assert_allclose(actual, predict_table(model, table), atol=1e-5)
