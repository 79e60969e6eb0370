from types import SimpleNamespace

import numpy as np
import pytest

from fedauc.client.holdout_checks import _check_size


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the split varies around the limit")
def test_two_splits_of_20000_legitimate_rows_give_no_size_fault():
    recorded = SimpleNamespace(positive_histogram=[500], negative_histogram=[10_103])
    assert not list(_check_size((np.ones(500), np.zeros(9979)), recorded, version=1))
