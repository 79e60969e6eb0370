import random

import msgspec

from benchmarks.faults.disk_audit import BLOCK_BYTES, PatternSearch, extract_patterns
from benchmarks.faults.distributed_check import find_cluster_outages
from benchmarks.faults.distributed_faults import select_targets
from benchmarks.faults.fault_campaign import create_scenario
from fedauc.protocol.operator_messages import ReplicaStatus
from fedauc.replication.contract.interface import LogStatus
from fedauc.simulation.checker.events import MajorityLost, UpdateSent
from fedauc.simulation.checker.masked_sum import unmask_payload
from fedauc.simulation.scenario import ACTIONS_BY_TARGET, Scenario
from tests.simulation.checker.support import record_history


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
    assert select_targets("kill", "leader", statuses, {}, random.Random(0)) == [0]
    assert select_targets("kill", "helper-worker", statuses, {"helper": 1}, random.Random(0)) == [1]
    assert select_targets("wipe", "leader", statuses, {}, random.Random(0)) == []


def test_disk_audit_finds_each_kind_of_secret_at_any_offset(tmp_path):
    history = record_history()
    sent = history.find_event(UpdateSent)
    parameter_count = len(history.find_record(version=1).snapshot.weights) // 4
    payload, mask_key = history.payloads[sent.payload[1]], bytes.fromhex(sent.mask_key)
    arguments = payload, b"", mask_key, sent.base_version, parameter_count
    search, path = PatternSearch(dict(extract_patterns(*arguments))), tmp_path / "segment"
    path.write_bytes(b"".join(history.entries))
    assert search.search_file(path) == []
    secrets = {
        "mask key": mask_key,
        "hexadecimal mask key": sent.mask_key.encode(),
        "masked gradient": payload,
        "unmasked gradient": unmask_payload(*arguments).gradients[0].tobytes(),
    }
    for kind, secret in secrets.items():
        for offset in (0, 5, BLOCK_BYTES - 1):
            path.write_bytes(bytes(offset) + secret)
            assert [match.split(": ")[-1] for match in search.search_file(path)] == [kind]
