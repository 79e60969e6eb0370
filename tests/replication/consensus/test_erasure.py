"""An erased entry leaves every disk and the archive, keeps its index, and harms no other entry."""

import itertools
from random import Random

import msgspec
import pytest

from fedauc.replication.consensus.erasure import advance_erasure
from fedauc.replication.contract import archive, records
from fedauc.replication.contract.filesystem import StorageError, lock_directory
from fedauc.replication.generations.retired_logs import erase_retired_logs
from fedauc.replication.storage.generation_entries import get_application_data
from fedauc.replication.storage.offline import ReadOnlyLog, open_log_read_only
from fedauc.replication.storage.store import LogStore, StoreLimits
from fedauc.rounds.state.records import ChunkStored, RetentionSet, encode_record, is_chunk_entry
from testing.deterministic.erasure import get_remainder, is_table, select_table_data
from testing.deterministic.schedule import run_schedule
from tests.replication.stores import create_store, flush_store, open_store
from tests.replication.support import ScriptedCluster

URL = "archive"
ROW = b"<held-out row>"
TABLE = b"table" + ROW * 100
MIXED_ENTRY = b"table!" + b"<job>" * 400 + ROW * 100  # It keeps a remainder.
ENTRIES = [b"", TABLE, b"version" * 20, MIXED_ENTRY, TABLE, TABLE, b"version"]
ERASED_ENTRIES = [get_remainder(data) if is_table(data) else data for data in ENTRIES]


def fill_store(store, entries=ENTRIES):
    for data in entries:
        store.append_entry(1, data)
    flush_store(store)
    store.commit_index = len(entries)


def erase_store(store):
    for _ in range(2):
        flush_store(store)
        advance_erasure(store, store.last_index, select_table_data)
    flush_store(store)


def read_log(log):
    entries = [data for _, _, data in log]
    assert log.damage == []
    return entries


def has_row(disk):
    return any(ROW in content for content in disk.copy_durable_contents().values())


def erase_everywhere(cluster, machine_indexes, last_index):
    processes = [cluster.processes[index] for index in machine_indexes]
    for process in processes:
        process.log.erase_entries(last_index, is_table)
    cluster.wait_until(
        lambda: all(p.log.get_status().erased_index == last_index for p in processes)
    )


def wait_for_archive(cluster, last_index):
    cluster.wait_until(
        lambda: any(
            process.log.get_status().archive_erased_index == last_index
            for process in cluster.processes.values()
        )
    )
    assert not any(ROW in content for content in cluster.archives[URL].objects.values())


def test_power_loss_at_every_step_damages_no_entry_of_a_single_copy():
    for step_count in itertools.count():
        for seed in range(8):
            disk, store = create_store()
            fill_store(store)
            disk.finish_background_syncs()
            disk.steps_until_failure = step_count
            try:
                erase_store(store)
            except OSError:
                disk.lose_power(Random(seed))
            else:
                assert step_count > 8
                return
            for index, _, data in ReadOnlyLog(disk):
                assert data in (ENTRIES[index - 1], ERASED_ENTRIES[index - 1])
            store = open_store(disk)
            erase_store(store)
            assert (store.get_erased_index(), store.damaged_parts) == (len(ENTRIES), {})
            assert not has_row(disk)
            assert read_log(ReadOnlyLog(disk)) == ERASED_ENTRIES


def test_entry_that_damage_makes_look_erasable_is_kept():
    disk, store = create_store()
    fill_store(store)
    first_index, record = store.locate_record(3)
    disk.damage_file(records.get_segment_name(first_index), (record.data_offset, b"table"))
    erase_store(store)
    assert (store.get_erased_index(), list(store.damaged_parts)) == (2, [(3, "data")])
    store.repair_part(3, "data", ENTRIES[2])
    erase_store(store)
    assert read_log(ReadOnlyLog(disk)) == ERASED_ENTRIES


