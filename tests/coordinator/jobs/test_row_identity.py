"""Warm starts on replica processes, with and without a declared row identity."""

import asyncio
from contextlib import closing
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import astuple

from fedauc.api import FedaucError, JobSpec, compare_models, evaluate_model
from fedauc.client.operator.async_cluster import AsyncCluster
from fedauc.member.consent import CONSENT_FILE, extend_consent
from fedauc.protocol.operator_messages import ChainBaseline
from fedauc.rounds.state.records import JobStarted, VersionCommitted, decode_record
from testing.card_tables import ID_COLUMN
from testing.split_tables import FIRST_DAY, renumber_rows, scale_columns, set_column, write_table
from tests.coordinator.live_cluster import SMALL_CONSORTIUM, TIMEOUT_SECONDS, run_cluster


def test_latest_starts_warm_only_if_the_table_is_unchanged_or_its_identity_holds(tmp_path):
    # A quarter of the legitimate rows must suffice to compare the recall at 1%.
    consortium = replace(SMALL_CONSORTIUM, holdout_row_counts=(200, 4000))
    with run_cluster(tmp_path, settings=consortium, replica_count=1) as cluster:
        client, table = cluster.client, renumber_rows(pq.read_table(cluster.holdout), 0)
        for index, path in enumerate(sorted(tmp_path.glob("data/members/*.parquet")), 1):
            write_table(path, renumber_rows(pq.read_table(path), index * 10**7))

        def run_job(rows, warm_start_version="latest", **settings):
            """Return whether the job started warm, and its findings of a cold start."""
            path = write_table(tmp_path / "daily.parquet", rows)
            settings |= {"rounds": 1, "promote": False, "warm_start_version": warm_start_version}
            client.wait_for_job(client.submit_job(JobSpec(holdout=path, **settings)).job_id)
            report = client.get_job_report()
            client.promote_version(report.job.last_version, force=True)
            texts = [item.text for item in report.table_findings if item.kind == "cold_start"]
            return report.job.parent_version is not None, "".join(texts)

        changed = scale_columns(table, ["amount"])
        assert run_job(table) == (False, "")
        assert run_job(table) == (True, "")
        cause = "version 2 has no row identity; set id_column, split_column or has_immutable_rows"
        with pytest.raises(FedaucError, match=cause):
            run_job(changed, warm_start_version=2)
        assert run_job(changed) == (False, f"started cold: {cause}")
        for path in tmp_path.rglob(CONSENT_FILE):
            extend_consent(path.parent, columns=[ID_COLUMN])
        assert run_job(table, id_column=ID_COLUMN) == (
            False,
            "started cold: version 3 has no id_column",
        )
        # The rule has changed, so only the comparison omits the earlier rule's rows.
        job, models = client.list_jobs()[-1], (client.get_model(3), client.get_model(4))
        assert job.holdout_auc == pytest.approx(evaluate_model(models[1], table).auc.value)
        client.promote_version(2, force=True)
        run_job(table, id_column=ID_COLUMN)
        expected = compare_models(client.get_model(2), client.get_model(5), table)
        promotion = client.list_jobs()[-1].promotion
        assert promotion.baseline_auc == pytest.approx(expected.first.auc.value)
        assert promotion.auc_difference.value == pytest.approx(
            expected.auc_difference.value, abs=1e-6
        )
        assert run_job(changed, id_column=ID_COLUMN) == (True, "")
        is_warm, text = run_job(renumber_rows(changed, 10**6), id_column=ID_COLUMN)
        assert not is_warm and "version 6 trained on" in text


async def list_records(operator_directory):
    with closing(AsyncCluster(operator_directory, TIMEOUT_SECONDS)) as client:
        return [decode_record(entry) async for entry in client.iterate_records()]


