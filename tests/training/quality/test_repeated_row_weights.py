"""The AUC loss of all-honest jobs whose members differ in the copy counts of their rows."""

from functools import partial

import numpy as np

from tests.training.table_jobs import (
    COLUMN_COUNT,
    MAX_AUC_LOSS,
    MEMBER_COUNT,
    draw_rows,
    run_job,
)


def test_unequally_repeated_fraud_rows_of_two_members_cost_little_auc_with_ids(tmp_path):
    offsets = 0.7 * np.random.default_rng(0).standard_normal((MEMBER_COUNT, COLUMN_COUNT))

    def draw_repeated_rows(max_count, generator, row_count, is_fraud, member_index):
        rows = draw_rows(generator, row_count, is_fraud)
        if member_index is None:
            return rows + generator.choice(offsets, row_count)
        rows += offsets[member_index]
        copy_counts = 1 + np.arange(row_count) % max_count
        return rows.repeat(copy_counts if is_fraud and member_index < 2 else 1, axis=0)

    expected, actual = (
        run_job(tmp_path, partial(draw_repeated_rows, max_count), id_column="id")[-1].metrics.auc
        for max_count in (1, 13)
    )
    assert expected - actual < MAX_AUC_LOSS
