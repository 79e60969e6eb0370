"""Request IDs, limits, promotion and reports, on a running cluster."""

import asyncio
import gc
import hashlib
import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import NoneType

import numpy as np
import psutil
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
import uvloop

from fedauc import __version__
from fedauc.api import Cluster, FedaucError, JobError, JobSpec, load_model
from fedauc.client.jobs.submission import read_job_table
from fedauc.client.jobs.upload import JobUpload
from fedauc.client.operator.connection import ClusterConnection
from fedauc.deployment.config import load_operator_config
from fedauc.deployment.provisioning import enroll_members
from fedauc.pki.identity import Enrollment
from fedauc.protocol import operator_messages as api
from tests.coordinator.live_cluster import TIMEOUT_SECONDS, run_cluster
from tests.support import wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("jobs"), ["absent_bank"]) as cluster:
        yield cluster


def run_job(cluster, request_id=None, **settings):
    settings = {"holdout": cluster.holdout, "connect_timeout_seconds": 0, "rounds": 1} | settings
    return cluster.client.wait_for_job(
        cluster.client.submit_job(JobSpec(**settings), request_id).job_id
    )


@pytest.fixture(scope="module", autouse=True)
def first_job(cluster):
    return run_job(cluster, rounds=12, warm_start_version="latest")


@pytest.fixture(autouse=True)
def restore_promotion(cluster, first_job):
    cluster.client.promote_version(first_job.last_version, force=True)


def export_model(cluster, directory):
    return cluster.run_command("export", "--output", directory / "model.safetensors").stderr


def write_table(cluster, directory, **changes):
    """Each keyword names a column of the held-out table, and the function that changes it."""
    table = pq.read_table(cluster.holdout)
    for name, change_column in changes.items():
        table = table.set_column(table.column_names.index(name), name, change_column(table[name]))
    pq.write_table(table, directory / "holdout.parquet")
    return directory / "holdout.parquet"


def test_first_job_starts_cold_with_latest_and_is_promoted(first_job):
    assert first_job.parent_version is None
    assert first_job.promotion.is_promoted


def test_request_id_repeats_only_the_same_content(cluster, tmp_path):
    job = run_job(cluster, "monday", warm_start_version="latest")
    copy_path = tmp_path / "copy.parquet"
    copy_path.write_bytes(Path(cluster.holdout).read_bytes())
    assert run_job(cluster, "monday", warm_start_version="latest", holdout=copy_path) == job
    with pytest.raises(FedaucError, match=f"conflicts with job {job.job_id}.*other settings"):
        run_job(cluster, "monday", warm_start_version="latest", seed=1)
    pq.write_table(pq.read_table(copy_path)[1:], copy_path)
    with pytest.raises(FedaucError, match=f"conflicts with job {job.job_id}.*other tables"):
        run_job(cluster, "monday", warm_start_version="latest", holdout=copy_path)


def test_repeated_request_id_does_not_depend_on_the_promoted_model(cluster, tmp_path):
    job = run_job(cluster, "before the new column", warm_start_version="latest")
    table = pq.read_table(cluster.holdout)
    values = np.random.default_rng(0).normal(size=len(table))
    pq.write_table(table.append_column("added", [values]), path := tmp_path / "wider.parquet")
    wider = run_job(cluster, holdout=path, features={"optional": ["added"]})
    cluster.client.promote_version(wider.last_version, force=True)
    with ThreadPoolExecutor() as executor:
        result = executor.submit(run_job, cluster, job.request_id, warm_start_version="latest")
    assert (result.exception() or result.result()) == job


def test_submission_uses_a_version_that_is_promoted_meanwhile(cluster, monkeypatch):
    def read_after_rollback(*arguments):
        cluster.client.promote_version(3, force=True)
        return read_job_table(*arguments)

    monkeypatch.setattr("fedauc.client.jobs.upload.read_job_table", read_after_rollback)
    with ThreadPoolExecutor() as executor:
        result = executor.submit(run_job, cluster, warm_start_version="latest")
    assert result.exception() is None
    assert result.result().parent_version == result.result().promotion.baseline_version == 3


