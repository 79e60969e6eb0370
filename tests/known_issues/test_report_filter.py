"""See journal/decisions/reserved-rows.md."""

import numpy as np
import pytest
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from fedauc.data.features.hash_filter import create_hash_filter
from fedauc.data.partitions.loading import load_member_rows
from testing.card_tables import ID_COLUMN
from testing.split_tables import create_table, read_table, write_table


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