def test_members_do_not_train_on_their_copies_of_report_rows(tmp_path):
    with run_cluster(tmp_path, replica_count=1) as cluster:
        client = cluster.client
        spec = JobSpec(holdout=tmp_path / "data/members", rounds=1, quorum_fraction=1)
        client.wait_for_job(client.submit_job(spec).job_id)
        metrics, report = client.get_model(1).metrics, client.get_job_report()
        records = asyncio.run(list_records(cluster.directory / "operator"))
    (version,) = (record for record in records if isinstance(record, VersionCommitted))
    for index, histogram in enumerate((metrics.positive_histogram, metrics.negative_histogram)):
        reference_count = sum(item.row_counts[index] for item in report.members) - sum(histogram)
        trained_count = sum(update.row_counts[index] for update in version.updates)
        assert 0.95 * reference_count < trained_count <= reference_count


def test_table_that_is_sampled_anew_from_the_members_starts_warm_only_with_reserved_rows(tmp_path):
    with run_cluster(tmp_path, replica_count=1) as cluster:
        client, tables = cluster.client, []
        for index, path in enumerate(sorted(tmp_path.glob("data/members/*.parquet")), 1):
            table = renumber_rows(pq.read_table(path), index * 10**7)
            times = FIRST_DAY + np.arange(len(table)) % 16 * 86_400
            tables.append(set_column(table, "event_time", times))
            write_table(path, tables[-1])
        rows, generator = pa.concat_tables(tables), np.random.default_rng(0)

        def run_job(**settings):
            sample = rows.filter(generator.random(len(rows)) < 0.6)
            settings |= {"rounds": 1, "quorum_fraction": 1, "warm_start_version": "latest"}
            path = write_table(tmp_path / "daily.parquet", sample)
            spec = JobSpec(holdout=path, id_column=ID_COLUMN, **settings)
            job = client.wait_for_job(client.submit_job(spec).job_id)
            client.promote_version(job.last_version, force=True)
            return client.get_job_report(), sample

        assert run_job()[0].job.has_member_rows
        (finding,) = (item for item in run_job()[0].table_findings if item.kind == "cold_start")
        assert finding.text.endswith("set has_member_rows = true")
        for consent_path in tmp_path.rglob(CONSENT_FILE):
            extend_consent(consent_path.parent, columns=["event_time"])
        assert run_job(has_member_rows=True)[0].job.parent_version is None
        report, sample = run_job(has_member_rows=True)
        assert report.job.parent_version == 3 and not report.job.has_member_rows
        models = client.get_model(3), client.get_model(4)

    untrained = evaluate_model(models[1], rows)
    assert sum(sum(item.row_counts) for item in report.members) == untrained.excluded_row_count
    assert untrained.excluded_row_count == pytest.approx(0.75 * len(rows), rel=0.01)
    # Both intervals resample the four reserved days.
    expected, difference = compare_models(*models, sample), report.job.promotion.auc_difference
    assert astuple(difference) == pytest.approx(astuple(expected.auc_difference), abs=1e-5)


def test_warm_start_submits_the_scores_of_its_chain_baseline(tmp_path):
    with run_cluster(tmp_path, replica_count=1) as cluster:
        client, settings = cluster.client, {"holdout": cluster.holdout, "quorum_fraction": 1}
        first = client.wait_for_job(client.submit_job(JobSpec(rounds=6, **settings)).job_id)
        # Such a small step changes the scores, but is no clear gain.
        spec = JobSpec(rounds=1, learning_rate=0.001, warm_start_version="latest", **settings)
        jobs = [client.wait_for_job(client.submit_job(spec).job_id) for _ in range(2)]
        records = asyncio.run(list_records(cluster.directory / "operator"))
    assert [job.promotion.chain_baseline_version for job in jobs] == [first.last_version] * 2
    _, second, third = (item.baseline for item in records if isinstance(item, JobStarted))
    assert third.version == jobs[0].last_version and second.chain_baseline is None
    assert third.chain_baseline == ChainBaseline(first.last_version, second.chunk_digests)
