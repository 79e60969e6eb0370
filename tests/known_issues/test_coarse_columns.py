"""In a table of few coarse columns, the signal is the rows' frequencies, which clipping removes."""

import pytest

from tests.training.test_coarse_columns import MAX_CLIPPING_LOSS, measure_clipping_loss


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the sums lack the rows' frequencies")
def test_clipping_costs_little_auc_without_reference_rows():
    assert measure_clipping_loss(reference_fraction=0) < MAX_CLIPPING_LOSS
