"""The replica process: its certificates, its memory, its readiness and its disk."""

import asyncio
import errno
import math
import os
import platform
import resource
import ssl
import subprocess
import sys
from contextlib import ExitStack, closing, suppress
from datetime import timedelta
from http.client import HTTPSConnection
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from fedauc.coordinator.dashboard.collector import Collector
from fedauc.coordinator.heap import trim_heap
from fedauc.coordinator.replica import Replica
from fedauc.coordinator.workers import worker_pool
from fedauc.coordinator.workers.fork_server import ForkServer
from fedauc.deployment.config import ReplicaAddress, load_replica_config
from fedauc.deployment.provisioning import Applicant, create_deployment, enroll_applicants
from fedauc.pki import authority
from fedauc.transport.link import create_link_memory
from tests.coordinator.live_cluster import TIMEOUT_SECONDS, run_cluster
from tests.coordinator.support import create_replica
from tests.support import wait_until
from tests.transport.support import HOST


def test_replica_whose_clock_precedes_its_certificate_is_not_ready(tmp_path, monkeypatch):
    monkeypatch.setattr(authority, "CLOCK_SKEW_ALLOWANCE", timedelta(hours=-1))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    with ExitStack() as stack:
        replica = create_replica(tmp_path / "deployment", stack)
        log_file = stack.enter_context((tmp_path / "log").open("w"))
        command = [sys.executable, "-m", "fedauc", "coordinator", replica.directory]
        stack.callback(stack.enter_context(subprocess.Popen(command, stderr=log_file)).kill)
        wait_until(lambda: '"role": "leader"' in (tmp_path / "log").read_text())

        def get_readiness():
            port = replica.replicas[0].dashboard_port
            with suppress(OSError), closing(HTTPSConnection(HOST, port, context=context)) as client:
                client.request("GET", "/readyz")
                return client.getresponse().status

        assert wait_until(get_readiness) == 503
        assert wait_until(lambda: "by its clock" in (tmp_path / "log").read_text(), 20)


@pytest.mark.parametrize("change", ["not_yet_valid", "other_key", "empty_authority", "renewed"])
def test_new_worker_uses_the_certificate_of_its_replica(tmp_path, monkeypatch, change):
    with ExitStack() as stack:
        config = create_replica(tmp_path, stack)
        fork_server = ForkServer(config)
        stack.callback(stack.enter_context(fork_server.process).kill)
        expected = (config.directory / "certificate.pem").read_text()
        identity = config.credentials.identity
        if change == "not_yet_valid":
            monkeypatch.setattr(authority, "CLOCK_SKEW_ALLOWANCE", timedelta(hours=-1))
        enroll_applicants(tmp_path, [Applicant("replica", "0")])
        if change == "other_key":
            (config.directory / "key.pem").write_bytes((tmp_path / "operator/key.pem").read_bytes())
        elif change == "empty_authority":
            (config.directory / "ca.pem").write_bytes(b"")
        elif change == "renewed":
            expected = (config.directory / "certificate.pem").read_text()
        assert (config.credentials.identity != identity) == (change == "renewed")
        stack.enter_context(fork_server.request_worker())

        def get_served_certificate():
            with suppress(OSError):
                return ssl.get_server_certificate((config.listen_host, config.member_port))

        assert wait_until(get_served_certificate) == expected


# A replica returns a finished job's freed memory to the operating system.


FRAGMENTATION_SCRIPT = """
import psutil
from fedauc.coordinator.heap import trim_heap

blocks = [b"x" * 65536 for _ in range(2049)][::256]
resident_bytes = psutil.Process().memory_info().rss
trim_heap()
print(resident_bytes - psutil.Process().memory_info().rss)
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="malloc_trim needs glibc")
def test_trim_releases_free_pages_between_live_blocks():
    assert int(subprocess.check_output([sys.executable, "-c", FRAGMENTATION_SCRIPT])) > 64 << 20


THREAD_SCRIPT = """
import sys, psutil
from concurrent.futures import ThreadPoolExecutor
from fedauc.coordinator.heap import trim_heap, use_single_arena

if sys.argv[1] == "True":
    use_single_arena()
bytes(bytearray(16 << 20))  # Raises the size from which glibc maps a block separately.
resident_bytes = psutil.Process().memory_info().rss
executors = [ThreadPoolExecutor(1) for _ in range(4)]
for executor in executors:
    executor.submit(lambda size: len(b"x" * size), 8 << 20).result()
trim_heap()
print(psutil.Process().memory_info().rss - resident_bytes)
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="malloc_trim needs glibc")
@pytest.mark.parametrize("has_single_arena", [False, True])
def test_trim_releases_the_memory_of_threads_only_in_a_single_arena(has_single_arena):
    command = [sys.executable, "-c", THREAD_SCRIPT, str(has_single_arena)]
    assert (int(subprocess.check_output(command)) < 8 << 20) == has_single_arena


@pytest.mark.parametrize("is_final", [False, True])
def test_only_a_final_version_submits_a_trim_to_a_thread(is_final):
    replica, record = Mock(_checkpoint_index=0), Mock()
    replica.coordinator.state.applied_index, record.snapshot.is_final = 1, is_final
    replica.coordinator.state.find_version_model.return_value = None
    Replica._handle_version(replica, record, b"")
    functions = [call.args[1] for call in replica._loop.run_in_executor.call_args_list]
    assert functions == [trim_heap] * is_final


# Readiness requires listening workers.


def test_replica_is_not_ready_before_a_worker_listens(tmp_path, monkeypatch):
    monkeypatch.setattr(worker_pool, "START_TIMEOUT_SECONDS", math.inf)
    create_deployment(tmp_path, [ReplicaAddress("127.0.0.1", 7400, 7401, 7402)])
    config, link_descriptor = load_replica_config(tmp_path / "replicas/0"), create_link_memory()

    async def check_readiness():
        """Run only the log and the health monitor, so no worker starts and no port is bound."""
        replica = Replica(config, SimpleNamespace(link_descriptor=link_descriptor))
        async with asyncio.timeout(60), asyncio.TaskGroup() as group:
            tasks = [group.create_task(run()) for run in (replica.log.run, replica._monitor_health)]
            while not replica.get_status().is_serving:
                await asyncio.sleep(0.01)
            is_ready = await Collector(config, replica, replica._peers).check_readiness()
            for task in tasks:
                task.cancel()
        return is_ready

    try:
        assert not asyncio.run(check_readiness())
    finally:
        os.close(link_descriptor)


# A replica that cannot write its log stops. benchmarks/faults/full_disk.py fills a real disk.


def test_leader_that_cannot_extend_its_log_stops_with_the_cause_and_the_job_continues(tmp_path):
    with run_cluster(tmp_path) as cluster:
        cluster.submit_job(rounds=100_000)
        cluster.wait_for_versions(2)
        leader_id = cluster.get_leader().replica_id
        process = cluster.processes[leader_id]
        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (1 << 18, 1 << 18))

        assert process.wait(TIMEOUT_SECONDS) == 1
        message = (tmp_path / f"replica_{leader_id}.log").read_text().splitlines()[-1]
        assert message.startswith(f"error: {cluster.directory}/replicas/{leader_id}/log: ")
        assert os.strerror(errno.EFBIG) in message
        cluster.wait_for_versions(5)
