"""A job's table changes before its digest is computed."""

import hashlib
import os

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedauc.api import FedaucError, JobSpec
from fedauc.client import job_upload
from tests.coordinator.live_cluster import run_cluster


def write_table(path, seed):
    """Every seed gives the same file size and modification time."""
    amounts = np.random.default_rng(seed).standard_normal(2000)
    table = pa.table({"amount": amounts, "label": np.arange(2000) % 10 == 0})
    pq.write_table(table, path, compression="none", use_dictionary=False)
    os.utime(path, (0, 0))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the inode, size and mtime are compared"
)
def test_table_overwritten_with_equal_metadata_gets_no_wrong_digest(tmp_path, monkeypatch):
    write_table(holdout := tmp_path / "holdout.parquet", seed=0)
    expected_digest = hashlib.sha256(holdout.read_bytes()).hexdigest()
    read_job_holdout = job_upload.read_job_holdout

    def read_and_overwrite_table(*arguments):
        table = read_job_holdout(*arguments)
        write_table(holdout, seed=1)
        return table

    monkeypatch.setattr(job_upload, "read_job_holdout", read_and_overwrite_table)
    with run_cluster(tmp_path, replica_count=1) as cluster:
        try:
            job = cluster.client.submit_job(JobSpec(holdout=str(holdout)))
        except FedaucError as error:
            if "changed" in str(error):
                return
            raise
    assert job.table_digests == {"holdout": expected_digest}
