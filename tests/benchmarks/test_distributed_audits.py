"""The checks of worker hosts and members' files fail on falsified runs."""

import json
from pathlib import Path

import pytest
from typer.testing import CliRunner

from benchmarks.faults import distributed_members
from benchmarks.faults.distributed_hosts import Probe, summarize_probes
from fedauc.member.consent import CONSENT_FILE, Consent, save_consent
from fedauc.member.data_history import HISTORY_FILE, DataHistory, JobRecord, save_history
from fedauc.member.promoted_model import MODEL_FILE


@pytest.mark.parametrize(
    ("listening_time", "expected_violation"),
    [(2, None), (8, "without its replica"), (21, "no round completed")],
)
def test_host_rules(listening_time: int, expected_violation: str | None) -> None:
    probes = [Probe(time, 0, "0.a", time == listening_time) for time in range(30)]
    probes += [Probe(time, 1, "1.a", True) for time in range(30)]
    summary = summarize_probes(probes, outages=[(0, 0, 10)], rounds=[(0, 20, 22), (1, 22, 24)])
    assert summary["violation_count"] == bool(expected_violation)
    assert (expected_violation or "[]") in str(summary["first_violations"])


@pytest.mark.parametrize("file_name", [CONSENT_FILE, HISTORY_FILE, MODEL_FILE])
def test_member_audit_detects_truncation(tmp_path: Path, file_name: str) -> None:
    def list_violations() -> object:
        arguments = ["audit", str(tmp_path), "--output", str(tmp_path)]
        result = CliRunner().invoke(distributed_members.app, arguments)
        return json.loads(result.stdout)["first_violations"]

    directory = tmp_path / "members" / "bank"
    job = JobRecord(job_id=1, new_data_job_id=1, row_count=1, partitions=[])
    save_history(directory, DataHistory(jobs=[job]))
    save_consent(directory, Consent(label="label"))
    assert list_violations() == list_violations() == []
    (directory / file_name).write_bytes(b"")
    assert list_violations() == [f"bank lost {file_name}"]
