"""A wait for the archive costs an election only if another replica would wait less."""

from random import Random

import pytest

from fedauc.replication.contract.archive import ArchivedEntry, compare_history, write_entries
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


def test_history_that_differs_only_among_empty_entries_is_a_conflict():
    """The archive has a forced record at 2, where the log has an election's entry."""
    archive = SimulatedArchive(Scheduler(0))
    first, last = ArchivedEntry(1, 1, b"data", 0), ArchivedEntry(3, 3, b"", 0)
    write_entries(archive, [first, ArchivedEntry(2, 2, b"record", 2), ArchivedEntry(3, 3, b"", 2)])
    assert compare_history(archive, [first]) == 0
    assert compare_history(archive, [first, last]) == 2
