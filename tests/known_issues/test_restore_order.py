"""See journal/installation-id-faults.md."""

import pytest

from tests.replication.test_installation_renewals import check_old_machine_after_restores


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="clocks order two restores")
def test_machine_of_a_restore_with_a_fast_clock_stops_no_majority():
    check_old_machine_after_restores(is_repeated=True, first_clock_offset_seconds=86_400)
