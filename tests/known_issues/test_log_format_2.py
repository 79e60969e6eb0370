"""See journal/bugs/replication/adjacent-lost-headers.md."""

import pytest

from fedauc.replication.contract import records
from tests.replication.lost_headers import check_repair_from_former_leader, skip_terms


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a header of format 2 names no predecessor"
)
def test_former_leader_supplies_its_last_entry_at_the_end_of_a_segment(monkeypatch):
    monkeypatch.setattr(records, "encode_link", lambda previous_term: bytes(16))
    skip_terms(monkeypatch)
    check_repair_from_former_leader(entry_count=7)
