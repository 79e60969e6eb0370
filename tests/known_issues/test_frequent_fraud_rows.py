"""Clipping a row's copies together removes the evidence of a frequent fraud row."""

import pytest

from tests.training.test_frequent_fraud_rows import MAX_CLIPPING_LOSS, measure_clipping_loss


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its copies weigh as much as one row")
def test_clipping_costs_little_auc_without_reference_rows(tmp_path):
    assert measure_clipping_loss(tmp_path, reference_fraction=0) < MAX_CLIPPING_LOSS
