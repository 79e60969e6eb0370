"""The verdict on a held-out table does not depend on how the job starts, or on its network."""

from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec import structs

from fedauc.api import JobSpec, predict_table
from fedauc.client.jobs.baseline import score_baseline
from fedauc.client.jobs.check import check_job
from fedauc.client.jobs.holdout_checks import list_column_findings
from fedauc.client.jobs.submission import create_request, read_job_holdout
from fedauc.data.features.spec import FeatureSettings
from fedauc.training.holdout.parts import compute_report_mask
from testing.split_tables import FIRST_DAY, set_column
from testing.table_corruptions import CORRUPTIONS, corrupt_table
from tests.client.jobs.holdout_verdicts import (
    create_models,
    create_periodic_window,
    create_table,
    list_verdicts,
)
from tests.client.support import catch_error, write_job_table


@pytest.fixture(scope="module")
def models(tmp_path_factory):
    return create_models(create_table(0), tmp_path_factory.mktemp("verdicts") / "first.parquet")


@pytest.mark.parametrize("seed", range(1, 6))
def test_correct_table_passes(models, tmp_path, seed):
    assert list_verdicts(models, create_table(seed), tmp_path) == [False] * 3


@pytest.mark.parametrize("seed", range(1, 4))
@pytest.mark.parametrize("corruption", CORRUPTIONS)
def test_corrupted_table_has_one_verdict(models, tmp_path, corruption, seed):
    table, names = corrupt_table(create_table(seed), corruption, seed)
    assert len(set(verdicts := list_verdicts(models, table, tmp_path))) == 1, (verdicts, names)


@pytest.mark.parametrize(
    ("column", "values", "is_refused"),
    [
        ("device_risk", [np.nan], True),
        ("fee", [0.0], True),
        ("attempts", [np.nan], True),
        ("attempts", [-999.0], True),
        ("attempts", [2.0], False),
        ("channel", [""], True),
        ("channel", ["app", "kiosk"], False),
        ("channel", [f"campaign {index}" for index in range(30)], False),
        ("channel", [f"id-{index}" for index in range(5000)], True),
    ],
)
def test_replaced_column_has_one_verdict(models, tmp_path, column, values, is_refused):
    table = create_table(1)
    table = table.drop(column).append_column(column, [np.resize(values, len(table))])
    assert list_verdicts(models, table, tmp_path) == [is_refused] * 3


@pytest.mark.parametrize(
    ("values", "present_count"),
    [([1.0, 2.0, 3.0], 3), ([1.0, 2.0], 900), (["yes", "failed"], 900), (["a", "b"], 20_000)],
)
def test_emptied_column_is_refused_however_sparse_it_was(tmp_path, values, present_count):
    def add_column(table, count):
        cells = pa.array(np.resize(values, len(table)), mask=np.arange(len(table)) >= count)
        return set_column(table, "sparse", cells)

    first_table = add_column(create_table(0, 6000, 40_000), present_count)
    models = create_models(first_table, tmp_path / "first.parquet", sparse=0)
    table = add_column(create_table(1, 3000, 20_000), 0)
    assert list_verdicts(models, table, tmp_path) == [True] * 3

    spec = JobSpec(holdout=str(tmp_path / "holdout.parquet"), has_immutable_rows=True)
    statistics = read_job_holdout(spec, models[0]).spec.statistics
    feature_spec = structs.replace(models[0].feature_spec, statistics=statistics)
    accepted = structs.replace(models[0], feature_spec=feature_spec)
    assert not check_job(spec, accepted, accepted).has_fault


@pytest.mark.parametrize("first_row", [100, 1000, 2000, 3000])
def test_unchanged_sparse_column_keeps_its_declared_type(tmp_path, first_row):
    """Without the declaration, the column would be an identifier."""
    table, path = create_table(0, 3000, 20_000), tmp_path / "holdout.parquet"
    model = create_models(table, path)[0]
    cells = [None] * len(table)
    cells[first_row : first_row + 45] = [f"R{max(index, 10)}" for index in range(45)]
    pq.write_table(set_column(table, "referrer_id", cells), path)
    spec = JobSpec(holdout=str(path), features=FeatureSettings(categorical=("referrer_id",)))
    model = structs.replace(model, feature_spec=read_job_holdout(spec, None).spec)
    assert "referrer_id" in model.feature_spec.column_names
    assert not list_column_findings(model, read_job_holdout(spec, model, model), [])


