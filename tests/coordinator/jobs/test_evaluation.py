"""`fedauc job evaluate` on replica processes. The tests run in order, like the days of a week."""

import json
import shutil
from contextlib import ExitStack
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from sklearn.metrics import recall_score, roc_auc_score

from fedauc.api import Cluster, FedaucError, JobError, extend_consent, predict_table
from tests.coordinator import live_cluster
from tests.coordinator.live_cluster import SMALL_CONSORTIUM, run_cluster
from tests.support import wait_until

MEMBER_COUNT = 5
SETTINGS = replace(
    SMALL_CONSORTIUM, member_count=MEMBER_COUNT, row_count=40_000, holdout_row_counts=(300, 12_000)
)


def split_days(data_directory, new_days):
    """Leave half of each member's rows in its directory, and put the others in `new_days`."""
    sources = {}
    tables = map(pq.read_table, sorted((data_directory / "members").iterdir()))
    table = pa.concat_tables(tables, promote_options="permissive")
    table = table.take(np.random.default_rng(0).permutation(len(table)))
    table = table.append_column("desk", pa.array(np.arange(len(table)) % 3))
    for index in range(MEMBER_COUNT):
        rows = table.take(np.arange(index, len(table), MEMBER_COUNT))
        sources[f"bank_{index}"] = source = data_directory / f"bank_{index}"
        source.mkdir()
        pq.write_table(rows[:4000], source / "day_0.parquet")
        new_days[source] = rows[4000:6000], rows[6000:]
    return sources


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch, ExitStack() as stack:
        days = {}
        patch.setattr(live_cluster, "list_member_files", lambda path: split_days(path, days))
        root = tmp_path_factory.mktemp("evaluation")
        cluster = stack.enter_context(run_cluster(root, settings=SETTINGS))
        cluster.new_days = days
        with pytest.raises(JobError, match="no version is promoted"):
            cluster.client.submit_evaluation()
        job = cluster.submit_job(rounds=6, boosting_rounds=2, quorum_fraction=1)
        assert cluster.client.wait_for_job(job.job_id).promotion.is_promoted
        yield cluster


@pytest.fixture
def first_day(cluster):
    """All members but the last get a new file."""
    days = dict(list(cluster.new_days.items())[:-1])
    for source, tables in days.items():
        pq.write_table(tables[0], source / "day_1.parquet")
    yield pa.concat_tables(tables[0] for tables in days.values())
    for source in cluster.new_days:
        for path in source.glob("day_[1-9]*"):
            path.unlink()


def evaluate(client, *arguments, **options):
    return client.get_evaluation(client.submit_evaluation(*arguments, **options).job_id)


def score_rows(cluster, table, version=None):
    scores = predict_table(cluster.client.get_model(version), table)
    return table["label"].to_numpy().astype(bool), np.asarray(scores)


def test_requests_without_a_result_change_no_model(cluster):
    job_count = len(cluster.client.list_jobs())
    for arguments, expected in [
        (["--model", "mule"], "model 'mule' does not exist"),
        (["--version", 99], "version 99 does not exist"),
        (["--by", "amount"], "list them with --value"),
        (["--by", "desk", "--value", "1", "--value", "1.0"], "spellings of one value"),
        (["--by", "desk", "--value", "\udcff"], "is not valid Unicode"),
    ]:
        result = cluster.run_command("job", "evaluate", *arguments)
        assert result.returncode == 1 and expected in result.stderr, result.stderr
    assert len(cluster.client.list_jobs()) == job_count
    result = cluster.run_command("job", "evaluate")
    assert result.returncode == 3
    assert "0 fraud and 0 legitimate rows that did not train version 6" in result.stdout
    assert cluster.client.list_models()[0].version == cluster.client.get_promoted_version() == 6
    assert cluster.client.get_job_status().job.job_id == 1
    with pytest.raises(FedaucError, match="job 1 is no evaluation"):
        cluster.client.get_evaluation(1)


def test_result_equals_that_of_the_pooled_new_rows(cluster, first_day):
    process = cluster.run_command("job", "evaluate", "--by", "channel", "--json")
    assert process.returncode == 0, process.stdout + process.stderr
    result = json.loads(process.stdout)
    labels, scores = score_rows(cluster, first_day)
    assert (result["fraud_row_count"], result["member_count"]) == (labels.sum(), MEMBER_COUNT - 1)
    assert result["auc"] == pytest.approx(roc_auc_score(labels, scores), abs=2e-4)
    assert result["members"][-1]["status"] == "empty"
    amounts = first_day["amount"].fill_null(0).to_numpy()
    for item in result["thresholds"]:
        is_alert = scores > item["score"]
        assert (item["recall"], item["alert_rate"]) == (is_alert[labels].mean(), is_alert.mean())
        expected = recall_score(labels, is_alert, sample_weight=amounts)
        assert item["weighted_recall"] in (None, pytest.approx(expected))
    assert any(item["weighted_recall"] for item in result["thresholds"])
    for value, figures in result["segments"].items():
        rows = pc.equal(first_day["channel"], value).fill_null(False).to_numpy(False)
        if figures["auc"] is not None:
            assert labels[rows].sum() == figures["fraud_row_count"] >= 32
            expected = roc_auc_score(labels[rows], scores[rows])
            assert figures["auc"] == pytest.approx(expected, abs=2e-4)
    assert {figures["auc"] is None for figures in result["segments"].values()} == {True, False}

    statuses = [item.status for item in cluster.client.get_job_report(result["job_id"]).members]
    assert sorted(statuses) == ["empty", *["participated"] * (MEMBER_COUNT - 1)]
    text = cluster.run_command("job", "report", result["job_id"]).stdout
    assert f"AUC {result['auc']:.4f}" in text and "bank_4: has no row that did not train" in text
    record_path = cluster.directory / f"members/bank_0/records/job-{result['job_id']:06d}.jsonl"
    wait_until(lambda: '"status":"accepted"' in record_path.read_text())


