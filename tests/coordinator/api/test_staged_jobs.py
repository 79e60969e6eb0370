"""A staged job starts without further work, and only if a submission would prepare the same job."""

import hashlib
import json
from datetime import UTC, datetime
from pathlib import Path

import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from fedauc.api import Cluster, FedaucError, JobSpec
from fedauc.cli.enroll import enroll_identity
from fedauc.client.jobs import submission
from fedauc.client.jobs import upload as job_upload
from fedauc.deployment.provisioning import enroll_members
from fedauc.member.data_loader import DataLoader
from tests.coordinator.live_cluster import SMALL_CONSORTIUM, TIMEOUT_SECONDS, run_cluster
from tests.support import wait_until

SETTINGS = {"rounds": 2, "connect_timeout_seconds": 0, "promote": False}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("staging")) as cluster:
        yield cluster


@pytest.fixture
def spec(cluster):
    return JobSpec(holdout=cluster.holdout, **SETTINGS)


@pytest.fixture(autouse=True)
def ignore_unrelated_files(monkeypatch, tmp_path_factory):
    """Other processes' temporary files can make a submission read its table a second time."""
    read_times, root = submission.read_directory_times, tmp_path_factory.getbasetemp()

    def read_own_times(spec):
        return {path: time for path, time in read_times(spec).items() if root in path.parents}

    for module in job_upload, submission:
        monkeypatch.setattr(module, "read_directory_times", read_own_times)


def record_calls(monkeypatch, owner, name):
    """Return a list that gets the arguments of each call that has returned."""
    function, calls = getattr(owner, name), []

    def call_function(*arguments):
        result = function(*arguments)
        calls.append(arguments)
        return result

    monkeypatch.setattr(owner, name, call_function)
    return calls


def run_job(client, spec, request_id=None):
    return client.wait_for_job(client.submit_job(spec, request_id).job_id)


def test_submission_of_a_staged_job_reads_no_rows(cluster, spec, tmp_path, monkeypatch):
    table_reads = record_calls(monkeypatch, job_upload, "read_job_table")
    member_reads = record_calls(monkeypatch, DataLoader, "load_rows")
    lines = [f"{key} = {json.dumps(value)}" for key, value in SETTINGS.items()]
    (path := tmp_path / "job.toml").write_text("\n".join([f"holdout = {spec.holdout!r}", *lines]))
    result = cluster.run_command("job", "stage", path)
    assert result.returncode == 0 and "staged for the model 'default'" in result.stdout
    assert cluster.client.list_jobs() == []
    wait_until(lambda: member_reads)

    job = run_job(cluster.client, path, "today")
    assert (job.request_id, table_reads) == ("today", [])
    assert len(member_reads) == SMALL_CONSORTIUM.member_count
    assert cluster.client.submit_job(path, "today").job_id == job.job_id
    assert run_job(cluster.client, spec).request_digest == job.request_digest
    assert len(table_reads) == 1  # A staged job starts once.


def test_staging_reports_what_the_submission_would(cluster, spec):
    with pytest.raises(FedaucError, match="leaves the network none"):
        cluster.client.stage_job(replace(spec, boosting_rounds=2))


def change_settings(cluster, spec):
    return replace(spec, seed=1)


def change_table(cluster, spec):
    pq.write_table(pq.read_table(spec.holdout)[1:], spec.holdout)


def promote_version(cluster, spec):
    cluster.client.promote_version(cluster.client.list_jobs()[-1].last_version, force=True)


def enroll_member(cluster, spec):
    enroll_members(cluster.directory, [("newcomer", (1, 1))])


def erase_tables(cluster, spec):
    cluster.client.erase_tables(datetime.now(UTC))


def run_other_job(cluster, spec):
    """Another key neither sees the staged job nor waits for it."""
    enroll_identity(cluster.directory, "analyst", role="analyst")
    with Cluster(cluster.directory / "analysts/analyst", TIMEOUT_SECONDS) as client:
        run_job(client, replace(spec, reference_fraction=0.3))


def kill_leader(cluster, spec):
    cluster.processes[cluster.get_leader().replica_id].kill()


@pytest.mark.parametrize(
    ("apply_change", "expected_reason"),
    [
        (change_settings, "it has other settings or tables"),
        (change_table, "it has other settings or tables"),
        (promote_version, "has been promoted since"),
        (enroll_member, "the roster has changed"),
        (erase_tables, "has released its rows"),
        (run_other_job, "has released its rows"),
        (kill_leader, None),
    ],
)
def test_outdated_staged_job_is_prepared_again(
    cluster, spec, apply_change, expected_reason, monkeypatch, caplog
):
    if not cluster.client.list_jobs():
        run_job(cluster.client, spec)
    cluster.client.stage_job(spec)
    spec = apply_change(cluster, spec) or spec
    table_reads = record_calls(monkeypatch, job_upload, "read_job_table")
    job = run_job(cluster.client, spec)
    assert [arguments[0] for arguments in table_reads] == [spec]
    digest = hashlib.sha256(Path(spec.holdout).read_bytes()).hexdigest()
    assert job.table_digests == {"holdout": digest}
    assert job.promotion.baseline_version == cluster.client.get_promoted_version()
    warnings = [text for text in caplog.messages if "staged job" in text]
    assert [expected_reason in text for text in warnings] == [True] * bool(expected_reason)