def test_submission_survives_a_promotion_just_before_each_of_three_attempts(cluster, monkeypatch):
    async def prepare_before_promotion(upload, request_id):
        request = await prepare_request(upload, request_id)
        if versions:
            await asyncio.to_thread(cluster.client.promote_version, versions.pop(), force=True)
        return request

    prepare_request, versions = JobUpload._prepare_request, [4, 5, 6]
    monkeypatch.setattr(JobUpload, "_prepare_request", prepare_before_promotion)
    job_count = len(cluster.client.list_jobs())
    job = run_job(cluster, warm_start_version="latest")
    assert (job.job_id, job.parent_version, job.promotion.baseline_version) == (job_count + 1, 4, 4)


def test_closed_client_leaves_no_socket_open(cluster):
    """Only control ports count, because the members' thread opens other sockets at any time."""

    def list_sockets():
        connections = psutil.Process().net_connections("tcp")
        return {item.laddr for item in connections if item.raddr and item.raddr.port in ports}

    def are_sockets_closed():
        gc.collect()  # It closes an attempt that was cancelled between its two handshakes.
        return list_sockets() <= previous_sockets

    directory = cluster.directory / "operator"
    ports = {address.control_port for address in load_operator_config(directory).replicas}
    previous_sockets = list_sockets()
    with Cluster(directory, TIMEOUT_SECONDS) as client:
        client.get_replica_statuses()
        spec = JobSpec(holdout=cluster.holdout, connect_timeout_seconds=0, rounds=1)
        client.wait_for_job(client.submit_job(spec).job_id)
        assert list_sockets() - previous_sockets
    wait_until(are_sockets_closed)


def test_request_id_of_a_failed_job_starts_a_new_job(cluster):
    job_count = len(cluster.client.list_jobs())
    for attempt in (1, 2):
        with pytest.raises(JobError, match=f"job {job_count + attempt} failed.*deadline"):
            run_job(cluster, "tuesday", quorum_fraction=1, round_deadline_seconds=0.1)
    assert run_job(cluster, "tuesday").job_id == job_count + 3


@pytest.mark.parametrize(
    ("settings", "cause"),
    [
        ({"rounds": 0}, "rounds"),
        ({"seed": 1 << 70}, "seed"),
        ({"objective": "hinge"}, "objective"),
        ({"warm_start_version": "newest"}, "warm_start_version"),
        ({"name": object()}, "unsupported type object"),
        ({"model": {"hidden_sizes": [4096] * 8}}, "parameters; the limit is"),
        ({"request_id": "x" * 201}, "request_id"),
        ({"request_id": "x" * (33 << 20)}, "the limit is 33,554,432"),
    ],
)
def test_invalid_submission_is_refused_with_its_cause(cluster, settings, cause):
    with pytest.raises(FedaucError, match=cause) as error:
        run_job(cluster, **settings)
    assert "no leader answered" not in str(error.value)


def test_replica_answers_a_request_past_a_limit(cluster):
    async def publish_roster():
        config = load_operator_config(cluster.directory / "operator")
        connection = ClusterConnection(config, TIMEOUT_SECONDS)
        roster = [Enrollment(str(index), 1, None) for index in range(api.MAX_MEMBER_COUNT + 1)]
        try:
            await connection.call_leader(api.Enroll(roster), NoneType)
        finally:
            connection.close()

    with pytest.raises(FedaucError, match=r"^invalid request.*20000.*enrollments"):
        uvloop.run(publish_roster())


def test_enrollment_past_the_limit_changes_nothing(cluster):
    with pytest.raises(FedaucError, match="20,009 members; the limit is 20,000"):
        enroll_members(cluster.directory, [(str(i), None) for i in range(api.MAX_MEMBER_COUNT)])
    assert len(load_operator_config(cluster.directory / "operator").read_roster()) == 9


def test_on_progress_may_call_the_cluster(cluster):
    client, job = cluster.client, cluster.submit_job(rounds=np.int64(100_000))
    with pytest.raises(JobError, match="cancelled"):
        client.wait_for_job(job.job_id, lambda progress: client.cancel_job(job.job_id))


