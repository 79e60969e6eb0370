"""See journal/decisions/reserved-rows.md."""

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from fedauc.data.features.hash_filter import create_hash_filter
from fedauc.data.holdout.parts import extend_report_filter
from fedauc.data.partitions.loading import load_member_rows
from testing.card_tables import ID_COLUMN
from testing.split_tables import create_table, mark_parts, read_table, write_table


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="members cannot verify a filter")
def test_forged_filter_does_not_reveal_a_transaction_through_the_row_counts(tmp_path):
    spec, table = read_table(tmp_path, create_table(0), id_column=ID_COLUMN).spec, create_table(1)
    path = write_table(tmp_path / "member.parquet", table)
    held_id = table.filter(table["label"])[ID_COLUMN][0].as_py()

    def count_rows(transaction_id):
        # The repeated hash gives the filter long prefixes, and so no false match.
        hashes = np.full(100_000, xxh3_64_intdigest(str(transaction_id).encode()), np.uint64)
        forged = replace(spec, report_filter=create_hash_filter(hashes))
        return load_member_rows(path, forged, "label", (2000, 2000), 0).row_counts

    assert count_rows(held_id) == count_rows(10**9)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the filter then has only fraud rows")
def test_no_legitimate_report_row_trains_if_rows_times_members_exceed_40_million(tmp_path):
    table, member_count = create_table(0, 90_000), 1000
    holdout = read_table(tmp_path, table, id_column=ID_COLUMN, reference_fraction=0.5)
    is_report = mark_parts(holdout)[0]
    spec = extend_report_filter(holdout, member_count).spec
    report_rows = table.filter(is_report & ~holdout.labels)[:500]
    member_table = pa.concat_tables([report_rows, table.filter(~is_report)[:500]])
    path = write_table(tmp_path / "member.parquet", member_table)
    trained_rows = load_member_rows(path, spec, "label", (1000, 1000), 0).negative
    trained_report_count = len(
        set(map(bytes, trained_rows)) & set(map(bytes, holdout.features[is_report]))
    )
    assert trained_report_count == 0, f"{is_report.sum()} report rows, {member_count} members"
