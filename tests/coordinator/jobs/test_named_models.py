"""Two named models and their queues, on replica and member processes."""

import json
import subprocess
import sys
from contextlib import ExitStack
from dataclasses import replace

import pyarrow.parquet as pq
import pytest

from fedauc.api import FedaucError, JobSpec, load_model
from fedauc.data.partitions.loading import list_member_files
from fedauc.data.synthetic.writing import write_consortium
from tests.coordinator.live_cluster import SMALL_CONSORTIUM, run_cluster
from tests.support import wait_until

MULE_MEMBERS = "both", "mule_1", "mule_2"


def write_mule_tables(directory):
    """Their columns differ from the default model's."""
    write_consortium(directory, replace(SMALL_CONSORTIUM, member_count=3, seed=1))
    for path in directory.rglob("*.parquet"):
        table = pq.read_table(path)
        names = [name if name == "label" else f"mule_{name}" for name in table.column_names]
        pq.write_table(table.rename_columns(names), path)
    return list(list_member_files(directory).values())


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("named_models")
    mule_files = write_mule_tables(root / "mule")
    with run_cluster(root) as cluster, ExitStack() as stack:
        cluster.mule_holdout = str(root / "mule" / "holdout.parquet")
        assert cluster.run_command("enroll", cluster.directory, "both").returncode == 0
        card_file = next(iter(list_member_files(root / "data").values()))
        for name, path in zip(MULE_MEMBERS, mule_files, strict=True):
            result = cluster.run_command("enroll", cluster.directory, name, "--model", "mule")
            assert result.returncode == 0, result.stderr
            directory = cluster.directory / "members" / name
            if name == "both":
                with (directory / "member.toml").open("a") as file:
                    file.write(f'\n[models.mule]\ndata = "{path}"\n')
            data = card_file if name == "both" else path
            command = [sys.executable, "-m", "fedauc", "member", directory, "--data", data]
            log_file = stack.enter_context((root / f"{name}.log").open("w"))
            stack.callback(stack.enter_context(subprocess.Popen(command, stderr=log_file)).kill)
        wait_until(lambda: cluster.get_leader().connected_member_count == 11)
        jobs = [
            submit_mule_job(cluster, "today", rounds=3),
            cluster.submit_job("today", rounds=2, quorum_fraction=1),
        ]
        for job in jobs:
            cluster.client.wait_for_job(job.job_id)
        yield cluster


def submit_mule_job(cluster, request_id=None, **settings):
    spec = JobSpec(holdout=cluster.mule_holdout, model_name="mule", quorum_fraction=1, **settings)
    return cluster.client.submit_job(spec, request_id)


def read_version(path):
    return load_model(path).version if path.exists() else None


def test_each_model_has_its_own_versions_members_and_files(cluster, tmp_path):
    members = cluster.directory / "members"
    for job_id, versions, member_count in (1, [1, 2, 3], 3), (2, [1, 2], 9):
        summaries = cluster.client.list_versions(job_id)
        assert [item.version for item in summaries] == versions
        assert {(item.job_id, item.participant_count) for item in summaries} == {
            (job_id, member_count)
        }
    for version in 1, 2:
        assert cluster.run_command("promote", version, "--force", "--model", "mule").returncode == 0
        for name in MULE_MEMBERS:
            path = members / name / "models" / "mule" / "model.safetensors"
            wait_until(lambda path=path, version=version: read_version(path) == version)
    cluster.client.promote_version(2, force=True)
    wait_until(lambda: read_version(members / "both" / "model.safetensors") == 2)
    for directory, is_mule in (members / "both", False), (members / "both/models/mule", True):
        assert ("mule_" in (directory / "consent.toml").read_text()) == is_mule
        columns = load_model(directory / "model.safetensors").feature_spec.column_names
        assert columns[0].startswith("mule_") == is_mule
    assert not (members / "mule_1" / "model.safetensors").exists()
    assert not (members / "member_0000" / "models").exists()

    assert "both         default, mule" in cluster.run_command("members").stdout
    assert "default: 2, mule: 3" in cluster.run_command("status").stdout

    output = tmp_path / "mule.safetensors"
    assert cluster.run_command("export", "--model", "mule", "--output", output).returncode == 0
    assert load_model(output).weights == cluster.client.get_model(2, "mule").weights
    assert load_model(output).weights != cluster.client.get_model(2).weights
    history = json.loads(cluster.run_command("history", "--model", "mule", "--json").stdout)
    assert [item["version"] for item in history] == [1, 2, 3]
    result = cluster.run_command("member", members / "both", "--check", "--model", "mule")
    assert "the columns match job 1" in result.stdout


def test_each_model_has_its_own_request_ids(cluster):
    assert submit_mule_job(cluster, "today", rounds=3).job_id == 1
    assert cluster.submit_job("today", rounds=2, quorum_fraction=1).job_id == 2
    for options, job_id in ([], 2), (["--model", "mule"], 1):
        result = cluster.run_command("job", "report", "--request-id", "today", "--json", *options)
        assert json.loads(result.stdout)["job"]["job_id"] == job_id
    result = cluster.run_command("job", "status", "--request-id", "never")
    assert "no job has been submitted with request ID 'never'" in result.stderr


def test_unknown_model_is_named_and_changes_nothing(cluster, tmp_path):
    job_count, models = len(cluster.client.list_jobs()), cluster.client.list_models()
    for arguments in ["promote", 1], ["export", "--output", tmp_path / "m"], ["history"]:
        result = cluster.run_command(*arguments, "--model", "mules")
        assert result.returncode == 1
        assert "model 'mules' does not exist; the models are default, mule" in result.stderr
    with pytest.raises(FedaucError, match="model 'mules' does not exist"):
        cluster.submit_job(model_name="mules")
    assert (len(cluster.client.list_jobs()), cluster.client.list_models()) == (job_count, models)


def test_queue_survives_a_failover_and_holds_up_no_other_model(cluster):
    client = cluster.client
    blocker = submit_mule_job(cluster, rounds=100_000, promote=False)
    trial = submit_mule_job(cluster, rounds=2, promote=False)
    daily = submit_mule_job(cluster, rounds=2)
    assert [job.state for job in (blocker, trial, daily)] == ["running", "queued", "queued"]
    assert client.list_models()[1].queued_job_ids == [daily.job_id, trial.job_id]
    assert "job 2 (retrain) finished" in cluster.run_command("job", "status").stdout
    client.wait_for_job(cluster.submit_job(rounds=2).job_id)

    cluster.processes[cluster.get_leader().replica_id].kill()
    start_version = client.cancel_job(blocker.job_id).last_version
    trial, daily = (client.wait_for_job(job.job_id) for job in (trial, daily))
    assert (daily.start_version, trial.start_version) == (start_version, start_version + 2)
    report = client.get_job_report(trial.job_id)
    assert {(item.name, item.update_count) for item in report.members} == {
        (name, 2) for name in MULE_MEMBERS
    }
    text = cluster.run_command("job", "list", "--model", "mule").stdout
    assert f"{trial.holdout_auc:.4f}" in text and f"{trial.holdout_recall:.3f}" in text
