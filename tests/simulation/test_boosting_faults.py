"""`fedauc simulate` with faults at the start of the boosting stage and during it."""

import json
import subprocess
import sys

import tomli_w

from fedauc.data.synthetic.writing import SyntheticSettings, write_consortium
from tests.training.regional_merchants import write_tables

NETWORK_ROUND_COUNT, ROUND_COUNT = 4, 24
FAULTS = [
    {"at_version": NETWORK_ROUND_COUNT, "action": "kill", "target": "leader"},
    {"at_version": 8, "action": "kill", "target": "members", "fraction": 0.25},
    {"at_version": 11, "action": "kill", "target": "helper"},
    {"at_version": 14, "action": "kill", "target": "worker"},
    {"at_version": 17, "action": "kill", "target": "all"},
]


def simulate_job(tmp_path, job, faults, process_count=1):
    scenario = {"fault": [fault | {"duration_seconds": 0.8} for fault in faults]}
    (tmp_path / "job.toml").write_text(tomli_w.dumps(job))
    (tmp_path / "scenario.toml").write_text(tomli_w.dumps(scenario))
    command = (
        "-m fedauc simulate data --output run --job job.toml --scenario scenario.toml "
        f"--workers 2 --member-processes {process_count}"
    )
    result = subprocess.run(
        [sys.executable, *command.split()], cwd=tmp_path, capture_output=True, text=True
    )
    assert result.returncode == 0, result.stderr

    return json.loads((tmp_path / "run" / "report.json").read_text())


def test_boosting_stage_continues_after_every_fault(tmp_path):
    settings = SyntheticSettings(
        member_count=8, row_count=20_000, fraud_rate=0.1, holdout_row_counts=(1000, 3000)
    )
    write_consortium(tmp_path / "data", settings)
    job = {
        "rounds": ROUND_COUNT,
        "boosting_rounds": ROUND_COUNT - NETWORK_ROUND_COUNT,
        "quorum_fraction": 1.0,
        "model": {"hidden_sizes": [2]},
    }
    report = simulate_job(tmp_path, job, FAULTS)
    versions = report["versions"]
    assert report["is_audited"] and report["violations"] == []
    assert len(report["faults"]) == len(FAULTS) and report["election_count"] >= 2
    assert [version["participant_count"] for version in versions] == [8] * ROUND_COUNT
    assert versions[-1]["holdout_auc"] > versions[NETWORK_ROUND_COUNT - 1]["holdout_auc"]


def test_counts_continue_after_a_member_and_the_leader_fail(tmp_path):
    write_tables(tmp_path / "data", member_count=6, class_row_count=3000)
    job = {"rounds": 20, "boosting_rounds": 16, "connect_timeout_seconds": 0.2}
    faults = [
        {
            "at_version": NETWORK_ROUND_COUNT,
            "action": "kill",
            "target": "members",
            "fraction": 0.17,
        },
        {"at_version": NETWORK_ROUND_COUNT + 3, "action": "kill", "target": "leader"},
    ]
    report = simulate_job(tmp_path, job | {"model": {"hidden_sizes": [2]}}, faults, 6)
    assert report["is_audited"] and report["violations"] == []
    assert len(report["versions"]) == 20 and len(report["faults"]) == len(faults)
