"""Two disks have run as one replica, and no certificate is revoked."""

import msgspec
import pytest

from fedauc.replication import records
from fedauc.replication.quorum import Trust, count_majority
from testing.deterministic.cluster import Cluster
from testing.deterministic.scheduler import Scheduler
from tests.replication.support import DROP, ScriptedCluster


def commit_on_new_machines(replica_count, seed, new_disk, old_start_count=0):
    """Restore a backup, then commit on a bare majority, whose machines are all new.

    Return the cluster, the entry's index and the old disks of that majority.
    """
    cluster = ScriptedCluster(replica_count, seed)
    scheduler, majority = cluster.scheduler, count_majority(replica_count)
    cluster.commit_entry(b"in the backup")
    scheduler.run_for(2)
    backups = [disk.copy_durable_contents() for disk in cluster.disks]
    replaced_ids = range(majority - 1, replica_count)
    for replica_id in old_start_count * list(replaced_ids):
        cluster.stop_replica(replica_id)
        cluster.start_replica(replica_id)
        cluster.wait_for_convergence()
    for replica_id in range(replica_count):
        cluster.stop_replica(replica_id)
    old_disks = {key: cluster.disks[key].copy_durable_contents() for key in replaced_ids}
    initial_disks = Cluster(Scheduler(seed), replica_count).disks
    for key in replaced_ids:
        initial = initial_disks[key].copy_durable_contents()
        contents = {"empty": {}, "initial": initial, "backup": backups[key]}[new_disk]
        cluster.replace_disk(key, contents)
    for replica_id in range(majority):
        cluster.override_recovery(replica_id)
    scheduler.run_for(scheduler.random.choice((0, 8)))
    cluster.start_all_replicas()
    cluster.read_from_all(cluster.commit_entry(b"after the restore"))
    cluster.intercept = lambda *link: 0 if min(link[:2]) in replaced_ids else DROP
    scheduler.run_for(5)
    return cluster, cluster.commit_entry(b"confirmed"), old_disks


def exchange_disks(cluster, disks):
    """Restart replicas on `disks` without a partition. Return their previous disks."""
    previous_disks = {key: cluster.disks[key].copy_durable_contents() for key in disks}
    for replica_id, contents in disks.items():
        cluster.replace_disk(replica_id, contents)
    cluster.scheduler.run_for(1)
    cluster.intercept = None
    cluster.start_all_replicas()
    return previous_disks


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("old_start_count", [0, 5])
@pytest.mark.parametrize("new_disk", ["empty", "initial", "backup"])
@pytest.mark.parametrize("replica_count", [3, 5])
def test_old_machines_count_as_lost_disks(replica_count, new_disk, old_start_count, seed):
    cluster, index, old_disks = commit_on_new_machines(
        replica_count, seed, new_disk, old_start_count
    )
    new_disks = exchange_disks(cluster, old_disks)
    cluster.scheduler.run_for(10)
    assert cluster.find_leader() is None
    assert {cluster.processes[key].node.state.trust for key in old_disks} == {Trust.LOST}
    exchange_disks(cluster, new_disks)
    cluster.scheduler.run_for(2)
    for replica_id in new_disks:
        cluster.override_recovery(replica_id)
    assert cluster.read_from_all(index) == {b"confirmed"}


@pytest.mark.parametrize("replica_count", [3, 5])
def test_rollback_to_a_previous_installation_recovers_without_an_override(replica_count):
    cluster = ScriptedCluster(replica_count)
    disks = exchange_disks(cluster, {1: {}})
    for _ in range(4):
        cluster.wait_for_convergence()
        index = cluster.commit_entry(b"confirmed")
        disks = exchange_disks(cluster, disks)
        assert cluster.read_from_all(index) == {b"confirmed"}


@pytest.mark.parametrize("is_wiped", [False, True])
def test_crash_loop_adds_one_id_per_lost_disk(is_wiped):
    cluster = ScriptedCluster(3)
    cluster.stop_replica(2)
    if is_wiped:
        cluster.replace_disk(1, {})
    for _ in range(20):
        cluster.stop_replica(1)
        cluster.start_replica(1)
        cluster.scheduler.run_for(0.5)
    assert len(cluster.processes[0].store.metadata.installation_ids) == 3 + is_wiped


def test_intact_disk_stores_its_id_before_it_sends_it():
    cluster = ScriptedCluster(3)
    cluster.conditions.slow_sync_seconds[1] = 0.5
    results = set()
    stored_ids = set(records.read_metadata(cluster.disks[1].create_durable_view()).installation_ids)

    def check_message(sender_id, receiver_id, message):
        stored = records.read_metadata(cluster.disks[1].create_durable_view())
        own_ids = {item for item in message.installation_ids if item.replica_id == 1}
        stored_ids.update(stored.installation_ids)  # A peer may still send an earlier version.
        results.add((len(own_ids), own_ids <= stored_ids))
        return 0

    cluster.intercept = check_message
    cluster.override_recovery(1)
    cluster.scheduler.run_for(5)
    assert results == {(1, True), (2, True)}


def test_metadata_without_installation_ids_opens_and_is_not_lost():
    cluster = ScriptedCluster(3)
    index = cluster.commit_entry(b"confirmed")
    for replica_id in range(3):
        cluster.stop_replica(replica_id)
    cluster.scheduler.run_for(1)  # Messages in transit carry IDs.
    for disk in cluster.disks:
        fields = msgspec.structs.asdict(records.read_metadata(disk))
        del fields["installation_ids"], fields["is_installation_pending"]
        for name in records.METADATA_NAMES:
            records.write_file(disk, name, records.add_checksum(msgspec.msgpack.encode(fields)))
    cluster.start_all_replicas()
    assert cluster.read_from_all(index) == {b"confirmed"}
