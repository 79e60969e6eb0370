"""Handovers with declining and silent members: `Health` and `ExpectedQuorum` drive the log."""

from functools import partial
from random import Random

import pytest

from fedauc.coordinator.expected_quorum import ExpectedQuorum
from fedauc.coordinator.health import Health, MemberBits, pack_bits
from fedauc.replication.interface import LogStatus
from fedauc.rounds.coordinator import Coordinator
from fedauc.rounds.report_collector import MAX_DELAY_SECONDS
from fedauc.timeouts import TIMEOUTS
from tests.replication.support import ScriptedCluster
from tests.replication.test_handover_partitions import (
    cut_links,
    draw_partition,
    get_highest_term,
    list_electable_replicas,
)
from tests.rounds.harness import MemoryLog, System

MEMBER_INDEXES = set(range(6))
QUORUM_SIZE = 4


def create_system(declining_indexes):
    system = System([(50, 200)] * len(MEMBER_INDEXES))
    system.start_job()
    commit_declines(system, declining_indexes)
    return system


def commit_declines(system, member_indexes):
    for index in member_indexes:
        system.members[index].session.decline_job(1, "the file does not exist")
    system.run_until_idle()
    system.run_until_idle(MAX_DELAY_SECONDS)


def create_follower_quorum(system):
    log = MemoryLog()
    log.entries, log.commit_index = system.log.entries, system.log.commit_index
    log.get_status = lambda: LogStatus("follower", 1, 0, log.commit_index, log.commit_index)
    coordinator = Coordinator(system.create_environment(1, 2, lambda *_: None), log)
    coordinator.advance_state()
    assert coordinator.state.applied_index == log.commit_index
    return ExpectedQuorum(coordinator)


class MonitoredCluster(ScriptedCluster):
    """Each replica hears a fixed set of members, and reports it as `Replica` does."""

    def __init__(self, system, heard_indexes, seed=0):
        super().__init__(len(heard_indexes), seed)
        self._heard_bits = [pack_bits(indexes) for indexes in heard_indexes]
        self._quorums = create_follower_quorum(system), ExpectedQuorum(system.coordinator)
        self._monitors = [
            Health(partial(self._broadcast_report, key), partial(self._rank_members, key))
            for key in range(self.replica_count)
        ]

    def run_monitors(self, duration_seconds):
        for _ in range(round(duration_seconds / TIMEOUTS.health_interval_seconds)):
            for replica_id, monitor in enumerate(self._monitors):
                bits = self._heard_bits[replica_id]
                monitor.handle_interval(MemberBits(bits, bits), pack_bits(MEMBER_INDEXES))
                self.processes[replica_id].node.set_impairment(monitor.describe_unreachability())
            self.scheduler.run_for(TIMEOUTS.health_interval_seconds)

    def _rank_members(self, replica_id, bits):
        return self._quorums[self.get_status(replica_id).role == "leader"].rank_members(bits)

    def _list_receivers(self, sender_id):
        peer_ids = set(range(self.replica_count)) - {sender_id}
        return {key for key in peer_ids if (sender_id, key) not in self.conditions.drop_times}

    def _broadcast_report(self, author_id, report):
        for peer_id in self._list_receivers(author_id):
            self._monitors[peer_id].handle_report(author_id, report)
            can_relay = self.processes[peer_id].node.connectivity.can_relay_handover(author_id)
            if can_relay and self._monitors[peer_id].describe_unreachability():
                for receiver_id in self._list_receivers(peer_id) - {author_id}:
                    self._monitors[receiver_id].handle_report(author_id, report, is_direct=False)


@pytest.mark.parametrize("successor_id", range(3))
def test_declining_member_causes_one_handover_to_the_replica_with_the_quorum(successor_id):
    heard_indexes = [MEMBER_INDEXES if key == successor_id else {0, 3, 4, 5} for key in range(3)]
    cluster = MonitoredCluster(create_system([0]), heard_indexes)
    term = get_highest_term(cluster)
    cluster.run_monitors(30)
    assert get_highest_term(cluster) - term <= 1
    assert cluster.find_leader().replica_id == successor_id


def test_member_that_may_have_resumed_since_its_decline_can_complete_a_peers_quorum():
    quorum = ExpectedQuorum(create_system([0]).coordinator)
    ranks = [quorum.rank_members(pack_bits(item)) for item in ([0, 1, 2], range(4), range(5))]
    assert ranks == [0, 1, 2]


def test_update_ends_a_decline_and_an_equal_decline_counts_again():
    system, bits = create_system([]), pack_bits(range(QUORUM_SIZE))
    for _ in range(2):
        commit_declines(system, [0])
        assert create_follower_quorum(system).rank_members(bits) == 1
        system.send_updates()
        assert create_follower_quorum(system).rank_members(bits) == 2


@pytest.mark.parametrize("replica_count", [3, 5])
@pytest.mark.parametrize("seed", range(40))
def test_elections_end_with_declining_and_silent_members(replica_count, seed):
    random = Random(seed)
    declining_indexes = set(range(random.choice([1, 1, 2])))
    system = create_system(declining_indexes)
    silent_indexes = set(random.sample(range(2, 6), random.choice([0, 1])))
    system.send_updates(MEMBER_INDEXES - declining_indexes - silent_indexes)
    heard_indexes = [
        set(random.sample(range(6), random.choice([1, 4, 4, 4, 5, 6])))
        for _ in range(replica_count)
    ]
    cluster = MonitoredCluster(system, heard_indexes, seed)
    cuts = draw_partition(random, replica_count) if seed % 2 else set()
    cut_links(cluster, cuts)
    cluster.scheduler.run_for(5)
    term = get_highest_term(cluster)
    cluster.run_monitors(15)
    final_term = get_highest_term(cluster)
    cluster.run_monitors(12)
    assert get_highest_term(cluster) == final_term
    assert final_term - term < replica_count
    successor_ids = [
        key
        for key in list_electable_replicas(replica_count, cuts)
        if len(heard_indexes[key] - declining_indexes) >= QUORUM_SIZE
    ]
    if successor_ids and (leader := cluster.find_leader()):
        assert leader.replica_id in successor_ids
