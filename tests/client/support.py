"""A model of the default network with random weights."""

import os

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fedauc.algorithms.factory import create_spec_model
from fedauc.algorithms.model import ModelSettings
from fedauc.api import export_onnx, predict_table
from fedauc.client.model_file import TrainedModel
from testing.random_rules import add_random_rules
from tests.data.support import fit_holdout
from tests.onnx_session import open_session


def create_basis_model(spec, **sizes):
    settings = ModelSettings(hidden_sizes=None, **sizes)
    network = create_spec_model(settings, spec)
    deviation = 0.5 / spec.input_width**0.5
    weights = np.random.default_rng(0).normal(0, deviation, network.parameter_count)
    return TrainedModel(
        version=7,
        job_name="retrain",
        feature_spec=spec,
        model_settings=settings,
        weights=weights.astype(np.float32).tobytes(),
        label="label",
    )


def run_onnx_outputs(path, table):
    session = open_session(path)
    inputs = {
        item.name: table[item.name].cast(pa.float32()).to_numpy()
        if item.type == "tensor(float)"
        else table[item.name].cast(pa.string()).fill_null("").to_numpy()
        for item in session.get_inputs()
    }
    names = [item.name for item in session.get_outputs()]
    return dict(zip(names, session.run(None, inputs), strict=True))


def fit_model(directory, column, values, **settings):
    table = pa.table({column: values * 6, "label": np.arange(6 * len(values)) % 7 == 0})
    return create_basis_model(fit_holdout(directory, table, **settings).spec)


def assert_equal_scores(directory, model, cells, other_cells):
    (column,) = model.feature_spec.column_names
    export_onnx(model, directory / "model.onnx")
    expected = predict_table(model, pa.table({column: cells}))
    assert len(set(expected)) > len(cells) / 2
    for table in pa.table({column: cells}), pa.table({column: other_cells}):
        np.testing.assert_array_equal(predict_table(model, table), expected)
        actual = run_onnx_outputs(directory / "model.onnx", table)["score"]
        np.testing.assert_allclose(actual, expected, atol=1e-5)


MODULE_SOURCE = """
from torch import nn

def create_module(input_width):
    return nn.Sequential(nn.Linear(input_width, 8), nn.LayerNorm(8), nn.GELU(), nn.Linear(8, 1))
"""


def write_job_table(path, seed):
    """Every seed gives the same file size and modification time."""
    amounts = np.random.default_rng(seed).standard_normal(2000)
    table = pa.table({"amount": amounts, "label": np.arange(2000) % 10 == 0})
    pq.write_table(table, path, compression="none", use_dictionary=False)
    os.utime(path, (0, 0))


def catch_error(function, *arguments):
    try:
        function(*arguments)
    except Exception as error:
        return error
    return None


def draw_table(seed, row_count=1500):
    generator = np.random.default_rng(seed)

    def mask_cells(values):
        return pa.array(values, mask=generator.random(row_count) < 0.1)

    return pa.table(
        {
            "amount": mask_cells(generator.lognormal(3, 2, row_count).round(2)),
            "balance": generator.standard_t(2, row_count),
            "attempts": mask_cells(generator.poisson(1, row_count)),
            "is_foreign": generator.random(row_count) < 0.3,
            "channel": mask_cells(generator.choice(["web", "shop", "phone"], row_count)),
            "merchant": [f"shop {number % 500}" for number in generator.zipf(1.3, row_count)],
            "mcc": (5000 + generator.zipf(1.3, row_count) % 90).astype(str),
            "label": generator.random(row_count) < 0.2,
        }
    )


def create_rule_model(directory, seed, rule_count, **settings):
    """Return a model and a table that has values beyond its knots, and unknown categories."""
    spec = fit_holdout(directory, draw_table(seed), **settings).spec
    table = draw_table(seed + 100, 400)
    return add_random_rules(create_basis_model(spec), table, rule_count, seed), table
