"""Rewritten files that train with wrong rows, or are left out with valid ones."""

import numpy as np
import pytest

from tests.member import test_job_sequences, test_rewritten_labels
from tests.member.support import ROW_COUNT, WindowBank, replace_column
from tests.member.test_rewritten_labels import draw_days, export_files, set_labels

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="valid files have the same names and counts"
)


def test_case_file_whose_many_open_cases_are_all_confirmed_is_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=0)
    days = {f"day-{day}": bank.draw_table(fraud_count=0) for day in range(3)}
    cases = bank.draw_table(fraud_count=ROW_COUNT)
    export_files(bank, days | {"cases": set_labels(cases, np.arange(ROW_COUNT) >= 100)})
    assert export_files(bank, days | {"cases": cases}) == 4 * ROW_COUNT


def test_partly_repaired_first_export_in_cents_is_not_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=0)
    table = bank.draw_table(None, 6000, 300)
    for cent_count in 6000, 1500:
        amounts = table["amount"].to_numpy().copy()
        amounts[:cent_count] = (100 * amounts[:cent_count]).round()
        row_count = export_files(bank, {"window": replace_column(table, "amount", amounts)})
    assert row_count == 0


@pytest.mark.parametrize("seed", range(12))
def test_fault_of_excessive_labels_lasts_until_the_repair(tmp_path, seed):
    """`test_label_fault_lasts_until_the_labels_are_repaired`, with an excess as a fault."""
    sequence = test_job_sequences.LabelSequence(tmp_path, seed)
    for _ in range(12):
        expected_days, used_days = sequence.run_day()
        assert used_days == {day for day in expected_days if sequence.states[day] != "excessive"}


def test_renamed_excess_that_is_corrected_to_no_fraud_is_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=0)
    export_files(bank, tables := draw_days(bank), is_renamed=True)
    table = bank.draw_table(fraud_count=0)
    excess = set_labels(table, table["velocity"].to_numpy() >= 3)
    export_files(bank, tables | {"day-4": excess}, is_renamed=True)
    assert export_files(bank, tables | {"day-4": table}, is_renamed=True) == 5 * ROW_COUNT


def test_file_that_loses_its_labels_beside_a_copy_of_its_fraud_rows_is_not_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=0)
    export_files(bank, tables := draw_days(bank))
    tables |= {"copy": tables["day-1"], "day-1": set_labels(tables["day-1"], False)}
    assert export_files(bank, tables) == 4 * ROW_COUNT


def test_moving_window_that_loses_every_label_is_not_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=0)
    days = [bank.draw_table(None, ROW_COUNT + day) for day in range(6)]
    tables = [*days[:4], set_labels(days[4], False)]
    export_files(bank, {f"part-{index}": table for index, table in enumerate(tables)}, True)
    tables = {f"part-{index}": set_labels(table, False) for index, table in enumerate(days[1:])}
    assert export_files(bank, tables, is_renamed=True) < 3 * ROW_COUNT


def test_renamed_days_of_an_unlabelled_window_stay_out_until_their_repair(tmp_path):
    test_rewritten_labels.test_parts_of_an_unlabelled_window_stay_out_until_their_repair(
        tmp_path, part_size=1000, is_renamed=True
    )
