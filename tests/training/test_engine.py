import sys

import msgspec
import numpy as np
import pytest
from sklearn.metrics import roc_auc_score

from fedauc.algorithms.factory import create_model
from fedauc.algorithms.model import ModelSettings
from fedauc.training.contract.interface import TrainingError, TrainingPlan
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.engine import (
    MAX_SAMPLE_BYTES,
    MIN_ROW_LIMIT,
    TrainingEngine,
)
from fedauc.training.holdout.chunks import encode_holdout_chunks
from fedauc.training.holdout.evaluator import collect_report_scores
from tests.training.support import Job, create_consortium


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


@pytest.mark.parametrize(
    ("fraud_row_count", "fields", "expected_rows"),
    [
        (50_000, {}, (40_000, 64_000)),
        (200_000, {}, (80_000, 128_000)),
        (1_200_000, {}, (120_000, 192_000)),
        (1_200_000, {"positive_batch_rows": 50_000}, (50_000, 192_000)),
    ],
)
def test_default_batches_grow_with_the_fraud_row_count(fraud_row_count, fields, expected_rows):
    """Each of 16 members enrolls its exact row counts."""
    consortium, row_counts = create_consortium([(13_000, 13_000)]), (fraud_row_count // 16, 10**6)
    consortium.members = [consortium.members[0]._replace(row_counts=row_counts)] * 16
    job = Job(consortium, TrainingSettings(**fields))
    first = job.members[0].compute_update(job.snapshots[0].broadcast, 0)
    # The first fraud sum needs no noise even if the members hold only half of their ceilings.
    first_rows = max(expected_rows[0], min(fraud_row_count, 64_000)), expected_rows[1]
    assert 16 * np.array(first.batch_sizes) == pytest.approx(first_rows, abs=16)
    snapshot = job.apply_updates(dict.fromkeys(range(16), first))
    update = job.members[0].compute_update(snapshot.broadcast, 1)
    assert 16 * np.array(update.batch_sizes) == pytest.approx(expected_rows, abs=16)
    assert job.engine.create_member_plan(job.plan, 0).row_limits == expected_rows


def test_row_limits_are_unaffected_by_another_plan_at_any_point_of_the_call():
    """The trace function stands for another model's thread, which may run between any two lines."""
    engine = TrainingEngine()
    plan, other_plan = (create_plan(8, [(count, 100 * count)] * 10) for count in (10**5, 10**3))
    expected = TrainingEngine().create_member_plan(plan, 0)

    def interleave_other_plan(frame, event, argument):
        engine.create_member_plan(other_plan, 0)
        return interleave_other_plan

    previous_trace = sys.gettrace()
    sys.settrace(interleave_other_plan)
    try:
        member_plan = engine.create_member_plan(plan, 0)
    finally:
        sys.settrace(previous_trace)
    assert member_plan == expected
    assert msgspec.structs.replace(plan, row_ceilings=[(1, 2), None]).ceiling_totals == (1, 2)


def test_row_limits_follow_the_ceilings_and_bound_the_total_memory():
    ceilings = [(100, 10**7)] * 99 + [(0, 100), None]
    engine, plan = TrainingEngine(), create_plan(1500, ceilings)
    *large, small, unenrolled = (engine.create_member_plan(plan, i).row_limits for i in range(101))
    assert all(positive >= 100 for positive, _ in large)
    assert sum(negative for _, negative in large) * 1500 * 4 == pytest.approx(
        MAX_SAMPLE_BYTES, 1e-3
    )
    assert small == (MIN_ROW_LIMIT, MIN_ROW_LIMIT)
    assert unenrolled == (262_144, 262_144)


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
