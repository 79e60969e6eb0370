import json
import os
import shutil
import signal
import subprocess
import sys

import psutil
import pyarrow.parquet as pq
import pytest
from sklearn.metrics import roc_auc_score

from fedauc.api import Cluster, JobError, load_model, predict_table
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.holdout.reading import read_holdout
from testing.live_directory import copy_live_directory
from tests.coordinator.live_cluster import run_cluster
from tests.support import wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("commands")) as cluster:
        cluster.client.wait_for_job(cluster.submit_job("first", rounds=5).job_id)
        yield cluster


def test_repeated_request_id_starts_no_second_job(cluster):
    assert cluster.submit_job("first", rounds=5).job_id == 1


def test_running_and_queued_jobs_can_be_cancelled(cluster):
    job = cluster.submit_job(rounds=100_000)
    queued = cluster.submit_job()
    assert f"queued behind job {job.job_id}" in cluster.run_command("job", "status").stdout
    assert cluster.client.cancel_job(queued.job_id).state == "cancelled"
    assert cluster.run_command("job", "cancel", job.job_id).returncode == 0
    assert cluster.run_command("job", "status", job.job_id).returncode == 4
    with pytest.raises(JobError, match="cancelled"):
        cluster.client.wait_for_job(job.job_id)


def test_interrupted_wait_leaves_the_job_running_and_says_so(cluster):
    job_id = cluster.submit_job(rounds=100_000).job_id
    command = [sys.executable, "-m", "fedauc", "job", "status", "--wait", "--operator"]
    with subprocess.Popen(
        [*command, cluster.directory / "operator"],
        stderr=subprocess.PIPE,
        text=True,
        env=os.environ | {"FORCE_COLOR": "1"},  # The progress bar shows that the wait has begun.
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    ) as process:
        process.stderr.read(1)
        cluster.wait_for_versions(3)
        process.send_signal(signal.SIGINT)
        output = process.stderr.read()
    state = cluster.client.get_job_status().job.state
    cluster.client.cancel_job(job_id)
    assert (process.returncode, state) == (130, "running")
    assert output.endswith(f"`fedauc job cancel {job_id}` ends it\n")


@pytest.mark.parametrize("command", ["status", "report"])
def test_json_output_has_the_outcome_of_the_promotion(cluster, command):
    job = json.loads(cluster.run_command("job", command, 1, "--json").stdout)["job"]
    assert job["promotion"].get("outcome") == "promoted"


def test_job_status_gives_the_newest_version(cluster):
    expected = cluster.client.list_versions(1)[-1]
    status = json.loads(cluster.run_command("job", "status", 1, "--json").stdout)
    assert status["newest_version"]["digest"] == expected.digest
    assert f"AUC {expected.metrics.auc:.4f}" in cluster.run_command("job", "status", 1).stdout


@pytest.mark.parametrize("version", [0, 6])
def test_summary_of_a_version_outside_the_job_is_refused(cluster, version):
    with pytest.raises(JobError, match=f"job 1 has no version {version}"):
        cluster.client.get_version_summary(1, version)


def test_client_may_be_closed_twice(cluster):
    with Cluster(cluster.directory / "operator") as client:
        assert client.list_jobs()
        client.close()


def test_closed_client_releases_its_sockets_while_a_replica_is_paused(cluster):
    def list_sockets():
        return {item.laddr for item in psutil.Process().net_connections("tcp")}

    paused_id = (cluster.get_leader().replica_id + 1) % 3
    replica = psutil.Process(cluster.processes[paused_id].pid)
    with Cluster(cluster.directory / "operator") as client:
        previous_sockets = list_sockets()
        wait_until(lambda: not isinstance(client.get_replica_statuses()[paused_id], str))
        replica_sockets = replica.net_connections("tcp")
        sockets = (list_sockets() - previous_sockets) & {item.raddr for item in replica_sockets}
        replica.suspend()
        try:
            client.close()
            assert sockets
            assert not sockets & list_sockets()
        finally:
            replica.resume()


def test_job_fails_with_the_members_reason_when_they_lack_a_column(cluster, tmp_path):
    table = pq.read_table(cluster.holdout)
    pq.write_table(table.append_column("extra", table.column(0)), tmp_path / "holdout.parquet")
    (tmp_path / "job.toml").write_text('holdout = "holdout.parquet"')
    result = cluster.run_command("job", "submit", tmp_path / "job.toml", "--json")
    assert result.returncode == 3
    assert "'extra'" in json.loads(result.stdout)["job"]["reason"]


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [("round = 5", "unknown field `round`"), ("rounds = 0", "rounds"), ("", "holdout")],
)
def test_invalid_job_file_gives_one_line(cluster, tmp_path, text, expected_message):
    (tmp_path / "job.toml").write_text(text)
    result = cluster.run_command("job", "submit", tmp_path / "job.toml")
    assert result.returncode == 1
    assert expected_message in result.stderr
    assert len(result.stderr.splitlines()) == 1


def test_exported_version_has_the_recorded_auc(cluster, tmp_path):
    history = json.loads(cluster.run_command("history", "--job", 1, "--json").stdout)
    assert [summary["version"] for summary in history] == [1, 2, 3, 4, 5]
    path = tmp_path / "model.safetensors"
    assert cluster.run_command("export", "--version", 3, "--output", path).returncode == 0
    scores = predict_table(load_model(path), cluster.holdout)
    holdout = read_holdout(cluster.holdout, "label", FeatureSettings())
    is_report = holdout.row_hashes >= 2**63
    auc = roc_auc_score(holdout.labels[is_report], scores[is_report])
    assert auc == pytest.approx(history[2]["metrics"]["auc"], abs=1e-4)


def test_status_lists_each_replica(cluster):
    result = cluster.run_command("status")
    assert result.returncode == 0
    assert (result.stdout.count("leader"), result.stdout.count("follower")) == (1, 2)


def test_member_check_compares_the_columns_with_the_newest_job(cluster, tmp_path):
    directory = cluster.directory / "members" / "member_0000"
    (tmp_path / "rows.csv").write_text("label,amount\n1,5\n0,7\n")
    result = cluster.run_command("member", directory, "--check", "--data", tmp_path / "rows.csv")
    assert result.returncode == 1
    assert result.stdout.count("connected") == 3
    assert "missing" in result.stderr


def test_verify_finds_a_flipped_bit(cluster, tmp_path):
    def verify_copy():
        shutil.rmtree(tmp_path / "copy", ignore_errors=True)
        copy_live_directory(cluster.directory / "replicas" / "0", tmp_path / "copy")
        result = json.loads(cluster.run_command("verify", tmp_path / "copy", "--json").stdout)
        return result["version"] >= 5 and not result["problems"]

    wait_until(verify_copy)
    segment = min((tmp_path / "copy" / "log").glob("*.segment"))
    data = bytearray(segment.read_bytes())
    data[100_000] ^= 1
    segment.write_bytes(data)
    result = cluster.run_command("verify", tmp_path / "copy")
    assert result.returncode == 1
    assert "checksum mismatch" in result.stdout
