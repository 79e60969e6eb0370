import hashlib

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedauc.api import FedaucError, JobSpec
from fedauc.client import job_upload
from tests.coordinator.live_cluster import run_cluster


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the digest comes from a second read of the path"
)
def test_job_records_the_digest_of_the_table_that_it_has_read(tmp_path, monkeypatch):
    holdout, replacement = tmp_path / "holdout.parquet", tmp_path / "replacement.parquet"
    generator = np.random.default_rng(0)
    for path in (holdout, replacement):
        columns = {"amount": generator.standard_normal(2000), "label": np.arange(2000) % 10 == 0}
        pq.write_table(pa.table(columns), path)
    expected_digest = hashlib.sha256(holdout.read_bytes()).hexdigest()
    read_job_holdout = job_upload.read_job_holdout

    def read_and_replace_table(*arguments):
        table = read_job_holdout(*arguments)
        replacement.replace(holdout)
        return table

    monkeypatch.setattr(job_upload, "read_job_holdout", read_and_replace_table)
    with run_cluster(tmp_path, replica_count=1) as cluster:
        try:
            job = cluster.client.submit_job(JobSpec(holdout=str(holdout)))
        except FedaucError:
            return  # A refusal records no wrong digest.
    assert job.table_digests == {"holdout": expected_digest}
