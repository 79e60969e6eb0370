import numpy as np
import pyarrow as pa
import pytest

from fedauc.data.encoding.rows import MemberRows
from fedauc.data.features.hash_filter import MAX_FILTER_ROW_COUNT, create_hash_filter
from fedauc.data.holdout.parts import extend_report_filter
from fedauc.data.partitions.loading import load_member_rows
from fedauc.data.splitting.report_filter import remove_report_rows
from fedauc.protocol.compressed_spec import MAX_SPEC_BYTES, compress_spec, decompress_spec
from fedauc.replication.consensus.node import MAX_ENTRY_BYTES
from testing.card_tables import ID_COLUMN
from testing.split_tables import create_window, mark_parts, read_table, scale_columns, write_table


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
@pytest.mark.parametrize(
    ("max_count", "has_both_classes"), [(1000, True), (500, False), (90, False)]
)
def test_member_keeps_no_report_row(monkeypatch, tmp_path, id_column, max_count, has_both_classes):
    """The report would have about 150 fraud and 600 legitimate rows."""
    monkeypatch.setattr("fedauc.data.holdout.parts.MAX_FILTER_ROW_COUNT", max_count)
    table = create_window(0, 10)
    holdout = read_table(tmp_path, table, optional=["x0"], id_column=id_column)
    spec = decompress_spec(compress_spec(extend_report_filter(holdout).spec))
    assert len(spec.report_filter.prefix_gaps) <= 4 * max_count
    copy = scale_columns(table, ["x1"] if id_column else []).drop_columns("x0")
    features, labels = (
        read_table(tmp_path, copy, optional=["x0"], spec=spec).features,
        holdout.labels,
    )
    is_removed = mark_parts(holdout)[0] & (labels | has_both_classes)

    path = write_table(tmp_path / "member.parquet", copy)
    rows = load_member_rows(path, spec, "label", (len(copy), len(copy)), 0)

    assert rows.row_counts == (len(rows.positive), len(rows.negative))
    for sample, is_class in ((rows.positive, labels), (rows.negative, ~labels)):
        expected = {row.tobytes() for row in features[is_class & ~is_removed]}
        assert {row.tobytes() for row in sample} <= expected and len(sample) > 0.95 * len(expected)


def test_largest_filter_leaves_most_of_a_log_entry_and_of_a_members_spec():
    hashes = np.random.default_rng(0).integers(0, 2**64, MAX_FILTER_ROW_COUNT, np.uint64)
    assert len(create_hash_filter(hashes).prefix_gaps) < min(MAX_ENTRY_BYTES, MAX_SPEC_BYTES) / 3


def test_false_match_removes_no_frequent_row(tmp_path):
    holdout = read_table(tmp_path, create_window(0, 10))
    rows = holdout.features[holdout.labels & mark_parts(holdout)[0]][:2].repeat([3, 40], axis=0)
    kept = remove_report_rows(MemberRows(rows.copy(), rows.copy(), (43, 43)), holdout.spec, None)
    assert kept.row_counts[0] == 40 and np.array_equal(kept.positive, rows[3:])


@pytest.mark.parametrize("column_count", [4, 9, 12, 24])
def test_rows_that_are_equal_by_chance_stay_with_the_member(tmp_path, column_count):
    flags = np.random.default_rng(0).random((column_count + 1, 8000)) < 0.5
    table = pa.table(list(flags), [*(f"flag_{index}" for index in range(column_count)), "label"])
    spec = read_table(tmp_path, table[:2000]).spec
    features = read_table(tmp_path, table[2000:], spec=spec).features
    kept = remove_report_rows(MemberRows(features, features.copy(), (6000, 6000)), spec, None)
    assert len(kept.positive) > 0.96 * len(features)
