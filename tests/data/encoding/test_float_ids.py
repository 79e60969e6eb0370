"""An integer ID is the same after a CSV writer has formatted it as a float."""

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from fedauc.data.batches.batch import Batch
from fedauc.data.encoding.row_ids import hash_ids, mark_float_ids
from fedauc.data.partitions.loading import count_member_rows, load_member_rows
from testing.card_tables import ID_COLUMN
from testing.split_tables import create_window, read_table, set_column, write_table

WRITERS = {
    "pandas": lambda id_: f"{id_},0",
    "arrow": lambda id_: np.format_float_scientific(id_, trim="-"),
    "spreadsheet": lambda id_: f"{id_:.15E}".replace(".", ","),
}


def create_batch(texts):
    return Batch("file", pa.record_batch({"id": texts}), np.arange(len(texts)))


def rewrite_ids(table, writer):
    return set_column(table, ID_COLUMN, [writer(int(id_)) for id_ in table[ID_COLUMN].to_pylist()])


@pytest.mark.parametrize("spelling", ["40000000002,0", "4.0000000002e+10"])
def test_id_that_is_written_as_a_float_matches_its_chargeback(tmp_path, spelling):
    (tmp_path / "day.csv").write_text(f"id;amount;label\n{spelling};11,52;0\n;3,25;0\n")
    (tmp_path / "chargebacks.csv").write_text("id;amount;label\n40000000002;11,52;1\n")
    assert count_member_rows(tmp_path, "label", id_column="id") == (1, 1)


@pytest.mark.parametrize("writer", WRITERS)
def test_float_spelling_has_the_hash_of_its_integer(writer):
    generator = np.random.default_rng(0)
    ids = (generator.integers(1, 2**53, 2000) // 10 ** generator.integers(0, 13, 2000)).tolist()
    ids += [10**power for power in range(16)] + [-17]
    batch = create_batch([*map(WRITERS[writer], ids), None])
    expected = hash_ids(create_batch([*ids, None]), "id")
    np.testing.assert_array_equal(hash_ids(batch, "id", expands_floats=True), expected)
    np.testing.assert_array_equal(mark_float_ids(batch, "id"), hash_ids(batch, "id") != expected)


def test_other_ids_keep_their_hashes():
    texts = ["4e10", "17,000", "17,01", "1.25e+1", "1.2345e+17", "1e+99", "1.0082099E7", "17.0", ""]
    batch = create_batch(texts)
    np.testing.assert_array_equal(hash_ids(batch, "id", expands_floats=True), hash_ids(batch, "id"))
    assert not mark_float_ids(batch, "id").any()


@pytest.mark.parametrize("has_member_rows", [None, True])
@pytest.mark.parametrize("is_table_rewritten", [False, True])
def test_member_leaves_out_the_same_rows_in_any_spelling(
    tmp_path, has_member_rows, is_table_rewritten
):
    plain = create_window(0, 12, 500).drop_columns(["event_time"])
    rewritten = rewrite_ids(plain, WRITERS["pandas"])
    table = rewritten if is_table_rewritten else plain
    spec = read_table(tmp_path, table, id_column=ID_COLUMN, has_member_rows=has_member_rows).spec

    def count_rows(table, spec):
        path = write_table(tmp_path / "member.parquet", table)
        return load_member_rows(path, spec, "label", (10**5, 10**5), 0).row_counts

    expected = count_rows(table, replace(spec, expands_float_ids=None))  # As in 0.5.0.
    assert sum(expected) < len(table) and count_rows(rewritten, spec) == expected
