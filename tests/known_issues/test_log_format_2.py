import pytest

from fedauc.replication import records
from tests.replication import test_mixed_histories as cases

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a header of format 2 names no predecessor"
)


@pytest.fixture(autouse=True)
def write_format_2_headers(monkeypatch):
    monkeypatch.setattr(records, "encode_link", lambda previous_term: bytes(16))


def test_copied_backup_that_ends_at_a_segment_boundary_is_detected():
    cases.test_replica_replaces_the_uncommitted_entries_of_a_copied_backup(stale_count=7)


def test_former_leader_supplies_its_last_entry():
    cases.test_former_leader_supplies_an_entry_that_it_has_not_stored_as_committed()
