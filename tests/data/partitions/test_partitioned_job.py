"""A job on real processes reads partitioned directories, mapped labels and an optional column."""

import json
import subprocess
import sys

import numpy as np
import pyarrow.parquet as pq

from tests.data.support import create_merchant_table, replace_column

JOB = """
negative_batch_rows = 4000
quorum_fraction = 1.0
[features]
optional = ["amount"]
labels = { positive = ["fraud"], negative = ["legit"], skip = [""] }
"""


def test_job_learns_merchants_from_partitioned_directories(tmp_path):
    for seed, name in enumerate(["holdout", "members/a", "members/b", "members/c"]):
        table = create_merchant_table(range(1000), seed)
        labels = np.where(table["label"], "fraud", "legit").tolist()
        table = replace_column(table, "label", [None, *labels[1:]])
        table = replace_column(table, "weekday", np.arange(len(table)) % 3)
        table = table.drop_columns(["amount"] if name == "members/c" else [])
        pq.write_to_dataset(table, tmp_path / name, partition_cols=["weekday"])
    (tmp_path / "job.toml").write_text(JOB)
    arguments = "-m fedauc simulate . --output run --job job.toml --rounds 8 --replicas 1"
    subprocess.run([sys.executable, *arguments.split()], cwd=tmp_path, check=True, timeout=300)
    last_version = json.loads((tmp_path / "run/report.json").read_text())["versions"][-1]
    assert last_version["participant_count"] == 3
    assert last_version["holdout_auc"] > 0.88
