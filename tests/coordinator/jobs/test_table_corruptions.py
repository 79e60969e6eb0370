"""Whatever is wrong with the held-out table, the promoted model stays good on a correct one."""

from contextlib import suppress

import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from fedauc.api import FedaucError, JobSpec
from fedauc.data.partitions.loading import list_member_files
from fedauc.data.synthetic.writing import SyntheticSettings
from testing.table_corruptions import CORRUPTIONS, corrupt_table, measure_quality
from tests.coordinator.live_cluster import run_cluster

SETTINGS = SyntheticSettings(
    member_count=5, row_count=40_000, fraud_rate=0.05, holdout_row_counts=(4500, 45_000), seed=7
)
FALSE_POSITIVE_RATE = 0.01


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("corruptions"), settings=SETTINGS) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def tables(cluster):
    """The held-out tables of three days."""
    rows = pq.read_table(cluster.holdout)
    return [rows.slice(day * len(rows) // 3, len(rows) // 3) for day in range(3)]


def run_job(cluster, table, is_warm):
    pq.write_table(table, path := cluster.directory / "holdout.parquet")
    spec = JobSpec(
        holdout=path,
        has_immutable_rows=True,
        model={"hidden_sizes": [16]},
        negative_batch_rows=8000,
        rounds=3 if is_warm else 10,
        warm_start_version="latest" if is_warm else None,
    )
    return cluster.client.wait_for_job(cluster.client.submit_job(spec).job_id)


@pytest.fixture(scope="module")
def first_job(cluster, tables):
    return run_job(cluster, tables[0], is_warm=False)


@pytest.fixture(autouse=True)
def restore_promotion(cluster, first_job):
    cluster.client.promote_version(first_job.last_version, force=True)


def test_correct_table_meets_no_objection(cluster, tables):
    job = run_job(cluster, tables[1], is_warm=True)
    assert job.promotion.outcome != "not promoted"
    assert cluster.client.get_job_report().table_findings == []


@pytest.mark.parametrize(("seed", "corruption"), list(enumerate(CORRUPTIONS)))
def test_corrupted_table_does_not_harm_the_promoted_model(
    cluster, tables, tmp_path, seed, corruption
):
    pq.write_table(tables[2], path := tmp_path / "next_day.parquet")
    previous = measure_quality(cluster.client.get_model(), path, FALSE_POSITIVE_RATE)
    with suppress(FedaucError):
        run_job(cluster, corrupt_table(tables[1], corruption, seed)[0], is_warm=seed % 3)
    quality = measure_quality(cluster.client.get_model(), path, FALSE_POSITIVE_RATE)
    assert not quality.is_harmful(previous)


def convert_to_cents(table):
    return table.drop("amount").append_column("amount", pc.multiply(table["amount"], 100))


@pytest.mark.parametrize("change_table", [convert_to_cents, lambda table: table.drop("balance")])
def test_change_of_all_tables_needs_one_cold_start_and_one_manual_promotion(
    cluster, tables, change_table
):
    paths = list_member_files(cluster.directory.parent / "data").values()
    originals = {path: pq.read_table(path) for path in paths}
    try:
        for path, table in originals.items():
            pq.write_table(change_table(table), path)
        job = run_job(cluster, change_table(tables[1]), is_warm=False)
        assert job.promotion.outcome == "not promoted"
        cluster.client.promote_version(job.last_version, force=True)
        assert (
            run_job(cluster, change_table(tables[2]), is_warm=True).promotion.outcome
            != "not promoted"
        )
        report = cluster.client.get_job_report()
        assert {member.status for member in report.members} == {"participated"}
        assert report.table_findings == []
    finally:
        for path, table in originals.items():
            pq.write_table(table, path)
