"""A consortium's life cycle, as processes, with the commands of docs/operators/deployment.md."""

import json
import shutil
import subprocess
import sys
from contextlib import ExitStack

import numpy as np
import onnxruntime
import pyarrow.parquet as pq
import pytest

from fedauc.simulation.cluster.local_cluster import reserve_port
from tests.support import wait_until

COMMAND = [sys.executable, "-m", "fedauc"]
MEMBER_COUNT = 5
ROUND_COUNT = 30
JOB = f"""
holdout = "data/holdout.parquet"
rounds = {ROUND_COUNT}
connect_timeout_seconds = 60
positive_batch_rows = 2000
negative_batch_rows = 2000
"""


class Shell:
    def __init__(self, directory):
        self.directory = directory
        self.services = {}

    def run_command(self, line, expected_code=0):
        result = subprocess.run(
            COMMAND + line.split(), cwd=self.directory, capture_output=True, text=True, timeout=300
        )
        assert result.returncode == expected_code, result.stderr
        return result.stdout

    def query_cluster(self, line):
        return json.loads(self.run_command(f"{line} --json --operator consortium/operator"))

    def run_job(self, text):
        (self.directory / "job.toml").write_text(text)
        assert self.query_cluster("job submit job.toml")["job"]["state"] == "finished"
        return self.query_cluster("history")

    def start_service(self, name, line):
        with (self.directory / f"{name}.log").open("a") as log:
            self.services[name] = subprocess.Popen(
                COMMAND + line.split(), cwd=self.directory, stderr=log
            )

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def get_leader_id(self):
        self.query_cluster("job list")  # Waits for a leader.
        replicas = self.query_cluster("status")["replicas"]
        return next(s["replica_id"] for s in replicas if isinstance(s, dict) and s["is_serving"])


@pytest.fixture
def shell(tmp_path):
    shell = Shell(tmp_path)
    yield shell
    for process in shell.services.values():
        process.kill()
        process.wait()


@pytest.fixture
def ports():
    with ExitStack() as stack:
        yield [str(reserve_port(stack)) for _ in range(9)]


def split_into_days(data_directory, holdout_stride):
    """Move each member's odd rows into `day2/`. Return the names and the roster's text."""
    (data_directory / "day2").mkdir()
    names, lines = [], ["name,max_fraud_rows,max_legitimate_rows"]
    for path in sorted((data_directory / "members").iterdir()):
        table = pq.read_table(path)
        pq.write_table(table[::2], path)
        pq.write_table(table[1::2], data_directory / "day2" / path.name)
        fraud_count = int(table["label"].to_numpy().sum())
        names.append(path.stem)
        lines.append(f"{path.stem},{fraud_count},{len(table) - fraud_count}")
    holdout = pq.read_table(data_directory / "holdout.parquet")
    pq.write_table(holdout[::holdout_stride], data_directory / "holdout.parquet")
    return names, "\n".join(lines)


def count_rounds_to_target(history, target):
    """Return the first round from which the AUC stays at `target`."""
    below = [index + 1 for index, item in enumerate(history) if item["metrics"]["auc"] < target]
    return max(below, default=0) + 1


def score_with_onnxruntime(model_path, table):
    session = onnxruntime.InferenceSession(model_path)
    inputs = {}
    for column in session.get_inputs():
        if column.type == "tensor(string)":
            inputs[column.name] = table[column.name].cast("string").fill_null("").to_numpy()
        else:
            inputs[column.name] = table[column.name].cast("float32").to_numpy()
    return session.run(["score"], inputs)[0]


@pytest.mark.parametrize("holdout_stride", [2, 20])
def test_consortium_trains_daily_through_revocation_and_failover(
    shell, ports, tmp_path, holdout_stride
):
    shell.run_command(f"synth data --members {MEMBER_COUNT} --rows 100000 --fraud-rate 0.1")
    names, roster = split_into_days(tmp_path / "data", holdout_stride)
    (tmp_path / "roster.csv").write_text(roster)
    addresses = [f"--replica 127.0.0.1:{':'.join(ports[index::3])}" for index in range(3)]
    shell.run_command(f"init consortium {' '.join(addresses)}")
    shell.run_command("enroll consortium --roster roster.csv")
    for replica_id in range(3):
        config_path = tmp_path / f"consortium/replicas/{replica_id}/replica.toml"
        config_path.write_text("worker_count = 1\n" + config_path.read_text())
        shell.start_service(replica_id, f"coordinator consortium/replicas/{replica_id}")
    members = {
        name: f"member consortium/members/{name} --data data/members/{name}.parquet"
        for name in names
    }
    for name, line in members.items():
        shell.start_service(name, line)

    first = shell.run_job(JOB)
    assert max(summary["participant_count"] for summary in first) == MEMBER_COUNT
    assert first[-1]["metrics"]["auc"] > 0.75

    revoked = names[0]
    shell.run_command(f"revoke consortium {revoked}")
    wait_until(lambda: "revoked" in shell.read_log(revoked))
    leader_id = shell.get_leader_id()
    shell.services[leader_id].kill()
    assert shell.get_leader_id() != leader_id
    output = shell.run_command(f"{members[revoked]} --check", expected_code=1)
    assert output.count("revoked") == 2, output

    shutil.copytree(tmp_path / "data/day2", tmp_path / "data/members", dirs_exist_ok=True)
    warm = shell.run_job(f"{JOB}warm_start_version = {ROUND_COUNT}\n")
    cold = shell.run_job(JOB)
    assert shell.query_cluster("history --job 1") == first
    versions = [summary["version"] for summary in first + warm + cold]
    assert versions == list(range(1, 3 * ROUND_COUNT + 1))
    assert max(summary["participant_count"] for summary in warm) == MEMBER_COUNT - 1
    target = cold[-1]["metrics"]["auc"] - 0.005
    assert count_rounds_to_target(warm, target) < count_rounds_to_target(cold, target)

    for name in ("safetensors", "onnx"):
        shell.run_command(
            f"export --output model.{name} --format {name} --operator consortium/operator"
        )
    shell.run_command("predict model.safetensors data/holdout.parquet --output scores.parquet")
    expected = pq.read_table(tmp_path / "scores.parquet")["score"].to_numpy()
    holdout = pq.read_table(tmp_path / "data/holdout.parquet")
    scores = score_with_onnxruntime(tmp_path / "model.onnx", holdout)
    np.testing.assert_allclose(scores, expected, rtol=0, atol=1e-5)
