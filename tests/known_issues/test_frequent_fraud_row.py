"""See journal/bugs/training/grid-cell-loss-depends-on-the-seed.md."""

import pytest

from tests.training.table_jobs import (
    MAX_AUC_LOSS,
    draw_grid_cell_rows,
    draw_single_class_counts,
    measure_clipping_loss,
)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no reference row shows its score")
def test_refinement_keeps_the_score_of_a_frequent_fraud_row_that_the_reference_lacks(tmp_path):
    for seed in range(201, 241):  # About one seed in eight fails.
        assert measure_clipping_loss(tmp_path, draw_grid_cell_rows, seed) < MAX_AUC_LOSS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the loss varies with the seed")
def test_clipping_costs_every_job_little_auc_with_small_counts_at_single_class_members(tmp_path):
    for seed in range(8):  # About half of the seeds fail.
        assert measure_clipping_loss(tmp_path, draw_single_class_counts, seed) < MAX_AUC_LOSS
