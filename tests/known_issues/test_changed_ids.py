"""An evaluation needs many noted legitimate rows to notice that an export has changed the IDs."""

import numpy as np
import pytest

from testing.window_bank import replace_column
from tests.member.evaluating_bank import EvaluatingBank, create_model, draw_day


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a row is recognized by its ID")
@pytest.mark.parametrize(("fraud_count", "max_sample_size"), [(10_000, 10_000), (60, 200)])
def test_trained_rows_with_other_ids_do_not_count(tmp_path, fraud_count, max_sample_size):
    bank, model = EvaluatingBank(tmp_path), create_model(tmp_path)
    bank.row_limits = 10_000, max_sample_size
    bank.write_file("a.parquet", table := draw_day(np.random.default_rng(1), 10_000, fraud_count))
    bank.join_job(model)
    bank.write_file("a.parquet", replace_column(table, "id", np.arange(len(table))))
    assert bank.count_rows(model)[0] == 0