@pytest.mark.parametrize("wrong_day_count", [1, 2, 7])
@pytest.mark.parametrize(("wrong_count", "has_fault"), [(70, False), (170, True)])
def test_wrong_labels_count_alike_on_one_day_and_on_all(
    models, tmp_path, wrong_day_count, wrong_count, has_fault
):
    """The report has about 300 fraud rows, so the model keeps 81% or 64% of its AUC above 0.5."""
    table = create_table(1)
    days = np.arange(len(table)) % 14
    table = set_column(table, "event_time", FIRST_DAY + days * 86_400)
    pq.write_table(table, path := tmp_path / "holdout.parquet")
    spec = JobSpec(holdout=str(path))
    holdout = read_job_holdout(spec, None)
    report_days = np.unique(days[compute_report_mask(holdout, None, False)])
    labels = holdout.labels.copy()
    is_candidate = ~labels & np.isin(days, report_days[:wrong_day_count])
    labels[np.flatnonzero(is_candidate)[:wrong_count]] = True
    findings = score_baseline(spec, models[0], replace(holdout, labels=labels)).findings
    assert any(item.kind == "auc" for item in findings) == has_fault


@pytest.mark.parametrize(
    ("fraud_share", "legitimate_share", "has_all_rows"),
    [(0.9, 0.9, False), (0.01, 1, True), (0.2, 1, True), (1, 0.7, True), (1, 0.01, True)],
)
def test_models_are_compared_on_all_report_rows_if_too_few_are_new_to_both(
    tmp_path, fraud_share, legitimate_share, has_all_rows
):
    model = create_models(create_table(0, 1000, 21_000), path := tmp_path / "first.parquet")[0]
    holdout = read_job_holdout(spec := JobSpec(holdout=str(path)), None, model)
    shares = np.where(holdout.labels, fraud_share, legitimate_share)
    is_compared = holdout.is_compared & (np.random.default_rng(0).random(len(shares)) < shares)
    scored = score_baseline(spec, model, replace(holdout, is_compared=is_compared))
    scores = np.frombuffer(b"".join(scored.chunks.values()), np.float32)
    assert np.isfinite(scores).all() == ("too few" in scored.baseline.caveat) == has_all_rows
    assert not scored.findings


def test_trained_fraud_rows_are_not_compared_if_only_legitimate_rows_are_too_few(tmp_path):
    model = create_models(create_table(0, 1000, 21_000), path := tmp_path / "first.parquet")[0]
    holdout = read_job_holdout(spec := JobSpec(holdout=str(path)), None, model)
    is_new = np.random.default_rng(0).random(len(holdout.labels)) < 0.5
    is_compared = holdout.is_compared & is_new
    scored = score_baseline(spec, model, replace(holdout, is_compared=is_compared))
    scores = np.frombuffer(b"".join(scored.chunks.values()), np.float32)
    is_report_fraud = holdout.is_compared & holdout.labels
    positive, negative = np.split(np.isfinite(scores), [is_report_fraud.sum()])
    assert (positive == is_new[is_report_fraud]).all() and negative.all()
    assert "too few" in scored.baseline.caveat and not scored.findings


