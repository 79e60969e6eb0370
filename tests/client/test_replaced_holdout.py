import hashlib
import shutil
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedauc.api import FedaucError, JobSpec
from fedauc.client.jobs import upload as job_upload
from tests.coordinator.live_cluster import run_cluster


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