def test_worse_model_is_committed_but_exported_only_after_promote(cluster, first_job, tmp_path):
    job_path, model_path = tmp_path / "job.toml", tmp_path / "model.safetensors"
    ignored_columns = cluster.client.get_model().feature_spec.column_names[1:]
    job_path.write_text(
        f"holdout = '{cluster.holdout}'\nrounds = 1\nconnect_timeout_seconds = 0\n"
        f"features.ignore = {ignored_columns}"
    )
    result = cluster.run_command("job", "submit", job_path)
    job = cluster.client.list_jobs()[-1]
    assert result.returncode == 0
    assert f"version {job.last_version} was not promoted" in result.stdout
    assert "absent_bank was missing for the whole job" in result.stdout
    assert job.promotion.auc_difference.high < 0

    assert "was not promoted" in cluster.run_command("export", "--output", model_path).stderr
    assert load_model(model_path).version == first_job.last_version
    assert run_job(cluster, warm_start_version="latest").parent_version == first_job.last_version
    assert cluster.run_command("promote", job.last_version, "--force").returncode == 0
    assert cluster.client.get_model().version == job.last_version
    assert cluster.client.get_job_report(job.job_id).manual_promotions[0].operator == "admin"
    with pytest.raises(FedaucError, match="version 99999 does not exist"):
        cluster.client.promote_version(99_999)


def test_promoted_model_is_paired_with_the_new_one_row_by_row(cluster, first_job, tmp_path):
    """An unchanged model differs by nothing, also over several chunks and workers."""
    table = pq.read_table(cluster.holdout)
    order = np.random.default_rng(0).permutation(12 * len(table)) % len(table)
    pq.write_table(table.take(order), tmp_path / "holdout.parquet")
    job = run_job(
        cluster,
        holdout=tmp_path / "holdout.parquet",
        warm_start_version="latest",
        has_immutable_rows=True,
        learning_rate=1e-9,
    )
    assert "training did not improve" in job.promotion.reason
    assert job.promotion.baseline_auc == pytest.approx(first_job.holdout_auc, abs=1e-4)
    assert job.promotion.auc_difference.standard_error < 1e-4


def test_warm_start_that_keeps_its_weights_leaves_the_model_unchanged(cluster, first_job, tmp_path):
    job = run_job(cluster, warm_start_version="latest", learning_rate=1e-9)
    assert job.promotion.outcome == "unchanged"
    assert cluster.client.get_promoted_version() == first_job.last_version
    assert "left the model unchanged" in export_model(cluster, tmp_path)


def test_promoted_model_is_scored_on_the_new_table(cluster, first_job, tmp_path):
    """Wrong labels lower both models' AUC alike, so only the recorded AUC shows them."""
    is_flipped = np.random.default_rng(0).random(pq.read_metadata(cluster.holdout).num_rows) < 0.2
    path = write_table(cluster, tmp_path, label=lambda old: pc.xor(old.cast("bool"), is_flipped))
    job = run_job(cluster, holdout=path, warm_start_version="latest", learning_rate=1e-9)
    assert max(job.holdout_auc, job.promotion.baseline_auc) < first_job.holdout_auc - 0.1
    assert job.promotion.outcome == "not promoted"
    assert f"but recorded {first_job.holdout_auc:.3f}" in job.promotion.reason


def test_inverted_labels_start_no_job_unless_it_is_a_trial(cluster, tmp_path):
    path = write_table(cluster, tmp_path, label=lambda old: pc.equal(old, 0))
    jobs = cluster.client.list_jobs()
    with pytest.raises(FedaucError, match="labels seem inverted"):
        run_job(cluster, holdout=path, warm_start_version="latest")
    assert cluster.client.list_jobs() == jobs
    assert "labels seem inverted" in run_job(cluster, holdout=path, promote=False).promotion.reason


def test_table_in_another_unit_is_blamed_and_no_member_is(cluster, tmp_path):
    path = write_table(cluster, tmp_path, amount=lambda old: pc.multiply(old, 100))
    job = run_job(cluster, holdout=path)
    report = cluster.client.get_job_report(job.job_id)
    assert "members, column 'amount'" in job.promotion.reason and not job.promotion.is_promoted
    findings = {(item.column, item.direction, item.is_fault) for item in report.table_findings}
    # Against the model, and against the members.
    assert {("amount", 1, False), ("amount", -1, True)} <= findings
    assert "amount" not in {f.column for member in report.members for f in member.data_findings}
    assert "held-out table fault: at " in cluster.run_command("job", "report").stdout


