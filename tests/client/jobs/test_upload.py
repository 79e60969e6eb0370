"""A submission whose table changes while it is read."""

import hashlib
import shutil
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedauc.api import FedaucError, JobSpec
from fedauc.client.jobs import upload as job_upload
from fedauc.client.jobs.submission import read_file_versions
from tests.client.support import write_job_table
from tests.coordinator.live_cluster import run_cluster

# A job's table changes before its digest is computed.


def test_table_overwritten_with_equal_metadata_gets_no_wrong_digest(tmp_path, monkeypatch):
    write_job_table(holdout := tmp_path / "holdout.parquet", seed=0)
    expected_digest = hashlib.sha256(holdout.read_bytes()).hexdigest()
    read_job_table = job_upload.read_job_table

    def read_and_overwrite_table(*arguments):
        table = read_job_table(*arguments)
        write_job_table(holdout, seed=1)
        return table

    monkeypatch.setattr(job_upload, "read_job_table", read_and_overwrite_table)
    with run_cluster(tmp_path, replica_count=1) as cluster:
        try:
            job = cluster.client.submit_job(JobSpec(holdout=str(holdout)))
        except FedaucError as error:
            if "changed" in str(error):
                return
            raise
    assert job.table_digests == {"holdout": expected_digest}


def wait_for_clock_tick(path):
    """A file system's timestamps may advance only every few milliseconds."""
    path.touch()
    start_time = path.stat().st_ctime_ns
    while path.stat().st_ctime_ns == start_time:
        path.touch()


@pytest.mark.parametrize("name", ["table/day=1/a.parquet", "table/day=1", "table", "latest"])
def test_path_that_is_renamed_back_changes_the_file_versions(tmp_path, name):
    (tmp_path / "table/day=1").mkdir(parents=True)
    write_job_table(tmp_path / "table/day=1/a.parquet", seed=0)
    (tmp_path / "latest").symlink_to("table")
    versions = read_file_versions(spec := JobSpec(holdout=str(tmp_path / "latest")))
    wait_for_clock_tick(tmp_path / "unrelated.log")
    assert read_file_versions(spec) == versions
    (tmp_path / name).rename(tmp_path / "moved").rename(tmp_path / name)
    assert read_file_versions(spec) != versions


def test_parent_directory_that_is_replaced_and_restored_starts_no_job(tmp_path, monkeypatch):
    exports, other, moved = (tmp_path / name for name in ("exports", "other", "moved"))
    for seed, directory in enumerate((exports, other)):
        directory.mkdir()
        write_job_table(directory / "holdout.parquet", seed)
    read_job_table, replacements = job_upload.read_job_table, []

    def read_replaced_table(*arguments):
        if not replacements:
            return read_job_table(*arguments)
        exports.rename(moved)
        replacements.pop().rename(exports)
        table = read_job_table(*arguments)
        exports.rename(other)
        moved.rename(exports)
        return table

    monkeypatch.setattr(job_upload, "read_job_table", read_replaced_table)
    spec = JobSpec(holdout=str(exports / "holdout.parquet"))
    with run_cluster(tmp_path, replica_count=1) as cluster:
        replacements.append(other)
        with pytest.raises(FedaucError, match="changed during the submission"):
            cluster.client.submit_job(spec)
        write_job_table(other / "holdout.parquet", seed=0)
        replacements.append(other)
        assert cluster.client.submit_job(spec).job_id == 1


def test_job_records_the_digest_of_the_table_that_it_has_read(tmp_path, monkeypatch):
    holdout, replacement = tmp_path / "holdout.parquet", tmp_path / "replacement.parquet"
    generator = np.random.default_rng(0)
    for path in (holdout, replacement):
        columns = {"amount": generator.standard_normal(2000), "label": np.arange(2000) % 10 == 0}
        pq.write_table(pa.table(columns), path)
    read_job_table = job_upload.read_job_table

    def read_and_replace_table(*arguments):
        table = read_job_table(*arguments)
        if replacement.exists():
            replacement.replace(holdout)
        return table

    monkeypatch.setattr(job_upload, "read_job_table", read_and_replace_table)
    with run_cluster(tmp_path, replica_count=1) as cluster:
        message = ""
        try:
            cluster.client.submit_job(JobSpec(holdout=str(holdout)), "daily")
        except FedaucError as error:
            message = str(error)
        assert f"{holdout} changed" in message
        assert not cluster.client.list_jobs()
        job = cluster.client.submit_job(JobSpec(holdout=str(holdout)), "daily")
    assert job.table_digests == {"holdout": hashlib.sha256(holdout.read_bytes()).hexdigest()}


def test_repeated_request_names_its_missing_table(tmp_path):
    with run_cluster(tmp_path, replica_count=1) as cluster:
        holdout = Path(shutil.copy(cluster.holdout, tmp_path / "daily.parquet"))
        cluster.client.submit_job(spec := JobSpec(holdout=str(holdout)), "daily")
        holdout.unlink()
        with pytest.raises((FedaucError, ValueError)) as caught:
            cluster.client.submit_job(spec, "daily")
    assert isinstance(caught.value, FedaucError)
    assert holdout.name in str(caught.value)
