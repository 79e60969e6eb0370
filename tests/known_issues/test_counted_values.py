"""What a job's counting rounds reveal about single values."""

import pytest

from tests.training.count_audit import measure_single_row_auc


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a job of this size has too little noise for that"
)
def test_counts_of_three_jobs_do_not_show_which_bucket_has_one_fraud_row(tmp_path):
    assert measure_single_row_auc(tmp_path, job_count=3) < 0.75
