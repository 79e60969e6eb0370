import pytest

from fedauc.replication.contract import records
from tests.replication.lost_headers import (
    check_adjacent_header_repair,
    check_repair_from_former_leader,
    skip_terms,
)

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a header of format 2 names no predecessor"
)


@pytest.fixture(autouse=True)
def write_format_2_headers(monkeypatch):
    monkeypatch.setattr(records, "encode_link", lambda previous_term: bytes(16))


def test_former_leader_supplies_its_last_entry(monkeypatch):
    skip_terms(monkeypatch)
    check_repair_from_former_leader()


def test_adjacent_lost_headers_at_a_segment_boundary_are_repaired(monkeypatch):
    skip_terms(monkeypatch)
    check_adjacent_header_repair(seed=0, entry_count=6)
