"""What a large job's counting rounds reveal about single values."""

from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.privacy.count_recovery import record_fraud_shares
from fedauc.algorithms.metrics import compute_metrics
from fedauc.trees.columns import compute_codes, count_codes, list_feature_inputs
from tests.training.regional_merchants import (
    SETTINGS,
    create_counting_consortium,
)

expect_failure = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@pytest.fixture(scope="module")
def consortium(tmp_path_factory):
    return create_counting_consortium(tmp_path_factory.mktemp("regions"))


@expect_failure(reason="each job has new noise, so it averages out")
def test_counts_of_three_jobs_do_not_show_which_bucket_has_one_fraud_row(consortium):
    merchant = list_feature_inputs(consortium.spec)[-1]
    rows = np.concatenate([member.positive for member in consortium.members])
    counts = np.bincount(compute_codes(merchant, rows), minlength=count_codes(merchant))
    shares = np.mean(
        [record_fraud_shares(consortium, replace(SETTINGS, seed=seed)) for seed in range(3)], 0
    )
    assert (
        compute_metrics(np.float32(shares[counts == 1]), np.float32(shares[counts == 0])).auc < 0.75
    )
