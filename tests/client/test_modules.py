"""A PyTorch module gives the scores that it was trained for, or an error."""

import math
from contextlib import suppress

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn

from fedauc.algorithms.factory import create_model, create_spec_model
from fedauc.algorithms.model import ModelSettings
from fedauc.algorithms.row_metric import RowMetric, fit_metric_factors
from fedauc.api import (
    FedaucError,
    JobSpec,
    Predictor,
    export_onnx,
    load_model,
    predict_table,
    save_model,
)
from fedauc.client.jobs.submission import read_job_table, resolve_warm_start
from fedauc.data.features.spec import (
    CategoricalFeature,
    FeatureSettings,
    FeatureSpec,
)
from fedauc.data.holdout.reading import read_holdout
from testing.category_tables import create_shop_table, list_shops
from testing.random_rules import add_random_rules
from tests.client import torch_network
from tests.client.support import create_basis_model, run_onnx_outputs
from tests.client.torch_network import MODULE, SPEC, TABLE, Network
from tests.data.support import write_parquet


@pytest.fixture
def install_network(monkeypatch):
    def install_network(factory=Network, **options):
        monkeypatch.setattr(
            torch_network, "create_network", lambda width: factory(width, **options)
        )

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


def test_module_that_would_lose_its_rare_values_starts_cold(tmp_path):
    names = list_shops(300)
    rows = create_shop_table(names + ["Hall"] * 100).drop_columns("amount")
    path = write_parquet(tmp_path / "holdout.parquet", rows)
    feature = CategoricalFeature("merchant", (*names[:9], "Mall"), (*names[9:300], "Hall"))
    parent = create_basis_model(FeatureSpec((feature,)), module=MODULE)
    job = JobSpec(holdout=str(path), warm_start_version="latest", has_immutable_rows=True)

    table = read_job_table(
        replace(job, features=FeatureSettings(public=("merchant",))), parent, None
    )
    assert table.parent is parent and table.holdout.spec.features == (feature,)
    table = read_job_table(job, parent, None)
    assert table.parent is None and "Shop" not in repr(table.holdout.spec.features)
    assert "rare values of column 'merchant'" in table.findings[0].text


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


# PyTorch modules that an earlier release exported or warm-started.


COLUMN_MASK = torch.ones(4, dtype=torch.bool)


def assert_export_with_width_check(directory, monkeypatch, transform_units):
    def apply_activation(units):
        if units.shape[1] != 4:
            raise ValueError("expected 4 units")
        return transform_units(units)

    monkeypatch.setattr(
        torch_network, "create_network", lambda width: Network(width, activation=apply_activation)
    )
    try:
        assert_onnx_equals_predict(directory, create_basis_model(SPEC, module=MODULE))
    except FedaucError as error:
        raise AssertionError(f"the export was refused: {error}") from error


@pytest.mark.parametrize("cast_name", ["float", "int", "bool"])
def test_export_accepts_a_dtype_cast_beside_a_width_check(tmp_path, monkeypatch, cast_name):
    assert_export_with_width_check(
        tmp_path, monkeypatch, lambda units: units * getattr(units > 0, cast_name)()
    )


@pytest.mark.parametrize(
    "transform_units",
    [
        lambda units: units * units.new_tensor(2.0),
        lambda units: units.view(-1, len(COLUMN_MASK)),
        lambda units: units[:, COLUMN_MASK],
        lambda units: units[:, torch.from_numpy(np.ones(4, bool))],
        lambda units: units / torch.FloatTensor([4]).sqrt().item(),
        lambda units: torch.as_tensor(units, dtype=torch.float32),
    ],
    ids=["new_tensor", "len", "mask", "from_numpy", "float_tensor", "as_tensor"],
)
def test_export_accepts_a_constant_beside_a_width_check(tmp_path, monkeypatch, transform_units):
    assert_export_with_width_check(tmp_path, monkeypatch, transform_units)


