import hashlib

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fedauc.algorithms.factory import (
    create_model,
    create_spec_model,
    list_used_columns,
    transfer_weights,
)
from fedauc.algorithms.metrics import compute_metrics
from fedauc.api import JobSpec, TrainedModel, predict_table
from fedauc.client.jobs.baseline import score_baseline
from fedauc.client.jobs.submission import create_request, read_job_holdout
from fedauc.data.features.spec import FeatureSpec
from fedauc.protocol.job import convert_settings


def create_table(seed):
    generator = np.random.default_rng(seed)
    columns = {name: generator.normal(seed, 1, 600) for name in ("amount", "velocity")}
    return pa.table(columns | {"label": np.arange(600) % 2})


def test_baseline_scores_the_rows_that_the_new_job_selects_with_the_old_features(tmp_path):
    path = tmp_path / "holdout.parquet"
    pq.write_table(create_table(0), path)
    fields = {"features": {"optional": ["velocity"]}, "model": {"hidden_sizes": [4]}}
    old_spec = convert_settings(fields | {"holdout": str(path), "reference_fraction": 0}, JobSpec)
    feature_spec = read_job_holdout(old_spec, None).spec
    weights = create_model(old_spec.model, feature_spec.input_width).initialize_weights(0)
    model = TrainedModel(
        version=1,
        job_name="old",
        label="label",
        feature_spec=feature_spec,
        model_settings=old_spec.model,
        weights=weights.tobytes(),
        metrics=compute_metrics(weights, weights),
    )

    labels = np.resize(["fraud", "pending", "legit"], 600)
    pq.write_table(pa.table({"amount": create_table(1)["amount"], "label": labels}), path)
    values = {"positive": ["fraud"], "negative": ["legit"], "skip": ["pending"]}
    fields = {"holdout": str(path), "reference_fraction": 0, "features": {"labels": values}}
    spec = convert_settings(fields, JobSpec)
    baseline, chunks, _ = score_baseline(spec, model, read_job_holdout(spec, None, promoted=model))
    assert not baseline.error
    scores = predict_table(model, path)
    expected = np.r_[scores[labels == "fraud"], scores[labels == "legit"]]
    actual = np.frombuffer(b"".join(chunks.values()), np.float32)
    np.testing.assert_allclose(actual, expected, atol=1e-5)


def test_digest_of_a_directory_is_that_of_its_sha256sum_lines(tmp_path):
    lines = ""
    for day in (1, 2):
        path = tmp_path / f"day={day}/part.parquet"
        path.parent.mkdir()
        pq.write_table(create_table(day), path)
        lines += f"{hashlib.sha256(path.read_bytes()).hexdigest()}  day={day}/part.parquet\n"
    for source in (tmp_path, tmp_path / "*/*.parquet"):
        spec = JobSpec(holdout=str(source))
        request = create_request(spec, "request", read_job_holdout(spec, None), None)
        assert request.table_digests == {"holdout": hashlib.sha256(lines.encode()).hexdigest()}


def test_baseline_gives_the_scores_of_a_model_that_uses_only_some_columns(tmp_path):
    pq.write_table(create_table(0), path := tmp_path / "holdout.parquet")
    spec = JobSpec(holdout=str(path), reference_fraction=0)
    holdout = read_job_holdout(spec, None)
    kept_spec = FeatureSpec(holdout.spec.features[1:])
    count = create_spec_model(spec.model, kept_spec).parameter_count
    weights = np.random.default_rng(0).normal(size=count).astype(np.float32)
    model = TrainedModel(
        version=1,
        job_name="old",
        label="label",
        feature_spec=holdout.spec,
        model_settings=spec.model,
        weights=transfer_weights(spec.model, kept_spec, holdout.spec, weights.tobytes()),
        metrics=compute_metrics(weights, weights),
    )
    assert list_used_columns(spec.model, holdout.spec, model.weights) == ["velocity"]
    (chunk,), scores = (
        score_baseline(spec, model, holdout).chunks.values(),
        predict_table(model, path),
    )
    expected = np.r_[scores[holdout.labels], scores[~holdout.labels]]
    np.testing.assert_allclose(np.frombuffer(chunk, np.float32), expected, atol=1e-4)
