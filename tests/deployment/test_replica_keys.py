"""A replica's key is admitted by its generation, whatever the operator's clock and roster."""

import signal

import pytest

from fedauc.cli.enroll import enroll_identity
from fedauc.deployment.applicants import Applicant
from fedauc.deployment.config import load_operator_config, load_worker_host_config, save_config
from fedauc.deployment.provisioning import create_request, enroll_applicants
from fedauc.pki.authority import CertificateError
from fedauc.pki.certificates import Credentials
from fedauc.simulation.cluster.local_cluster import reserve_port
from testing.credentials import shift_wall_clock
from tests.coordinator.runbook import open_runbook
from tests.support import wait_until


@pytest.fixture
def runbook(tmp_path):
    with open_runbook(tmp_path) as runbook:
        yield runbook


def enroll_replica(runbook, name, clock_error_seconds=0, request=None):
    directory = runbook.root / name
    with shift_wall_clock(clock_error_seconds):
        enroll_identity(
            runbook.cluster.directory, "1", "replica", request=request, output=directory
        )
    return directory


def install_replica(runbook, directory):
    runbook.kill_replicas(runbook.directories[1])
    runbook.directories[1] = directory
    runbook.start_replicas(directory)
    runbook.reconfigure_cluster()
    runbook.wait_for_replicas([0, 1, 2])


def is_admitted(runbook, directory):
    """Return the common verdict of a peer, a member and the operator on a replica's key."""
    deployment = runbook.cluster.directory
    parties = [deployment / path for path in ("replicas/0", "members/member_0000", "operator")]
    digest = load_operator_config(parties[-1]).credentials.pin.digest
    wait_until(lambda: {Credentials(party).pin.digest for party in parties} == {digest})
    verdicts = set()
    for party in parties:
        try:
            Credentials(party).verify_key(b"key", Credentials(directory).sign_key(b"key"))
            verdicts.add(True)
        except CertificateError:
            verdicts.add(False)
    (verdict,) = verdicts
    return verdict


def test_replacement_with_an_outdated_roster_and_an_earlier_clock_replaces_the_old_machine(runbook):
    roster_path = runbook.cluster.directory / "operator/roster.json"
    outdated_roster = roster_path.read_bytes()
    install_replica(runbook, old := enroll_replica(runbook, "old", clock_error_seconds=3000))
    roster_path.write_bytes(outdated_roster)
    install_replica(runbook, new := enroll_replica(runbook, "new", clock_error_seconds=-60))
    assert (is_admitted(runbook, old), is_admitted(runbook, new)) == (False, True)


def test_revocation_covers_a_key_change_that_follows_one_with_a_fast_clock(runbook):
    """The revoking roster has neither key, and the replica is unreachable."""
    roster_path = runbook.cluster.directory / "operator/roster.json"
    outdated_roster = roster_path.read_bytes()
    unused = enroll_replica(runbook, "unused", clock_error_seconds=3000)
    install_replica(runbook, installed := enroll_replica(runbook, "installed"))
    runbook.kill_replicas(installed)
    roster_path.write_bytes(outdated_roster)
    runbook.run_command("revoke", runbook.cluster.directory, 1, "--role=replica")
    assert not is_admitted(runbook, installed) and not is_admitted(runbook, unused)


def test_renewal_with_an_outdated_roster_keeps_the_earlier_certificate_of_its_key(runbook):
    deployment, request = runbook.cluster.directory, create_request(runbook.root / "key")
    outdated_roster = (deployment / "operator/roster.json").read_bytes()
    live = enroll_replica(runbook, "live", request=request)
    request.with_name("key.pem").rename(live / "key.pem")
    install_replica(runbook, live)
    runbook.destroy_replicas(deployment / "replicas/1")
    (deployment / "operator/roster.json").write_bytes(outdated_roster)
    with shift_wall_clock(60):
        enroll_identity(deployment, "1", "replica", request=request)
    assert runbook.reconfigure_cluster().startswith("generation 1 (")
    assert is_admitted(runbook, live)


def test_old_machine_confirms_no_revocation_before_the_operator_reaches_its_replacement(tmp_path):
    with open_runbook(tmp_path, replica_count=1) as runbook:
        runbook.enroll_replica(0, "replacement")
        arguments = runbook.cluster.directory, 0, "--role=replica"
        assert "is the only one" in runbook.run_failing_command("revoke", *arguments)
        assert runbook.client.list_jobs() == []


def test_worker_host_learns_its_replicas_removal_from_the_other_replicas(runbook):
    deployment, address = runbook.cluster.directory, ("127.0.0.1", reserve_port(runbook.stack))
    enroll_applicants(deployment, [Applicant("worker", "2.a", address=address)])
    config = load_worker_host_config(deployment / "workers/2.a")
    config.worker_count = 1
    save_config(config)
    runbook.start_process("worker", config.directory)
    runbook.wait_for_log_line(config.directory, "serving replica")
    runbook.processes[runbook.directories[2]].send_signal(signal.SIGSTOP)
    runbook.run_command("revoke", deployment, 2, "--role=replica")
    runbook.wait_for_log_line(config.directory, "the generation has no such replica")
