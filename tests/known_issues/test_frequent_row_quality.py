"""What quantized frequent rows cost an all-honest default job."""

from functools import partial

import numpy as np
import pytest

from tests.training.table_jobs import MAX_AUC_LOSS, draw_rows, measure_clipping_loss, run_job

PRICE_COUNT = 40

expect_failure = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@expect_failure(reason="frequent rows of different prices have the same quantized row")
def test_clipping_costs_little_auc_with_fixed_prices(tmp_path):
    price_shares = np.random.default_rng(0).dirichlet(np.full(PRICE_COUNT, 0.4), 2)

    def draw_price_rows(generator, row_count, is_fraud, member_index):
        prices = 0.99 + generator.choice(PRICE_COUNT, row_count, p=price_shares[int(is_fraud)])
        return np.c_[prices, generator.random(row_count) < (0.6 if is_fraud else 0.3)]

    assert measure_clipping_loss(tmp_path, draw_price_rows) < MAX_AUC_LOSS


@expect_failure(reason="the quantized row's gradient differs from the reference gradient")
def test_honest_holders_of_bursts_that_the_reference_lacks_are_not_named(tmp_path):
    def draw_burst_rows(generator, row_count, is_fraud, member_index):
        rows = draw_rows(generator, row_count, is_fraud)
        if is_fraud and member_index in (0, 1):
            return np.vstack([rows, 1.5 * rows[:1].repeat(3400, axis=0)])
        return rows

    for member_count in (10, 20):  # With 10, the result depends on the BLAS kernel.
        results = run_job(tmp_path, draw_burst_rows, member_count)
        assert not any(result.snapshot.findings for result in results)
