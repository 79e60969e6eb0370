import pytest
from msgspec.structs import replace

from fedauc.coordinator.dashboard.metrics import ReplicaMetrics
from fedauc.coordinator.dashboard.peer_status import LocalStatus
from fedauc.protocol.operator_messages import WorkerHostStatus
from tests.coordinator.dashboard.support import ControlledSource, create_summary


def list_lines(newest=None, worker_hosts=()):
    replica = replace(ControlledSource(0, []).get_status(), worker_hosts=worker_hosts)
    metrics = ReplicaMetrics(LocalStatus(replica, None), newest, None, None, 0.0, 0, True)
    return metrics.encode_text().decode().splitlines()


@pytest.mark.parametrize(("helper", "screener", "expected"), [(1, 2, 0), (1, 1, 1), (0, 0, 0)])
def test_two_replica_screening_is_reported(helper, screener, expected):
    newest = replace(create_summary(1), leader=0, helper=helper, screener=screener)
    assert f"fedauc_two_replica_screening {expected}.0" in list_lines(newest)


def test_each_worker_host_is_reported():
    hosts = [WorkerHostStatus("0.a", "a:1", 2, 9, ""), WorkerHostStatus("0.b", "b:1", 2, 0, "lost")]
    assert set(list_lines(worker_hosts=hosts)) >= {
        'fedauc_worker_host_up{host="0.a"} 1.0',
        'fedauc_worker_host_up{host="0.b"} 0.0',
        'fedauc_worker_host_members{host="0.a"} 9.0',
    }