@pytest.mark.parametrize("seed", range(20))
def test_erasure_confirms_no_chunk_record_that_damage_hides(seed):
    def erase_chunks():
        for _ in range(3):
            advance_erasure(store, 2, is_chunk_entry, frozenset([4]))
            flush_store(store)

    random, chunk = Random(seed), encode_record(ChunkStored(ROW * 100))
    disk, store = create_store()
    fill_store(store, [b"", chunk, encode_record(RetentionSet(1.0)), chunk])
    store = open_store(disk)  # Its cache is empty.
    first_index, record = store.locate_record(index := random.choice([2, 4]))
    name, offset = records.get_segment_name(first_index), record.data_offset + random.randrange(18)
    disk.damage_file(name, (offset, random.choice([bytes(20), random.randbytes(2), b"\xc1erased"])))
    erase_chunks()
    assert (store.get_erased_index(), store.get_erased_later_indexes()) != (2, {4})
    store.repair_part(index, "data", chunk)
    erase_chunks()
    assert (store.get_erased_index(), store.get_erased_later_indexes()) == (2, {4})
    assert not has_row(disk)


def test_data_that_a_repair_brings_back_is_erased_again():
    disk, store = create_store()
    fill_store(store)
    erase_store(store)
    first_index, record = store.locate_record(2)
    disk.flip_bit(records.get_segment_name(first_index), record.end_offset - 1, 0)
    store.scrub_entry(2)
    store.repair_part(2, "data", TABLE)
    flush_store(store)
    assert has_row(disk) and store.get_erased_index() == 1
    erase_store(store)
    assert not has_row(disk) and store.get_erased_index() == len(ENTRIES)


@pytest.mark.parametrize("seed", range(10))
def test_damaged_remainder_is_repaired_only_by_an_intact_copy(seed):
    random, (disk, store) = Random(seed), create_store()
    fill_store(store)
    erase_store(store)
    assert store.metadata.tombstones == {}
    copy, store = store.read_part(4, "data"), open_store(disk)
    (first_index, record), offset = store.locate_record(4), random.randrange(len(copy))
    disk.flip_bit(records.get_segment_name(first_index), record.data_offset + offset, 0)
    store.scrub_entry(4)
    store.repair_part(4, "data", copy[:offset] + bytes([copy[offset] ^ 1]) + copy[offset + 1 :])
    assert list(store.damaged_parts) == [(4, "data")]
    store.repair_part(4, "data", copy)
    flush_store(store)
    assert read_log(ReadOnlyLog(disk)) == ERASED_ENTRIES


def test_remainder_that_is_zeroed_from_any_offset_is_damaged():
    disk, store = create_store()
    fill_store(store)
    erase_store(store)
    copy, (first_index, record) = store.read_part(4, "data"), store.locate_record(4)
    for offset in reversed(range(len(copy))):
        disk.write(records.get_segment_name(first_index), record.data_offset + offset, [b"\0"])
        assert records.read_data(disk, first_index, record) is None, offset


def test_archive_that_an_earlier_release_has_erased_is_erased_again():
    cluster = ScriptedCluster(3, archive_url=URL)
    index = cluster.commit_entry(MIXED_ENTRY)
    cluster.archives[URL].objects[0] = records.add_checksum(msgspec.msgpack.encode(index))
    for process in cluster.processes.values():
        process.log.erase_entries(index, select_table_data)
    wait_for_archive(cluster, index)
    data = archive.read_entry(cluster.archives[URL], index).data
    assert get_application_data(data) == get_remainder(MIXED_ENTRY) != b""


def test_entries_in_unreadable_blocks_are_erased(monkeypatch):
    disk, store = create_store()
    fill_store(store)
    monkeypatch.setattr(disk, "has_read_error", lambda name: name.endswith(".segment"))
    erase_store(store)
    assert not has_row(disk)
    assert read_log(ReadOnlyLog(disk)) == ERASED_ENTRIES


def test_retired_logs_are_erased_and_free_their_space(tmp_path):
    path = tmp_path / "log.retired-1"
    with lock_directory(path) as filesystem:
        store = LogStore(filesystem, records.create_metadata("test", 2, 3), StoreLimits())
        fill_store(store, [*ENTRIES, *[TABLE * 1000] * 12])
    erase_retired_logs(tmp_path / "log", select_table_data)
    assert read_log(open_log_read_only(path)) == ERASED_ENTRIES + [b""] * 12
    assert not any(ROW in file.read_bytes() for file in path.iterdir())
    assert sum(file.stat().st_blocks * 512 for file in path.iterdir()) < 1 << 20


