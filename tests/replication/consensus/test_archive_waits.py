"""A wait for the archive costs an election only if another replica would wait less."""

import math
from random import Random
from types import SimpleNamespace

import pytest

from fedauc.replication.consensus.archive_watch import ReadFence
from fedauc.replication.consensus.archiver import Archiver
from fedauc.replication.contract.archive import ArchivedEntry, write_entries
from testing.deterministic.archive import SimulatedArchive
from testing.deterministic.scheduler import Scheduler
from tests.replication.support import ScriptedCluster

URL = "archive"


def get_term(cluster):
    return max(process.store.metadata.term for process in cluster.processes.values())


def request_reads(cluster, seconds):
    """Return whether one of the reads, one a second, is answered in that time."""
    confirmations = []
    for _ in range(seconds):
        if leader := cluster.find_leader():
            leader.execute_action(leader.log.confirm_leadership, lambda: confirmations.append(1))
        cluster.scheduler.run_for(1)
        if confirmations:
            return True
    return False


@pytest.mark.parametrize("seed", range(6))
def test_slow_archive_causes_no_election(seed):
    random = Random(seed)
    cluster = ScriptedCluster(random.choice([3, 5]), seed, URL)
    cluster.archives[URL].request_seconds = seconds = random.choice([0.7, 1, 2, 5])
    if seed % 2:  # A new leader has the longest wait before its first commit.
        cluster.force_election()
    term = get_term(cluster)
    indexes = [cluster.propose_entry(b"%d" % number) for number in range(10)]
    cluster.scheduler.run_for(3 * seconds)
    leader = cluster.find_leader()
    assert get_term(cluster) == term
    if seconds > 1:
        assert "wait for the archive: its requests take" in leader.log.get_status().detail
    assert request_reads(cluster, round(30 * seconds))
    cluster.scheduler.run_for(10 * seconds)
    assert (get_term(cluster), leader.store.commit_index) == (term, indexes[-1])


@pytest.mark.parametrize("has_write", [False, True])
def test_outage_causes_no_election_and_service_resumes_within_seconds(has_write):
    cluster = ScriptedCluster(3, archive_url=URL)
    archive, term = cluster.archives[URL], get_term(cluster)
    archive.request_seconds, archive.outage_end_time = 0.25, cluster.scheduler.now + 100
    if has_write:
        cluster.propose_entry(b"data")
    assert not request_reads(cluster, 99)
    assert request_reads(cluster, 4)
    assert get_term(cluster) == term


@pytest.mark.parametrize("outage_seconds", [3, 6, 20, 45, 70, 200])
def test_commits_resume_within_seconds_after_the_store_has_lost_requests(outage_seconds):
    """Each request of the outage fails only at the store's timeout."""
    cluster = ScriptedCluster(3, outage_seconds, URL)
    archive = cluster.archives[URL]
    archive.request_seconds, archive.outage_end_time = 60, math.inf
    index = cluster.propose_entry(b"data")
    cluster.scheduler.run_for(outage_seconds)
    archive.request_seconds, archive.outage_end_time = 0.05, 0
    cluster.scheduler.run_for(12)
    leader = cluster.find_leader()
    assert leader and leader.store.commit_index >= index
    for _ in range(60):  # The failure of a lost probe does not replace the result of a later one.
        cluster.scheduler.run_for(1)
        assert all(item.log.get_status().has_archive_access for item in cluster.processes.values())


def test_refused_writes_cause_ever_fewer_elections():
    cluster = ScriptedCluster(3, archive_url=URL)
    archive, term = cluster.archives[URL], get_term(cluster)
    archive.request_seconds, archive.is_read_only = 0.05, True
    index = cluster.propose_entry(b"data")
    cluster.scheduler.run_for(200)
    assert 2 <= get_term(cluster) - term <= 6  # Each replica has tried.
    archive.is_read_only = False
    cluster.scheduler.run_for(2)
    assert cluster.find_leader().store.commit_index >= index


@pytest.mark.parametrize("seed", range(4))
def test_only_replica_that_reaches_the_archive_leads_within_seconds(seed):
    cluster = ScriptedCluster(5, seed, URL)
    archive = cluster.archives[URL]
    archive.excluded_machines = set(range(5))
    index = cluster.propose_entry(b"data")
    cluster.scheduler.run_for(20 * seed)
    successor_index = Random(seed).choice(cluster.list_leader_first()[1:])
    archive.excluded_machines.remove(successor_index)
    cluster.scheduler.run_for(16)  # Another replica can win the first election.
    leader = cluster.find_leader()
    assert leader and leader.machine_index == successor_index
    assert leader.store.commit_index >= index


