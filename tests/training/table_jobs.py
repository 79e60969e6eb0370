"""All-honest jobs on generated Parquet tables, whose feature spec is fitted."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from threadpoolctl import threadpool_limits

from fedauc.training.contract.settings import TrainingSettings
from testing.in_process import load_consortium, run_rounds

MAX_AUC_LOSS = 0.005
MEMBER_COUNT, COLUMN_COUNT, PRICE_COUNT = 10, 6, 40
MEMBER_ROW_COUNTS, HOLDOUT_ROW_COUNTS = (550, 1500), (2000, 10_000)


def draw_rows(generator, row_count, is_fraud, member_index=None):
    rows = generator.standard_normal((row_count, COLUMN_COUNT))
    if is_fraud:
        pattern_indexes = generator.integers(0, 3, row_count)
        rows[pattern_indexes == 0, :3] += 0.9
        rows[pattern_indexes == 1, 3] *= 2.5
    return rows


def draw_grid_cell_rows(generator, row_count, is_fraud, member_index=None):
    """A fifth of each class is one row, and the two rows are nearly equal."""
    rows = draw_rows(generator, row_count, is_fraud)
    rows[generator.random(row_count) < 0.2] = 0.15 if is_fraud else -0.15
    return rows


def draw_single_class_counts(generator, row_count, is_fraud, member_index=None):
    """Return columns of small counts. Three members hold all fraud rows, and nothing else."""
    if member_index is not None:
        fraud_count, legitimate_count = (3000, 0) if member_index < 3 else (0, 600)
        row_count = fraud_count if is_fraud else legitimate_count
    return np.floor(0.6 * np.exp(draw_rows(generator, row_count, is_fraud))).clip(0, 8)


def draw_price_rows(generator, row_count, is_fraud, member_index=None, share_seed=0):
    """Return a fixed price and a flag. Each class has its own random shares of the prices."""
    price_shares = np.random.default_rng(share_seed).dirichlet(np.full(PRICE_COUNT, 0.4), 2)
    prices = 0.99 + generator.choice(PRICE_COUNT, row_count, p=price_shares[int(is_fraud)])
    return np.c_[prices, generator.random(row_count) < (0.6 if is_fraud else 0.3)]


def run_job(data_directory, draw_class_rows, member_count=MEMBER_COUNT, id_column=None, **options):
    """`draw_class_rows` has the parameters of `draw_rows`. The held-out table has no member."""
    (data_directory / "members").mkdir(parents=True, exist_ok=True)
    for seed, index in enumerate([None, *range(member_count)]):
        generator = np.random.default_rng(seed)
        counts = HOLDOUT_ROW_COUNTS if index is None else MEMBER_ROW_COUNTS
        fraud_rows = draw_class_rows(generator, counts[0], True, index)
        rows = np.vstack([fraud_rows, draw_class_rows(generator, counts[1], False, index)])
        columns = {f"x{column}": values for column, values in enumerate(rows.T)}
        if id_column:  # A table's equal rows are one transaction.
            columns[id_column] = 10**6 * seed + np.unique(rows, axis=0, return_inverse=True)[1]
        table = pa.table(columns | {"label": np.arange(len(rows)) < len(fraud_rows)})
        name = "holdout" if index is None else f"members/{index}"
        pq.write_table(
            table.take(generator.permutation(len(rows))), data_directory / f"{name}.parquet"
        )
    settings = TrainingSettings(**options)
    with threadpool_limits(1):
        consortium = load_consortium(data_directory, settings, id_column=id_column)
        return list(run_rounds(consortium, settings, evaluation_interval=1000))


def measure_network_aucs(data_directory, draw_class_rows, seed=0):
    """Return the network's AUC without and with row clipping and noise."""
    options = {"boosting_rounds": 0, "seed": seed}
    return [
        run_job(data_directory, draw_class_rows, sum_noise=sum_noise, **options)[-1].metrics.auc
        for sum_noise in (0, 1)
    ]


def measure_clipping_loss(data_directory, draw_class_rows, seed=0):
    expected, actual = measure_network_aucs(data_directory, draw_class_rows, seed)
    return expected - actual
