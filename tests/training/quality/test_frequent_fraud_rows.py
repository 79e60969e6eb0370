"""Clipping a row's copies together must keep the evidence of a frequent fraud row."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedauc.training.contract.settings import TrainingSettings
from testing.in_process import load_consortium, run_rounds

MAX_CLIPPING_LOSS = 0.025  # Of the AUC, averaged over `SEEDS`.
SEEDS = range(3)
ROW_COUNTS = {
    "holdout": (150, 10_000),
    "members/north": (300, 15_000),
    "members/south": (200, 10_000),
    "members/west": (500, 10_000),
}


def create_transactions(generator, fraud_count, legitimate_count):
    """40% of the fraud rows and 2% of the legitimate rows have the same features."""
    size = fraud_count + legitimate_count
    labels = np.arange(size) < fraud_count
    is_unusual = labels & (generator.random(size) < 0.75)
    is_equal = generator.random(size) < np.where(labels, 0.4, 0.02)
    columns = {
        "transaction_id": generator.integers(10**12, 10**15, size),
        "amount": np.where(is_equal, 9.99, generator.lognormal(3.3 + 0.8 * is_unusual)),
        "distance": np.where(is_equal, 5, generator.lognormal(2 + is_unusual)),
        "card_age": np.where(is_equal, 365, generator.integers(10, 4000, size)),
        "is_online": (generator.random(size) < np.where(is_unusual, 0.7, 0.3)) | is_equal,
        "is_foreign": (generator.random(size) < np.where(is_unusual, 0.35, 0.05)) & ~is_equal,
        "count_1h": np.where(is_equal, 0, generator.poisson(np.where(is_unusual, 1.5, 0.2))),
    }
    return pa.table(columns | {"label": labels}).take(generator.permutation(size))


def measure_auc(directory, **options):
    settings = TrainingSettings(**options)
    *_, last = run_rounds(load_consortium(directory, settings), settings, evaluation_interval=1000)
    return last.metrics.auc


@pytest.mark.parametrize("reference_fraction", [0, 0.5])
def test_clipping_costs_little_auc_with_a_frequent_fraud_row(tmp_path, reference_fraction):
    losses = []
    for seed in SEEDS:
        generator, directory = np.random.default_rng(seed), tmp_path / str(seed)
        (directory / "members").mkdir(parents=True)
        for name, row_counts in ROW_COUNTS.items():
            table = create_transactions(generator, *row_counts)
            pq.write_table(table, directory / f"{name}.parquet")
        actual, expected = (
            measure_auc(directory, reference_fraction=reference_fraction, sum_noise=sum_noise)
            for sum_noise in (1, 0)
        )
        losses.append(expected - actual)
    assert np.mean(losses) < MAX_CLIPPING_LOSS
