"""Headers of formats 1 and 2 name no previous term."""

import pytest

from fedauc.replication import records
from tests.replication import test_mixed_histories, test_relinked_gaps


@pytest.fixture(autouse=True)
def write_format_2_headers(monkeypatch):
    monkeypatch.setattr(records, "encode_link", lambda previous_term: bytes(16))


@pytest.mark.parametrize("stale_count", [7, 15])
def test_copied_backup_that_ends_at_a_segment_boundary_is_detected(stale_count):
    test_mixed_histories.test_replica_replaces_the_uncommitted_entries_of_a_copied_backup(
        stale_count
    )


def test_lost_headers_at_term_changes_are_repaired_after_recover():
    test_relinked_gaps.test_lost_headers_at_term_changes_are_repaired()


@pytest.mark.parametrize("seed", range(20))
def test_random_lost_headers_are_repaired_after_recover(seed):
    test_relinked_gaps.test_nonadjacent_lost_headers_with_one_intact_copy_are_repaired(seed)
