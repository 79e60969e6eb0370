"""See journal/split-by-position-of-unequal-rows.md."""

import numpy as np
import pytest

from fedauc.data.holdout import read_holdout
from fedauc.data.spec import FeatureSettings
from tests.data.support import write_parquet
from tests.data.test_lineage import NUMBER_COLUMNS, TABLE


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they are split by position")
def test_rows_that_differ_only_in_optional_columns_keep_their_part_without_an_id(tmp_path):
    def read_hashes(table):
        path = write_parquet(tmp_path / "holdout.parquet", table.drop_columns("transaction_id"))
        settings = FeatureSettings(optional=tuple(NUMBER_COLUMNS))
        return read_holdout(path, "label", settings).row_hashes

    reversed_table = TABLE.take(np.arange(len(TABLE))[::-1])
    assert np.array_equal(read_hashes(TABLE), read_hashes(reversed_table)[::-1])
