"""A PyTorch module gives the scores that it was trained for, or an error."""

import math
from contextlib import suppress

import numpy as np
import pyarrow as pa
import pytest
import torch
from msgspec.structs import replace
from torch import nn

from fedauc.algorithms.factory import create_model, create_spec_model, transfer_weights
from fedauc.algorithms.model import ModelSettings
from fedauc.algorithms.row_metric import RowMetric, fit_metric_factors
from fedauc.api import Predictor, export_onnx, load_model, predict_table, save_model
from fedauc.data.features.spec import (
    CategoricalFeature,
    FeatureSettings,
    FeatureSpec,
    NumericFeature,
)
from fedauc.data.holdout.reading import read_holdout
from fedauc.errors import FedaucError
from testing.category_tables import create_shop_table, list_shops
from testing.random_rules import add_random_rules
from tests.client.support import create_basis_model, run_onnx_outputs
from tests.data.support import write_parquet

MODULE = f"{__name__}:create_network"
KNOTS = (-5.0, 0.0, 5.0)
SPEC = FeatureSpec((NumericFeature("x", KNOTS, KNOTS), CategoricalFeature("shop", ("a",), ("b",))))
TABLE = pa.table({"x": np.linspace(-5, 5, 30), "shop": ["a", "b", "c"] * 10})


class Network(nn.Module):
    def __init__(self, input_width, names=("hidden", "output"), activation=torch.tanh):
        super().__init__()
        for name in names:
            self.add_module(
                name, nn.Linear(4, 1) if name == "output" else nn.Linear(input_width, 4)
            )
        self.first_name, self.activation = min(names), activation

    def forward(self, rows):
        return self.output(self.activation(self.get_submodule(self.first_name)(rows)))


create_network = Network


@pytest.fixture
def install_network(monkeypatch):
    def install_network(factory=Network, **options):
        monkeypatch.setitem(globals(), "create_network", lambda width: factory(width, **options))

    return install_network


def assert_onnx_equals_predict(directory, model):
    export_onnx(model, directory / "model.onnx", [MODULE])
    actual = run_onnx_outputs(directory / "model.onnx", TABLE)["score"]
    np.testing.assert_allclose(actual, predict_table(model, TABLE, [MODULE]), atol=1e-5)


def test_module_with_rules_is_stored_explained_and_exported(tmp_path):
    network = create_basis_model(SPEC, module=MODULE)
    save_model(add_random_rules(network, TABLE, 100), tmp_path / "model", [MODULE])
    model = load_model(tmp_path / "model")
    assert_onnx_equals_predict(tmp_path, model)
    scores = predict_table(model, TABLE, [MODULE])
    assert not np.allclose(scores, predict_table(network, TABLE, [MODULE]), atol=0.1)
    # Without statistics, the typical row has the input 0 and no category.
    tables = TABLE.set_column(0, "x", [np.zeros(30)]), TABLE.set_column(1, "shop", [["c"] * 30])
    falls = np.array([scores - predict_table(model, table, [MODULE]) for table in tables])
    effects = Predictor(model, [MODULE], reason_count=1).score_table(TABLE)["reason_1_effect"]
    np.testing.assert_allclose(effects.fill_null(0), falls.max(axis=0).clip(0), atol=1e-4)


def test_layer_may_be_named_lookup(tmp_path, install_network):
    install_network(names=("lookup", "output"))
    model = create_basis_model(SPEC, module=MODULE)
    assert len(model.create_network([MODULE]).parameter_shapes) == 5
    save_model(model, tmp_path / "model", [MODULE])
    assert_onnx_equals_predict(tmp_path, load_model(tmp_path / "model"))


@pytest.mark.filterwarnings("ignore::torch.jit.TracerWarning")
@pytest.mark.parametrize(
    "activation",
    [
        lambda units: units.clamp(max=1) if (units > 1).any() else units,
        lambda units: units.reshape(len(units), -1),
        lambda units: units * torch.tensor([units.detach().max(), 1, 1, 1]),
        lambda units: units * torch.tensor((units > 0).tolist()),
    ],
)
def test_export_refuses_code_that_a_trace_would_freeze(tmp_path, install_network, activation):
    install_network(activation=activation)
    with pytest.raises(FedaucError, match="Python code depends on the rows"):
        export_onnx(create_basis_model(SPEC, module=MODULE), tmp_path / "model.onnx", [MODULE])
    assert not list(tmp_path.iterdir())


class AttentionNetwork(nn.Module):
    def __init__(self, input_width, split_tokens):
        super().__init__()
        self.embedding, self.split_tokens = nn.Linear(input_width, 8), split_tokens
        encoder = nn.TransformerEncoderLayer(4, 2, 4, batch_first=True)
        self.layers = nn.Sequential(nn.BatchNorm1d(2), encoder, nn.Flatten(), nn.Linear(8, 1))

    def forward(self, rows):
        return self.layers(self.split_tokens(self.embedding(rows))) * torch.tensor(0.5)


