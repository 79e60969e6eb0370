"""What quantized frequent rows and the weights of short batches cost an all-honest default job."""

from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from threadpoolctl import threadpool_limits

from fedauc.training.settings import TrainingSettings
from testing.in_process import load_consortium, run_rounds

MAX_AUC_LOSS = 0.005
MEMBER_COUNT, COLUMN_COUNT, PRICE_COUNT = 10, 6, 40
MEMBER_ROW_COUNTS, HOLDOUT_ROW_COUNTS = (550, 1500), (2000, 10_000)

expect_failure = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


def draw_rows(generator, row_count, is_fraud, member_index=None):
    rows = generator.standard_normal((row_count, COLUMN_COUNT))
    if is_fraud:
        pattern_indexes = generator.integers(0, 3, row_count)
        rows[pattern_indexes == 0, :3] += 0.9
        rows[pattern_indexes == 1, 3] *= 2.5
    return rows


def run_job(data_directory, draw_class_rows, **options):
    """`draw_class_rows` has the parameters of `draw_rows`. The held-out table has no member."""
    (data_directory / "members").mkdir(exist_ok=True)
    for seed, index in enumerate([None, *range(MEMBER_COUNT)]):
        generator = np.random.default_rng(seed)
        counts = HOLDOUT_ROW_COUNTS if index is None else MEMBER_ROW_COUNTS
        fraud_rows = draw_class_rows(generator, counts[0], True, index)
        rows = np.vstack([fraud_rows, draw_class_rows(generator, counts[1], False, index)])
        columns = {f"x{column}": values for column, values in enumerate(rows.T)}
        table = pa.table(columns | {"label": np.arange(len(rows)) < len(fraud_rows)})
        name = "holdout" if index is None else f"members/{index}"
        pq.write_table(
            table.take(generator.permutation(len(rows))), data_directory / f"{name}.parquet"
        )
    settings = TrainingSettings(**options)
    with threadpool_limits(1):
        consortium = load_consortium(data_directory, settings)
        return list(run_rounds(consortium, settings, evaluation_interval=1000))


def measure_clipping_loss(data_directory, draw_class_rows):
    expected, actual = (
        run_job(data_directory, draw_class_rows, sum_noise=sum_noise)[-1].metrics.auc
        for sum_noise in (0, 1)
    )
    return expected - actual


@expect_failure(reason="a quantized row's rounded numbers contradict its indicators")
def test_clipping_costs_little_auc_with_columns_of_small_counts(tmp_path):
    def draw_count_rows(*arguments):
        return (0.6 * np.exp(draw_rows(*arguments))).clip(max=8).astype(int)

    assert measure_clipping_loss(tmp_path, draw_count_rows) < MAX_AUC_LOSS


@expect_failure(reason="frequent rows of different prices have the same quantized row")
def test_clipping_costs_little_auc_with_fixed_prices(tmp_path):
    price_shares = np.random.default_rng(0).dirichlet(np.full(PRICE_COUNT, 0.4), 2)

    def draw_price_rows(generator, row_count, is_fraud, member_index):
        prices = 0.99 + generator.choice(PRICE_COUNT, row_count, p=price_shares[int(is_fraud)])
        return np.c_[prices, generator.random(row_count) < (0.6 if is_fraud else 0.3)]

    assert measure_clipping_loss(tmp_path, draw_price_rows) < MAX_AUC_LOSS


@expect_failure(reason="with their copies, the two members have the weighted median batch")
def test_repeated_fraud_rows_of_two_members_cost_little_auc(tmp_path):
    offsets = 0.7 * np.random.default_rng(0).standard_normal((MEMBER_COUNT, COLUMN_COUNT))

    def draw_repeated_rows(copy_count, generator, row_count, is_fraud, member_index):
        rows = draw_rows(generator, row_count, is_fraud)
        if member_index is None:
            return rows + generator.choice(offsets, row_count)
        rows += offsets[member_index]
        return rows.repeat(copy_count if is_fraud and member_index < 2 else 1, axis=0)

    expected, actual = (
        run_job(tmp_path, partial(draw_repeated_rows, copy_count))[-1].metrics.auc
        for copy_count in (1, 7)
    )
    assert expected - actual < MAX_AUC_LOSS


@expect_failure(reason="the quantized row's gradient differs from the reference gradient")
def test_honest_holders_of_bursts_that_the_reference_lacks_are_not_named(tmp_path):
    def draw_burst_rows(generator, row_count, is_fraud, member_index):
        rows = draw_rows(generator, row_count, is_fraud)
        if is_fraud and member_index in (0, 1):
            return np.vstack([rows, 1.5 * rows[:1].repeat(3400, axis=0)])
        return rows

    assert not any(result.snapshot.findings for result in run_job(tmp_path, draw_burst_rows))
