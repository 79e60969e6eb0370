"""An integer ID is the same after a CSV writer has formatted it as a float."""

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from fedauc.data.batches.batch import Batch
from fedauc.data.encoding.row_ids import hash_ids, mark_float_ids
from fedauc.data.holdout.parts import extend_report_filter
from fedauc.data.partitions.loading import count_member_rows, load_member_rows
from testing.card_tables import ID_COLUMN
from testing.split_tables import (
    create_table,
    create_window,
    mark_parts,
    read_table,
    renumber_rows,
    set_column,
    write_table,
)

WRITERS = {
    "pandas": lambda id_: f"{id_},0",
    "arrow": lambda id_: np.format_float_scientific(id_, trim="-"),
    "spreadsheet": lambda id_: f"{id_:.15E}".replace(".", ","),
}


def create_batch(texts):
    return Batch("file", pa.record_batch({"id": texts}), np.arange(len(texts)))


def rewrite_ids(table, writer):
    return set_column(table, ID_COLUMN, [writer(int(id_)) for id_ in table[ID_COLUMN].to_pylist()])


def remove_new_fields(spec):
    """Return the spec as members of 0.5.0 read it."""
    rule = spec.member_rule and replace(spec.member_rule, id_format=None)
    return replace(spec, expands_float_ids=None, member_rule=rule)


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
@pytest.mark.parametrize("has_timestamp", [False, True])
@pytest.mark.parametrize("is_table_rewritten", [False, True])
def test_member_leaves_out_the_report_rows_in_any_spelling(
    tmp_path, has_member_rows, has_timestamp, is_table_rewritten
):
    plain = create_window(0, 12, 500).drop_columns([] if has_timestamp else ["event_time"])
    rewritten = rewrite_ids(plain, WRITERS["pandas"])
    table = rewritten if is_table_rewritten else plain
    holdout = read_table(tmp_path, table, id_column=ID_COLUMN, has_member_rows=has_member_rows)
    spec, is_report = extend_report_filter(holdout).spec, mark_parts(holdout)[0]

    def count_rows(table, spec):
        path = write_table(tmp_path / "member.parquet", table)
        return sum(load_member_rows(path, spec, "label", (10**5, 10**5), 0).row_counts)

    # The filter also matches 1% of the other rows.
    for member_spec in spec, remove_new_fields(spec):
        assert count_rows(table.filter(is_report), member_spec) == 0
        assert count_rows(table.filter(~is_report), member_spec) > 0.97 * (~is_report).sum()
    other = plain if is_table_rewritten else rewritten
    assert count_rows(other.filter(is_report), spec) == 0


def test_chargeback_matches_its_transaction_if_the_held_out_table_has_float_ids(tmp_path):
    plain = create_window(0, 12, 500)
    spec = read_table(tmp_path, rewrite_ids(plain, WRITERS["pandas"]), id_column=ID_COLUMN).spec
    later, directory = create_window(20, 1, 500), tmp_path / "member"
    directory.mkdir()
    write_table(directory / "a.parquet", set_column(later, "label", np.ones(500, bool)))
    transactions = set_column(rewrite_ids(later, WRITERS["pandas"]), "label", np.zeros(500, bool))
    write_table(directory / "b.parquet", transactions)
    assert load_member_rows(directory, spec, "label", (10**5, 10**5), 0).row_counts[1] == 0


TABLE_WRITERS = WRITERS | {
    "integer": str,
    "two_decimals": lambda id_: f"{id_},00",
    "mixed": lambda id_: f"{id_},0" if id_ % 10 == 0 else str(id_),
}
DECLARED = {"id_column": ID_COLUMN, "has_member_rows": True, "reference_fraction": 0.75}
LONG_ID_TABLE = renumber_rows(create_table(0, 3000), 40_000_000_000)


def count_unreserved_rows(directory, table, spec):
    path, spec = write_table(directory / "member.parquet", table), replace(spec, report_filter=None)
    return sum(load_member_rows(path, spec, "label", (10**5, 10**5), 0).row_counts)


@pytest.mark.parametrize("writer", TABLE_WRITERS)
def test_members_reserve_the_report_rows_of_a_split_by_id_in_every_spelling(tmp_path, writer):
    table = rewrite_ids(LONG_ID_TABLE, TABLE_WRITERS[writer])
    spec = (holdout := read_table(tmp_path, table, **DECLARED)).spec
    is_report = mark_parts(holdout)[0]
    assert is_report.mean() > (0.05 if writer == "spreadsheet" else 0.21)
    assert count_unreserved_rows(tmp_path, table.filter(is_report), remove_new_fields(spec)) == 0
    others = [rewrite_ids(LONG_ID_TABLE, item) for item in TABLE_WRITERS.values()]
    for other in (
        LONG_ID_TABLE,
        rewrite_ids(LONG_ID_TABLE, lambda id_: f"{id_:.10E}".replace("+", "")),
        *others,
    ):
        assert count_unreserved_rows(tmp_path, other.filter(is_report), spec) == 0
        assert count_unreserved_rows(tmp_path, other, spec) > 0.72 * len(other)


@pytest.mark.parametrize("writer", ["pandas", "spreadsheet", "integer"])
def test_warm_start_reports_no_row_that_members_trained_on_in_another_format(tmp_path, writer):
    """Most of the second table's rows are new, and their IDs have another spelling."""
    first = rewrite_ids(LONG_ID_TABLE, TABLE_WRITERS[writer])
    parent = read_table(tmp_path, first, **DECLARED).spec
    added = renumber_rows(create_table(1, 6000), 50_000_000_000)
    table = pa.concat_tables([first, rewrite_ids(added, TABLE_WRITERS["two_decimals"])])
    holdout = read_table(tmp_path, table, parent_spec=parent, **DECLARED)
    assert not holdout.warm_start_error
    report = pa.concat_tables([LONG_ID_TABLE, added]).filter(mark_parts(holdout)[0])
    assert [count_unreserved_rows(tmp_path, report, spec) for spec in (parent, holdout.spec)] == [
        0,
        0,
    ]


def test_warm_start_from_release_0_5_keeps_the_report_of_a_table_with_float_ids(tmp_path):
    table = rewrite_ids(LONG_ID_TABLE, WRITERS["pandas"])
    spec = (cold := read_table(tmp_path, table, **DECLARED)).spec
    rule = replace(spec.split.rules[0], keeps_float_ids=False)
    spec = replace(spec, split=replace(spec.split, rules=(rule,)), member_rule=rule)
    warm = read_table(tmp_path, table, parent_spec=remove_new_fields(spec), **DECLARED)
    assert not warm.warm_start_error and warm.spec.member_rule == cold.spec.member_rule
    np.testing.assert_array_equal(mark_parts(warm), mark_parts(cold))
