"""A member's model file through faults of a running cluster."""

import signal
import time
from contextlib import ExitStack, suppress

import msgspec
import pytest

from fedauc.api import FedaucError, load_model
from fedauc.deployment.config import load_member_config, save_config
from fedauc.simulation.cluster.local_cluster import reserve_port
from testing.live_directory import copy_live_directory
from tests.coordinator.live_cluster import get_member_model, run_cluster, run_members
from tests.support import wait_until

MEMBER_NAME = "member_0000"
OBSERVATION_SECONDS = 2.0


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("model_file")) as cluster:
        cluster.client.wait_for_job(cluster.submit_job(rounds=3).job_id)
        yield cluster


def wait_for_model(cluster, version):
    path = cluster.directory / "members" / MEMBER_NAME / "model.safetensors"
    expected = get_member_model(cluster, version)

    def has_model():
        with suppress(FedaucError):
            return load_model(path) == expected

    wait_until(has_model)
    return path


def test_running_member_repairs_a_zeroed_sector(cluster, tmp_path):
    cluster.client.promote_version(2, force=True)
    path = wait_for_model(cluster, 2)
    # The damage is checked on a copy, because the member may repair its own file at once.
    (copy := tmp_path / path.name).write_bytes(path.read_bytes()[:-512] + bytes(512))
    assert load_model(copy) != get_member_model(cluster, 2)
    path.write_bytes(copy.read_bytes())
    wait_for_model(cluster, 2)


def test_member_that_reaches_only_a_deposed_leader_keeps_the_newer_promotion(cluster, tmp_path):
    cluster.client.promote_version(1, force=True)
    wait_for_model(cluster, 1)
    leader_id = cluster.get_leader().replica_id
    with ExitStack() as stack:
        cluster.processes[leader_id].send_signal(signal.SIGSTOP)  # Its workers keep answering.
        stack.callback(cluster.processes[leader_id].send_signal, signal.SIGCONT)
        cluster.client.promote_version(3, force=True)
        directory = tmp_path / "members" / MEMBER_NAME
        copy_live_directory(wait_for_model(cluster, 3).parent, directory)
        config, closed_port = load_member_config(directory), reserve_port(stack)
        for replica_id in set(range(3)) - {leader_id}:
            address = config.replicas[replica_id]
            config.replicas[replica_id] = msgspec.structs.replace(address, member_port=closed_port)
        save_config(config)
        with run_members(tmp_path, {MEMBER_NAME: cluster.holdout}):
            time.sleep(OBSERVATION_SECONDS)
    assert load_model(directory / "model.safetensors").version == 3
