"""Equal rows get equal scores wherever a model is measured, and those are `predict`'s scores."""

from contextlib import suppress

import numpy as np
import pyarrow as pa
import pytest
import torch
from msgspec.structs import replace
from sklearn.metrics import roc_auc_score

from fedauc.algorithms.factory import create_spec_model
from fedauc.algorithms.metrics import compute_metrics
from fedauc.algorithms.model import ModelError, ModelSettings, compute_precise_scores
from fedauc.algorithms.torch_model import TorchModel
from fedauc.client.jobs.baseline import score_baseline
from fedauc.client.model_file import TrainedModel
from fedauc.client.scoring.scorer import Scorer
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.holdout.reading import read_holdout
from fedauc.protocol.job import JobSpec
from fedauc.training.holdout.evaluator import (
    HoldoutEvaluator,
    collect_report_scores,
    compute_holdout_metrics,
)
from fedauc.training.holdout.parts import encode_table
from fedauc.training.leader.validation import Validator
from tests.data.support import write_parquet

pytestmark = pytest.mark.filterwarnings("ignore:.*torch.jit.script")

SETTINGS = {
    "default": ModelSettings(),
    "relu": ModelSettings(hidden_sizes=(33, 17)),
    "module": ModelSettings(module=f"{__name__}:Float32Module"),
    "epsilon": ModelSettings(module=f"{__name__}:EpsilonModule"),
    "norm": ModelSettings(module=f"{__name__}:NormModule"),
    "scripted": ModelSettings(module=f"{__name__}:create_scripted_module"),
}


class Float32Module(torch.nn.Module):
    """Has float32 tensors that are not trained parameters."""

    def __init__(self, input_width):
        super().__init__()
        self.first, self.last = torch.nn.Linear(input_width, 33), torch.nn.Linear(17, 1)
        self.norm, self.projection = torch.nn.BatchNorm1d(33), torch.randn(33, 17)

    def forward(self, rows):
        units = torch.zeros(len(rows), 17)
        units[:] = torch.sigmoid(self.norm(self.first(rows.float()))) @ self.projection
        return self.last(units)


class EpsilonModule(Float32Module):
    def forward(self, rows):
        return super().forward(torch.log(rows.relu() + torch.finfo(rows.dtype).eps) / 8)


class NormModule(Float32Module):
    def forward(self, rows):
        norms = torch.linalg.vector_norm(rows, dim=1, keepdim=True, dtype=torch.float32)
        return super().forward(rows / (1 + norms))


class SizeModule(Float32Module):
    def forward(self, rows):
        return super().forward(rows / rows.shape[1:].numel())


class ComplexModule(Float32Module):
    def forward(self, rows):
        matrix = torch.eye(rows.shape[1], dtype=torch.complex64)
        return super().forward((torch.complex(rows, rows) @ matrix).real)


class RoundingModule(Float32Module):
    def forward(self, rows):
        return super().forward(rows + 2.0**23 - 2.0**23)


class BitModule(Float32Module):
    def forward(self, rows):
        return super().forward((rows.view(torch.int32) >> 23) / 128)


def create_scripted_module(input_width):
    module = Float32Module(input_width)
    module.norm = torch.jit.script(module.norm)
    return module


@pytest.mark.parametrize(
    "name",
    [
        "EpsilonModule",
        "NormModule",
        "SizeModule",
        "ComplexModule",
        "RoundingModule",
        "BitModule",
        "create_scripted_module",
    ],
)
def test_measured_scores_are_those_of_the_trained_float32_module(name):
    network, rows = None, np.random.default_rng(0).normal(size=(100, 5)).astype(np.float32)
    with suppress(ModelError):
        network = TorchModel(f"{__name__}:{name}", 5)
    assert network
    weights = network.initialize_weights(0)
    expected = network.module(torch.tensor(rows)).detach().numpy().ravel()
    np.testing.assert_allclose(compute_precise_scores(network, weights, rows), expected, 1e-4, 1e-4)


@pytest.fixture(params=[(name, seed) for name in SETTINGS for seed in range(3)], ids=str)
def scored_table(request, tmp_path):
    """Return a table of 32 distinct rows, a model, its network and `predict`'s scores."""
    name, seed = request.param
    generator, row_count, settings = np.random.default_rng(seed), 8200 + 331 * seed, SETTINGS[name]
    columns = {f"flag_{index}": generator.random(row_count) < 0.2 for index in range(5)}
    table = pa.table(columns | {"label": generator.random(row_count) < 0.004})
    path = write_parquet(tmp_path / "holdout.parquet", table)
    holdout = read_holdout(path, "label", FeatureSettings(), reference_fraction=0)
    network = create_spec_model(settings, holdout.spec)
    model = TrainedModel(
        version=1,
        job_name="daily",
        feature_spec=holdout.spec,
        model_settings=settings,
        weights=generator.standard_normal(network.parameter_count, np.float32).tobytes(),
        label="label",
    )
    return (
        holdout,
        model,
        network,
        Scorer(model, [settings.module]).compute_scores(holdout.features),
    )


def test_predict_gives_equal_rows_equal_scores(scored_table):
    holdout, _, _, scores = scored_table
    assert len(np.unique(scores)) == len(np.unique(holdout.features, axis=0))


def test_recorded_metrics_are_those_of_the_predicted_scores(scored_table):
    holdout, model, network, scores = scored_table
    chunks, labels = list(encode_table(holdout, 0).chunks), holdout.labels
    shards = [
        HoldoutEvaluator(network, holdout.spec.input_width, part).score_holdout(model.weights)
        for part in (chunks[::2], chunks[1::2])
    ]
    metrics = compute_holdout_metrics(shards)
    assert metrics.auc == pytest.approx(roc_auc_score(labels, scores), abs=1e-9)
    for threshold in metrics.thresholds:
        assert np.mean(scores[~labels] > threshold.score) <= threshold.false_positive_rate
        assert np.mean(scores[labels] > threshold.score) == threshold.recall
    actual = np.concatenate(collect_report_scores(shards))
    np.testing.assert_array_equal(actual, np.r_[scores[labels], scores[~labels]])


def test_validation_has_the_auc_of_the_predicted_scores(scored_table):
    holdout, model, network, scores = scored_table
    rows = holdout.features[holdout.labels], holdout.features[~holdout.labels]
    validator = Validator(network, rows, model.get_weights(), None)
    assert validator.get_auc() == pytest.approx(roc_auc_score(holdout.labels, scores), abs=1e-6)


def test_baseline_has_the_predicted_scores(scored_table):
    holdout, model, _, scores = scored_table
    metrics = compute_metrics(scores[holdout.labels], scores[~holdout.labels])
    model = replace(model, metrics=metrics)
    job = JobSpec(reference_fraction=0, model=model.model_settings)
    baseline, chunks, _ = score_baseline(job, model, holdout)
    actual = np.split(np.frombuffer(b"".join(chunks.values()), "f4"), 1 + baseline.has_groups)[0]
    np.testing.assert_array_equal(actual, np.r_[scores[holdout.labels], scores[~holdout.labels]])
