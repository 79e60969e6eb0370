"""No declared key shows that two rows are related: journal/decisions/trained-row-record.md."""

import pyarrow as pa
import pytest

from fedauc.data.partitions.loading import load_member_rows
from testing.card_tables import CARD_COLUMNS, ID_COLUMN, create_card_day
from testing.split_tables import (
    NUMBER_COLUMNS,
    create_table,
    mark_parts,
    read_table,
    renumber_rows,
    scale_columns,
    write_table,
)

CARD_DAY = create_card_day(0, 0, 600, 3000).drop_null()


def list_fraud_cards(table):
    values = table.filter(table["label"].to_numpy() == 1)[CARD_COLUMNS[0]].to_pylist()
    return {value for value in values if value > 0}  # A subscription has NaN.


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no column names the card")
def test_rows_of_one_card_are_in_one_part(tmp_path):
    parts = mark_parts(read_table(tmp_path, CARD_DAY, id_column=ID_COLUMN))
    assert set.isdisjoint(*(list_fraud_cards(CARD_DAY.filter(mask)) for mask in parts))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="equal rows may be independent")
def test_first_table_without_ids_that_repeats_most_rows_is_recognized(tmp_path):
    table = create_table(0).drop_columns(ID_COLUMN)
    assert read_table(tmp_path, pa.concat_tables([table, *[table[:1400]] * 4])).copy_count > 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the filter has only report rows")
def test_member_does_not_train_on_the_rest_of_a_report_rows_burst(tmp_path):
    holdout = read_table(tmp_path, table := CARD_DAY[:1800], id_column=ID_COLUMN)
    cards = list_fraud_cards(table.filter(mark_parts(holdout)[0]))
    rest = CARD_DAY.filter([value in cards for value in CARD_DAY[CARD_COLUMNS[0]].to_pylist()])
    path = write_table(tmp_path / "member.parquet", rest)
    assert not len(load_member_rows(path, holdout.spec, "label", (2000, 2000), 0).positive)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="neither hash of a row is unchanged")
def test_trained_row_whose_id_and_values_have_changed_causes_a_cold_start(tmp_path):
    spec = read_table(tmp_path, create_table(0), id_column=ID_COLUMN).spec
    table = renumber_rows(scale_columns(create_table(0), NUMBER_COLUMNS[:1]), 10**6)
    assert read_table(tmp_path, table, parent_spec=spec, id_column=ID_COLUMN).warm_start_error
