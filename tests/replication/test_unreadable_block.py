"""A bad block fails every read and partial write, until one write replaces all of it."""

import asyncio
import errno
from random import Random

import pytest

from fedauc.replication import records
from fedauc.replication.filesystem import LocalFileSystem
from fedauc.replication.store import LogStore, StoreLimits
from tests.replication.test_damaged_files import commit_versions, wait_for_intact_logs
from tests.replication.test_service import run_cluster
from tests.replication.test_store import flush_store

BLOCK_BYTES = 4096
SEGMENT_NAME = records.get_segment_name(1)


def inject_bad_blocks(monkeypatch, directory, bad_offsets):
    """A write removes the blocks that it replaces from `bad_offsets`."""
    read_range, write_buffers = LocalFileSystem._read_range, LocalFileSystem.write

    def list_bad_offsets(filesystem, name, start, end):
        is_affected = (filesystem._directory, name) == (directory, SEGMENT_NAME)
        return [
            item for item in list(bad_offsets) if is_affected and start - BLOCK_BYTES < item < end
        ]

    def read_or_fail(filesystem, name, offset, length):
        if list_bad_offsets(
            filesystem, name, offset, 1 << 60 if length is None else offset + length
        ):
            raise OSError(errno.EIO, "bad sector")
        return read_range(filesystem, name, offset, length)

    def write_or_fail(filesystem, name, offset, buffers):
        end_offset = offset + sum(map(len, buffers))
        for bad_offset in list_bad_offsets(filesystem, name, offset, end_offset):
            if bad_offset < offset or end_offset < bad_offset + BLOCK_BYTES:
                raise OSError(errno.EIO, "bad sector")
            bad_offsets.remove(bad_offset)
        write_buffers(filesystem, name, offset, buffers)

    monkeypatch.setattr(LocalFileSystem, "_read_range", read_or_fail)
    monkeypatch.setattr(LocalFileSystem, "write", write_or_fail)


def check_block_repair(directory, monkeypatch, seed, select_offsets, is_transient=False):
    random, filesystem, bad_offsets = Random(seed), LocalFileSystem(directory), set()
    store = LogStore(filesystem, records.create_metadata("test", 0, 3), StoreLimits(cache_bytes=0))
    entries = [random.randbytes(random.choice((0, 30, 3000, 9000))) for _ in range(40)]
    for data in entries:
        store.append_entry(1, data)
    flush_store(store)
    expected = (directory / SEGMENT_NAME).read_bytes()
    inject_bad_blocks(monkeypatch, directory, bad_offsets)
    bad_offsets.update(select_offsets(random, range(0, len(expected), BLOCK_BYTES)))
    for index in range(len(entries), 0, -1):
        store.scrub_entry(index)
    if is_transient:
        bad_offsets.clear()
    try:
        for index, part in random.sample(list(store.damaged_parts), len(store.damaged_parts)):
            if (index, part) in store.damaged_parts:
                store.repair_part(index, part, entries[index - 1])
            flush_store(store)
            assert store.read_part(index, part) == entries[index - 1]
            assert (directory / SEGMENT_NAME).read_bytes() == expected
    except OSError as error:
        raise AssertionError("the repair's write failed") from error
    finally:
        filesystem.close()
    assert not bad_offsets and not store.damaged_parts


@pytest.mark.parametrize("is_transient", [False, True])
@pytest.mark.parametrize("seed", range(20))
def test_repair_replaces_unreadable_blocks_and_keeps_every_entry(
    tmp_path, monkeypatch, seed, is_transient
):
    def select_offsets(random, offsets):
        return random.sample(offsets[:-1], random.randint(1, 8))

    check_block_repair(tmp_path, monkeypatch, seed, select_offsets, is_transient)


def test_replica_repairs_unreadable_blocks_from_its_peers(tmp_path, monkeypatch):
    async def run_test():
        async with run_cluster(tmp_path, 3) as cluster:
            await commit_versions(cluster)
            await cluster.stop_replica(0)
            bad_offsets = {BLOCK_BYTES * index for index in (0, 5, 6, 9)}
            inject_bad_blocks(monkeypatch, cluster.directories[0], bad_offsets)
            cluster.start_replica(0)
            await wait_for_intact_logs(cluster.directories)
            assert not bad_offsets and not cluster.tasks[0].done()

    asyncio.run(run_test())
