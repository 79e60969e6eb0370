"""Runs the commands of docs/members/own-model.md at a member of a running cluster."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from fedauc.api import Predictor, load_model
from fedauc.deployment.config import load_member_config, save_config
from fedauc.deployment.provisioning import enroll_members
from tests.client.bank import PRIVATE_COLUMNS, draw_rows, get_labels
from tests.client.support import run_onnx_outputs
from tests.coordinator.live_cluster import run_cluster, run_members
from tests.support import wait_until

PAGE = (Path(__file__).parents[2] / "docs" / "members" / "own-model.md").read_text()


def write_consortium(directory, _):
    (directory / "members").mkdir(parents=True)
    for seed, name in enumerate(["holdout", "members/a", "members/b", "members/c"], 10):
        table = draw_rows(seed, 6000).drop_columns(PRIVATE_COLUMNS)
        pq.write_table(table, directory / f"{name}.parquet")


def test_page_leads_to_an_approved_and_adapted_onnx_file(tmp_path, monkeypatch):
    def run_script(*command, **variables):
        environment = os.environ | variables
        return subprocess.check_output(command, cwd=tmp_path, env=environment, text=True)

    def run_shell(script, **variables):
        function = f'fedauc() {{ "{sys.executable}" -m fedauc "$@"; }}\n'
        return run_script("bash", "-ec", function + script, **variables)

    monkeypatch.setattr("tests.coordinator.live_cluster.write_consortium", write_consortium)
    review, approval, *other_steps = re.findall(r"```sh\n(.*?)```", PAGE, re.DOTALL)
    with run_cluster(tmp_path) as cluster:
        enroll_members(cluster.directory, [("bank", (5000, 50_000))])
        (directory := tmp_path / "member").symlink_to(cluster.directory / "members" / "bank")
        (directory / "days").mkdir()
        pq.write_table(draw_rows(1, 8000), directory / "days" / "march.parquet")
        config = load_member_config(directory)
        config.data, config.require_approval = "days", True
        save_config(config)
        with run_members(cluster.directory, {"bank": directory / "days"}):
            wait_until(lambda: cluster.get_leader().connected_member_count == 4)
            job_id = cluster.submit_job(rounds=8, quorum_fraction=1.0).job_id
            cluster.client.wait_for_job(job_id)
            wait_until((directory / "candidate.safetensors").exists)
            pq.write_table(new_rows := draw_rows(2, 8000, "2026-04-01"), tmp_path / "new.parquet")
            run_shell(approval, CANDIDATE_ID=run_shell(review).split()[-1])
            output = run_shell("".join(other_steps))
            run_script(sys.executable, "-c", re.findall(r"```python\n(.*?)```", PAGE, re.DOTALL)[0])
        report = cluster.client.get_job_report(job_id)

    assert "of these rows trained the shared model" in output
    assert "The second model is better" in output
    page = (tmp_path / "adapted.html").read_text()
    card, _ = json.loads(re.search(r'type="application/json">(.*?)</script>', page)[1])
    assert card["lineage"]["job_id"] == job_id and card["lineage"]["is_masked"]
    assert card["lineage"]["margin"] == report.margin
    assert card["lineage"]["promotion"] == f"promoted: {report.job.promotion.reason}"
    assert card["adaptation"]["private_columns"] == PRIVATE_COLUMNS
    model = load_model(tmp_path / "adapted.safetensors")
    expected = Predictor(model, false_positive_rate=0.01, amount_column="amount").score_table(
        new_rows
    )
    outputs = run_onnx_outputs(tmp_path / "adapted.onnx", new_rows)
    np.testing.assert_allclose(outputs["score"], expected["score"], atol=1e-5)
    assert (outputs["alert"] == expected["alert"].to_numpy()).mean() > 0.999
    assert 0.005 < outputs["alert"][~get_labels(new_rows)].mean() < 0.02
