"""What a submission reads, and which model it starts from."""

import hashlib

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedauc.algorithms.factory import (
    add_square_terms,
    create_model,
    create_spec_model,
    list_used_columns,
    select_default_settings,
)
from fedauc.algorithms.metrics import compute_metrics
from fedauc.algorithms.model import MAX_PARAMETER_COUNT, ModelSettings
from fedauc.algorithms.network import list_continuous_inputs
from fedauc.api import JobSpec, TrainedModel, predict_table
from fedauc.client.jobs.baseline import score_baseline
from fedauc.client.jobs.check import check_job
from fedauc.client.jobs.submission import (
    create_request,
    read_job_holdout,
    resolve_model,
    resolve_warm_start,
)
from fedauc.data.features.spec import CategoricalFeature, FeatureSpec, NumericFeature
from fedauc.protocol.job import JobFileError, convert_settings, load_job_spec, validate_job_spec
from testing import split_tables
from tests.client.support import create_basis_model
from tests.data.support import write_parquet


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
    network = create_spec_model(spec.model, holdout.spec)
    weights = np.random.default_rng(0).normal(size=network.parameter_count).astype(np.float32)
    weights[np.isin(network.input_indexes, np.flatnonzero(network.term_inputs == 0))] = 0
    model = TrainedModel(
        version=1,
        job_name="old",
        label="label",
        feature_spec=holdout.spec,
        model_settings=spec.model,
        weights=weights.tobytes(),
        metrics=compute_metrics(weights, weights),
    )
    assert list_used_columns(spec.model, holdout.spec, model.weights) == ["velocity"]
    (chunk,), scores = (
        score_baseline(spec, model, holdout).chunks.values(),
        predict_table(model, path),
    )
    expected = np.r_[scores[holdout.labels], scores[~holdout.labels]]
    np.testing.assert_allclose(np.frombuffer(chunk, np.float32), expected, atol=1e-4)


# A job reads only the tables that its file names.


def write_rows(path, seed):
    path.parent.mkdir()
    amounts = np.random.default_rng(seed).normal(size=1000)
    pq.write_table(pa.table({"amount": amounts, "label": np.arange(1000) % 5 == 0}), path)


def test_empty_reference_does_not_read_the_working_directory(tmp_path, monkeypatch):
    write_rows(tmp_path / "jobs/holdout.parquet", seed=0)
    write_rows(tmp_path / "unrelated/rows.parquet", seed=1)
    (job_path := tmp_path / "jobs/job.toml").write_text(
        'holdout = "holdout.parquet"\nreference = ""\n'
    )
    monkeypatch.chdir(tmp_path / "unrelated")
    has_reference = read_job_holdout(load_job_spec(job_path), None).reference is not None
    assert not has_reference, "the job has the rows of the working directory"


# A warm start has its parent's `[model]`, and refuses a job file that states another.


FEATURE_SPEC = FeatureSpec((CategoricalFeature("shop", ("a",)),))


def load_warm_start(directory, model_table):
    (directory / "job.toml").write_text(f'warm_start_version = "latest"\n{model_table}')
    return validate_job_spec(load_job_spec(directory / "job.toml"))


@pytest.mark.parametrize("key", ["unit_count = 40", "head_count = 2", "unit_count = 41"])
def test_model_table_that_differs_from_the_parents_is_refused(tmp_path, key):
    spec = load_warm_start(tmp_path, f"[model]\n{key}")
    with pytest.raises(JobFileError, match=r"warm_start_version=7 has another \[model\]"):
        resolve_warm_start(spec, create_basis_model(FEATURE_SPEC, unit_count=4))


@pytest.mark.parametrize(
    ("model_table", "unit_count"),
    [("", 4), ("[model]", 4), ("[model]\nunit_count = 4", 4), ("[model]\nunit_count = 40", 40)],
)
def test_absent_or_equal_model_table_gives_the_parents(tmp_path, model_table, unit_count):
    parent = create_basis_model(FEATURE_SPEC, unit_count=unit_count)
    spec = resolve_warm_start(load_warm_start(tmp_path, model_table), parent)
    expected = JobSpec(warm_start_version=parent.version, model=parent.model_settings)
    assert msgspec.json.encode(spec) == msgspec.json.encode(expected)


