import pytest
from msgspec.structs import replace

from fedauc.coordinator.dashboard.metrics import ModelMetrics, ReplicaMetrics
from fedauc.coordinator.dashboard.peer_status import ModelStatus
from fedauc.protocol.operator_messages import ModelSummary, WorkerHostStatus
from fedauc.replication.contract.generation import create_initial_generation
from fedauc.replication.contract.interface import LogStatus
from tests.coordinator.dashboard.support import ControlledSource, create_summary

GENERATION = create_initial_generation("cluster", {0: {}, 1: {}, 2: {}})


def list_lines(newest=None, generation=GENERATION, **fields):
    replica = replace(ControlledSource(0, []).get_status(), **fields)
    status = ModelStatus(ControlledSource(0, []).list_models()[0], None)
    metrics = ReplicaMetrics(
        replica, [ModelMetrics(status, newest, None)], 0.0, 0, True, generation
    )
    return metrics.encode_text().decode().splitlines()


@pytest.mark.parametrize(("helper", "screener", "expected"), [(1, 2, 0), (1, 1, 1), (0, 0, 0)])
def test_two_replica_screening_is_reported(helper, screener, expected):
    newest = replace(create_summary(1), leader=0, helper=helper, screener=screener)
    assert f"fedauc_two_replica_screening {expected}.0" in list_lines(newest)


def test_generation_and_archive_are_reported():
    assert {"fedauc_archive_enabled 0.0", "fedauc_archive_failing 0.0"} <= set(list_lines())
    lines = list_lines(
        generation=replace(GENERATION, number=4, archive_url="file:///archive"),
        log=LogStatus("leader", 1, 0, 5, 6, archive_error="timeout"),
        conflicting_generations={"digest": 3},
    )
    assert set(lines) >= {
        "fedauc_generation 4.0",
        "fedauc_generation_replicas 3.0",
        "fedauc_conflicting_generations 1.0",
        "fedauc_archive_enabled 1.0",
        "fedauc_archive_failing 1.0",
    }


def test_only_a_named_model_has_a_label():
    replica = ControlledSource(0, []).get_status()
    models = [
        ModelMetrics(
            ModelStatus(ModelSummary(name, 3, version, 1, 1, None, queue), None), None, None
        )
        for name, version, queue in [("default", 5, []), ("mule", 2, [7, 8])]
    ]
    lines = ReplicaMetrics(replica, models, 0.0, 0, True, GENERATION).encode_text().splitlines()
    assert lines.count(b"# TYPE fedauc_version gauge") == 1
    assert set(lines) >= {
        b"fedauc_version 5.0",
        b'fedauc_version{model="mule"} 2.0',
        b'fedauc_queued_jobs{model="mule"} 2.0',
    }


def test_each_worker_host_is_reported():
    hosts = [WorkerHostStatus("0.a", "a:1", 2, 9, ""), WorkerHostStatus("0.b", "b:1", 2, 0, "lost")]
    assert set(list_lines(worker_hosts=hosts)) >= {
        'fedauc_worker_host_up{host="0.a"} 1.0',
        'fedauc_worker_host_up{host="0.b"} 0.0',
        'fedauc_worker_host_members{host="0.a"} 9.0',
    }