def test_retired_log_that_cannot_be_erased_is_named(tmp_path):
    with lock_directory(path := tmp_path / "log.retired-1") as filesystem:
        store = LogStore(filesystem, records.create_metadata("test", 2, 3), StoreLimits())
        fill_store(store)
        filesystem.write(
            records.get_segment_name(1), store.locate_record(2)[1].end_offset - 1, [b"!"]
        )
    with pytest.raises(StorageError, match=f"{path} cannot be erased, so delete it: entry 2 is"):
        erase_retired_logs(tmp_path / "log", is_table)


@pytest.mark.parametrize("change", ["wipe", "learner", "restore"])
def test_copy_of_an_erased_log_never_gets_the_data(change):
    cluster = ScriptedCluster(3, archive_url=URL)
    table_index, index = cluster.commit_entry(TABLE), cluster.commit_entry(b"version")
    erase_everywhere(cluster, range(3), index)
    wait_for_archive(cluster, index)
    if change == "wipe":
        cluster.replace_disk(0, {})
        cluster.start_replica(0)
    elif change == "learner":
        cluster.change_generation([0, 1, *cluster.start_machines([2])], URL)
    else:
        cluster.stop_machines(range(3))
        cluster.force_generation(cluster.start_machines(range(3)), URL)
    cluster.checker.may_be_erased = lambda _, data: is_table(data)
    assert (cluster.read_from_all(table_index), cluster.read_from_all(index)) == (
        {b""},
        {b"version"},
    )
    assert not any(map(has_row, cluster.disks))


def test_backup_with_the_data_is_of_the_same_history_as_the_erased_archive():
    cluster = ScriptedCluster(3, archive_url=URL)
    index = cluster.commit_entry(TABLE)
    cluster.wait_for_convergence()
    backup = cluster.copy_directory(0)
    cluster.checker.may_be_erased = lambda _, data: is_table(data)
    erase_everywhere(cluster, range(3), index)
    wait_for_archive(cluster, index)
    cluster.stop_machines(range(3))
    machine_indexes = cluster.restore_backup(backup, range(3), URL)
    cluster.commit_entry(b"version")
    erase_everywhere(cluster, machine_indexes, index)
    wait_for_archive(cluster, index)
    assert not any(map(has_row, cluster.disks)) and not cluster.retired_disks


def test_archive_that_is_refilled_with_the_data_is_erased_again():
    cluster = ScriptedCluster(1, archive_url=URL)
    index = cluster.commit_entry(TABLE)
    cluster.scheduler.run_for(2)
    cluster.stop_replica(0)
    cluster.archives[URL].objects.clear()
    archive.replace_entries(cluster.archives[URL], [], erased_index=index)
    cluster.start_replica(0)
    cluster.commit_entry(b"version")
    erase_everywhere(cluster, [0], index)
    wait_for_archive(cluster, index)


def test_table_is_erased_after_a_restore_from_a_shortened_archive():
    cluster = ScriptedCluster(1, archive_url=URL)
    last_index = cluster.commit_entry(b"version")
    cluster.stop_machines([0])
    archive.replace_entries(cluster.archives[URL], [], erased_index=last_index + 50)
    cluster.force_generation(machine_indexes := cluster.start_machines([0]), URL)
    index = cluster.commit_entry(TABLE)
    assert archive.read_erased_index(cluster.archives[URL]) < index
    cluster.checker.may_be_erased = lambda _, data: is_table(data)
    erase_everywhere(cluster, machine_indexes, index)
    wait_for_archive(cluster, index)


def test_archive_that_refuses_to_overwrite_delays_no_commit_and_is_named(monkeypatch):
    def refuse_objects(contents):
        raise OSError("object lock")

    cluster = ScriptedCluster(3, archive_url=URL)
    index = cluster.commit_entry(TABLE)
    with monkeypatch.context() as patch:
        patch.setattr(cluster.archives[URL], "replace_objects", refuse_objects)
        erase_everywhere(cluster, range(3), index)
        cluster.scheduler.run_for(20)
        cluster.commit_entry(b"version")
        status = cluster.find_leader().log.get_status()
        assert (status.erasure_error, status.archive_erased_index) == ("object lock", 0)
    wait_for_archive(cluster, index)


@pytest.mark.parametrize("seed", range(24))
def test_random_faults_leave_no_erased_data_and_lose_no_other_entry(seed):
    assert run_schedule(seed, "erasure").counts["committed entry"]
