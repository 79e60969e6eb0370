import pytest

from fedauc.replication.contract import records
from tests.replication import test_mixed_histories as cases
from tests.replication.test_adjacent_format_2_headers import (
    check_adjacent_header_repair,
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
    cases.test_former_leader_supplies_an_entry_that_it_has_not_stored_as_committed()


def test_adjacent_lost_headers_at_a_segment_boundary_are_repaired(monkeypatch):
    skip_terms(monkeypatch)
    check_adjacent_header_repair(seed=0, entry_count=6)
