"""See journal/inherited-split-rules-never-expire.md and reference-file-without-hashed-values.md."""

import numpy as np
import pytest

from fedauc.training.holdout import compute_report_mask
from tests.data.support import write_parquet
from tests.data.test_daily_exports import clear_column, concatenate_tables
from tests.data.test_lineage import TABLE, create_table, read_table

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


def test_report_has_half_of_a_window_that_began_after_a_change_of_split_column(tmp_path):
    spec = None
    for day in range(5):
        window = concatenate_tables([create_table(day), create_table(day + 1)])
        split_column = "transaction_id" if day else None
        holdout = read_table(tmp_path, window, parent_spec=spec, split_column=split_column)
        spec = holdout.spec
    assert compute_report_mask(holdout, None, False).mean() > 0.45


def test_copies_without_an_ignored_columns_values_match_with_a_positive_fraction(tmp_path):
    spec = read_table(tmp_path, TABLE).spec
    path = write_parquet(tmp_path / "reference.parquet", clear_column(TABLE, "x11"))
    holdout = read_table(
        tmp_path, TABLE, ("x11",), reference=path, reference_fraction=0.5, promoted_spec=spec
    )
    assert np.isin(holdout.reference.row_hashes, holdout.row_hashes).any()
