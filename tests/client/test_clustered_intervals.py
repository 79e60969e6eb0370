"""`evaluate` and `compare` treat the rows of one `split_column` value as a cluster."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedauc.algorithms.comparison import estimate_auc
from fedauc.algorithms.model import ModelSettings
from fedauc.api import JobSpec, TrainedModel, compare_models, evaluate_model
from fedauc.client.jobs.submission import read_job_holdout


def create_table(seed, rows_per_card):
    generator = np.random.default_rng(seed)
    labels = np.arange(8000) < 2000
    values = generator.normal(0, 1, (2, 8000 // rows_per_card)).repeat(rows_per_card, axis=1)
    values += labels + generator.normal(0, 0.1, values.shape)
    cards = [f"card {seed}-{index // rows_per_card}" for index in range(8000)]
    return pa.table({"a": values[0], "b": values[1], "card": cards, "label": labels})


def create_model(spec, column):
    inputs = [np.eye(item.width)[0] * (item.column == column) for item in spec.features]
    return TrainedModel(
        version=1,
        job_name="daily",
        label="label",
        feature_spec=spec,
        model_settings=ModelSettings(hidden_sizes=()),
        weights=np.float32([*np.concatenate(inputs), 0]).tobytes(),
    )


def test_interval_width_follows_the_count_of_cards(tmp_path):
    pq.write_table(create_table(0, 1), path := tmp_path / "holdout.parquet")
    spec = read_job_holdout(JobSpec(holdout=str(path), split_column="card"), None).spec
    first, second = create_model(spec, "a"), create_model(spec, "b")

    def measure_widths(table):
        estimates = (
            evaluate_model(first, table).auc,
            compare_models(first, second, table).auc_difference,
        )
        return np.array([item.high - item.low for item in estimates])

    ratios = measure_widths(create_table(1, 4)) / measure_widths(create_table(2, 1))
    assert ratios == pytest.approx(2, rel=0.15)
    assert evaluate_model(first, create_table(1, 4).drop("card"), all_rows=True).auc


def test_interval_covers_the_auc_with_five_fraud_rows_per_known_card():
    generator, covered_count = np.random.default_rng(0), 0
    cluster_ids = np.uint64(np.r_[np.arange(100).repeat(5), 100:5100])
    for _ in range(300):
        positive = generator.normal(generator.normal(2, 0.8, 100).repeat(5), 0.6)
        estimate = estimate_auc(positive, generator.normal(size=5000), cluster_ids)
        covered_count += estimate.low <= 0.92135 <= estimate.high  # Phi(2 / sqrt(2)).
    assert covered_count >= 275


def test_unique_cluster_ids_do_not_change_the_interval():
    scores = np.random.default_rng(0).normal([[1], [0]], 1, (2, 500))
    estimate = estimate_auc(*scores, np.arange(1000, dtype=np.uint64))
    assert estimate.low == pytest.approx(estimate_auc(*scores).low)
