"""Members' checks, records and promoted model on a running cluster."""

import json
from pathlib import Path

import numpy as np
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from fedauc.api import JobError, JobSpec, load_model
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.partitions.loading import count_member_rows, list_member_files
from tests.coordinator.live_cluster import get_member_model, run_cluster
from tests.support import wait_until


def multiply_column(table, name, factor):
    return table.set_column(table.column_names.index(name), name, pc.multiply(table[name], factor))


def test_bad_uploads_are_named_and_members_follow_the_promoted_model(tmp_path):
    with run_cluster(tmp_path) as cluster:

        def run_job(**settings):
            quorum = {"quorum_fraction": 0.5, "quorum_weight_fraction": 0.05}
            spec = JobSpec(holdout=cluster.holdout, rounds=4, **quorum, **settings)
            job = cluster.client.wait_for_job(cluster.client.submit_job(spec).job_id)
            members = cluster.client.get_job_report(job.job_id).members
            return {member.name: member for member in members}

        def list_declines(members):
            return {
                name: item.detail for name, item in members.items() if item.status == "declined"
            }

        files = list_member_files(tmp_path / "data")
        names = sorted(files, key=lambda name: -min(count_member_rows(files[name], "label")))
        unlabelled, in_cents, stale, honest = names[:4]
        directory = cluster.directory / "members" / honest
        check = "member", directory, "--check", "--data", files[honest]
        assert "'label', from the default" in cluster.run_command(*check).stdout
        first, rerun = run_job(), run_job()
        assert list_declines(first) == list_declines(rerun) == {}
        assert first[honest].data_digest == rerun[honest].data_digest != ""

        for name in set(files) - {stale}:
            table = pq.read_table(files[name])[1:]
            table = multiply_column(table, "label", 0 if name == unlabelled else 1)
            pq.write_table(
                multiply_column(table, "amount", 100 if name == in_cents else 1), files[name]
            )
        next_day = run_job()
        declines = list_declines(next_day)
        assert set(declines) == {in_cents}
        assert next_day[unlabelled].data_findings[0].text.startswith("0 of")
        assert "100 times larger" in declines[in_cents]
        assert "no new rows since job 1" in next_day[stale].data_findings[0].text
        assert next_day[in_cents].update_count == 0
        assert next_day[stale].status == "participated"

        lines = (directory / "records/job-000001.jsonl").read_text().splitlines()
        events = list(map(json.loads, lines))
        assert events[0]["sent"]["data_digest"] == first[honest].data_digest
        sent = {event["base_version"] for event in events if event["event"] == "update"}
        accepted = {event["base_version"] for event in events if event.get("status") == "accepted"}
        assert accepted <= sent and len(accepted) == first[honest].update_count > 0

        cluster.client.promote_version(2, force=True)
        wait_until(
            lambda: load_model(directory / "model.safetensors") == get_member_model(cluster, 2)
        )
        result = cluster.run_command("compare", 2, directory / "model.safetensors", cluster.holdout)
        assert "+0.0000" in result.stdout
        result = cluster.run_command(*check[:-1], files[in_cents])
        assert result.returncode == 1 and "fault: column 'amount'" in result.stdout
        assert "'label', from job 3" in result.stdout

        with pytest.raises(JobError, match="no consent to the label 'is_foreign'"):
            run_job(label="is_foreign", load_timeout_seconds=1)


def test_changes_of_all_tables_pass_with_a_cold_start_and_one_manual_promotion(tmp_path):
    with run_cluster(tmp_path) as cluster:
        client, files = cluster.client, list_member_files(tmp_path / "data")

        def run_job(warm_start_version):
            spec = JobSpec(holdout=cluster.holdout, rounds=4, warm_start_version=warm_start_version)
            job = client.wait_for_job(client.submit_job(spec).job_id)
            for member in client.get_job_report(job.job_id).members:
                assert member.update_count and not any(f.is_fault for f in member.data_findings)
            return job

        run_job(None)
        for change in (
            lambda table: multiply_column(table, "amount", 100),
            lambda table: table.drop_columns("balance"),
        ):
            for path in [Path(cluster.holdout), *files.values()]:
                pq.write_table(change(pq.read_table(path)), path)
            job = run_job(None)
            assert job.promotion.outcome == "not promoted"
            client.promote_version(job.last_version, force=True)
            assert run_job("latest").promotion.outcome != "not promoted"


def test_members_count_an_id_once_and_apply_the_ranges(tmp_path):
    with run_cluster(tmp_path) as cluster:
        client, files = cluster.client, list_member_files(tmp_path / "data")
        row_counts = {name: count_member_rows(path, "label") for name, path in files.items()}
        negated = min(files, key=lambda name: sum(row_counts[name]))
        for name, path in (files | {"holdout": cluster.holdout}).items():
            rows = np.arange(len(table := pq.read_table(path)))
            table = table.append_column("reference_id", [[f"{name}-{row}" for row in rows]])
            if name != "holdout":
                table = table.take(rows.repeat(1 + rows % 13))
            pq.write_table(multiply_column(table, "amount", -1 if name == negated else 1), path)
        spec = JobSpec(
            holdout=cluster.holdout,
            rounds=3,
            id_column="reference_id",
            features=FeatureSettings(ranges={"amount": (0, np.inf)}),
            quorum_weight_fraction=0.05,
        )
        client.wait_for_job(client.submit_job(spec).job_id)
        for member in client.get_job_report().members:
            if member.name == negated:
                assert member.detail.endswith("column 'amount': outside features.ranges [0, inf]")
            else:
                assert (member.status, member.row_counts) == (
                    "participated",
                    row_counts[member.name],
                )
