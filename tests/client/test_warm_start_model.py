"""A warm start has its parent's `[model]`, and refuses a job file that states another."""

import msgspec
import pytest

from fedauc.client.jobs.submission import resolve_model, resolve_warm_start
from fedauc.data.features.spec import CategoricalFeature, FeatureSpec, NumericFeature
from fedauc.protocol.job import JobFileError, JobSpec, load_job_spec, validate_job_spec
from tests.client.support import create_basis_model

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
