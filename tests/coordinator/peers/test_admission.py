"""The allowlist on real processes, through failovers and restarts."""

import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest

from fedauc.api import Cluster
from fedauc.cli.revoke import revoke_identity
from fedauc.coordinator.storage.allowlist_file import ALLOWLIST_FILE, AllowlistFile
from fedauc.deployment.roster import load_roster
from fedauc.errors import FedaucError
from fedauc.pki.allowlist import Allowlist
from fedauc.pki.certificates import Credentials
from testing.credentials import enroll_copy
from tests.coordinator.live_cluster import TIMEOUT_SECONDS, run_cluster, run_members
from tests.coordinator.runbook import open_runbook
from tests.support import wait_until


def start_replica(cluster, stack, replica_id):
    directory = cluster.directory / "replicas" / str(replica_id)
    process = subprocess.Popen([sys.executable, "-m", "fedauc", "coordinator", directory])
    cluster.processes[replica_id] = stack.enter_context(process)
    stack.callback(process.kill)


def kill_replicas(cluster):
    for process in cluster.processes:
        process.kill()
    for process in cluster.processes:
        process.wait()


def can_list_jobs(credentials):
    with Cluster(credentials.directory, TIMEOUT_SECONDS) as client:
        try:
            client.list_jobs()
        except FedaucError as error:
            assert "is revoked" in str(error)
            return False
    return True


def test_one_of_two_operators_stays_valid_across_a_failover(tmp_path):
    def revoke_operator(client, name):
        with suppress(FedaucError):
            client.revoke(client.list_serials("operator", name))

    with run_cluster(tmp_path) as cluster, ExitStack() as stack:
        operators = [enroll_copy(cluster.directory, "operator", name) for name in ("alice", "bob")]
        alice, bob = (stack.enter_context(Cluster(o.directory, TIMEOUT_SECONDS)) for o in operators)
        assert alice.list_jobs() == bob.list_jobs() == []
        leader = cluster.processes[cluster.get_leader().replica_id]
        with ThreadPoolExecutor() as executor:
            executor.submit(revoke_operator, alice, "bob")
            leader.send_signal(signal.SIGSTOP)
            revoke_operator(bob, "alice")
            leader.send_signal(signal.SIGCONT)
        assert sorted(map(can_list_jobs, operators)) == [False, True]


def test_confirmed_revocation_of_the_calling_operator_survives_a_crash(tmp_path):
    with run_cluster(tmp_path, replica_count=1) as cluster, ExitStack() as stack:
        (cluster.directory / "replicas/0" / ALLOWLIST_FILE).mkdir()  # Each write of it fails.
        cluster.client.revoke(cluster.client.list_serials("operator", "admin"))
        kill_replicas(cluster)
        start_replica(cluster, stack, 0)
        assert not can_list_jobs(Credentials(cluster.directory / "operator"))


def test_recovering_replica_refuses_revoked_keys(tmp_path):
    with run_cluster(tmp_path) as cluster, ExitStack() as stack:
        roles, directory = ("member", "operator", "worker"), cluster.directory / "replicas/0"
        revoked = [enroll_copy(cluster.directory, role, "0.a") for role in roles]
        for role in roles:
            revoke_identity(cluster.directory, "0.a", role)
        wait_until(lambda: len(AllowlistFile(directory).allowlist.list_revocations()) == 3)
        kill_replicas(cluster)
        start_replica(cluster, stack, 0)

        def get_listening_status():
            status = cluster.client.get_replica_statuses()[0]
            return not isinstance(status, str) and status.has_listening_workers and status

        assert wait_until(get_listening_status).log.role == "recovering"
        wait_until(lambda: all(cluster.is_revoked(item, 0) for item in revoked))


@pytest.mark.parametrize("is_stolen", [False, True])
def test_member_trains_with_its_new_key_while_the_old_one_still_dials(tmp_path, is_stolen):
    with run_cluster(tmp_path) as cluster:
        name, new_deployment = "member_0000", tmp_path / "new"
        cluster.submit_job(rounds=10_000, quorum_fraction=1.0)
        cluster.wait_for_versions(1)
        if is_stolen:
            revoke_identity(cluster.directory, name)
        enroll_copy(cluster.directory, "member", name, new_deployment / "members" / name)
        with run_members(new_deployment, {name: tmp_path / f"data/members/{name}.parquet"}):
            old = Credentials(cluster.directory / "members" / name)
            wait_until(lambda: cluster.is_revoked(old))
            cluster.wait_for_versions(3)
            assert cluster.client.list_versions()[-1].member_count == 8 - is_stolen
            cluster.client.cancel_job(1)
            cluster.client.wait_for_job(cluster.submit_job(rounds=2, quorum_fraction=1.0).job_id)
            assert cluster.client.list_versions()[-1].participant_count == 8


def test_restore_from_the_archive_keeps_another_operators_last_revocations(tmp_path):
    with open_runbook(tmp_path) as runbook:
        cluster, deployment = runbook.cluster, runbook.cluster.directory
        runbook.reconfigure_cluster("--archive", tmp_path / "archive")
        roles = "member", "operator", "worker"
        revoked = [enroll_copy(deployment, role, "0.a") for role in roles]
        single, replaced = (enroll_copy(deployment, "operator", name) for name in ("bob", "alice"))
        alice = enroll_copy(deployment, "operator", "alice", tmp_path / "alice")
        with Cluster(alice.directory, TIMEOUT_SECONDS) as client:
            client.revoke([single.identity.serial])
            for role in roles:
                client.revoke(client.list_serials(role, "0.a"))
            runbook.destroy_replicas(*runbook.directories)
        assert load_roster(deployment / "operator").allowlist == Allowlist()
        runbook.start_replicas(*(runbook.enroll_replica(i, f"restored-{i}") for i in range(3)))
        runbook.reconfigure_cluster("--force")
        wait_until(lambda: all(map(cluster.is_revoked, [*revoked, single, replaced])))
        assert can_list_jobs(alice)
