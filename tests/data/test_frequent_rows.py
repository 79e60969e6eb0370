"""Rows that only their IDs divide keep their parts, or are not measured."""

import numpy as np
import pyarrow as pa
import pytest

from fedauc.data.errors import DataError
from fedauc.data.holdout import read_holdout
from fedauc.data.spec import FeatureSettings
from fedauc.protocol.stored_model import create_member_spec
from fedauc.training.holdout import compute_report_mask
from fedauc.training.holdout_chunks import Part
from tests.data.support import replace_column, write_parquet
from tests.data.test_lineage import NUMBER_COLUMNS, TABLE, create_table
from tests.data.test_model_file_lineage import try_count_excluded_rows
from tests.data.test_reference_ids import collect_rows, drop_ids, read_with_optional_numbers
from tests.data.test_row_identifiers import add_timestamps, renumber_rows


def append_duplicates(table):
    return pa.concat_tables([table, table[: len(table) // 5]])


def clear_last_ids(table):
    ids = table["transaction_id"].to_numpy()
    return replace_column(table, "transaction_id", pa.array(ids, mask=ids > ids[-300]))


def add_regions(table, region_count):
    regions = table["x0"].to_numpy() * 1000 // 1 % region_count
    return table.append_column("region", pa.array([f"region {index}" for index in regions]))


def check_history(directory, tables, read=read_with_optional_numbers):
    """Run warm starts on `tables`, and return each report's share of its table."""
    spec, trained_rows, shares = None, set(), []
    for table in tables:
        holdout = read(directory, table, parent_spec=spec)
        spec, is_report = holdout.spec, compute_report_mask(holdout, None, False)
        used_rows = collect_rows(holdout, Part.STEP) | collect_rows(holdout, Part.VALIDATION)
        keys = table["x1"].to_numpy() + 1j * table["x2"].to_numpy()
        trained_rows.update(keys[[row.tobytes() in used_rows for row in holdout.features]])
        assert trained_rows
        assert len(trained_rows.intersection(keys[is_report])) == 0
        for item in (spec, create_member_spec(spec)):
            assert try_count_excluded_rows(item, table) == np.count_nonzero(~is_report)
        shares.append(is_report.mean())
    return shares


def test_duplicate_rows_move_no_row(tmp_path):
    assert min(check_history(tmp_path, [TABLE, append_duplicates(TABLE), TABLE])) > 0.45


def test_late_ids_move_no_trained_row(tmp_path):
    assert min(check_history(tmp_path, [TABLE[:1200], clear_last_ids(TABLE), TABLE])) > 0.45


@pytest.mark.parametrize(
    "day_ranges", [[(0, 3), (1, 4), (2, 5)], [(0, 2), (0, 3), (0, 6)], [(0, 6), (3, 6), (5, 6)]]
)
def test_patterns_that_cross_the_row_limit_move_no_row(tmp_path, day_ranges):
    table = add_regions(create_table(0, 6000), 50)
    tables = [table[1000 * first : 1000 * end] for first, end in day_ranges]
    assert min(check_history(tmp_path, tables)) > 0.4


def test_pattern_of_a_small_first_table_is_divided_once_it_is_large(tmp_path):
    spec = read_with_optional_numbers(tmp_path, TABLE[:50]).spec
    holdout = read_with_optional_numbers(tmp_path, create_table(1), parent_spec=spec)
    assert len(np.unique(holdout.row_hashes)) == len(holdout.labels)


@pytest.mark.parametrize("add_columns", [lambda table: table, add_timestamps])
@pytest.mark.parametrize("change_ids", [drop_ids, lambda table: renumber_rows(table, 10**6)])
def test_other_ids_are_refused_only_in_shared_rows(tmp_path, change_ids, add_columns):
    spec = read_with_optional_numbers(tmp_path, table := add_columns(TABLE)).spec
    payments = TABLE.filter(~TABLE["label"].to_numpy())[:300]
    new = add_columns(renumber_rows(pa.concat_tables([create_table(1), payments]), 10**7))
    for item in (spec, create_member_spec(spec)):
        assert try_count_excluded_rows(item, change_ids(table)) is None
        assert try_count_excluded_rows(item, change_ids(new)) is not None
    with pytest.raises(DataError, match="'transaction_id' was removed"):
        read_with_optional_numbers(tmp_path, change_ids(table), parent_spec=spec)


def test_ids_divide_rows_again_after_a_table_without_them(tmp_path):
    spec, hashes = None, []
    for table in (TABLE, drop_ids(TABLE), TABLE):
        holdout = read_with_optional_numbers(tmp_path, table, promoted_spec=spec)
        assert bool(holdout.baseline_error) == bool(spec)
        spec = holdout.spec
        hashes.append(holdout.row_hashes)
    assert np.array_equal(hashes[0], hashes[2])


def test_few_renumbered_frequent_rows_are_left_out_while_they_are_shared(tmp_path):
    def read_table(directory, table, **arguments):
        path = write_parquet(directory / "holdout.parquet", table)
        settings = FeatureSettings(optional=tuple(NUMBER_COLUMNS[1:]))
        return read_holdout(path, "label", settings, **arguments)

    table = create_table(0, 7500)
    amounts = np.where(np.arange(len(table)) % 12, table["x0"].to_numpy(), 9.99)
    table = replace_column(table, "x0", amounts)
    renumbered = renumber_rows(table, 10**6)
    windows = [renumbered[start:][:3000] for start in (1500, 3000, 4500)]
    assert min(check_history(tmp_path, [table[:3000], *windows], read_table)[2:]) > 0.48


def test_model_file_has_no_enumerable_digest_of_frequent_rows(tmp_path):
    path = write_parquet(tmp_path / "holdout.parquet", TABLE.drop_columns(NUMBER_COLUMNS[2:]))
    spec = read_holdout(path, "label", FeatureSettings(optional=("x0", "x1"))).spec
    for item, is_complete in ((spec, True), (create_member_spec(spec), False)):
        (sketch,) = item.split.list_frequent_row_sketches()
        assert [any(part.digests) for part in sketch.classes] == [is_complete] * 2
        assert bool(sketch.patterns) == is_complete


@pytest.mark.parametrize("region_count", [2, 30])
def test_longer_reference_trains_on_no_report_row(tmp_path, region_count):
    """With 30 regions, patterns have over 32 rows only in `reference`."""
    table = add_regions(pa.concat_tables([TABLE, create_table(77)]), region_count)
    path = write_parquet(tmp_path / "reference.parquet", table)
    holdout = read_with_optional_numbers(tmp_path, table[: len(TABLE)], reference=path)
    assert len(collect_rows(holdout, Part.STEP) & collect_rows(holdout, Part.REPORT)) == 0
