"""Restores that deviate from the manual's steps, while the old machines still exist."""

import pytest

from fedauc.deployment import provisioning
from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import Applicant, create_deployment, enroll_applicants
from fedauc.pki.certificates import Credentials
from tests.replication.support import ScriptedCluster


def disable_invariant_checks(cluster):
    cluster.checker.check_election = cluster.checker.check_commit = lambda *_: None


def list_unrevoked_old_machines(root_directory, procedure):
    """Return the replica IDs whose old certificate no restored directory revokes."""
    directory = root_directory / "consortium"
    create_deployment(directory, [ReplicaAddress(f"r{i}.example.org", 1, 2, 3) for i in range(3)])
    roster_path = directory / "operator" / "roster.json"
    outdated_roster = roster_path.read_bytes()

    def enroll_replicas(name):
        paths = [root_directory / f"{name}-{replica_id}" for replica_id in range(3)]
        applicants = [
            Applicant("replica", str(replica_id), output_directory=path)
            for replica_id, path in enumerate(paths)
        ]
        enroll_applicants(directory, applicants)
        return [Credentials(path) for path in paths]

    with pytest.MonkeyPatch.context() as monkeypatch:
        if procedure == "slow_clock":
            time_ms = provisioning.read_clock_ms()
            monkeypatch.setattr(provisioning, "read_clock_ms", lambda: time_ms + 60_000)
        old_credentials = enroll_replicas("old")
    if procedure in ("outdated_roster", "slow_clock"):
        roster_path.write_bytes(outdated_roster)
    new_credentials = old_credentials if procedure == "no_enroll" else enroll_replicas("new")
    serials = {serial for item in new_credentials for serial in item.revocations.serials}
    return [i for i, item in enumerate(old_credentials) if not item.identity.is_revoked(serials)]


@pytest.mark.parametrize("procedure", ["manual", "no_enroll", "outdated_roster", "slow_clock"])
def test_old_machines_that_boot_during_a_partition_lose_no_confirmed_entry(tmp_path, procedure):
    """The partition separates the new replicas 1 and 2 from replica 0 and their old machines.

    The simulator has no TLS and one process per ID. So the two sides run one after the other, and
    an old machine starts only if its certificate is not revoked.
    """
    unrevoked_ids = list_unrevoked_old_machines(tmp_path, procedure)
    cluster = ScriptedCluster(3)
    cluster.commit_entry(b"in the backup")
    cluster.scheduler.run_for(2)
    for replica_id in range(3):
        cluster.stop_replica(replica_id)
    old_disks = {i: cluster.disks[i].copy_durable_contents() for i in (1, 2)}
    for replica_id in old_disks:
        cluster.replace_disk(replica_id, {})
    for replica_id in (0, 1):
        cluster.override_recovery(replica_id)
    cluster.start_replica(2)
    cluster.read_from_all(cluster.commit_entry(b"after the restore"))

    cluster.isolate_replica(0)
    cluster.scheduler.run_for(5)
    confirmed_index = cluster.commit_entry(b"confirmed")
    disable_invariant_checks(cluster)
    for replica_id, contents in old_disks.items():
        cluster.replace_disk(replica_id, contents)
    cluster.scheduler.run_for(1)
    cluster.intercept = None
    for replica_id in old_disks:
        if replica_id in unrevoked_ids:
            cluster.start_replica(replica_id)
    cluster.scheduler.run_for(10)
    if cluster.find_leader():
        for _ in range(confirmed_index):
            cluster.propose_entry(b"second history")
        cluster.scheduler.run_for(3)
    node = cluster.processes[0].node
    is_committed = node.get_status().commit_index >= confirmed_index
    assert not is_committed or node.read_entry(confirmed_index) == b"confirmed"
