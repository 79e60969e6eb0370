"""The AUC loss of all-honest jobs whose members differ in the copy counts of their rows."""

from functools import partial

import numpy as np
import pytest

from tests.training.table_jobs import (
    COLUMN_COUNT,
    MAX_AUC_LOSS,
    MEMBER_COUNT,
    draw_rows,
    measure_clipping_loss,
    run_job,
)

expect_failure = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@expect_failure(reason="members with over a third of the distinct rows set the median batch")
def test_repeated_fraud_rows_of_four_of_ten_members_cost_little_auc(tmp_path):
    offsets = 0.7 * np.random.default_rng(0).standard_normal((MEMBER_COUNT, COLUMN_COUNT))

    def draw_repeated_rows(copy_count, generator, row_count, is_fraud, member_index):
        rows = draw_rows(generator, row_count, is_fraud)
        if member_index is None:
            return rows + generator.choice(offsets, row_count)
        rows += offsets[member_index]
        return rows.repeat(copy_count if is_fraud and member_index < 4 else 1, axis=0)

    expected, actual = (
        run_job(tmp_path, partial(draw_repeated_rows, copy_count))[-1].metrics.auc
        for copy_count in (1, 7)
    )
    assert expected - actual < MAX_AUC_LOSS


@expect_failure(reason="a member with one class cannot see that a row is frequent in the other")
def test_clipping_costs_little_auc_with_small_counts_at_single_class_members(tmp_path):
    def draw_count_rows(generator, row_count, is_fraud, member_index):
        if member_index is not None:
            fraud_count, legitimate_count = (3000, 0) if member_index < 3 else (0, 600)
            row_count = fraud_count if is_fraud else legitimate_count
        return np.floor(0.6 * np.exp(draw_rows(generator, row_count, is_fraud))).clip(0, 8)

    assert measure_clipping_loss(tmp_path, draw_count_rows) < MAX_AUC_LOSS
