"""Jobs with a boosting stage, on a running cluster."""

import json

import numpy as np
import pyarrow.parquet as pq
import pytest
import tomli_w
from sklearn.metrics import roc_auc_score

from fedauc.api import FedaucError, Predictor, load_model, predict_table
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.holdout.reading import read_holdout
from fedauc.data.synthetic.writing import SyntheticSettings
from fedauc.member.promoted_model import MODEL_FILE
from fedauc.trees.ensemble import decode_ensemble
from testing.boosted_jobs import SMALL_NETWORK
from tests.client.support import run_onnx_outputs
from tests.coordinator.live_cluster import run_cluster
from tests.support import wait_until

NETWORK_ROUND_COUNT, ROUND_COUNT = 5, 20
JOB = {
    "rounds": ROUND_COUNT,
    "boosting_rounds": ROUND_COUNT - NETWORK_ROUND_COUNT,
    "model": SMALL_NETWORK,
    "quorum_fraction": 1.0,
}
CONSORTIUM = SyntheticSettings(
    member_count=8, row_count=40_000, fraud_rate=0.1, holdout_row_counts=(3000, 8000)
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("boosting"), settings=CONSORTIUM) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def submission(cluster):
    job = JOB | {"holdout": cluster.holdout, "model": {"hidden_sizes": SMALL_NETWORK.hidden_sizes}}
    (path := cluster.directory / "job.toml").write_text(tomli_w.dumps(job))
    result = cluster.run_command("job", "submit", path, "--wait")
    assert result.returncode == 0, result.stderr
    return result


@pytest.fixture(scope="module")
def first_job(cluster, submission):
    return cluster.client.wait_for_job(1)


def count_rules(model):
    return len(decode_ensemble(model.ensemble).values) if model.ensemble else 0


def test_every_version_exports_the_model_whose_auc_it_records(cluster, first_job):
    holdout = read_holdout(cluster.holdout, "label", FeatureSettings())
    is_report, rule_counts = holdout.row_hashes >= 2**63, []
    for summary in cluster.client.list_versions(first_job.job_id):
        model = cluster.client.get_model(summary.version)
        scores = Predictor(model).score_table(cluster.holdout)["score"].to_numpy()
        auc = roc_auc_score(holdout.labels[is_report], scores[is_report])
        assert auc == pytest.approx(summary.metrics.auc, abs=1e-6)
        rule_counts.append(count_rules(model))
    assert len(rule_counts) == ROUND_COUNT and not any(rule_counts[:NETWORK_ROUND_COUNT])
    assert rule_counts[:-1] == sorted(rule_counts[:-1]) and rule_counts[-1]


def test_warm_start_is_compared_with_the_whole_promoted_model(cluster, first_job):
    assert cluster.client.get_promoted_version() == ROUND_COUNT
    job_id = cluster.submit_job(**JOB, warm_start_version="latest", promote=False).job_id
    job = cluster.client.wait_for_job(job_id)
    assert job.promotion.baseline_auc == pytest.approx(first_job.holdout_auc, abs=1e-6)
    parent, child = map(cluster.client.get_model, (ROUND_COUNT, job.last_version))
    assert count_rules(child) < 1.5 * count_rules(parent)


def test_boosting_rounds_without_reference_rows_are_refused(cluster, first_job):
    with pytest.raises(FedaucError, match="too few reference rows"):
        cluster.submit_job(**JOB, reference_fraction=0)


def test_progress_history_and_report_show_the_stage(cluster, submission):
    versions = cluster.client.list_versions(1)
    models = [cluster.client.get_model(summary.version) for summary in versions]
    assert [summary.rule_count for summary in versions] == list(map(count_rules, models))
    stages = ["network"] * NETWORK_ROUND_COUNT + ["boosting"] * (ROUND_COUNT - NETWORK_ROUND_COUNT)
    assert [summary.stage for summary in versions] == stages
    network, last = versions[NETWORK_ROUND_COUNT - 1], versions[-1]
    boosting = cluster.client.get_job_report(1).boosting
    assert (boosting.network_version, boosting.rule_count) == (network.version, last.rule_count)
    assert boosting.auc_gain == last.metrics.auc - network.metrics.auc > 0
    assert not boosting.is_network_alone

    assert f"boosting from version {network.version + 1}" in submission.stderr
    assert f"rules {last.rule_count:,}" in submission.stdout
    assert boosting.description in submission.stdout
    assert boosting.description in cluster.run_command("job", "report", 1).stdout
    last_line = cluster.run_command("history", "--job", 1).stdout.strip().splitlines()[-1]
    assert last_line.split()[-1] == f"{last.rule_count:,}"


@pytest.mark.parametrize("version", [ROUND_COUNT - 3, ROUND_COUNT])
def test_member_file_and_export_score_as_the_promoted_version(
    cluster, submission, tmp_path, version
):
    model, table = cluster.client.get_model(version), pq.read_table(cluster.holdout)
    assert count_rules(model)
    expected = predict_table(model, table)
    cluster.client.promote_version(version, force=True)
    path = cluster.directory / "members" / "member_0000" / MODEL_FILE
    wait_until(lambda: path.exists() and load_model(path).version == version)
    np.testing.assert_array_equal(predict_table(load_model(path), table), expected)
    result = cluster.run_command("export", "--output", tmp_path / "model.onnx")
    assert result.returncode == 0, result.stderr
    actual = run_onnx_outputs(tmp_path / "model.onnx", table)["score"]
    np.testing.assert_allclose(actual, expected, rtol=0, atol=1e-5)


def test_verify_accepts_the_log_of_a_boosting_job(cluster, first_job):
    replica_id = cluster.get_leader().replica_id
    cluster.processes[replica_id].terminate()
    cluster.processes[replica_id].wait()
    result = cluster.run_command("verify", cluster.directory / f"replicas/{replica_id}", "--json")
    verification = json.loads(result.stdout)
    assert verification["problems"] == [] and verification["version"] > NETWORK_ROUND_COUNT
