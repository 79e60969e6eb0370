"""Jobs with `holdout_source = "members"` on replica processes. The tests run in order."""

from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from sklearn.metrics import roc_auc_score

from fedauc.api import FedaucError, JobSpec, predict_table
from fedauc.data.member_rule import mark_reserved_rows
from fedauc.data.selection import Selection
from fedauc.data.tables import Dataset
from tests.coordinator.live_cluster import SMALL_CONSORTIUM, run_cluster
from tests.support import wait_until

SETTINGS = replace(SMALL_CONSORTIUM, member_count=5, row_count=40_000)
KEYS = {"holdout_source": "members", "id_column": "transaction_id", "quorum_fraction": 1}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("member_holdout"), settings=SETTINGS) as cluster:
        cluster.member_directory = cluster.directory.parent / "data/members"
        for path in cluster.member_directory.iterdir():
            table = pq.read_table(path)
            ids = pa.array([f"{path.stem}-{index}" for index in range(len(table))])
            pq.write_table(table.append_column("transaction_id", ids), path)
        yield cluster


def run_job(cluster, request_id=None, **keys):
    job = cluster.client.submit_job(JobSpec(**KEYS | keys), request_id)
    return cluster.client.wait_for_job(job.job_id)


def score_reserved_rows(cluster, version):
    model, tables = cluster.client.get_model(version), []
    rule = model.feature_spec.member_rule
    for path in sorted(cluster.member_directory.iterdir()):
        batches = Dataset(str(path), ["label"]).read_batches(Selection(["transaction_id"]))
        is_reserved = np.concatenate([mark_reserved_rows(batch, rule) for batch in batches])
        tables.append(pq.read_table(path).filter(is_reserved))
    table = pa.concat_tables(tables, promote_options="permissive")
    return table["label"].to_numpy().astype(bool), np.asarray(predict_table(model, table))


def test_recorded_metrics_are_those_of_the_reserved_rows(cluster, tmp_path):
    path = tmp_path / "job.toml"
    path.write_text(
        'holdout_source = "members"\nid_column = "transaction_id"\n'
        "quorum_fraction = 1\nrounds = 14\nboosting_rounds = 4\n"
    )
    result = cluster.run_command("job", "submit", path, "--wait")
    assert result.returncode == 0, result.stdout + result.stderr
    job = cluster.client.get_job_status().job
    assert job.promotion.is_promoted and cluster.client.get_promoted_version() == 14
    labels, scores = score_reserved_rows(cluster, 14)
    metrics = cluster.client.get_model().metrics
    assert sum(metrics.positive_histogram) == labels.sum()
    assert job.holdout_auc == metrics.auc == pytest.approx(roc_auc_score(labels, scores), abs=2e-4)
    assert metrics.auc > 0.8 and metrics.thresholds
    for item in metrics.thresholds:
        rate = (scores[~labels] > item.score).mean()
        assert rate == pytest.approx(item.false_positive_rate, rel=0.15, abs=3e-4)
    assert not cluster.client.get_model(13).metrics.thresholds
    report = cluster.run_command("job", "report").stdout
    assert "No margin applies against hostile members" in report


def test_warm_start_is_compared_with_the_promoted_version(cluster):
    job = run_job(cluster, "second", rounds=3, warm_start_version="latest")
    labels, scores = score_reserved_rows(cluster, 14)
    assert job.promotion.baseline_auc == pytest.approx(roc_auc_score(labels, scores), abs=2e-4)
    job_count = len(cluster.client.list_jobs())
    assert run_job(cluster, "second", rounds=3, warm_start_version="latest") == job
    assert len(cluster.client.list_jobs()) == job_count


def test_worse_version_is_not_promoted(cluster):
    promoted = cluster.client.get_promoted_version()
    job = run_job(cluster, rounds=1, learning_rate=1e-6)
    assert not job.promotion.is_promoted and cluster.client.get_promoted_version() == promoted


def test_other_reserved_rows_are_not_compared(cluster):
    job = run_job(cluster, rounds=2, reference_fraction=0.7)
    assert "cannot be compared" in job.promotion.reason
    with pytest.raises(FedaucError, match="cannot start warm"):
        run_job(cluster, rounds=2, reference_fraction=0.7, warm_start_version=14)


def test_missing_id_column_and_too_few_reserved_rows_fail_before_training(cluster):
    with pytest.raises(FedaucError, match="column 'absent'"):
        run_job(cluster, id_column="absent")
    with pytest.raises(FedaucError, match="lower reference_fraction"):
        run_job(cluster, min_sum_rows=256)


def test_measurement_survives_a_failover(cluster):
    job = cluster.client.submit_job(JobSpec(**KEYS, rounds=2, promote=False))
    leader = cluster.get_leader()
    wait_until(
        lambda: cluster.client.get_job_status(job.job_id).job.state not in ("queued", "running")
    )
    cluster.processes[leader.replica_id].kill()
    job = cluster.client.wait_for_job(job.job_id)
    labels, scores = score_reserved_rows(cluster, job.last_version)
    assert job.holdout_auc == pytest.approx(roc_auc_score(labels, scores), abs=2e-4)
    assert not job.promotion.is_promoted
