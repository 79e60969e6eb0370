"""Bad rows that a member's checks let train, and what findings reveal.

journal/member-check-limits.md describes the attempted fixes.
"""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.member.support import ROW_COUNT, WindowBank
from tests.member.test_renamed_files import count_excluded_rows


def mark_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_known_issue("a file is used or left out whole, so a minority of bad rows trains")
@pytest.mark.parametrize("bad_day_count", [1, 10])
def test_negated_days_in_a_single_file_are_not_used(tmp_path, bad_day_count):
    bank = WindowBank(tmp_path, day_count=1, row_count=6000, fraud_count=300)
    bank.run_job()
    changes = [None] * (30 - bad_day_count) + [lambda c: {"amount": -c["amount"]}] * bad_day_count
    days = [bank.draw_table(change, row_count=200, fraud_count=10) for change in changes]
    pq.write_table(pa.concat_tables(days), bank.paths[0])
    bank.run_job()
    assert bank.row_count <= 200 * (30 - bad_day_count)


@mark_known_issue("a first job has no baseline that separates a fault from an unusual partition")
@pytest.mark.parametrize(("column", "value"), [("label", False), ("velocity", -999)])
def test_constant_column_is_a_fault_in_a_first_job(tmp_path, column, value):
    bank = WindowBank(tmp_path, day_count=3)
    bank.add_day(lambda columns: {column: np.full(ROW_COUNT, value)})
    bank.run_job()
    assert bank.row_count == 3 * ROW_COUNT


@mark_known_issue("the label checks have no power with few fraud rows")
def test_offset_labels_are_a_fault_with_few_fraud_rows(tmp_path):
    bank = WindowBank(tmp_path, fraud_count=6)
    bank.run_job()
    findings = bank.run_day(lambda c: {"label": np.roll(c["label"], 1)}, fraud_count=6)
    assert findings.get("label_signal")


@mark_known_issue("label_signal counts the similar fraud rows of one card as independent")
def test_days_whose_fraud_rows_belong_to_one_card_are_used(tmp_path):
    def copy_card_columns(columns):
        labels, names = columns["label"], ("age_days", "risk", "velocity")
        return {name: np.where(labels, columns[name][~labels][0], columns[name]) for name in names}

    bank = WindowBank(tmp_path, fraud_count=8)
    bank.run_job()
    for _ in range(5):
        assert not bank.run_day(copy_card_columns, fraud_count=8).get("label_signal")


@mark_known_issue("a reordered file is recognized only by its fraud rows")
def test_reordered_file_without_fraud_has_no_new_rows(tmp_path):
    bank = WindowBank(tmp_path, day_count=1, fraud_count=0)
    bank.run_job()
    pq.write_table(pq.ParquetFile(bank.paths[0]).read()[::-1], bank.paths[0])
    assert "unchanged" in bank.run_job()


@mark_known_issue("findings answer count queries by the author of the held-out table")
def test_findings_do_not_separate_two_shares_within_one_quarter(tmp_path):
    def report_findings(known_count):
        def change(columns):
            is_known = np.arange(200) < known_count
            return {"channel": np.where(is_known, "chip", np.char.add("X", columns["channel"]))}

        options = {"day_count": 1, "change": change, "row_count": 200, "fraud_count": 0}
        bank = WindowBank(tmp_path / str(known_count), **options)
        bank.run_job()
        return bank.report.findings

    assert report_findings(75) == report_findings(95)


@mark_known_issue("a random name with another row count has no predecessor")
def test_renamed_file_that_gains_rows_and_loses_its_labels_is_not_used(tmp_path):
    assert count_excluded_rows(tmp_path, has_day_prefix=False, late_row_count=20) == ROW_COUNT + 22
