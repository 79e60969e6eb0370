"""`member --check` fails exactly if the next job would leave out a file."""

import pytest

from fedauc.member.check import _check_files
from fedauc.member.data_loader import DataFaultError
from fedauc.protocol.member_messages import Schema
from testing.window_bank import WindowBank


@pytest.mark.parametrize("row_ceilings", [None, (10, 10**4), (60, 10**4), (1000, 10**4)])
def test_check_applies_the_enrolled_ceilings_as_a_job_does(tmp_path, row_ceilings):
    bank, has_fault = WindowBank(tmp_path, day_count=1), False
    bank.add_day(fraud_count=570)
    bank.row_ceilings = row_ceilings
    try:
        _check_files(
            bank.config, bank.loader, Schema(1, "label", bank.spec, row_ceilings), None, print
        )
    except DataFaultError:
        has_fault = True
    assert has_fault == bank.run_job().get("label_excess", False) == (row_ceilings == (60, 10**4))
