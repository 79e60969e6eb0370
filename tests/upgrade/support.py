"""Runs this release on a deployment that an earlier one wrote."""

import json
import subprocess
import sys
import tarfile
import time
import tomllib
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import msgspec
import numpy as np
import tomli_w

from fedauc.api import Cluster, JobError, load_model, predict_table, save_model
from fedauc.coordinator.storage.verification import verify_log
from fedauc.simulation.cluster.local_cluster import reserve_port
from tests.coordinator.live_cluster import TIMEOUT_SECONDS, run_members

OUTAGE_SECONDS = 600  # From a fixture's last version to the start of the upgraded replicas.
# A job fails after `round_deadline_seconds` by the wall clock, so a replica's clock must not show
# the fixture's age.
REPLICA_SCRIPT = """
import time
get_time = time.time
time.time = lambda: get_time() + {clock_offset}
from fedauc.cli.main import main
main()
"""


def extract_fixture(release, directory):
    with tarfile.open(Path(__file__).with_name(f"release-{release}.tar.xz")) as archive:
        archive.extraction_filter = lambda entry, path: entry
        archive.extractall(directory)
    return directory


def read_expected(root):
    return json.loads((root / "expected.json").read_text())


@contextmanager
def run_fixture(root, restore_cluster=lambda: None):
    """Yield a client, once the job that was running has ended."""
    directory = root / "deployment"
    start_time = read_expected(root)["versions"][-1]["created_at"] + OUTAGE_SECONDS
    script = REPLICA_SCRIPT.format(clock_offset=start_time - time.time())
    with ExitStack() as stack:
        port_names = "member_port", "control_port", "dashboard_port"
        ports = [{name: reserve_port(stack) for name in port_names} for _ in range(3)]
        for path in set(directory.rglob("*.toml")) - set(directory.rglob("consent.toml")):
            fields = tomllib.loads(path.read_text())
            for address, free_ports in zip(fields["replicas"], ports, strict=True):
                address.update(free_ports)
            path.write_text(tomli_w.dumps(fields))
        for replica_directory in (directory / "replicas").iterdir():
            command = [sys.executable, "-c", script, "coordinator", replica_directory]
            stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        restore_cluster()
        client = stack.enter_context(Cluster(directory / "operator", TIMEOUT_SECONDS))
        member_files = {path.stem: path for path in (root / "data/members").iterdir()}
        stack.enter_context(run_members(directory, member_files))
        with suppress(JobError):  # Each release's tests check this job's outcome.
            client.wait_for_job(client.list_jobs()[-1].job_id)
        yield client


def select_fields(actual, expected):
    """Return `actual` without the keys that `expected` lacks, at any depth."""
    if isinstance(expected, dict):
        return {key: select_fields(actual[key], value) for key, value in expected.items()}
    if isinstance(expected, list):
        return [select_fields(*pair) for pair in zip(actual, expected, strict=True)]
    return actual


def assert_log_verifies(root):
    verification = verify_log(root / "deployment/replicas/0/log")
    assert verification.problems == []
    assert verification.digest == read_expected(root)["versions"][-1]["digest"]


def assert_history_is_unchanged(cluster, root, version_count=None):
    expected = read_expected(root)["versions"]
    job_ids = sorted({summary["job_id"] for summary in expected})
    versions = [summary for job_id in job_ids for summary in cluster.list_versions(job_id)]
    assert select_fields(msgspec.to_builtins(versions[:version_count]), expected) == expected


def assert_scores_are_unchanged(root, version, model_path):
    scores = predict_table(load_model(model_path), root / "data/holdout.parquet")
    np.testing.assert_allclose(scores[:200], read_expected(root)["scores"][str(version)], atol=1e-5)


def assert_version_exports(cluster, root, version):
    """Both the exported version and the earlier release's model file give that release's scores."""
    save_model(cluster.get_model(version), root / "exported.safetensors")
    for path in (root / "exported.safetensors", root / f"version-{version}.safetensors"):
        assert_scores_are_unchanged(root, version, path)
