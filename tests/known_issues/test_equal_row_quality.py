"""Equal rows in all-honest default jobs. See journal/equal-row-quality.md."""

from functools import partial

import numpy as np
import pytest

from tests.training import table_jobs
from tests.training.table_jobs import MAX_AUC_LOSS, draw_rows, measure_clipping_loss, run_job

expect_failure = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@expect_failure(reason="the frequent rows of both classes have the same quantized row")
def test_clipping_costs_little_auc_with_frequent_rows_in_one_grid_cell(tmp_path):
    def draw_adjacent_rows(generator, row_count, is_fraud, member_index):
        rows = draw_rows(generator, row_count, is_fraud)
        rows[generator.random(row_count) < 0.2] = 0.15 if is_fraud else -0.15
        return rows

    assert measure_clipping_loss(tmp_path, draw_adjacent_rows) < MAX_AUC_LOSS


@expect_failure(reason="the frequent row's term makes its holder's gradient an outlier")
def test_honest_holder_of_a_categorical_burst_is_not_named(tmp_path):
    def draw_categorical_rows(generator, row_count, is_fraud, member_index):
        rows = draw_rows(generator, row_count, is_fraud)
        if is_fraud and member_index == 0:
            rows = np.vstack([rows, 1.5 * rows[:1].repeat(3400, axis=0)])
        elif is_fraud and member_index is not None:
            rows = rows[:20]
        return np.array(list("abcd"))[np.digitize(rows, [-1, 0.5, 1.5])]

    for seed in range(8):  # One job can pass by chance. The first failure ends the test.
        results = run_job(tmp_path, draw_categorical_rows, seed=seed)
        assert not any(result.snapshot.findings for result in results)


@expect_failure(reason="not traced; the input noise may merge adjacent prices")
def test_clipping_costs_little_auc_with_250_fixed_prices(tmp_path, monkeypatch):
    monkeypatch.setattr(table_jobs, "PRICE_COUNT", 250)
    assert measure_clipping_loss(tmp_path, table_jobs.draw_price_rows) < MAX_AUC_LOSS