def test_export_accepts_literals_and_the_shape_checks_of_pytorchs_layers(tmp_path, install_network):
    install_network(AttentionNetwork, split_tokens=lambda units: units.reshape(-1, 2, 4))
    assert_onnx_equals_predict(tmp_path, create_basis_model(SPEC, module=MODULE))


def test_unflatten_keeps_the_row_count_variable(tmp_path, install_network):
    install_network(AttentionNetwork, split_tokens=nn.Unflatten(1, (2, 4)))
    assert_onnx_equals_predict(tmp_path, create_basis_model(SPEC, module=MODULE))
    assert b".py" not in (tmp_path / "model.onnx").read_bytes()


def test_file_without_a_signature_assigns_its_tensors_by_name(tmp_path, install_network):
    model = create_basis_model(SPEC, module=MODULE)
    save_model(model, tmp_path / "model", [MODULE])
    expected, model = predict_table(model, TABLE, [MODULE]), load_model(tmp_path / "model")
    install_network(names=("output", "hidden"))
    np.testing.assert_array_equal(predict_table(model, TABLE, [MODULE]), expected)
    install_network(names=("input", "output"))
    with pytest.raises(FedaucError, match=r"another revision.*hidden\.bias"):
        predict_table(model, TABLE, [MODULE])


def test_flat_file_without_a_signature_does_not_determine_its_scores(tmp_path, install_network):
    """Two revisions stored equal bytes in 0.3.0, and each must keep its own scores."""
    contents, scores = set(), []
    for names in ("hidden", "output"), ("output", "hidden"):
        install_network(names=names)
        save_model(create_basis_model(SPEC, module=MODULE), tmp_path / "model")
        contents.add((tmp_path / "model").read_bytes())
        scores.append(predict_table(load_model(tmp_path / "model"), TABLE, [MODULE]))
    assert len(contents) == 1
    assert not np.allclose(*scores)


def test_factory_with_its_own_random_generator_is_refused(install_network):
    def create_shuffled(input_width, draw_permutation):
        order = torch.as_tensor(draw_permutation(4))
        return Network(input_width, activation=lambda units: units[:, order])

    install_network(create_shuffled, draw_permutation=torch.randperm)
    create_spec_model(ModelSettings(module=MODULE), SPEC)
    install_network(create_shuffled, draw_permutation=np.random.default_rng(0).permutation)
    with pytest.raises(FedaucError, match="different scores for equal weights"):
        create_spec_model(ModelSettings(module=MODULE), SPEC)


@pytest.mark.parametrize(
    "factory",
    [lambda _: nn.LazyLinear(1), lambda width: Network(width, activation=lambda x: x[:, 9])],
)
def test_unusable_module_is_an_error_that_names_it(install_network, factory):
    install_network(factory)
    with pytest.raises(Exception, match="create_network") as error:
        create_spec_model(ModelSettings(module=MODULE), SPEC)
    assert isinstance(error.value, FedaucError)


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize(
    ("names", "output_scale"),
    [(("hidden", "output"), 0), (("hidden", "output"), 1e-7), (("hidden", "output", "unused"), 1)],
)
def test_row_norms_are_right_if_a_layer_has_no_gradient(install_network, names, output_scale):
    install_network(names=names)
    model = create_model(ModelSettings(module=MODULE), 3)
    weights = model.initialize_weights(0)
    weights[16:20] *= output_scale
    rows = np.random.default_rng(0).standard_normal((60, 3), np.float32)
    jacobian = model.compute_jacobian(weights, rows)
    metric = RowMetric(fit_metric_factors(model, jacobian, np.full(60, 1 / 60, np.float32), 0.1), 0)
    gradients = np.array(list(map(jacobian.sum_gradients, np.eye(60, dtype=np.float32))), float)
    expected = np.sqrt(np.square(gradients @ np.transpose(metric._norm_vectors)).mean(axis=1))
    np.testing.assert_allclose(metric.compute_row_norms(model, weights, rows), expected, rtol=0.18)


def test_warm_start_removes_rare_texts_without_moving_other_values(tmp_path):
    names = list_shops(300)
    path = write_parquet(tmp_path / "holdout.parquet", create_shop_table(names + ["Hall"] * 100))
    feature = CategoricalFeature("merchant", (*names[:9], "Mall"), (*names[9:300], "Hall"))
    model = create_basis_model(FeatureSpec((feature,)), module=MODULE)
    table = create_shop_table(["Mall", "Hall", "unseen"])
    expected = predict_table(model, table, [MODULE])
    for public in ("merchant",), (), ():
        spec = read_holdout(path, "label", FeatureSettings(public=public), model.feature_spec).spec
        assert repr(spec.features).count("Shop") == 300 * len(public)
        weights = transfer_weights(model.model_settings, model.feature_spec, spec, model.weights)
        model = replace(model, feature_spec=spec, weights=weights)
        np.testing.assert_array_equal(predict_table(model, table, [MODULE]), expected)


def test_export_accepts_python_arithmetic_on_a_constant_size(tmp_path, install_network):
    install_network(activation=lambda units: units / math.sqrt(units.size(-1)))
    with suppress(FedaucError):
        assert_onnx_equals_predict(tmp_path, create_basis_model(SPEC, module=MODULE))
    assert (tmp_path / "model.onnx").exists()


