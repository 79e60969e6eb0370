"""The only replica with the last header of a term has lost the first header of the next term."""

import pytest

from fedauc.replication.consensus.election import Election
from fedauc.replication.consensus.messages import RepairResponse
from fedauc.replication.contract import records
from fedauc.replication.contract.records import RECORD_PREFIX_BYTES, Header, Record
from fedauc.replication.storage import chain
from tests.replication.support import DROP, ScriptedCluster
from tests.replication.test_relinked_gaps import check_header_repair, stop_and_erase_headers


def skip_terms(monkeypatch):
    """Every other term has no leader, as after a split vote."""

    request_votes = Election._request_votes

    def skip_term(election):
        election._state.metadata.term += 1
        request_votes(election)

    monkeypatch.setattr(Election, "_request_votes", skip_term)


def create_cluster_with_two_terms(seed=0, entry_count=1):
    """Return the cluster and the second term's first index, which is `entry_count + 2`."""
    cluster = ScriptedCluster(3, seed)
    for _ in range(entry_count):
        cluster.commit_entry(b"first term")
    cluster.force_election()
    index = cluster.find_leader().node.leader.first_index
    for _ in range(2):
        cluster.commit_entry(b"second term")
    cluster.scheduler.run_for(2)
    return cluster, index


def check_adjacent_header_repair(seed, entry_count):
    cluster, index = create_cluster_with_two_terms(seed, entry_count)
    check_header_repair(cluster, [[index], [index - 1], [index - 1, index]])


def test_adjacent_format_3_headers_at_a_term_change_are_repaired():
    check_adjacent_header_repair(seed=0, entry_count=1)


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("skips_terms", [False, True])
def test_adjacent_format_2_headers_at_a_term_change_are_repaired(monkeypatch, seed, skips_terms):
    if skips_terms:
        skip_terms(monkeypatch)
    monkeypatch.setattr(records, "encode_link", lambda previous_term: bytes(16))
    check_adjacent_header_repair(seed, entry_count=1 + seed % 5)


def test_format_2_headers_of_consecutive_terms_are_repaired_at_a_segment_boundary(monkeypatch):
    monkeypatch.setattr(records, "encode_link", lambda previous_term: bytes(16))
    checked_count = 0
    for seed in range(10):
        cluster, _ = create_cluster_with_two_terms(seed, entry_count=6)
        first_term, second_term = cluster.checker.leader_logs
        if second_term == first_term + 1:
            check_adjacent_header_repair(seed, entry_count=6)
            checked_count += 1
    assert checked_count >= 5


def test_candidate_is_not_accepted_before_every_peer_has_answered(monkeypatch):
    skip_terms(monkeypatch)
    monkeypatch.setattr(records, "encode_link", lambda previous_term: bytes(16))
    cluster, index = create_cluster_with_two_terms()
    stop_and_erase_headers(cluster, 0, [index])
    stop_and_erase_headers(cluster, 1, [index - 1])
    cluster.intercept = lambda sender_id, _, message: (
        DROP if sender_id == 2 and isinstance(message.body, RepairResponse) else 0
    )
    cluster.start_all_replicas()
    cluster.scheduler.run_for(10)
    assert cluster.processes[0].store.is_gap(index - 1)


@pytest.mark.parametrize(
    ("extra_bytes", "fields", "expected"),
    [
        (0, {}, True),
        (1, {}, False),
        (0, {"durable_index": 0}, False),
        (0, {"term": 1}, False),
        (0, {"link": records.encode_link(3)}, False),
    ],
)
def test_offset_links_only_an_appended_record_of_format_2(extra_bytes, fields, expected):
    candidate = Record(Header(5, 2, 4, 4, 4, records.compute_digest(b"data")), 1000)
    header = candidate.header._replace(entry_index=7, term=3)._replace(**fields)
    later = Record(header, candidate.end_offset + RECORD_PREFIX_BYTES + extra_bytes)
    assert chain.is_linked_by_offset(candidate, later) == expected
