"""Faults on real files, under `LogService`."""

import asyncio
import errno
import os
import shutil
from contextlib import suppress

import pytest

from fedauc.replication.contract.filesystem import LocalFileSystem, StorageError
from fedauc.replication.contract.interface import EntryUnavailableError
from fedauc.replication.contract.records import INDEX_SLOT_BYTES, RECORD_PREFIX_BYTES
from fedauc.replication.storage.offline import open_log_read_only
from fedauc.replication.storage.seal import seal_log
from tests.replication.services import VERSIONS, commit_versions, run_cluster, wait_for_intact_logs
from tests.support import wait_until_async


def zero_header_sector(directory, version):
    (segment,) = directory.glob("*.segment")
    content = bytearray(segment.read_bytes())
    offset = content.index(VERSIONS[version - 1]) - RECORD_PREFIX_BYTES
    content[offset : offset + 512] = bytes(512)
    segment.write_bytes(content)


def delete_files(directory, pattern):
    for path in list(directory.glob(pattern)):
        path.unlink()


@pytest.mark.parametrize(
    ("zeroed_versions", "deleted_patterns"),
    [
        ([5, 10, 15], []),
        ([5, 10, 15], ["*.index"] * 3),
        ([60, 60], []),
        ([], ["*.segment"] * 2),
        ([], ["metadata"] * 3),
    ],
)
def test_damage_on_several_stopped_replicas_is_repaired(
    tmp_path, zeroed_versions, deleted_patterns
):
    async def run_test():
        async with run_cluster(tmp_path, 3) as cluster:
            await commit_versions(cluster)
            for replica_id in range(3):
                await cluster.stop_replica(replica_id)
            for directory, version in zip(cluster.directories, zeroed_versions, strict=False):
                zero_header_sector(directory, version)
            for directory, pattern in zip(cluster.directories, deleted_patterns, strict=False):
                delete_files(directory, pattern)
            for replica_id in range(3):
                cluster.start_replica(replica_id)
            await wait_for_intact_logs(cluster.directories)
            await cluster.commit_entry(b"later")

    asyncio.run(run_test())


def test_follower_whose_log_is_deleted_acknowledges_nothing_until_it_has_recovered(tmp_path):
    async def run_test():
        async with run_cluster(tmp_path, 3) as cluster:
            await commit_versions(cluster)
            leader = await wait_until_async(cluster.find_leader)
            stopped_id, emptied_id = (
                key for key in range(3) if cluster.services[key] is not leader
            )
            await cluster.stop_replica(stopped_id)
            delete_files(cluster.directories[emptied_id], "*")
            index = leader.propose_entry(b"on one disk")
            emptied = cluster.services[emptied_id]
            await wait_until_async(
                lambda: (
                    emptied.get_status().role == "recovering"
                    or leader.get_status().commit_index >= index
                )
            )
            assert leader.get_status().commit_index < index
            cluster.start_replica(stopped_id)
            await wait_for_intact_logs(cluster.directories)

    asyncio.run(run_test())


def test_idle_leader_restores_its_deleted_log_directory(tmp_path):
    async def run_test():
        async with run_cluster(tmp_path, 3) as cluster:
            await commit_versions(cluster)
            leader = await wait_until_async(cluster.find_leader)
            shutil.rmtree(cluster.directories[leader.get_status().leader_id])
            await wait_for_intact_logs(cluster.directories)

    asyncio.run(run_test())


@pytest.mark.parametrize("call_index", range(8))
def test_log_directory_vanishes_while_it_is_reopened(tmp_path, monkeypatch, call_index):
    """`rm -r` deletes the files first, and the directory before the system call `call_index`."""
    directory, paths = tmp_path / "0", []

    def intercept_call(function):
        def call_function(path, *arguments, **options):
            if str(path).startswith(str(directory)) and (paths or function.__name__ == "mkdir"):
                paths.append(path)
                if len(paths) == call_index + 1:
                    directory.rename(tmp_path / "deleted")
            return function(path, *arguments, **options)

        return call_function

    async def run_test():
        async with run_cluster(tmp_path, 3) as cluster:
            index = await cluster.commit_entry(b"data")
            for name in ("mkdir", "stat", "open"):
                monkeypatch.setattr(os, name, intercept_call(getattr(os, name)))
            delete_files(directory, "*")
            await wait_until_async(lambda: len(paths) > call_index)
            task, service = cluster.tasks[0], cluster.services[0]
            await wait_until_async(lambda: task.done() or any(directory.glob("*.segment")))
            assert not task.done()
            await cluster.wait_for_commit(index)
            assert service.read_entry(index) == b"data"

    asyncio.run(run_test())


