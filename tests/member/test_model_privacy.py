"""No model, and no message to a member, has a digest of a held-out row."""

import asyncio

import msgspec
import pyarrow.parquet as pq

from fedauc.api import JobSpec, evaluate_model, load_model, save_model
from fedauc.deployment.config import load_member_config
from fedauc.member import check, promoted_model
from fedauc.protocol.promoted_model import decode_stored_model
from tests.coordinator.live_cluster import run_cluster
from tests.support import wait_until


def test_models_split_has_only_its_rule_and_one_table_digest(tmp_path, monkeypatch):
    received = []

    def record_model(data):
        received.append(model := decode_stored_model(data))
        return model

    # A member's `save_model` reduces the spec again, so its file hides what the leader sent.
    monkeypatch.setattr(promoted_model, "decode_stored_model", record_model)
    with run_cluster(tmp_path) as cluster:
        spec = JobSpec(holdout=cluster.holdout, rounds=2, promote=False)
        cluster.client.wait_for_job(cluster.client.submit_job(spec).job_id)
        cluster.client.promote_version(2, force=True)
        member_directory = min((cluster.directory / "members").glob("*/"))
        wait_until((model_path := member_directory / "model.safetensors").exists)
        delivered, fetched = load_model(model_path), cluster.client.get_model()
        leader_id = cluster.get_leader().replica_id
        schema = asyncio.run(check._fetch_schema(load_member_config(member_directory), leader_id))
    save_model(fetched, export_path := tmp_path / "exported.safetensors")
    assert received and load_model(export_path) == delivered
    assert schema.feature_spec.split is None
    for model in (*received, delivered, fetched):
        assert msgspec.to_builtins(model.feature_spec.split).keys() == {"rules", "table_digest"}
        assert model.feature_spec.report_filter is None
    evaluation = evaluate_model(delivered, pq.read_table(cluster.holdout))
    assert abs(evaluation.auc.value - delivered.metrics.auc) < 1e-6