@pytest.mark.parametrize(
    "activation",
    [
        lambda units: units.reshape(int(units.size(0)), -1),
        lambda units: torch.cat([units[i : i + 512] for i in range(0, units.size(0), 512)]),
    ],
)
def test_export_refuses_python_arithmetic_on_the_row_count(tmp_path, install_network, activation):
    install_network(activation=activation)
    with pytest.raises(FedaucError, match="ONNX"):
        export_onnx(create_basis_model(SPEC, module=MODULE), tmp_path / "model.onnx", [MODULE])


class ScaledNetwork(Network):
    def __init__(self, input_width, apply_scale, draw_permutation=torch.randperm):
        order = torch.as_tensor(draw_permutation(4))
        super().__init__(input_width, activation=lambda x: apply_scale(x[:, order], self.scale))
        self.scale = nn.Parameter(torch.full((16, 1, 4), 2.0))


@pytest.mark.parametrize(
    "apply_scale",
    [
        lambda units, scale: torch.distributions.Normal(0, scale).log_prob(units).mean(0),
        lambda units, scale: torch.distributions.Normal(0, scale - 1).log_prob(units).mean(0),
        lambda units, scale: (units / scale.sqrt()).mean(0),
    ],
)
def test_module_with_a_positive_parameter_is_accepted_and_checked(install_network, apply_scale):
    errors = []
    for draw in torch.randperm, np.random.default_rng(0).permutation:
        install_network(ScaledNetwork, apply_scale=apply_scale, draw_permutation=draw)
        try:
            create_spec_model(ModelSettings(module=MODULE), SPEC)
            errors.append("")
        except FedaucError as error:
            errors.append(str(error))
    assert not errors[0] and "different scores for equal weights" in errors[1]


def test_public_warm_start_keeps_the_weights_of_buckets(tmp_path):
    names = list_shops(300)
    path = write_parquet(tmp_path / "first.parquet", create_shop_table(names))
    model = create_basis_model(read_holdout(path, "label", FeatureSettings()).spec, module=MODULE)
    (matcher,) = (f.get_matcher() for f in model.feature_spec.features if f.column == "merchant")
    new_names = [name for i in range(2000) if matcher.find_index(name := f"Store {i}") >= 0]
    assert new_names
    table = create_shop_table([*names, *new_names * 30])
    path, settings = (
        write_parquet(tmp_path / "second.parquet", table),
        FeatureSettings(public=("merchant",)),
    )
    spec = read_holdout(path, "label", settings, model.feature_spec).spec
    actual = predict_table(replace(model, feature_spec=spec), table, [MODULE])
    np.testing.assert_array_equal(actual, predict_table(model, table, [MODULE]))


def assign_slice(units):
    units[:, :2] *= 3


@pytest.mark.parametrize(
    "modify_units",
    [
        assign_slice,
        lambda x: x.view(-1, 2, 2).relu_(),
        lambda x: x[:, :2].mul_(3),
        lambda x: x.unsqueeze(1).clamp_(-2, 2),
    ],
)
def test_in_place_operation_is_exported_right_or_refused(tmp_path, install_network, modify_units):
    install_network(activation=lambda units: (modify_units(units), units)[1])
    with suppress(FedaucError):
        assert_onnx_equals_predict(tmp_path, create_basis_model(SPEC, module=MODULE))
    assert (tmp_path / "model.onnx").exists() or modify_units is not assign_slice


@pytest.mark.parametrize(
    "select_units",
    [
        lambda units: units[units > 1],
        lambda units: units[units[:, 0] > 1, :],
        lambda units: units.masked_select(units > 1),
        lambda units: (units > 1).nonzero(),
        lambda units: torch.where(units > 1)[0],
        lambda units: units.clamp(min=1).unique()[1:],
    ],
)
def test_export_refuses_a_branch_on_a_data_dependent_shape(tmp_path, install_network, select_units):
    install_network(activation=lambda x: x.clamp(max=1) if select_units(x).shape[0] > 0 else x)
    with suppress(FedaucError):
        export_onnx(create_basis_model(SPEC, module=MODULE), tmp_path / "model.onnx", [MODULE])
    assert not (tmp_path / "model.onnx").exists()


class PooledNetwork(nn.Module):
    def __init__(self, input_width):
        super().__init__()
        self.layers = nn.Sequential(nn.Linear(1, 8), nn.ReLU(inplace=True), nn.MaxPool1d(3, 1, 1))
        self.output = nn.Linear(8 * input_width, 1)

    def forward(self, rows):
        return self.output(self.layers(rows[..., None]).flatten(1))


def test_export_accepts_an_in_place_operation_on_a_layer_output(tmp_path, install_network):
    install_network(PooledNetwork)
    with suppress(FedaucError, IndexError):
        assert_onnx_equals_predict(tmp_path, create_basis_model(SPEC, module=MODULE))
    assert (tmp_path / "model.onnx").exists()
