"""See journal/installation-id-faults.md."""

import pytest

from tests.replication.test_installation_renewals import check_old_machine_after_restores


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="two restores have no order")
@pytest.mark.parametrize("offset_seconds", [0, 86_400])
def test_machine_of_an_earlier_restore_stops_no_majority(offset_seconds):
    check_old_machine_after_restores(is_repeated=True, first_clock_offset_seconds=offset_seconds)
