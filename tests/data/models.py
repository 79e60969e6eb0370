"""A model with random weights, to compare the scores of two inputs."""

import numpy as np
import pyarrow as pa

from fedauc.algorithms.factory import create_spec_model
from fedauc.algorithms.model import ModelSettings
from fedauc.client.model_file import TrainedModel
from fedauc.data.features.spec import NumericFeature
from tests.onnx_session import open_session


def create_trained_model(spec, module=None):
    settings = ModelSettings(hidden_sizes=(64, 64), module=module)
    parameter_count = create_spec_model(settings, spec).parameter_count
    weights = np.random.default_rng(0).normal(0, 0.4, parameter_count).astype(np.float32)
    return TrainedModel(
        version=7,
        job_name="retrain",
        feature_spec=spec,
        model_settings=settings,
        weights=weights.tobytes(),
        label="label",
    )


def run_onnx(path, model, table):
    inputs = {
        feature.column: table[feature.column].cast(pa.float32()).to_numpy()
        if isinstance(feature, NumericFeature)
        else table[feature.column].fill_null("").to_numpy()
        for feature in model.feature_spec.features
    }
    return open_session(path).run(None, inputs)[0]
