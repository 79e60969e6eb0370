"""A bank's rows, whose fraud also shows in two columns that the shared model lacks."""

from datetime import date

import numpy as np
import pyarrow as pa
from msgspec.structs import replace
from sklearn.linear_model import LogisticRegression

from fedauc.algorithms.metrics import compute_metrics
from fedauc.algorithms.model import ModelSettings
from fedauc.api import TrainedModel, predict_table
from tests.data.support import fit_holdout

PRIVATE_COLUMNS = ["device", "typing_speed"]


def draw_rows(seed, row_count=12_000, first_day=date(2026, 3, 1), day_count=20, fraud_rate=0.06):
    generator = np.random.default_rng(seed)
    labels = generator.random(row_count) < fraud_rate
    devices = np.where(labels & (generator.random(row_count) < 0.4), 50, 0)
    devices += generator.zipf(1.3, row_count) % np.where(devices, 3, 200)

    def mask_cells(values):
        return pa.array(values, mask=generator.random(row_count) < 0.1)

    return pa.table(
        {
            "event_time": np.datetime64(first_day) + generator.integers(day_count, size=row_count),
            "amount": mask_cells(generator.lognormal(3, 1.5, row_count).round(2)),
            "velocity": generator.poisson(np.where(labels, 5, 3)),
            "card_age": generator.normal(-1.0 * labels).round(3),
            "channel": mask_cells(generator.choice(["web", "shop", "phone"], row_count)),
            "device": [f"phone {number}" for number in devices],
            "typing_speed": mask_cells(generator.normal(1.0 * labels).round(2)),
            "label": labels.astype(np.int8),
        }
    )


def create_shared_model(directory):
    """A logistic regression without the private columns."""
    table = draw_rows(0).drop_columns(PRIVATE_COLUMNS)
    holdout = fit_holdout(directory, table)
    regression = LogisticRegression().fit(holdout.features, holdout.labels)
    model = TrainedModel(
        version=7,
        job_name="retrain",
        feature_spec=holdout.spec,
        model_settings=ModelSettings(hidden_sizes=()),
        weights=np.append(regression.coef_, regression.intercept_).astype(np.float32).tobytes(),
        label="label",
    )
    scores = predict_table(model, table)
    return replace(model, metrics=compute_metrics(scores[holdout.labels], scores[~holdout.labels]))


def get_labels(table):
    return table["label"].to_numpy() == 1
