"""Logs in formats 1 and 2."""

import itertools
import zipfile
from functools import partial
from pathlib import Path
from random import Random

import pytest

from fedauc.replication.consensus.messages import RepairResponse
from fedauc.replication.contract import records
from fedauc.replication.contract.records import RECORD_PREFIX_BYTES, Header, Record
from fedauc.replication.storage import chain
from fedauc.replication.storage.offline import ReadOnlyLog
from fedauc.replication.storage.store import LogStore, StoreLimits
from testing.deterministic.cluster import Cluster
from testing.deterministic.disk import SimulatedDisk
from testing.deterministic.log_checker import CommittedEntry
from testing.deterministic.scheduler import Scheduler
from tests.replication.lost_headers import (
    check_adjacent_header_repair,
    check_repair_from_former_leader,
    create_cluster_with_two_terms,
    skip_terms,
    stop_and_erase_headers,
)
from tests.replication.support import DROP, ScriptedCluster

# format_1_logs.zip holds three replicas' logs, as the first release wrote them.
#
# Each has 16 entries in two segments. Entries 1 and 12 begin a term. Entry 3 has an attachment.


ENTRIES = [
    (index, 1 + (index >= 12), b"" if index in (1, 12) else b"entry %02d " % index * 70)
    for index in range(1, 17)
]
ACTIVE_SEGMENT_NAME = records.get_segment_name(9)


def load_disk(replica_id):
    with zipfile.ZipFile(Path(__file__).with_name("format_1_logs.zip")) as archive:
        paths = zipfile.Path(archive, f"{replica_id}/").iterdir()
        return SimulatedDisk({path.name: path.read_bytes() for path in paths})


def open_store(disk):
    return LogStore(disk, records.create_metadata("simulation", 0, 3), StoreLimits())


def test_offline_reader_finds_every_entry_and_no_damage():
    log = ReadOnlyLog(load_disk(0))
    assert (list(log), log.damage, log.commit_index) == (ENTRIES, [], 16)


def test_migration_survives_a_power_loss_at_every_step():
    for step_count in itertools.count():
        for seed in range(6):
            disk = load_disk(0)
            disk.steps_until_failure = step_count
            try:
                open_store(disk)
            except OSError:
                is_complete = False
            else:
                is_complete, disk.steps_until_failure = True, None
            disk.lose_power(Random(seed))
            store = open_store(disk)
            assert (store.durable_index, store.commit_index, store.metadata.term) == (16, 16, 2)
            assert not store.metadata.has_lost_data
            assert not records.list_files_by_index(disk, ".attachment")
            log = ReadOnlyLog(disk)
            assert (list(log), log.damage) == (ENTRIES, [])
            # The first release reads this file, and must refuse the migrated log.
            assert records.read_metadata_copy(disk, "metadata").format_version == 4
        if is_complete:
            assert step_count > 20
            return


@pytest.mark.parametrize("indexes", [(9, 11, 14), (15, 12, 10), (11, 11), (9, 9), (15, 15)])
def test_zeroed_header_sectors_are_repaired_from_peers(indexes):
    cluster = Cluster(Scheduler(0), 3)
    cluster.disks[:] = map(load_disk, range(3))
    cluster.directories[:] = [SimulatedDisk() for _ in cluster.disks]
    checker = cluster.checker
    generation = cluster.initial_generation
    checker.committed[:] = [
        CommittedEntry(term, data, term, generation) for _, term, data in ENTRIES
    ]
    checker.leader_logs |= {1: [1], 2: [1] * 11 + [2]}
    for disk, index in zip(cluster.disks, indexes, strict=False):
        offset = sum(records.RECORD_PREFIX_BYTES + len(data) for *_, data in ENTRIES[8 : index - 1])
        disk.damage_file(ACTIVE_SEGMENT_NAME, (offset, bytes(512)))
    cluster.start_all_replicas()
    for process, index in zip(cluster.processes.values(), indexes, strict=False):
        assert process.store.is_gap(index)
    cluster.scheduler.run_until(cluster.has_converged, "the repair")
    cluster.scheduler.run_for(0.1)
    checker.check_final_disks(cluster.initial_generation)


# The only replica with the last header of a term has lost the first header of the next term.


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


@pytest.mark.parametrize(
    "entry_count", [*range(1, 7), *range(8, 12)]
)  # The seventh ends a segment.
@pytest.mark.parametrize(
    "check_repair", [check_repair_from_former_leader, partial(check_adjacent_header_repair, 0)]
)
def test_format_2_header_with_data_is_repaired_after_a_term_without_a_leader(
    monkeypatch, check_repair, entry_count
):
    skip_terms(monkeypatch)
    monkeypatch.setattr(records, "encode_link", lambda previous_term: bytes(16))
    check_repair(entry_count)


@pytest.mark.parametrize("entry_count", range(1, 10))
def test_stale_entry_does_not_replace_the_only_entry_of_a_term(monkeypatch, entry_count):
    monkeypatch.setattr(records, "encode_link", lambda previous_term: bytes(16))
    cluster = ScriptedCluster(3)
    leader_id, *other_ids = cluster.list_leader_first()
    for _ in range(entry_count):
        cluster.commit_entry(b"committed")
    cluster.isolate_replica(leader_id)
    index = cluster.propose_entry(b"uncommitted")
    cluster.wait_until(lambda: len(cluster.checker.committed) >= index)
    cluster.stop_replica(leader_id)
    cluster.intercept = None
    cluster.force_election()
    cluster.commit_entry(b"committed")
    cluster.scheduler.run_for(2)
    for replica_id in other_ids:
        stop_and_erase_headers(cluster, replica_id, [index])
    cluster.start_all_replicas()
    cluster.scheduler.run_for(10)
    for replica_id in other_ids:
        assert cluster.processes[replica_id].store.is_gap(index)


def test_candidate_is_not_accepted_before_every_peer_has_answered(monkeypatch):
    skip_terms(monkeypatch)
    monkeypatch.setattr(records, "encode_link", lambda previous_term: bytes(16))
    cluster, index = create_cluster_with_two_terms()
    stop_and_erase_headers(cluster, 0, [index])
    stop_and_erase_headers(cluster, 1, [index - 1, index])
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