def test_cell_that_the_promoted_model_cannot_read_is_a_refusal_and_is_not_logged(cluster, tmp_path):
    def add_text(flags):
        return [[*["J. Doe"] * 20, *("yes" if flag else "no" for flag in flags[20:].to_pylist())]]

    path = write_table(cluster, tmp_path, is_foreign=add_text)
    promotion = run_job(cluster, holdout=path).promotion
    assert promotion.outcome == "not promoted"
    assert "cannot be compared with version 12" in promotion.reason
    assert "is_foreign" in promotion.reason and "Doe" not in promotion.reason


def test_truncated_table_is_no_evidence(cluster, tmp_path):
    pq.write_table(pq.read_table(cluster.holdout)[:200], tmp_path / "holdout.parquet")
    job = run_job(cluster, holdout=tmp_path / "holdout.parquet", warm_start_version="latest")
    assert job.promotion.outcome == "not promoted"
    assert "legitimate report rows, against" in job.promotion.reason


def test_job_check_lists_every_published_text_and_writes_no_log_entry(cluster, tmp_path):
    path, job_path = write_table(cluster, tmp_path), tmp_path / "job.toml"
    job_path.write_text("holdout = 'holdout.parquet'\nwarm_start_version = 'latest'")
    jobs, index = cluster.client.list_jobs(), cluster.get_leader().log.last_index
    result, spec = (
        cluster.run_command("job", "check", job_path),
        cluster.client.check_job(job_path).feature_spec,
    )
    assert result.returncode == 0
    assert (cluster.client.list_jobs(), cluster.get_leader().log.last_index) == (jobs, index)
    job = run_job(cluster, holdout=path, warm_start_version="latest")
    assert cluster.client.get_model(job.last_version).feature_spec == spec
    values = [column.typical_value for column in spec.statistics.columns.values()]
    for feature in spec.features:
        values += getattr(feature, "categories", ()) + getattr(feature, "lookup_values", ())
    texts = [value for value in values if isinstance(value, str)]
    assert texts and all(repr(text) in result.stdout for text in texts)

    job_path.write_text("holdout = 'holdout.parquet'\nlabel = 'is_foreign'")
    result = cluster.run_command("job", "check", job_path)
    assert result.returncode == 1
    assert "it predicts the label 'label', not 'is_foreign'" in result.stdout


def test_export_names_a_rollback(cluster, first_job, tmp_path):
    cluster.client.promote_version(1, force=True)
    settings = {"warm_start_version": first_job.last_version}
    assert "promote = false" in run_job(cluster, promote=False, **settings).promotion.reason
    assert cluster.client.get_promoted_version() == 1
    job = run_job(cluster, **settings)
    assert (job.promotion.outcome, export_model(cluster, tmp_path)) == ("promoted", "")
    cluster.client.promote_version(2, force=True)
    assert f"rolled back from version {job.last_version} to version 2" in export_model(
        cluster, tmp_path
    )


def test_model_that_cannot_score_the_new_table_is_kept(cluster, tmp_path):
    column = cluster.client.get_model().feature_spec.column_names[0]
    pq.write_table(pq.read_table(cluster.holdout).drop(column), tmp_path / "holdout.parquet")
    promotion = run_job(cluster, holdout=tmp_path / "holdout.parquet").promotion
    assert not promotion.is_promoted
    assert "cannot be compared with version 12" in promotion.reason
    assert column in promotion.reason


def test_report_gives_the_lineage_of_a_past_job(cluster, first_job):
    report = json.loads(cluster.run_command("job", "report", 1, "--json").stdout)
    digest = hashlib.sha256(Path(cluster.holdout).read_bytes()).hexdigest()
    assert report["job"]["table_digests"] == {"holdout": digest}
    assert (report["software_version"], report["settings"]["rounds"]) == (__version__, 12)
    absent, *members = report["members"]
    assert absent["status"] == "missing"
    assert sum(sum(member["row_counts"]) for member in members) == 20_000
    assert cluster.client.get_job_status(1).missing_members == ["absent_bank"]
    text = cluster.run_command("job", "report", 1).stdout
    assert f"holdout SHA-256: {digest}" in text
    assert f"margin: {report['margin']}" in text
    assert cluster.run_command("--version").stdout == f"fedauc {__version__}\n"
