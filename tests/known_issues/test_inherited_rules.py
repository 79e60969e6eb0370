"""See journal/inherited-split-rules-never-expire.md."""

import pytest

from fedauc.training.holdout import compute_report_mask
from tests.data.test_daily_exports import concatenate_tables
from tests.data.test_lineage import create_table, read_table

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


def test_report_has_half_of_a_window_that_began_after_a_change_of_split_column(tmp_path):
    spec = None
    for day in range(5):
        window = concatenate_tables([create_table(day), create_table(day + 1)])
        split_column = "transaction_id" if day else None
        holdout = read_table(tmp_path, window, parent_spec=spec, split_column=split_column)
        spec = holdout.spec
    assert compute_report_mask(holdout, None, False).mean() > 0.45