def test_recover_accepts_a_backup_whose_index_is_newer_than_its_segment(tmp_path):
    async def run_test():
        async with run_cluster(tmp_path, 1) as cluster:
            await commit_versions(cluster)
            shutil.copytree(tmp_path / "0", tmp_path / "backup")
            for _ in range(3):
                await cluster.commit_entry(b"later")
            shutil.copy(*(tmp_path / "0").glob("*.index"), tmp_path / "backup")

    asyncio.run(run_test())
    with pytest.raises(StorageError, match=r"entries 62 to 64 may be committed.*through 64"):
        seal_log(tmp_path / "backup", "test", 0, 1)
    assert seal_log(tmp_path / "backup", "test", 0, 1, 64).last_index == 1 + len(VERSIONS)
    asyncio.run(wait_for_intact_logs([tmp_path / "backup"]))


def test_unreadable_block_reads_as_zeros(tmp_path, monkeypatch):
    (tmp_path / "file").write_bytes(b"x" * 20_000)
    read_range = LocalFileSystem._read_range

    def fail_on_second_block(filesystem, name, offset, length):
        if offset < 8192 and (length is None or offset + length > 4096):
            raise OSError(errno.EIO, "bad sector")
        return read_range(filesystem, name, offset, length)

    monkeypatch.setattr(LocalFileSystem, "_read_range", fail_on_second_block)
    assert LocalFileSystem(tmp_path).read("file", 96) == b"x" * 4000 + bytes(4096) + b"x" * 11_808


def test_read_error_stops_the_replica_and_not_its_caller(tmp_path, monkeypatch):
    def fail_to_open(*_):
        raise OSError(errno.EMFILE, "Too many open files")

    async def run_test():
        async with run_cluster(tmp_path, 1) as cluster:
            index = await cluster.commit_entry(b"data")
            await cluster.stop_replica(0)
            cluster.start_replica(0)
            await cluster.commit_entry(b"later")
            with monkeypatch.context() as patch:
                patch.setattr(LocalFileSystem, "_read_range", fail_to_open)
                with pytest.raises((OSError, EntryUnavailableError)) as error:
                    cluster.services[0].read_entry(index)
            assert error.type is EntryUnavailableError
            with pytest.raises(StorageError, match="this replica stops"):
                await cluster.tasks[0]

    asyncio.run(run_test())


@pytest.mark.parametrize("suffixes", [(".segment",), (".segment", ".index"), ("",)])
@pytest.mark.parametrize("missing_slot_count", [0, 1, 30])
def test_transient_read_error_during_recover_deletes_no_entry(
    tmp_path, monkeypatch, suffixes, missing_slot_count
):
    read_range = LocalFileSystem._read_range

    def fail_to_read(filesystem, name, offset, length):
        if name.endswith(suffixes):
            raise OSError(errno.EIO, "transient error")
        return read_range(filesystem, name, offset, length)

    async def write_log():
        async with run_cluster(tmp_path, 1) as cluster:
            await commit_versions(cluster)

    asyncio.run(write_log())
    (index_path,) = (tmp_path / "0").glob("*.index")  # No commit waits for its sync.
    os.truncate(index_path, index_path.stat().st_size - missing_slot_count * INDEX_SLOT_BYTES)
    with monkeypatch.context() as patch, suppress(StorageError):
        patch.setattr(LocalFileSystem, "_read_range", fail_to_read)
        seal_log(tmp_path / "0", "test", 0, 1)
    assert [data for *_, data in open_log_read_only(tmp_path / "0") if data] == VERSIONS
