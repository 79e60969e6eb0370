import msgspec
import numpy as np
import pytest
from sklearn.metrics import roc_auc_score

from fedauc.algorithms.factory import create_model
from fedauc.algorithms.model import ModelSettings
from fedauc.training.engine import (
    MAX_SAMPLE_BYTES,
    MIN_ROW_LIMIT,
    TrainingEngine,
)
from fedauc.training.evaluator import collect_report_scores
from fedauc.training.holdout_chunks import encode_holdout_chunks
from fedauc.training.interface import TrainingError, TrainingPlan
from fedauc.training.settings import TrainingSettings


def create_plan(input_width, row_ceilings=()):
    return TrainingPlan(TrainingSettings(), input_width, 0, list(row_ceilings), b"")


def test_sharded_evaluation_equals_scoring_the_whole_table():
    generator, engine, plan = np.random.default_rng(0), TrainingEngine(), create_plan(4)
    features = generator.standard_normal((9000, 4), np.float32)
    labels = generator.random(9000) < 0.1
    model = create_model(ModelSettings(), 4)
    weights = generator.standard_normal(model.parameter_count, np.float32)
    chunks = encode_holdout_chunks(features, labels)
    assert len(chunks) == 3  # So the fourth shard is empty.
    shards = [
        engine.create_evaluator(plan, chunks[i::4]).score_holdout(weights.tobytes())
        for i in range(4)
    ]
    expected = roc_auc_score(labels, model.compute_scores(weights, features))
    assert engine.compute_metrics(shards).auc == pytest.approx(expected, abs=1e-6)
    expected_scores = model.compute_scores(weights, features[labels])
    assert np.allclose(collect_report_scores(shards[::-1])[0], expected_scores, atol=1e-3)


def test_held_out_table_with_one_class_is_refused():
    engine = TrainingEngine()
    chunks = encode_holdout_chunks(np.zeros((5, 4), np.float32), np.zeros(5))
    weights = create_model(ModelSettings(), 4).initialize_weights(0).tobytes()
    shard = engine.create_evaluator(create_plan(4), chunks).score_holdout(weights)
    with pytest.raises(TrainingError, match="0 rows with label 1"):
        engine.compute_metrics([shard])


def test_row_limits_follow_the_ceilings_and_bound_the_total_memory():
    ceilings = [(100, 10**7)] * 99 + [(0, 100), None]
    engine, plan = TrainingEngine(), create_plan(500, ceilings)
    *large, small, unenrolled = (engine.create_member_plan(plan, i).row_limits for i in range(101))
    assert all(positive >= 100 for positive, _ in large)
    assert sum(negative for _, negative in large) * 500 * 4 == pytest.approx(MAX_SAMPLE_BYTES, 1e-3)
    assert small == (MIN_ROW_LIMIT, MIN_ROW_LIMIT)
    assert unenrolled == (65_536, 65_536)


@pytest.mark.parametrize(
    "fields",
    [
        {"rounds": 0},
        {"objective": "hinge"},
        {"learning_rate": float("nan")},
        {"reference_fraction": 1},
        {"model": {"hidden_sizes": [0]}},
        {"model": {"module": "no_factory"}},
    ],
)
def test_invalid_settings_are_refused(fields):
    with pytest.raises(msgspec.ValidationError):
        msgspec.convert(fields, TrainingSettings)
