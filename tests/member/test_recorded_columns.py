"""A member's record of a job omits a column that the member withheld."""

import pytest

from testing.window_bank import WindowBank


def test_recorded_columns_omit_a_withheld_column(tmp_path):
    bank = WindowBank(tmp_path, day_count=1)
    bank.fit_spec(ignore=("risk",))
    bank.run_job()
    bank.fit_spec(optional=("risk",))
    if "consent:risk" not in bank.run_job():
        pytest.fail("the column 'risk' is not withheld")
    assert "risk" not in bank.checked.columns  # `SentRecord.add_report` writes this list.
