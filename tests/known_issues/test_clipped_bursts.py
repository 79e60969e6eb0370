"""The bursts of equal fraud rows whose weight the quantized rows do not restore."""

import pytest

from tests.training.test_member_fraud_burst import MAX_CLIPPING_LOSS, measure_clipping_loss


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no member has over 32 copies")
def test_clipping_costs_little_auc_with_a_burst_that_many_small_members_share():
    assert measure_clipping_loss(member_count=30, row_counts=(50, 1000)) < MAX_CLIPPING_LOSS
