"""format_1_logs.zip holds three replicas' logs, as the first release wrote them.

They have 16 entries in two segments. Entries 1 and 12 begin a term, and entry 3 has an attachment.
"""

import itertools
import zipfile
from pathlib import Path
from random import Random

import pytest

from fedauc.replication.contract import records
from fedauc.replication.storage.offline import ReadOnlyLog
from fedauc.replication.storage.store import LogStore, StoreLimits
from testing.deterministic.cluster import Cluster
from testing.deterministic.disk import SimulatedDisk
from testing.deterministic.log_checker import CommittedEntry
from testing.deterministic.scheduler import Scheduler

ENTRIES = [
    (index, 1 + (index >= 12), b"" if index in (1, 12) else b"entry %02d " % index * 70)
    for index in range(1, 17)
]
ACTIVE_SEGMENT_NAME = records.get_segment_name(9)


def load_disk(replica_id):
    with zipfile.ZipFile(Path(__file__).with_name("format_1_logs.zip")) as archive:
        paths = zipfile.Path(archive, f"{replica_id}/").iterdir()
        return SimulatedDisk({path.name: path.read_bytes() for path in paths})


def open_store(disk):
    return LogStore(disk, records.create_metadata("simulation", 0, 3), StoreLimits())


def test_offline_reader_finds_every_entry_and_no_damage():
    log = ReadOnlyLog(load_disk(0))
    assert (list(log), log.damage, log.commit_index) == (ENTRIES, [], 16)


def test_migration_survives_a_power_loss_at_every_step():
    for step_count in itertools.count():
        for seed in range(6):
            disk = load_disk(0)
            disk.steps_until_failure = step_count
            try:
                open_store(disk)
            except OSError:
                is_complete = False
            else:
                is_complete, disk.steps_until_failure = True, None
            disk.lose_power(Random(seed))
            store = open_store(disk)
            assert (store.durable_index, store.commit_index, store.metadata.term) == (16, 16, 2)
            assert not store.metadata.has_lost_data
            assert not records.list_files_by_index(disk, ".attachment")
            log = ReadOnlyLog(disk)
            assert (list(log), log.damage) == (ENTRIES, [])
            # The first release reads this file, and must refuse the migrated log.
            assert records.read_metadata_copy(disk, "metadata").format_version == 4
        if is_complete:
            assert step_count > 20
            return


@pytest.mark.parametrize("indexes", [(9, 11, 14), (15, 12, 10), (11, 11), (9, 9), (15, 15)])
def test_zeroed_header_sectors_are_repaired_from_peers(indexes):
    cluster = Cluster(Scheduler(0), 3)
    cluster.disks[:] = map(load_disk, range(3))
    cluster.directories[:] = [SimulatedDisk() for _ in cluster.disks]
    checker = cluster.checker
    generation = cluster.initial_generation
    checker.committed[:] = [
        CommittedEntry(term, data, term, generation) for _, term, data in ENTRIES
    ]
    checker.leader_logs |= {1: [1], 2: [1] * 11 + [2]}
    for disk, index in zip(cluster.disks, indexes, strict=False):
        offset = sum(records.RECORD_PREFIX_BYTES + len(data) for *_, data in ENTRIES[8 : index - 1])
        disk.damage_file(ACTIVE_SEGMENT_NAME, (offset, bytes(512)))
    cluster.start_all_replicas()
    for process, index in zip(cluster.processes.values(), indexes, strict=False):
        assert process.store.is_gap(index)
    cluster.scheduler.run_until(cluster.has_converged, "the repair")
    cluster.scheduler.run_for(0.1)
    checker.check_final_disks(cluster.initial_generation)
