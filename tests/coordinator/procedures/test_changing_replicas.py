"""The procedures of docs/operators/changing-replicas.md, on replica processes."""

import json
from functools import partial

from fedauc.pki.generation_pin import read_pin
from fedauc.simulation.cluster.local_cluster import reserve_port
from testing.live_directory import copy_live_directory
from tests.coordinator.runbook import open_runbook
from tests.support import wait_until


def test_cluster_grows_moves_replaces_and_shrinks_during_one_job(tmp_path):
    with open_runbook(tmp_path) as runbook:
        run_block = partial(runbook.run_manual_block, "changing-replicas.md")
        hosts = {f"{name}.example.org": runbook.reserve_address() for name in ("r3", "r4", "new")}
        runbook.start_endless_job()
        reported_digests = []

        def assert_job_continues(replica_ids):
            nonlocal reported_digests
            runbook.cluster.wait_for_versions(2)
            runbook.wait_for_replicas(replica_ids, len(reported_digests))
            digests = runbook.list_digests()
            assert digests[: len(reported_digests)] == reported_digests
            assert runbook.client.get_generation().replica_ids == replica_ids
            reported_digests = digests

        assert_job_continues([0, 1, 2])
        run_block("Add replicas", 0, hosts)
        runbook.start_replicas(tmp_path / "replica-3", tmp_path / "replica-4")
        assert "replicas 0, 1, 2, 3, 4; no archive" in run_block("Add replicas", 1)
        assert_job_continues([0, 1, 2, 3, 4])

        run_block("Move a replica", 0, hosts)
        runbook.start_replicas(tmp_path / "moved-0")
        run_block("Move a replica", 1)
        runbook.wait_for_log_line(runbook.directories[0], '"role": "sealed"')
        runbook.destroy_replicas(runbook.directories[0])
        assert_job_continues([0, 1, 2, 3, 4])

        runbook.destroy_replicas(runbook.directories[1])
        run_block("Replace a lost disk or machine", 0)
        runbook.start_replicas(tmp_path / "replacement-1")
        run_block("Replace a lost disk or machine", 1)
        assert_job_continues([0, 1, 2, 3, 4])

        run_block("Remove replicas", 0)
        assert_job_continues([0, 1, 4])
        runbook.destroy_replicas(runbook.directories[2], tmp_path / "replica-3")
        runbook.kill_replicas(tmp_path / "moved-0")
        runbook.cluster.wait_for_versions(2)
        runbook.client.cancel_job(1)

        status = json.loads(runbook.read_status("--json"))["generation"]
        assert (status["number"], status["replica_ids"]) == (5, [0, 1, 4])
        for directory in (runbook.cluster.directory / "members").iterdir():
            assert read_pin(directory).digest == status["digest"]
        runbook.run_command("verify", tmp_path / "replica-4")
    assert not [path for path in tmp_path.glob("*.log") if "Traceback" in path.read_text()]


def test_worker_host_and_offline_member_follow_when_every_replica_moves(tmp_path):
    with open_runbook(tmp_path) as runbook:
        deployment = runbook.cluster.directory
        offline_member = copy_live_directory(
            deployment / "members/member_0000", tmp_path / "offline"
        )
        options = "--role", "worker", "--address", f"127.0.0.1:{reserve_port(runbook.stack)}"
        runbook.run_command("enroll", deployment, "0.a", *options)
        runbook.start_process("worker", deployment / "workers/0.a")
        digests = runbook.run_job()

        runbook.destroy_replicas(runbook.directories[0])
        directories = [
            runbook.enroll_replica(index, f"moved-{index}", runbook.reserve_address())
            for index in range(3)
        ]
        runbook.start_replicas(*directories)
        runbook.reconfigure_cluster()

        def count_host_members():
            status = runbook.client.get_replica_statuses()[0]
            hosts = [] if isinstance(status, str) else status.worker_hosts
            return sum(host.member_count for host in hosts)

        wait_until(count_host_members)
        runbook.wait_for_replicas([0, 1, 2])
        data = tmp_path / "data/members/member_0000.parquet"
        output = runbook.run_command("member", offline_member, "--check", "--data", data)
        assert output.count(": connected") == 3
        runbook.destroy_replicas(*runbook.directories[1:])
        runbook.run_job()
        assert runbook.list_digests(1) == digests
