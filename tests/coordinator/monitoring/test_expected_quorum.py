"""Handovers with declining and silent members: `Health` and `ExpectedQuorum` drive the log."""

from functools import partial
from random import Random

import pytest

from fedauc.coordinator.monitoring.expected_quorum import ExpectedQuorum
from fedauc.coordinator.monitoring.health import Health, MemberBits, pack_bits
from fedauc.replication.contract.interface import LogStatus
from fedauc.rounds.leader.report_collector import MAX_DELAY_SECONDS
from fedauc.rounds.replica.coordinator import Coordinator
from fedauc.timeouts import TIMEOUTS
from tests.replication.partitions import (
    cut_links,
    draw_partition,
    get_highest_term,
    list_electable_replicas,
)
from tests.replication.support import ScriptedCluster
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


def create_follower(system):
    log = MemoryLog()
    log.entries, log.commit_index = system.log.entries, system.log.commit_index
    log.get_status = lambda: LogStatus("follower", 1, 0, log.commit_index, log.commit_index)
    coordinator = Coordinator(system.create_environment(1, 2, lambda *_: None), log)
    coordinator.advance_state()
    assert coordinator.state.applied_index == log.commit_index
    return coordinator


class MonitoredCluster(ScriptedCluster):
    """Each replica hears a fixed set of members, and reports it as `Replica` does."""

    def __init__(self, system, heard_indexes, seed=0):
        super().__init__(len(heard_indexes), seed)
        self._heard_bits = [pack_bits(indexes) for indexes in heard_indexes]
        self._system = system
        self._quorums = [
            ExpectedQuorum(self._create_view(key)) for key in range(self.replica_count)
        ]
        self._monitors = [
            Health(partial(self._broadcast_report, key), quorum.count_quorums)
            for key, quorum in enumerate(self._quorums)
        ]

    def run_monitors(self, duration_seconds):
        for _ in range(round(duration_seconds / TIMEOUTS.health_interval_seconds)):
            for replica_id, monitor in enumerate(self._monitors):
                bits = self._heard_bits[replica_id]
                declines = self._quorums[replica_id].create_declines_message()
                for peer_id in self._list_receivers(replica_id):
                    self._quorums[peer_id].handle_declines(replica_id, declines)
                monitor.handle_interval(MemberBits(bits, bits), pack_bits(MEMBER_INDEXES))
                self.processes[replica_id].node.set_impairment(monitor.describe_unreachability())
            self.scheduler.run_for(TIMEOUTS.health_interval_seconds)

    def _create_view(self, replica_id):
        """Return a coordinator that knows the members' declines only while the replica leads."""
        cluster, leader, follower = self, self._system.coordinator, create_follower(self._system)

        class CoordinatorView:
            def __getattr__(self, name):
                status = cluster.get_status(replica_id)
                if name == "serving_term":
                    return status.term * (status.role == "leader")
                return getattr(leader if status.role == "leader" else follower, name)

        return CoordinatorView()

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


def require_handover(system, leader_heard_indexes):
    leader_id = ScriptedCluster(3).list_leader_first()[0]
    heard_indexes = [MEMBER_INDEXES] * 3
    heard_indexes[leader_id] = leader_heard_indexes
    cluster = MonitoredCluster(system, heard_indexes)
    cluster.run_monitors(60)
    assert cluster.find_leader().replica_id != leader_id


def test_member_that_resumes_in_the_open_round_completes_the_followers_quorum():
    system = create_system([0, 1, 2])
    system.send_updates({0, 3, 4})
    system.run_until_idle(600)
    require_handover(system, MEMBER_INDEXES - {5})


def test_connected_member_without_updates_does_not_prevent_the_handover():
    system = create_system([])
    system.send_updates(MEMBER_INDEXES - {0})
    system.run_until_idle(600)
    successor_id = ScriptedCluster(3).list_leader_first()[-1]
    heard_indexes = [MEMBER_INDEXES if key == successor_id else {0, 3, 4, 5} for key in range(3)]
    cluster = MonitoredCluster(system, heard_indexes)
    cluster.run_monitors(60)
    assert cluster.find_leader().replica_id == successor_id


def test_seventh_decline_of_a_member_does_not_prevent_the_handover():
    system = create_system([])
    for _ in range(6):
        commit_declines(system, [0])
        system.send_updates()
    commit_declines(system, [0])
    require_handover(system, {0, 1, 2, 3})


def test_decline_after_an_update_of_the_open_round_does_not_prevent_the_handover():
    system = create_system([])
    system.send_updates({0})
    commit_declines(system, [0])
    system.send_updates(MEMBER_INDEXES - {0})
    system.run_until_idle(600)
    require_handover(system, {0, 1, 2, 3})


def test_declining_member_causes_one_handover_to_the_replica_with_the_quorum():
    successor_id = max(ScriptedCluster(3).list_leader_first()[1:])
    heard_indexes = [MEMBER_INDEXES if key == successor_id else {0, 3, 4, 5} for key in range(3)]
    cluster = MonitoredCluster(create_system([0]), heard_indexes)
    term = get_highest_term(cluster)
    cluster.run_monitors(30)
    assert get_highest_term(cluster) - term <= 1
    assert cluster.find_leader().replica_id == successor_id


@pytest.mark.parametrize("seed", range(40))
@pytest.mark.parametrize("replica_count", [3, 5])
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
