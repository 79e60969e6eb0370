"""See journal/adjacent-lost-headers.md."""

import pytest

from fedauc.replication import records
from tests.replication.support import ScriptedCluster
from tests.replication.test_discarded_histories import force_election
from tests.replication.test_relinked_gaps import check_header_repair


def check_adjacent_header_repair():
    cluster = ScriptedCluster(3)
    cluster.commit_entry(b"first term")
    force_election(cluster)
    index = cluster.find_leader().node.leader.first_index
    for _ in range(2):
        cluster.commit_entry(b"second term")
    cluster.scheduler.run_for(2)
    check_header_repair(cluster, [[index], [index - 1], [index - 1, index]])


def test_adjacent_format_3_headers_at_a_term_change_are_repaired():
    check_adjacent_header_repair()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each repair waits for the other")
def test_adjacent_format_2_headers_at_a_term_change_are_repaired(monkeypatch):
    monkeypatch.setattr(records, "encode_link", lambda previous_term: bytes(16))
    check_adjacent_header_repair()
