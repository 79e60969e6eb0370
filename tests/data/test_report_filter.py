import numpy as np
import pyarrow as pa
import pytest

from fedauc.data.hash_filter import create_hash_filter
from fedauc.data.report_filter import remove_report_rows
from fedauc.data.row_ids import hash_ids
from fedauc.data.rows import MemberRows
from fedauc.protocol.compressed_spec import compress_spec, decompress_spec
from testing.card_tables import ID_COLUMN
from testing.split_tables import create_window, mark_parts, read_table, scale_columns


@pytest.mark.parametrize("hash_count", [1, 90, 5000])
def test_filter_matches_its_members_and_one_percent_of_other_hashes(hash_count):
    hashes = np.random.default_rng(0).integers(0, 2**64, 200_000, np.uint64)
    is_match = create_hash_filter(hashes[:hash_count]).match_hashes(hashes)
    assert is_match[:hash_count].all() and 0.006 < is_match[hash_count:].mean() < 0.015


def test_filters_of_a_growing_table_share_their_false_matches():
    hashes = np.random.default_rng(0).integers(0, 2**64, 200_000, np.uint64)
    filters = (create_hash_filter(hashes[:count]) for count in range(4000, 6000, 100))
    assert np.all([item.match_hashes(hashes[6000:]) for item in filters], axis=0).mean() > 0.005


@pytest.mark.parametrize("id_column", [None, ID_COLUMN])
def test_member_keeps_no_fraud_row_of_the_report(tmp_path, id_column):
    table = create_window(0, 10)
    holdout = read_table(tmp_path, table, optional=["x0"], id_column=id_column)
    spec, is_report = decompress_spec(compress_spec(holdout.spec)), mark_parts(holdout)[0]
    copy = scale_columns(table, ["x1"] if id_column else []).drop_columns("x0")
    member = read_table(tmp_path, copy, optional=["x0"], spec=spec)
    labels, ids = member.labels, hash_ids(holdout.batches[0], ID_COLUMN)
    rows = MemberRows(member.features[labels], member.features[~labels], (labels.sum(), 7))

    kept = remove_report_rows(rows, spec, ids[labels] if id_column else None)

    reference_rows = {row.tobytes() for row in member.features[labels & ~is_report]}
    assert {row.tobytes() for row in kept.positive} <= reference_rows
    assert kept.row_counts == (len(kept.positive), 7)
    assert len(kept.positive) > 0.95 * len(reference_rows)


@pytest.mark.parametrize("column_count", [4, 9, 12, 24])
def test_rows_that_are_equal_by_chance_stay_with_the_member(tmp_path, column_count):
    flags = np.random.default_rng(0).random((column_count + 1, 8000)) < 0.5
    table = pa.table(list(flags), [*(f"flag_{index}" for index in range(column_count)), "label"])
    spec = read_table(tmp_path, table[:2000]).spec
    features = read_table(tmp_path, table[2000:], spec=spec).features
    kept = remove_report_rows(MemberRows(features, features, (6000, 6000)), spec, None)
    assert len(kept.positive) > 0.96 * len(features)