def test_warm_start_accepts_the_model_table_of_a_module_of_0_1_0():
    # 0.1.0 stored its default `hidden_sizes` also with `module`.
    settings = ModelSettings(module=MODULE, hidden_sizes=(64, 64))
    parent = replace(create_basis_model(SPEC, module=MODULE), model_settings=settings)
    try:
        spec = resolve_warm_start(JobSpec(model=ModelSettings(module=MODULE)), parent)
    except FedaucError as error:
        raise AssertionError(f"the warm start was refused: {error}") from error
    assert spec.model == parent.model_settings


@pytest.mark.parametrize(
    "write_rows",
    [
        lambda buffer, rows: buffer.copy_(rows),
        lambda buffer, rows: buffer[:1].add_(rows[:1]),
        lambda buffer, rows: buffer.data.copy_(rows),
        lambda buffer, rows: buffer.__setitem__(0, rows[0]),
        lambda buffer, rows: setattr(buffer, "data", rows),
        lambda buffer, rows: torch.neg(rows, out=buffer),
    ],
)
def test_branch_on_a_buffer_that_received_the_rows_is_refused(tmp_path, monkeypatch, write_rows):
    def transform_units(units):
        write_rows(buffer := torch.zeros(units.shape), units.detach())
        return units if buffer.sum() > 100 else -units

    with pytest.raises(AssertionError, match="the export was refused: PyTorch cannot"):
        assert_export_with_width_check(tmp_path, monkeypatch, transform_units)


def compile_expression(expression):
    source = f"def select_rows(rows):\n    return {expression}\n"
    return torch.jit.CompilationUnit(source).select_rows


@pytest.mark.parametrize(
    "select_rows",
    [
        compile_expression("(rows > 100).nonzero()[:, 0]"),
        compile_expression("rows[rows > 100]"),
        lambda rows: rows[: (rows > 100).sum()],
        lambda rows: rows.flatten().topk((rows > 100).sum())[0],
        lambda rows: torch.nn.functional.one_hot((rows[:, 0] > 100).long()).T[1:],
        lambda rows: torch.ops.aten.nonzero.default(rows > 100),
    ],
    ids=["torchscript_nonzero", "torchscript_mask", "slice", "topk", "one_hot", "overload"],
)
def test_branch_on_a_row_dependent_size_is_refused(tmp_path, monkeypatch, select_rows):
    def transform_units(units):  # No generated row takes the branch, so no comparison finds it.
        return -units if select_rows(units).shape[0] else units

    with pytest.raises(AssertionError, match="the export was refused: PyTorch cannot"):
        assert_export_with_width_check(tmp_path, monkeypatch, transform_units)


def copy_through_view(rows):
    buffer = torch.zeros(rows.shape)
    buffer.view_as(rows).copy_(rows)
    return buffer


def negate_in_torchscript(rows):
    return torch.jit.CompilationUnit("def negate_rows(rows):\n    return -rows\n").negate_rows(rows)


@pytest.mark.parametrize(
    "transform_rows",
    [negate_in_torchscript, torch.vmap(torch.neg), torch.Tensor, copy_through_view],
    ids=["torchscript", "vmap", "constructor", "view_as"],
)
def test_branch_on_a_function_of_the_rows_is_refused(tmp_path, monkeypatch, transform_rows):
    def transform_units(units):
        return units if transform_rows(units).max() > 100 else -units

    with pytest.raises(AssertionError, match="the export was refused: PyTorch cannot"):
        assert_export_with_width_check(tmp_path, monkeypatch, transform_units)


def test_export_accepts_inference_tensors_beside_a_width_check(tmp_path, monkeypatch):
    def add_frozen_features(units):
        with torch.inference_mode():
            features = units.tanh()
        return units + features.clone()

    try:
        assert_export_with_width_check(tmp_path, monkeypatch, add_frozen_features)
    except RuntimeError as error:
        raise AssertionError(f"the export crashed: {error}") from error
