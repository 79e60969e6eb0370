"""A daily job that keeps its parent's network and rules, on a running cluster."""

import numpy as np
import pytest

from fedauc.api import predict_table
from fedauc.member import member
from fedauc.trees.columns import FOLD_COUNT
from testing.boosted_jobs import SMALL_NETWORK
from tests.client.support import run_onnx_outputs
from tests.coordinator import live_cluster
from tests.training.merchant_days import create_table, write_day

MEMBER_COUNT, ROW_COUNTS = 30, (1200, 1500)  # Their ceilings make the job a large one.
JOB = {"model": SMALL_NETWORK, "id_column": "id", "warm_start_version": "latest"}


def write_tables(directory, settings):
    write_day(directory, 0, MEMBER_COUNT, ROW_COUNTS)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(live_cluster, "write_consortium", write_tables)
        with live_cluster.run_cluster(tmp_path_factory.mktemp("kept")) as cluster:
            job = cluster.submit_job(**JOB, rounds=36, boosting_rounds=30, quorum_fraction=1.0)
            assert cluster.client.wait_for_job(job.job_id).promotion.is_promoted
            yield cluster


def submit_day(cluster, day, **options):
    write_day(cluster.directory.parent / "data", day, MEMBER_COUNT, ROW_COUNTS, **options)
    return cluster.submit_job(**JOB, quorum_fraction=1.0)


def test_next_day_keeps_the_network_and_members_download_no_old_rule(
    cluster, tmp_path, monkeypatch
):
    parent, restore_increments, deltas = cluster.client.get_model(), member.restore_increments, []

    def record_delta(message, held_data):
        restored = restore_increments(message, held_data)
        increments = b"".join(member.get_round_model(restored).increments)
        delta = member.get_round_model(message).delta[1]
        deltas.append((parent.ensemble in increments, parent.ensemble[-1000:] in delta))
        return restored

    monkeypatch.setattr(member, "restore_increments", record_delta)
    job = cluster.client.wait_for_job(submit_day(cluster, 1, scam_share=0.05).job_id)
    assert job.promotion.is_promoted and job.promotion.auc_difference.low > 0
    versions, model = cluster.client.list_versions(job.job_id), cluster.client.get_model()
    assert {version.stage for version in versions} == {"boosting"}
    assert model.weights == parent.weights and deltas.count((True, False)) >= MEMBER_COUNT
    assert cluster.client.get_job_report(job.job_id).boosting.round_count == len(versions)

    table, path = create_table(98, 300, 300, 0.1), tmp_path / "model.onnx"
    result = cluster.run_command("export", "--output", path)
    assert result.returncode == 0, result.stderr
    expected = predict_table(model, table)
    np.testing.assert_allclose(run_onnx_outputs(path, table)["score"], expected, rtol=0, atol=1e-5)


def test_job_survives_its_leader(cluster):
    parent, job = cluster.client.get_model(), submit_day(cluster, 2, scam_share=0.1)
    cluster.wait_for_versions(FOLD_COUNT - 1)
    cluster.processes[cluster.get_leader().replica_id].kill()
    job = cluster.client.wait_for_job(job.job_id)
    assert job.parent_version == parent.version and job.promotion.is_promoted
    assert cluster.client.get_model().weights == parent.weights
