"""A model of the default network with random weights."""

import numpy as np
import pyarrow as pa

from fedauc.algorithms.factory import create_spec_model
from fedauc.algorithms.model import ModelSettings
from fedauc.client.model_file import TrainedModel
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