@pytest.mark.parametrize("values", [np.arange(50.0), ["passed", "failed"]])
@pytest.mark.parametrize(("day_count", "is_found"), [(1, True), (8, True), (14, False)])
def test_column_that_only_the_newest_days_have_is_found(tmp_path, values, day_count, is_found):
    """On each of its days, a third of the rows lack it."""
    table = create_table(0, 1000, 13_000)
    days, indexes = np.arange(len(table)) % 14, np.arange(len(table))
    is_missing = (days < 14 - day_count) | (indexes // 14 % 3 == 0)
    cells = pa.array(np.random.default_rng(0).choice(values, len(table)), mask=is_missing)
    table = set_column(set_column(table, "event_time", FIRST_DAY + days * 86_400), "new", cells)
    pq.write_table(table, path := tmp_path / "holdout.parquet")
    findings = check_job(JobSpec(holdout=str(path))).findings
    assert [(item.column, item.is_fault) for item in findings] == [("new", False)] * is_found


@pytest.mark.parametrize("order", ["ascending", "descending"])
def test_sorted_table_has_no_recent_column(tmp_path, order):
    table = create_table(0, 1000, 27_000)
    days, generator = np.arange(len(table)) % 14, np.random.default_rng(0)
    is_missing = generator.random(len(table)) < 0.7
    cells = pa.array(generator.normal(size=len(table)), mask=is_missing)
    table = set_column(set_column(table, "event_time", FIRST_DAY + days * 86_400), "cvv", cells)
    indexes = is_missing.argsort()[:: 1 if order == "ascending" else -1]
    pq.write_table(table.take(indexes), path := tmp_path / "holdout.parquet")
    assert not check_job(JobSpec(holdout=str(path))).findings


def test_table_without_the_rows_for_a_recorded_recall_is_refused(tmp_path):
    models = create_models(create_table(0, 600, 2400), tmp_path / "first.parquet")
    assert list_verdicts(models, create_table(1, 600, 2000), tmp_path) == [False] * 3
    assert list_verdicts(models, create_table(1, 600, 1200), tmp_path) == [True] * 3


@pytest.mark.parametrize(
    "compute_values",
    [
        lambda days, generator: np.cos(2 * np.pi * days / 7),
        lambda days, generator: generator.uniform(0, 40, len(days)) * ((days + 24) % 30 + 1),
    ],
    ids=["weekly_cycle", "month_to_date"],
)
def test_sliding_window_with_a_periodic_column_is_accepted(tmp_path, compute_values):
    def create_window(first_day):
        table, generator = create_table(first_day), np.random.default_rng([1, first_day])
        days = generator.uniform(first_day, first_day + 2, len(table))
        return table.append_column("periodic", [compute_values(days, generator)])

    for day in range(7):
        models = create_models(create_window(day), tmp_path / "first.parquet", periodic=0.1)
        assert list_verdicts(models, create_window(day + 1), tmp_path) == [False] * 3, day


def test_members_get_the_statistics_of_the_jobs_own_table(models, tmp_path):
    pq.write_table(create_table(1), path := tmp_path / "holdout.parquet")
    warm, module = (read_job_holdout(JobSpec(holdout=str(path)), model).spec for model in models)
    assert module.statistics == warm.statistics != models[0].feature_spec.statistics


def test_unreported_fraud_that_would_halve_the_recall_is_refused(tmp_path):
    models = create_models(create_table(0, 4000, 100_000), tmp_path / "first.parquet")
    table = create_table(1, 4000, 100_000)
    assert list_verdicts(models, table, tmp_path) == [False] * 3
    labels = table["label"].to_numpy() & (np.random.default_rng(0).random(len(table)) > 0.45)
    table = table.drop("label").append_column("label", [labels])
    assert list_verdicts(models, table, tmp_path) == [True] * 3


@pytest.mark.parametrize(
    ("row_count", "copy_count", "has_fault"), [(4600, 2, False), (920, 5, True)]
)
def test_copies_do_not_count_for_the_size_of_a_table(
    models, tmp_path, row_count, copy_count, has_fault
):
    table = pa.concat_tables([create_table(1)[:row_count]] * copy_count)
    pq.write_table(table, path := tmp_path / "holdout.parquet")
    findings = check_job(JobSpec(holdout=str(path)), None, models[0]).findings
    assert any(item.kind == "size" and item.is_fault for item in findings) == has_fault


@pytest.mark.parametrize("day_count", [2, 7])
def test_strong_periodic_column_is_refused_only_if_it_triples_the_alert_rate(tmp_path, day_count):
    for day in range(7):
        window = create_periodic_window(day, day_count)
        models = create_models(window, tmp_path / "first.parquet", periodic=1.0)
        table = create_periodic_window(day + 1, day_count)
        scores = predict_table(models[0], table)[~table["label"].to_numpy()]
        thresholds = [t for t in models[0].metrics.thresholds if t.false_positive_rate >= 0.01]
        ratios = [np.mean(scores > item.score) / item.false_positive_rate for item in thresholds]
        if any(list_verdicts(models, table, tmp_path)):
            assert day_count == 2 and not 1 / 3 < min(ratios) <= max(ratios) < 3, ratios


# `job check` refuses the tables that `job submit` refuses.


@pytest.mark.parametrize("reference_seed", [0, 1])
def test_check_and_submission_agree_on_the_reference_table(tmp_path, reference_seed):
    write_job_table(holdout := tmp_path / "holdout.parquet", seed=0)
    write_job_table(reference := tmp_path / "reference.parquet", reference_seed)
    spec = JobSpec(holdout=str(holdout), reference=str(reference))
    expected = catch_error(create_request, spec, "daily", read_job_holdout(spec, None), None)
    assert ("every row of `reference`" in str(expected)) == (reference_seed == 0)
    assert repr(catch_error(check_job, spec)) == repr(expected)
