"""The verdict on a held-out table does not depend on how the job starts, or on its network."""

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import torch

from fedauc.algorithms.metrics import compute_metrics
from fedauc.algorithms.model import ModelSettings
from fedauc.api import FedaucError, JobSpec, TrainedModel, predict_table
from fedauc.client.jobs.check import check_job
from fedauc.client.jobs.submission import create_request, read_job_holdout
from testing.table_corruptions import CORRUPTIONS, corrupt_table
from tests.client.support import catch_error, write_job_table

BUILT_IN = ModelSettings(hidden_sizes=())
MODULE = ModelSettings(module=f"{__name__}:create_module")


def create_module(input_width):
    return torch.nn.Linear(input_width, 1)


def create_table(seed, fraud_count=600, legitimate_count=4000):
    generator = np.random.default_rng(seed)
    labels = generator.permutation(fraud_count + legitimate_count) < fraud_count
    values = generator.normal(0.8 * labels, 1, (6, len(labels)))
    is_present = generator.random((2, len(labels))) < 0.5
    return pa.table(
        {
            "amount": np.exp(3 + values[0]),
            "balance": values[1],
            "velocity": values[2],
            "device_risk": np.where(is_present[0], values[3], np.nan),
            "fee": np.exp(values[4]) * is_present[1],
            "attempts": values[5].round().clip(-2, 2) + 2,
            "channel": generator.choice(["web", "shop", "phone"], len(labels)),
            "label": labels,
        }
    )


def create_models(table, path, **column_weights):
    """Return a built-in model and a module. Each scores a weighted sum of the continuous inputs."""
    column_weights["channel"] = 0
    pq.write_table(table, path)
    holdout, models = read_job_holdout(JobSpec(holdout=str(path)), None), []
    weights = np.concatenate(
        [
            np.eye(item.width)[0] * column_weights.get(item.column, 1)
            for item in holdout.spec.features
        ]
    )
    for settings in BUILT_IN, MODULE:
        model = TrainedModel(
            version=1,
            job_name="daily",
            label="label",
            feature_spec=holdout.spec,
            model_settings=settings,
            weights=np.float32([*weights, 0]).tobytes(),
        )
        scores = predict_table(model, table, [MODULE.module])[::2]
        metrics = compute_metrics(scores[holdout.labels[::2]], scores[~holdout.labels[::2]])
        models.append(msgspec.structs.replace(model, metrics=metrics))
    return models


@pytest.fixture(scope="module")
def models(tmp_path_factory):
    return create_models(create_table(0), tmp_path_factory.mktemp("verdicts") / "first.parquet")


def list_verdicts(models, table, directory):
    """Return whether a cold start, a warm start and a module's warm start refuse `table`."""
    pq.write_table(table, path := directory / "holdout.parquet")
    verdicts = []
    for parent, promoted in (None, models[0]), *zip(models, models, strict=True):
        spec = JobSpec(holdout=str(path), model=promoted.model_settings, has_immutable_rows=True)
        try:
            verdicts.append(check_job(spec, parent, promoted).has_fault)
        except FedaucError:
            verdicts.append(True)
    return verdicts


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
    def create_window(first_day):
        table, generator = create_table(first_day), np.random.default_rng([1, first_day])
        days = generator.uniform(first_day, first_day + day_count, len(table))
        return table.append_column("periodic", [np.cos(2 * np.pi * days / 7)])

    for day in range(7):
        models = create_models(create_window(day), tmp_path / "first.parquet", periodic=1.0)
        table = create_window(day + 1)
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