def test_new_leader_needs_as_few_requests_after_many_elections():
    cluster, request_counts = ScriptedCluster(3, archive_url=URL), []
    archive = cluster.archives[URL]
    for _ in range(20):
        request_count = archive.request_count
        cluster.force_election()
        request_counts.append(archive.request_count - request_count)
    assert max(request_counts) <= 10


@pytest.mark.parametrize("last_data", [b"", b"equal"])
@pytest.mark.parametrize("is_record_in_archive", [False, True])
def test_history_that_differs_only_by_a_record_is_a_conflict(is_record_in_archive, last_data):
    """One side has a generation's record at entry 2, where the other has an election's entry."""

    def create_entries(has_record):
        second = ArchivedEntry(2, 2, b"record" * has_record, 2 * has_record)
        return [
            ArchivedEntry(1, 1, b"a", 0),
            second,
            ArchivedEntry(3, 3, last_data, 2 * has_record),
        ]

    archive, entries = SimulatedArchive(Scheduler(0)), create_entries(not is_record_in_archive)
    write_entries(archive, create_entries(is_record_in_archive))
    store = SimpleNamespace(
        commit_index=3,
        metadata=SimpleNamespace(generation_starts=[entries[1]]),
        get_term=lambda index: index,
        read_part=lambda index, part: entries[index - 1].data,
        get_stored_header=lambda index: SimpleNamespace(data_bytes=len(entries[index - 1].data)),
    )
    archiver = Archiver(SimpleNamespace(store=store, now=0.0), URL)
    while task := archiver.take_task(3):
        task.handle_result(task.execute(archive))
    assert (archiver.conflict_index, archiver.archived_index) == (2, 0)


def test_leader_without_the_archive_resigns_while_a_third_replica_is_down():
    cluster = ScriptedCluster(3, archive_url=URL)
    leader_index, successor_index, stopped_index = cluster.list_leader_first()
    cluster.stop_replica(stopped_index)
    cluster.archives[URL].excluded_machines = {leader_index}
    index = cluster.propose_entry(b"data")
    cluster.scheduler.run_for(10)
    assert cluster.processes[successor_index].store.commit_index >= index


@pytest.mark.parametrize("seed", range(4))
def test_healthy_replica_leads_if_one_lacks_the_archive_and_another_is_impaired(seed):
    cluster = ScriptedCluster(5, seed, URL)
    leader_index = cluster.list_leader_first()[0]
    impaired_index = (leader_index + 1) % 5
    cluster.archives[URL].excluded_machines = {leader_index}
    cluster.processes[impaired_index].log.set_impairment("members cannot reach it")
    cluster.propose_entry(b"data")
    term = get_term(cluster)
    cluster.scheduler.run_for(9)
    assert cluster.find_leader().machine_index not in (leader_index, impaired_index)
    assert get_term(cluster) == term + 1


def test_impaired_leader_does_not_resign_to_a_replica_without_the_archive():
    cluster = ScriptedCluster(3, archive_url=URL)
    leader_index, *follower_indexes = cluster.list_leader_first()
    cluster.archives[URL].excluded_machines = {min(follower_indexes)}
    cluster.scheduler.run_for(11)
    cluster.processes[leader_index].log.set_impairment("members cannot reach it")
    cluster.scheduler.run_for(3)
    assert cluster.find_leader().machine_index == max(follower_indexes)


def test_follower_reports_that_it_has_lost_the_archive():
    cluster = ScriptedCluster(3, archive_url=URL)
    follower_index = cluster.list_leader_first()[1]
    for excluded_machines in {follower_index}, set():
        cluster.archives[URL].excluded_machines = excluded_machines
        cluster.scheduler.run_for(11)
        status = cluster.get_status(follower_index)
        assert (
            bool(status.archive_error) == (not status.has_archive_access) == bool(excluded_machines)
        )


@pytest.mark.parametrize("foreign_count", [0, 1, 50])
def test_read_needs_few_requests_while_the_leader_writes(foreign_count):
    """Another leader has written `foreign_count` entries after this leader's log."""

    def has_object(index):
        """The leader archives one entry, and appends one, in the time of each request."""
        requested_indexes.append(index)
        store.last_index += not foreign_count
        return index <= store.last_index + (foreign_count or -1)

    requested_indexes, store = [], SimpleNamespace(commit_index=100, last_index=101)
    fence = ReadFence(SimpleNamespace(now=0.0, store=store), "archive")
    fence.add_read(lambda: None)
    end_index = fence.take_task().execute(SimpleNamespace(has_object=has_object))
    if foreign_count:
        assert end_index == 101 + foreign_count
    else:
        assert (end_index, len(requested_indexes)) == (102, 2)
