"""A job reads only the tables that its file names."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fedauc.client.jobs.submission import read_job_holdout
from fedauc.protocol.job import load_job_spec


def write_rows(path, seed):
    path.parent.mkdir()
    amounts = np.random.default_rng(seed).normal(size=1000)
    pq.write_table(pa.table({"amount": amounts, "label": np.arange(1000) % 5 == 0}), path)


def test_empty_reference_does_not_read_the_working_directory(tmp_path, monkeypatch):
    write_rows(tmp_path / "jobs/holdout.parquet", seed=0)
    write_rows(tmp_path / "unrelated/rows.parquet", seed=1)
    (job_path := tmp_path / "jobs/job.toml").write_text(
        'holdout = "holdout.parquet"\nreference = ""\n'
    )
    monkeypatch.chdir(tmp_path / "unrelated")
    has_reference = read_job_holdout(load_job_spec(job_path), None).reference is not None
    assert not has_reference, "the job has the rows of the working directory"