def test_rewritten_and_copied_files_add_no_trained_row(cluster, first_day):
    source = next(iter(cluster.new_days))
    shutil.copy(source / "day_1.parquet", source / "day_1_copy.parquet")
    pq.write_table(pq.read_table(source / "day_0.parquet")[::-1], source / "day_2.parquet")
    result = evaluate(cluster.client, 5)
    assert result.fraud_row_count + result.legitimate_row_count == len(first_day)
    assert result.members[0].detail.endswith("no ID, and may have trained: 4,000")


def test_small_difference_from_an_earlier_evaluation_is_not_opened(cluster, first_day):
    evaluate(cluster.client)
    source, tables = next(iter(cluster.new_days.items()))
    pq.write_table(tables[1].filter(pc.field("label") == 1)[:1], source / "day_2.parquet")
    with pytest.raises(JobError, match=r"by only 1 fraud rows \(bank_0\)"):
        evaluate(cluster.client)


def test_difference_of_one_member_is_not_opened(cluster, first_day):
    evaluate(cluster.client)
    source, tables = list(cluster.new_days.items())[-1]
    pq.write_table(pa.concat_tables(tables), source / "day_1.parquet")
    with pytest.raises(JobError, match="could reveal the rows of bank_4"):
        evaluate(cluster.client)


def test_one_exchanged_row_is_not_opened(cluster, first_day):
    evaluate(cluster.client)
    source, tables = next(iter(cluster.new_days.items()))
    index, others = np.argmax(tables[0]["label"]), tables[1].filter(pc.field("label") == 1)
    parts = [tables[0][:index], tables[0][index + 1 :], others[:1]]
    pq.write_table(pa.concat_tables(parts), source / "day_1.parquet")
    with pytest.raises(JobError, match="fraud rows differ from those of earlier evaluations"):
        evaluate(cluster.client)


def test_file_of_the_held_out_table_is_left_out(cluster, first_day):
    shutil.copy(cluster.holdout, next(iter(cluster.new_days)) / "day_2.parquet")
    result = evaluate(cluster.client)
    assert result.fraud_row_count + result.legitimate_row_count == len(first_day)
    assert result.members[0].detail.endswith("rows of the held-out table: 1")


def test_unreadable_file_is_left_out(cluster, first_day):
    (next(iter(cluster.new_days)) / "day_2.parquet").write_bytes(b"PAR1")
    result = evaluate(cluster.client)
    assert result.fraud_row_count + result.legitimate_row_count == len(first_day)
    assert result.members[0].detail.startswith("partitions left out as unreadable: 1 of 3")


def test_changed_amounts_are_drift(cluster, first_day):
    evaluate(cluster.client)
    assert evaluate(cluster.client).drift.population_stability_index == 0
    for source, tables in list(cluster.new_days.items())[:-1]:
        index, amounts = tables[0].schema.get_field_index("amount"), tables[0]["amount"]
        table = tables[0].set_column(index, "amount", pc.multiply(amounts, 100))
        pq.write_table(table, source / "day_1.parquet")
    assert evaluate(cluster.client).drift.population_stability_index > 0.05


@pytest.mark.parametrize("segment_count", [0, 32])
def test_nearly_constant_columns_give_the_pooled_auc(cluster, first_day, segment_count):
    first_row, tables = first_day.drop_null()[:1], []
    for source, (table, _) in list(cluster.new_days.items())[:-1]:
        signal = np.random.default_rng(len(table) + len(tables)).normal(table["label"].to_numpy())
        amounts = first_row["amount"][0].as_py() * (1 + 1e-4 * signal)
        constants = first_row.take(np.zeros(len(table), int)).drop_columns(["label", "amount"])
        tables.append(constants.append_column("label", table["label"]))
        tables[-1] = tables[-1].append_column("amount", pa.array(amounts))
        pq.write_table(tables[-1], source / "day_1.parquet")
    values = list(map(str, range(segment_count)))
    result = evaluate(cluster.client, 4, by="channel" if values else None, values=values)
    labels, scores = score_rows(cluster, pa.concat_tables(tables), 4)
    expected = roc_auc_score(labels, scores)
    assert abs(expected - 0.5) > 0.1 and np.ptp(scores) < 1e-3
    assert result.auc == pytest.approx(expected, abs=2e-4)
    assert result.max_auc_error <= 2e-4


