import pytest

from tests.member import test_baselines


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the share rises by under 25 points")
def test_lost_column_that_was_80_percent_null_is_no_label_fault(tmp_path):
    test_baselines.test_lost_sparse_column_is_no_label_fault(tmp_path, missing_share=0.8)
