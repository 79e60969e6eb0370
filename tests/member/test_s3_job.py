"""A job whose members, held-out table and outputs are in S3, on real processes."""

import json
import os
import subprocess
import sys
from contextlib import ExitStack
from datetime import timedelta

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fedauc.api import load_model, predict_table
from fedauc.deployment.applicants import Applicant
from fedauc.deployment.provisioning import enroll_applicants
from testing.s3_server import ENVIRONMENT
from testing.stored_tables import DeltaDirectory, ParquetDirectory
from tests.coordinator.live_cluster import SMALL_CONSORTIUM, run_cluster
from tests.support import wait_until


def test_job_reads_from_s3_and_writes_to_it(s3_url, tmp_path):
    with run_cluster(tmp_path) as cluster, ExitStack() as stack:
        outputs = []

        def run_command(*arguments):
            result = cluster.run_command(*arguments)
            assert result.returncode == 0, result.stderr
            outputs.append(result.stdout + result.stderr)
            return result.stdout

        rows = pq.read_table(max((tmp_path / "data/members").iterdir(), key=os.path.getsize))
        holdout = pq.read_table(cluster.holdout)
        banks = {
            "parquet": ParquetDirectory(s3_url.format(prefix="parquet")),
            "delta": DeltaDirectory(s3_url.format(prefix="delta")),
        }
        applicants = [Applicant("member", name) for name in banks]
        enroll_applicants(cluster.directory, applicants, timedelta(days=90))
        for name, bank in banks.items():
            for day in range(3):
                bank.write_day(day, rows[300 * day : 300 * (day + 1)])
            bank.delete_day(0)
            arguments = "member", cluster.directory / "members" / name, "--data", bank.source
            log_file = stack.enter_context((tmp_path / f"{name}.log").open("w"))
            process = subprocess.Popen(
                [sys.executable, "-m", "fedauc", *arguments], stderr=log_file
            )
            stack.callback(stack.enter_context(process).kill)
        member_count = SMALL_CONSORTIUM.member_count + len(banks)
        wait_until(lambda: cluster.get_leader().connected_member_count == member_count)

        bucket = ParquetDirectory(s3_url.format(prefix="operator"))
        bucket.write_file("holdout.parquet", holdout)
        table_url, model_url, scores_url = map(
            bucket.format_source, ["holdout.parquet", "model.safetensors", "scores.parquet"]
        )
        job_path = tmp_path / "job.toml"
        job_path.write_text(f'holdout = "{table_url}"\nrounds = 2\nboosting_rounds = 0\n')
        run_command("job", "submit", job_path, "--wait")
        status = cluster.client.get_job_status()
        fraud_count = int(np.sum(rows["label"][300:900]))
        for name in banks:
            (path,) = (cluster.directory / "members" / name / "records").iterdir()
            report, *events = map(json.loads, path.read_text().splitlines())
            assert report["sent"]["row_counts"] == [fraud_count, 600 - fraud_count]
            assert any(event.get("status") == "accepted" for event in events)

        assert f"{fraud_count} fraud and" in run_command(*arguments, "--check")
        run_command("export", "--output", model_url)
        run_command("predict", model_url, table_url, "--output", scores_url)
        scores = pq.read_table(pa.BufferReader(bytes(bucket.objects.get("scores.parquet").bytes())))
        expected = predict_table(cluster.client.get_model(), holdout)
        np.testing.assert_array_equal(scores["score"], expected)
        assert load_model(model_url).version == status.job.last_version
        evaluations = [run_command("evaluate", model_url, t) for t in (table_url, cluster.holdout)]
        assert evaluations[0] == evaluations[1]
        run_command("compare", model_url, status.job.last_version, table_url)
        result = cluster.run_command("predict", model_url, table_url, "--output", table_url)
        assert "the output would replace the input table" in result.stderr

    contents = [path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()]
    for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"):
        assert ENVIRONMENT[name] not in "".join(outputs)
        assert not any(ENVIRONMENT[name].encode() in content for content in contents)
