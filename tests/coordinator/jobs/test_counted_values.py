"""A job whose merchants are learned from the members' counts, on a running cluster."""

from collections import Counter

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace
from sklearn.metrics import roc_auc_score

from fedauc.api import JobSpec, Predictor, predict_table
from fedauc.client.jobs import counted_values
from fedauc.client.jobs.submission import read_job_holdout
from fedauc.data.features.spec import MAX_BUCKET_COUNT, FeatureSettings
from fedauc.data.fitting.profiling import profile_table
from testing.boosted_jobs import SMALL_NETWORK
from tests.client.support import run_onnx_outputs
from tests.coordinator import live_cluster

MEMBER_COUNT, MERCHANT_COUNT = 8, 6000
JOB = {"model": SMALL_NETWORK, "quorum_fraction": 1.0, "rounds": 34, "boosting_rounds": 30}


def create_table(seed, fraud_count, legitimate_count):
    """Half of the rows are at rare merchants, but half of the fraud rows at 600 frequent ones."""
    generator, row_count = np.random.default_rng(seed), fraud_count + legitimate_count
    merchants = generator.integers(MERCHANT_COUNT, size=row_count)
    merchants[1::4], merchants[2::4] = generator.integers(10**6, size=(2, row_count // 4))
    merchants[:fraud_count:2] %= MERCHANT_COUNT // 10
    return pa.table(
        {
            "amount": generator.normal(size=row_count),
            "merchant": np.char.add("shop ", merchants.astype(str)),
            "label": (np.arange(row_count) < fraud_count).astype(int),
        }
    )


def write_tables(directory, settings):
    (directory / "members").mkdir(parents=True)
    pq.write_table(create_table(0, 3000, 8000), directory / "holdout.parquet")
    for index in range(MEMBER_COUNT):
        path = directory / "members" / f"member_{index:04d}.parquet"
        pq.write_table(create_table(index + 1, 4500, 20_000), path)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(live_cluster, "write_consortium", write_tables)
        patch.setattr(counted_values, "MIN_FRAUD_CEILING", MEMBER_COUNT * 5000)
        with live_cluster.run_cluster(tmp_path_factory.mktemp("counted")) as cluster:
            yield cluster


def train_model(cluster, **settings):
    job = cluster.client.wait_for_job(cluster.submit_job(**JOB | settings).job_id)
    return cluster.client.get_model(job.last_version)


@pytest.fixture(scope="module")
def model(cluster):
    return train_model(cluster)


def test_rules_learn_merchants_from_more_buckets_than_a_network_has(model):
    spec, table = model.feature_spec, create_table(99, 4000, 8000)
    assert not spec.list_lookup_inputs() and spec.features[1].bucket_count > MAX_BUCKET_COUNT
    assert roc_auc_score(table["label"], predict_table(model, table)) > 0.7


def test_onnx_and_reasons_use_the_counted_merchants(cluster, model, tmp_path):
    table, path = create_table(98, 200, 200), tmp_path / "model.onnx"
    result = cluster.run_command("export", "--version", model.version, "--output", path)
    assert result.returncode == 0, result.stderr
    scores = predict_table(model, table)
    np.testing.assert_allclose(run_onnx_outputs(path, table)["score"], scores, rtol=0, atol=1e-5)
    explained = Predictor(model, reason_count=1).score_table(table.take([scores.argmax()]))
    assert explained["reason_1"][0].as_py().startswith("merchant")
    assert_reasons_compare_with_the_most_frequent_merchant(cluster, model)


def assert_reasons_compare_with_the_most_frequent_merchant(cluster, model):
    counts = Counter(pq.read_table(cluster.holdout)["merchant"].to_pylist())
    merchant = min(counts, key=lambda name: (-counts[name], name))
    assert isinstance(model.feature_spec.statistics.columns["merchant"].typical_value, float)
    table = create_table(98, 200, 200)
    typical = table.set_column(1, "merchant", pa.array([merchant] * len(table)))
    expected = (predict_table(model, table) - predict_table(model, typical)).clip(0)
    result, effects = Predictor(model, reason_count=2).score_table(table), np.zeros(len(table))
    for name in "reason_1", "reason_2":
        is_merchant = np.array(result[name].to_pylist()) == "merchant"
        effects[is_merchant] = result[f"{name}_effect"].to_numpy()[is_merchant]
    np.testing.assert_allclose(effects, expected, atol=1e-4)


@pytest.mark.parametrize("fraud_ceilings", [(10**6,), (10**6, 100), (10**6, 100, 10**6)])
def test_typical_value_follows_each_change_of_the_buckets(cluster, fraud_ceilings):
    job = JobSpec(holdout=cluster.holdout)
    holdout = read_job_holdout(job, None)
    for fraud_ceiling in fraud_ceilings:
        holdout = counted_values.select_value_model(job, holdout, fraud_ceiling)
    assert holdout.spec.statistics == profile_table(holdout.batches, holdout.spec)


def test_warm_start_with_an_optional_merchant_gets_lookup_weights(cluster, model):
    features = FeatureSettings(optional=("merchant",))
    child = train_model(cluster, warm_start_version=model.version, features=features, promote=False)
    table = create_table(99, 4000, 8000)
    assert roc_auc_score(table["label"], predict_table(child, table)) > 0.6


def test_warm_start_keeps_the_counted_buckets(cluster, model):
    child = train_model(cluster, warm_start_version=model.version, promote=False)
    assert not child.feature_spec.has_lookup_weights
    assert (
        child.feature_spec.features[1].bucket_count == model.feature_spec.features[1].bucket_count
    )


def test_warm_start_without_rules_gets_lookup_weights(cluster, model):
    settings = {"rounds": 12, "boosting_rounds": 0, "promote": False}
    child = train_model(cluster, warm_start_version=model.version, **settings)
    assert 1 < child.feature_spec.features[1].bucket_count <= MAX_BUCKET_COUNT
    table = create_table(99, 4000, 8000)
    assert roc_auc_score(table["label"], predict_table(child, table)) > 0.65
    assert_reasons_compare_with_the_most_frequent_merchant(cluster, child)

    # Release 0.5.0 stored the parent's index, which is beyond the child's buckets.
    columns, feature = child.feature_spec.statistics.columns, child.feature_spec.features[1]
    index = columns["merchant"].typical_value + 3 * feature.bucket_count
    columns["merchant"] = replace(columns["merchant"], typical_value=index)
    assert_reasons_compare_with_the_most_frequent_merchant(cluster, child)


@pytest.mark.parametrize("boosting_rounds", [0, 30])
def test_check_shows_the_features_of_the_submitted_job(cluster, boosting_rounds):
    settings = {"rounds": 1 + boosting_rounds, "boosting_rounds": boosting_rounds, "promote": False}
    checked = cluster.client.check_job(JobSpec(holdout=cluster.holdout, **JOB | settings))
    expected = train_model(cluster, **settings).feature_spec
    assert checked.feature_spec.features == expected.features
    assert checked.feature_spec.has_lookup_weights == (not boosting_rounds)


@pytest.mark.parametrize(
    ("settings", "fraud_ceiling", "has_lookup_weights"),
    [
        ({}, 10**6, False),
        ({}, 10_000, True),
        ({"boosting_rounds": 0}, 10**6, True),
        ({"rounds": 40}, 10**6, True),
        ({"reference_fraction": 0.1}, 10**6, True),
        ({"features": FeatureSettings(optional=("merchant",))}, 10**6, True),
        ({"features": FeatureSettings(optional=("amount",))}, 10**6, False),
    ],
)
def test_job_keeps_lookup_weights_unless_its_rules_can_replace_them(
    cluster, settings, fraud_ceiling, has_lookup_weights
):
    job = JobSpec(holdout=cluster.holdout, **settings)
    holdout = counted_values.select_value_model(job, read_job_holdout(job, None), fraud_ceiling)
    assert holdout.spec.has_lookup_weights == has_lookup_weights
