import random

import msgspec

from benchmarks.faults.distributed_job import find_cluster_outages, select_targets
from benchmarks.faults.fault_campaign import create_scenario
from fedauc.protocol.operator_messages import ReplicaStatus
from fedauc.replication.interface import LogStatus
from fedauc.simulation.checker.events import MajorityLost
from fedauc.simulation.scenario import ACTIONS_BY_TARGET, Scenario


def test_one_cycle_is_a_valid_scenario_with_every_kind_of_fault():
    scenario = msgspec.convert(create_scenario(cycle_count=1, seed=0), Scenario)
    assert {(fault.target, fault.action) for fault in scenario.faults} == {
        (target, action) for target, actions in ACTIONS_BY_TARGET.items() for action in actions
    }


def test_overlapping_outages_of_a_majority_stop_the_cluster():
    outages = [MajorityLost(0, 5, [0]), MajorityLost(3, 8, [1]), MajorityLost(6, 7, [1])]
    assert list(find_cluster_outages(outages, 3)) == [MajorityLost(3, 5, [0, 1, 2])]


def test_no_disk_is_lost_while_another_replica_recovers():
    statuses = [
        ReplicaStatus(index, LogStatus(role, 1, 0, 1, 1), 1, role == "leader", 0, [])
        for index, role in enumerate(["leader", "follower", "recovering"])
    ]
    assert select_targets("kill", "leader", statuses, random.Random(0)) == [0]
    assert select_targets("wipe", "leader", statuses, random.Random(0)) == []
