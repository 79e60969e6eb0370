"""A header of format 2 names no previous term, so its repair proves no earlier entry."""

import pytest

from fedauc.replication import records
from tests.replication.test_relinked_gaps import check_header_repair, create_recovered_cluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="all earlier entries stay gaps")
def test_lost_format_2_headers_at_term_changes_are_repaired_after_recover(monkeypatch):
    monkeypatch.setattr(records, "encode_link", lambda previous_term: bytes(16))
    cluster, (first, second, third) = create_recovered_cluster(3)
    check_header_repair(cluster, [[second], [second], [first, third]])
