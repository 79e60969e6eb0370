"""Daily samples of equal size in time order. `has_row_numbers=False` is the control."""

import numpy as np
import pytest

from tests.data.support import replace_column
from tests.data.test_lineage import read_table
from tests.data.test_model_file_lineage import create_day, try_count_excluded_rows

EXPECTED_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="`_match_cell_bits` trusts sorted columns"
)


@pytest.mark.parametrize("has_row_numbers", [False, pytest.param(True, marks=EXPECTED_FAILURE)])
def test_version_accepts_a_new_day_in_time_order(tmp_path, has_row_numbers):
    """Both tables have 500 rows per hour. Large random samples have nearly equal counts too."""
    hours, tables = np.repeat(np.arange(24), 500), []
    for day in range(2):
        table = replace_column(create_day(0, day, 4, len(hours)), "hour", hours)
        table = replace_column(table, "local_hour", (hours + 2) % 24)
        if has_row_numbers:
            table = replace_column(table, "id", 1 + np.arange(len(hours)))
        tables.append(table)
    old, new = tables
    assert try_count_excluded_rows(read_table(tmp_path, old).spec, new) == 0
