"""Clipping a row's copies together must keep the evidence of a frequent legitimate row."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fedauc.training.contract.settings import TrainingSettings
from testing.in_process import load_consortium, run_rounds

ROW_COUNTS = {
    "holdout": (2000, 10_000),
    "members/north": (300, 15_000),
    "members/south": (200, 10_000),
    "members/unit": (500, 0),
}


def create_transactions(generator, fraud_count, legitimate_count):
    """60% of the legitimate rows and 24% of the fraud rows are fares with few distinct values."""
    size = fraud_count + legitimate_count
    labels = np.arange(size) < fraud_count
    is_unusual = labels & (generator.random(size) < 0.75)
    is_fare = generator.random(size) < np.where(labels, 0.24, 0.6)
    amounts = generator.lognormal(3.3 + 0.8 * is_unusual)
    is_online = generator.random(size) < np.where(is_unusual, 0.7, 0.3)
    columns = {
        "amount": np.where(is_fare, generator.choice([2.5, 5, 10], size), amounts),
        "distance": pa.array(generator.lognormal(2 + is_unusual), mask=is_fare),
        "card_age": np.where(is_fare, 0, generator.integers(10, 4000, size)),
        "is_online": is_online & ~is_fare,
        "is_foreign": generator.random(size) < np.where(is_unusual, 0.35, 0.05),
        "count_1h": generator.poisson(np.where(is_unusual, 1.5, 0.2)),
    }
    return pa.table(columns | {"label": labels}).take(generator.permutation(size))


def measure_auc(directory, sum_noise):
    settings = TrainingSettings(reference_fraction=0, sum_noise=sum_noise)
    *_, last = run_rounds(load_consortium(directory, settings), settings, evaluation_interval=1000)
    return last.metrics.auc


def test_clipped_copies_cost_little_auc_without_reference_rows(tmp_path):
    generator = np.random.default_rng(0)
    (tmp_path / "members").mkdir()
    for name, row_counts in ROW_COUNTS.items():
        pq.write_table(create_transactions(generator, *row_counts), tmp_path / f"{name}.parquet")
    actual, expected = (measure_auc(tmp_path, sum_noise) for sum_noise in (1, 0))
    assert actual > expected - 0.025
