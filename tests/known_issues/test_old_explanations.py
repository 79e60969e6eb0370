"""See journal/bugs/client/reasons-use-a-stale-bucket.md."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedauc.api import Predictor
from fedauc.data.fitting.spec_fitting import remove_lookup_weights
from testing.random_rules import add_random_rules
from tests.client.support import create_basis_model
from tests.data.support import create_merchant_table, fit_holdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it stored too few bits of the hash")
def test_large_cold_start_of_0_5_0_has_the_reasons_of_a_current_model(tmp_path):
    """That release added buckets, but kept the statistics of the spec with lookup weights."""
    for seed in range(4):
        table = create_merchant_table(20_000 * seed + np.arange(20_000), seed)
        holdout = fit_holdout(tmp_path, table)
        spec = remove_lookup_weights(holdout.batches, holdout.spec)
        model = add_random_rules(create_basis_model(spec), table, 100, seed)
        old_model = replace(model, feature_spec=replace(spec, statistics=holdout.spec.statistics))
        expected, actual = (
            Predictor(item, reason_count=1).score_table(table[:200])["reason_1_effect"].to_pylist()
            for item in (model, old_model)
        )
        assert actual == expected
