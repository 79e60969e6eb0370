"""A bank reviews, approves and rolls back on a running cluster, and the operator sees it."""

import json
import shutil

import pyarrow.parquet as pq
import pytest

from fedauc.api import FedaucError, compare_models, load_model, review_candidate
from fedauc.deployment.config import load_member_config, save_config
from fedauc.deployment.provisioning import enroll_members
from fedauc.member import promoted_model
from fedauc.protocol.promoted_model import ServedModel
from tests.coordinator.live_cluster import run_cluster, run_members
from tests.support import wait_until

BANK = "bank"


def wait_for_versions(cluster, *versions):
    def read_served_models():
        return next(x.served_models for x in cluster.client.list_members() if x.name == BANK)

    wait_until(lambda: read_served_models() == {"default": ServedModel(*versions)})


def test_bank_decides_which_promoted_version_it_serves(tmp_path, monkeypatch):
    monkeypatch.setattr(promoted_model, "CHECK_INTERVAL_SECONDS", 0.1)
    with run_cluster(tmp_path) as cluster:
        enroll_members(cluster.directory, [(BANK, (5000, 50_000))])
        directory = cluster.directory / "members" / BANK
        (days := directory / "days").mkdir()
        old_path, new_path = sorted(
            (tmp_path / "data" / "members").iterdir(),
            key=lambda path: pq.read_table(path)["label"].to_numpy().sum(),
        )[-2:]
        shutil.copy(old_path, days / "1.parquet")
        config = load_member_config(directory)
        config.data, config.require_approval = "days", True
        save_config(config)
        with run_members(cluster.directory, {BANK: days}):
            wait_for_versions(cluster, 0)
            cluster.client.wait_for_job(cluster.submit_job(rounds=6, quorum_fraction=1.0).job_id)
            wait_for_versions(cluster, 0, 6)
            assert not (directory / "model.safetensors").exists()
            output = cluster.run_command("review", directory).stdout
            assert "earlier jobs have used every file" in output
            assert cluster.run_command("approve", directory, output.split()[-1]).returncode == 0
            wait_for_versions(cluster, 6)

            assert "unfinished" in cluster.run_command("promote", 1).stderr
            assert cluster.run_command("promote", 1, "--force").returncode == 0
            wait_for_versions(cluster, 6, 1)
            shutil.copy(new_path, days / "2.parquet")
            review = json.loads(cluster.run_command("review", directory, "--json").stdout)
            models = [load_model(directory / f"{x}.safetensors") for x in ("model", "candidate")]
            expected = compare_models(*models, new_path).auc_difference.value
            assert review["comparison"]["auc_difference"]["value"] == pytest.approx(expected)
            assert f"AUC by {expected:+.4f}" in cluster.run_command("review", directory).stdout
            table = pq.read_table(new_path)
            pq.write_table(table.filter(table["label"].to_numpy() == 0), tmp_path / "late.parquet")
            unlabelled = review_candidate(directory, tmp_path / "late.parquet")
            assert [(x.version, x.auc) for x in unlabelled.evaluations] == [(6, None), (1, None)]
            with pytest.raises(FedaucError, match="absent"):
                review_candidate(directory, tmp_path / "absent.csv")

            cluster.client.promote_version(2, force=True)
            wait_for_versions(cluster, 6, 2)
            assert cluster.run_command("approve", directory, review["candidate_id"]).returncode == 1
        with run_members(cluster.directory, {BANK: days}):
            cluster.run_command("approve", directory, review_candidate(directory).candidate_id)
            wait_for_versions(cluster, 2)
            assert cluster.run_command("rollback", directory).stdout.startswith("6-")
            wait_for_versions(cluster, 6, 2)
            wait_until(lambda: len(cluster.get_leader().serving_groups) == 2)
            lines = [line.split() for line in cluster.run_command("status").stdout.splitlines()]
            assert ["default", "6,", "candidate", "2", "1", BANK] in lines
            assert ["default", "2", "8"] in [line[:3] for line in lines]
            assert "6, candidate 2" in cluster.run_command("members").stdout
