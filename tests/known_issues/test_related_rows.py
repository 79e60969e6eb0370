"""No declared key shows that two rows are related: journal/decisions/trained-row-record.md."""

import pytest

from fedauc.data.features.spec import FeatureSettings
from fedauc.data.holdout.reading import read_holdout
from fedauc.data.partitions.loading import load_member_rows
from testing.card_tables import CARD_COLUMNS, ID_COLUMN, create_card_day
from testing.split_tables import (
    NUMBER_COLUMNS,
    create_table,
    create_window,
    mark_parts,
    read_table,
    renumber_rows,
    scale_columns,
    write_daily_files,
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the directory's date is known")
def test_late_chargeback_is_reserved_without_the_row_of_its_transaction(tmp_path):
    write_daily_files(path := tmp_path / "holdout", create_window(100, 20), "rows.parquet")
    settings = {"id_column": ID_COLUMN, "has_member_rows": True, "reference_fraction": 0.75}
    spec = read_holdout(path, "label", FeatureSettings(), time_column="date", **settings).spec
    table, counts = create_window(0, 20), []
    for delay_days in 0, 1:
        path = tmp_path / f"member_{delay_days}"
        write_daily_files(path, table.filter(table["label"]), "cases.parquet", delay_days)
        counts.append(load_member_rows(path, spec, "label", (10**5, 10**5), 0).row_counts)
    assert counts[0] == counts[1]
