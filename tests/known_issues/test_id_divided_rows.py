"""See journal/split-moves-with-ids.md."""

import pytest

from fedauc.data.holdout import read_holdout
from fedauc.data.spec import FeatureSettings
from fedauc.protocol.stored_model import create_member_spec
from fedauc.training.holdout import compute_report_mask
from tests.data.support import write_parquet
from tests.data.test_frequent_rows import add_regions
from tests.data.test_lineage import NUMBER_COLUMNS, TABLE, create_table
from tests.data.test_reference_ids import read_with_optional_numbers
from tests.data.test_row_identifiers import renumber_rows

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


def count_moved_rows(first, second):
    was_report, is_report = (compute_report_mask(item, None, False) for item in (first, second))
    return 0 if second.baseline_error else is_report[: len(was_report)][~was_report].sum()


def test_renumbering_moves_no_frequent_row_with_one_optional_column(tmp_path):
    def read_table(table, spec):
        path = write_parquet(tmp_path / "holdout.parquet", table.drop_columns(NUMBER_COLUMNS[1:]))
        return read_holdout(path, "label", FeatureSettings(optional=("x0",)), promoted_spec=spec)

    first = read_table(TABLE, None)
    assert count_moved_rows(first, read_table(renumber_rows(TABLE, 10**6), first.spec)) == 0


def test_model_file_keeps_the_parts_of_patterns_that_cross_the_row_limit(tmp_path):
    table = add_regions(create_table(0, 4000), 50)
    first = read_with_optional_numbers(tmp_path, table[:3000])
    second = read_with_optional_numbers(tmp_path, table, parent_spec=create_member_spec(first.spec))
    assert count_moved_rows(first, second) == 0