def test_other_column_needs_consent(cluster, first_day):
    with pytest.raises(JobError, match="no consent to the column 'desk'"):
        evaluate(cluster.client, by="desk", values=["0", "1"])
    for source in cluster.new_days:
        extend_consent(cluster.directory / "members" / source.name, columns=["desk"])
    figures = evaluate(cluster.client, by="desk", values=["0", "1"]).segments["1"]
    expected = np.count_nonzero(first_day["desk"].to_numpy() == 1)
    assert figures.fraud_row_count + figures.legitimate_row_count == expected


def test_segment_that_would_leave_one_row_beside_an_earlier_one_is_withheld(cluster, first_day):
    for index, (source, (table, _)) in enumerate(list(cluster.new_days.items())[:-1]):
        desks = np.cumsum(labels := table["label"].to_numpy()) % 2
        desks[labels.argmax()] = 1 if index else 2
        table = table.drop_columns("desk").append_column("desk", pa.array(desks))
        pq.write_table(table, source / "day_1.parquet")
    # Other tests evaluate version 4, which has the best weights of the first four versions.
    weights = [cluster.client.get_model(version).weights for version in (2, 4)]
    version = 3 if weights[0] == weights[1] else 2
    counts = [
        evaluate(cluster.client, version, by="desk", values=[value]).segments[value].fraud_row_count
        for value in "01"
    ]
    assert counts[0] >= 32 and counts[1] is None


def test_segment_of_one_member_is_withheld(cluster, first_day):
    for index, (source, (table, _)) in enumerate(list(cluster.new_days.items())[:-1]):
        desks = pa.array(np.arange(len(table)) % 2 if index else np.full(len(table), 2))
        table = table.drop_columns("desk").append_column("desk", desks)
        pq.write_table(table, source / "day_1.parquet")
    segments = evaluate(cluster.client, 1, by="desk", values=["0", "1", "2"]).segments
    is_opened = [segments[value].legitimate_row_count is not None for value in "012"]
    assert sorted(is_opened[:2]) == [False, True] and not is_opened[2]


def test_analyst_may_evaluate_and_auditor_may_read(cluster, first_day):
    for name, role in ("alice", "analyst"), ("bob", "auditor"):
        assert (
            cluster.run_command("enroll", cluster.directory, name, "--role", role).returncode == 0
        )
    with (
        Cluster(cluster.directory / "analysts/alice") as analyst,
        Cluster(cluster.directory / "auditors/bob") as auditor,
    ):
        result = evaluate(analyst, 3)
        assert auditor.get_evaluation(result.job_id) == result
        with pytest.raises(FedaucError, match="an auditor may only read"):
            auditor.submit_evaluation()
        event = auditor.list_audit_events()[-1]
    assert (event.name, event.action, event.subjects[-1]) == ("alice", "evaluate", "version 3")
    labels, scores = score_rows(cluster, first_day, 3)
    assert result.auc == pytest.approx(roc_auc_score(labels, scores), abs=2e-4)


def test_result_survives_a_failover_and_later_training(cluster, first_day):
    expected = evaluate(cluster.client, 6)
    job = cluster.client.submit_evaluation(6)
    cluster.processes[cluster.get_leader().replica_id].kill()
    assert cluster.client.get_evaluation(job.job_id).auc == expected.auc
    assert cluster.client.get_evaluation(expected.job_id) == expected

    job = cluster.client.wait_for_job(cluster.submit_job(rounds=2, quorum_fraction=1).job_id)
    assert (job.start_version, job.last_version) == (6, 8)
    assert evaluate(cluster.client, 6).auc == expected.auc
    with pytest.raises(JobError, match="0 legitimate rows that did not train version 8"):
        evaluate(cluster.client, 8)
    member, source = cluster.directory / "members/bank_0", next(iter(cluster.new_days))
    output = cluster.run_command("member", member, "--data", source, "--check").stdout
    assert f"the columns match job {job.job_id}" in output


def test_rows_that_trained_only_the_parent_of_a_warm_start_do_not_count(cluster):
    tables = {source: pq.read_table(source / "day_0.parquet") for source in cluster.new_days}
    for source, (table, _) in cluster.new_days.items():
        pq.write_table(table, source / "day_0.parquet")
    job = cluster.submit_job(rounds=2, warm_start_version=6, promote=False, quorum_fraction=1)
    version = cluster.client.wait_for_job(job.job_id).last_version
    for source, (_, table) in cluster.new_days.items():
        pq.write_table(pa.concat_tables([tables[source], table]), source / "day_0.parquet")
    result = evaluate(cluster.client, version)
    expected = sum(len(table) for _, table in cluster.new_days.values())
    assert result.fraud_row_count + result.legitimate_row_count == expected


def test_member_without_its_record_declines(cluster, first_day):
    shutil.rmtree(cluster.directory / "members/bank_0/trained")
    with pytest.raises(JobError, match="bank_0 reports: this member has no record of the rows"):
        evaluate(cluster.client, 6)
