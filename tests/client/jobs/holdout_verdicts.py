"""Held-out tables, linear models of them, and the verdicts of `check_job`."""

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import torch

from fedauc.algorithms.metrics import compute_metrics
from fedauc.algorithms.model import ModelSettings
from fedauc.api import FedaucError, JobSpec, TrainedModel, predict_table
from fedauc.client.jobs.check import check_job
from fedauc.client.jobs.submission import read_job_holdout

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


def create_periodic_window(first_day, day_count):
    """Return a table of `day_count` days. Its column `periodic` has a period of 7 days."""
    table, generator = create_table(first_day), np.random.default_rng([1, first_day])
    days = generator.uniform(first_day, first_day + day_count, len(table))
    return table.append_column("periodic", [np.cos(2 * np.pi * days / 7)])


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
