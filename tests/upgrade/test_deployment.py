"""Runs this release on a deployment that fedauc 0.1.0 wrote. See write_fixture.py."""

import json
import subprocess
import sys
import tarfile
import tomllib
from contextlib import ExitStack
from pathlib import Path

import msgspec
import numpy as np
import pytest
import tomli_w

from fedauc.api import Cluster, JobError, load_model, predict_table, save_model
from fedauc.coordinator.verification import verify_log
from fedauc.simulation.local_cluster import reserve_port
from tests.coordinator.live_cluster import TIMEOUT_SECONDS, run_members
from tests.support import wait_until


def extract_fixture(directory):
    with tarfile.open(Path(__file__).with_name("release-0.1.0.tar.xz")) as archive:
        archive.extraction_filter = lambda entry, path: entry
        archive.extractall(directory)
    return directory


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    return extract_fixture(tmp_path_factory.mktemp("upgrade"))


@pytest.fixture(scope="module")
def expected(root):
    return json.loads((root / "expected.json").read_text())


@pytest.fixture(scope="module")
def cluster(root):
    directory = root / "deployment"
    with ExitStack() as stack:
        port_names = "member_port", "control_port", "dashboard_port"
        ports = [{name: reserve_port(stack) for name in port_names} for _ in range(3)]
        for path in directory.rglob("*.toml"):
            fields = tomllib.loads(path.read_text())
            for address, free_ports in zip(fields["replicas"], ports, strict=True):
                address.update(free_ports)
            path.write_text(tomli_w.dumps(fields))
        for replica_directory in (directory / "replicas").iterdir():
            command = [sys.executable, "-m", "fedauc", "coordinator", replica_directory]
            stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        member_files = {path.stem: path for path in (root / "data/members").iterdir()}
        stack.enter_context(run_members(directory, member_files))
        client = stack.enter_context(Cluster(directory / "operator", TIMEOUT_SECONDS))
        with pytest.raises(JobError):
            client.wait_for_job(3)
        yield client


def select_fields(actual, expected):
    """Return `actual` without the keys that `expected` lacks, at any depth."""
    if isinstance(expected, dict):
        return {key: select_fields(actual[key], value) for key, value in expected.items()}
    if isinstance(expected, list):
        return [select_fields(*pair) for pair in zip(actual, expected, strict=True)]
    return actual


def test_stopped_log_verifies(tmp_path, expected):
    verification = verify_log(extract_fixture(tmp_path) / "deployment/replicas/0/log")
    assert verification.problems == []
    assert verification.digest == expected["versions"][-1]["digest"]


def test_history_is_unchanged(cluster, expected):
    versions = [summary for job_id in (1, 2, 3) for summary in cluster.list_versions(job_id)]
    actual = select_fields(msgspec.to_builtins(versions), expected["versions"])
    assert actual == expected["versions"]


def test_old_job_has_a_report_and_was_promoted(cluster):
    report = cluster.get_job_report(2)
    assert (report.software_version, report.settings["local_steps"]) == ("0.1.0", 1)
    assert report.job.promotion.is_promoted
    assert {(item.status, sum(item.row_counts)) for item in report.members} == {
        ("participated", 500)
    }


def test_unmasked_updates_of_the_old_release_are_deleted(cluster, root, tmp_path):
    extract_fixture(tmp_path)
    assert list(tmp_path.rglob("*.attachment"))
    wait_until(lambda: not list(root.rglob("*.attachment")))


def test_job_that_was_running_ends_with_a_reason(cluster):
    job = cluster.get_job_status(3).job
    assert (job.state, job.last_version) == ("failed", 24)
    assert "upgraded during the job" in job.reason


@pytest.mark.parametrize("version", [20, 22, 24])
def test_exported_version_and_old_model_file_give_the_same_scores(
    cluster, root, expected, tmp_path, version
):
    save_model(cluster.get_model(version), tmp_path / "exported.safetensors")
    for path in (tmp_path / "exported.safetensors", root / f"version-{version}.safetensors"):
        scores = predict_table(load_model(path), root / "data/holdout.parquet")
        np.testing.assert_allclose(scores[:200], expected["scores"][str(version)], atol=1e-5)


@pytest.mark.parametrize(("job_id", "parent_version"), [(1, None), (1, 20), (2, 22)])
def test_old_job_file_trains_again_cold_and_warm(cluster, root, expected, job_id, parent_version):
    path = root / "retrain.toml"
    warm_start = f"warm_start_version = {parent_version}\n" if parent_version else ""
    path.write_text(warm_start + (root / f"job-{job_id}.toml").read_text())
    job = cluster.wait_for_job(cluster.submit_job(path).job_id)
    aucs = [summary.metrics.auc for summary in cluster.list_versions(job.job_id)]
    old_auc = expected["versions"][(parent_version or 20) - 1]["metrics"]["auc"]
    assert min(aucs if parent_version else aucs[-1:]) > old_auc - 0.04
