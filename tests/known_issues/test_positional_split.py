"""See journal/split-by-position-of-unequal-rows.md."""

import numpy as np
import pytest

from tests.data.support import replace_column
from tests.data.test_lineage import TABLE, list_report_rows, read_table


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only fraud rows refine the rule")
def test_legitimate_rows_that_differ_only_in_a_new_column_do_not_trade_parts(tmp_path):
    table = TABLE.take(np.r_[np.arange(len(TABLE)), [TABLE["label"].to_numpy().argmin()] * 100])
    table = replace_column(table, "transaction_id", np.arange(len(table)))
    table = replace_column(table, "x11", np.random.default_rng(0).normal(size=len(table)))
    first = read_table(tmp_path, table, ("x11",))
    second = read_table(tmp_path, table, promoted_spec=first.spec)
    reversed_table = table.take(np.arange(len(table))[::-1])
    third = read_table(tmp_path, reversed_table, promoted_spec=second.spec)
    moved_rows = list_report_rows(reversed_table, third) - list_report_rows(table, second)
    assert third.baseline_error or not moved_rows
