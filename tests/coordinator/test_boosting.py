"""Jobs with a boosting stage, on a running cluster."""

import pytest
from sklearn.metrics import roc_auc_score

from fedauc.api import FedaucError, Predictor
from fedauc.data.holdout import read_holdout
from fedauc.data.spec import FeatureSettings
from fedauc.data.synthetic.writing import SyntheticSettings
from fedauc.trees.ensemble import decode_ensemble
from testing.boosted_jobs import SMALL_NETWORK
from tests.coordinator.live_cluster import run_cluster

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
def first_job(cluster):
    return cluster.client.wait_for_job(cluster.submit_job(**JOB).job_id)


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