@pytest.mark.parametrize(
    ("model_table", "fraud_ceiling", "unit_count"),
    [
        ("", 0, 40),
        ("", 300_000, 40),
        ("", 750_000, 68),
        ("", 10**8, 96),
        ("[model]\nunit_count = 40", 10**8, 40),
        ("[model]\nhead_count = 3", 10**8, 40),
    ],
)
def test_cold_start_without_a_model_table_grows_with_the_fraud_ceilings(
    tmp_path, model_table, fraud_ceiling, unit_count
):
    (tmp_path / "job.toml").write_text(model_table)
    spec = resolve_model(load_job_spec(tmp_path / "job.toml"), None, FEATURE_SPEC, fraud_ceiling)
    assert spec.model.unit_count == unit_count


def test_warm_start_and_wide_table_do_not_grow(tmp_path):
    parent = create_basis_model(FEATURE_SPEC, unit_count=4)
    spec = load_warm_start(tmp_path, "")
    assert resolve_model(spec, parent, FEATURE_SPEC, 10**8).model.unit_count == 4
    features = tuple(NumericFeature(f"x{index}", (0.0, 1.0), (0.0, 1.0)) for index in range(1500))
    assert resolve_model(spec, None, FeatureSpec(features), 10**8).model.unit_count == 40


def test_table_with_many_terms_grows_less():
    features = (CategoricalFeature("shop", tuple(map(str, range(500)))),)
    assert resolve_model(JobSpec(), None, FeatureSpec(features), 10**8).model.unit_count == 64


# A cold start on over 1,024 numeric columns has squares, as far as the parameter limit allows.


def test_table_of_over_1024_numeric_columns_has_squares(tmp_path):
    numbers = np.random.default_rng(0).normal(size=(1025, 60))
    table = {f"x{index}": values for index, values in enumerate(numbers)}
    path = write_parquet(tmp_path / "holdout.parquet", table | {"label": np.arange(60) % 2})
    spec = read_job_holdout(JobSpec(holdout=str(path)), None).spec
    assert np.sum(create_spec_model(ModelSettings(), spec).term_orders == 1) == 1025


@pytest.mark.parametrize(
    ("column_count", "unit_count", "square_count"),
    [(1024, 40, 1024), (1530, 40, 1530), (2048, 40, 1013), (1100, 128, 380), (1400, 128, 80)],
)
def test_squares_stay_within_the_parameter_limit(column_count, unit_count, square_count):
    knots, settings = (-1.0, 0.0, 1.0), ModelSettings(unit_count=unit_count)
    features = tuple(NumericFeature(f"x{index}", knots, knots) for index in range(column_count))
    model = create_spec_model(settings, add_square_terms(settings, FeatureSpec(features)))
    assert np.sum(model.term_orders == 1) == square_count
    assert model.parameter_count <= MAX_PARAMETER_COUNT


@pytest.mark.parametrize("column_count", [1530, 1531, 1800, 2047])
@pytest.mark.parametrize("bucket_count", [0, 32_768])
def test_default_network_has_the_square_of_every_column(column_count, bucket_count):
    knots = (-1.0, 0.0, 1.0)
    features = [NumericFeature(f"x{index}", knots, knots) for index in range(column_count)]
    if bucket_count:
        features.append(CategoricalFeature("merchant", (), bucket_count=bucket_count))
    spec = FeatureSpec(tuple(features))
    spec = add_square_terms(settings := select_default_settings(spec, 0), spec)
    assert select_default_settings(spec, 10**7) == settings
    assert create_spec_model(settings, spec).parameter_count <= MAX_PARAMETER_COUNT
    network = create_model(settings, spec.input_width, list_continuous_inputs(spec))
    assert np.sum(network.term_orders == 1) == column_count
    assert (settings == ModelSettings()) == (column_count == 1530 and not bucket_count)


@pytest.mark.parametrize("copy_count", [1, 2, 10])
def test_first_table_of_repeated_rows_is_a_fault(tmp_path, copy_count):
    table = split_tables.create_table(0, 4000 // copy_count)
    burst = table.take(np.zeros(500, int))  # Equal rows alone are no fault.
    table = pa.concat_tables([table, burst] * copy_count)
    check = check_job(JobSpec(holdout=str(split_tables.write_table(tmp_path / "a.parquet", table))))
    assert check.has_fault == (copy_count > 1)
    assert all(f"multiple of {copy_count} times" in finding.text for finding in check.findings)
