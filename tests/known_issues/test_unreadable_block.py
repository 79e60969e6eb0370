import errno
import os
from contextlib import suppress

import pytest

from fedauc.replication import records
from fedauc.replication.filesystem import LocalFileSystem, lock_directory
from fedauc.replication.offline import open_log_read_only
from tests.replication.test_store import flush_store, open_store


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the repair's write fails with EIO")
def test_repair_replaces_an_unreadable_block_and_keeps_every_entry(tmp_path, monkeypatch):
    """Entries 2 and 3 share the second block. Only a write of that whole block succeeds."""
    entries = [bytes([number]) * 3000 for number in (1, 2, 3)]
    segment_path = tmp_path / records.get_segment_name(1)
    read_range, write_buffers = LocalFileSystem._read_range, os.pwritev
    is_unreadable = True

    def fail_on_second_block(filesystem, name, offset, length):
        overlaps_block = offset < 8192 and (length is None or offset + length > 4096)
        if is_unreadable and name == segment_path.name and overlaps_block:
            raise OSError(errno.EIO, "bad sector")
        return read_range(filesystem, name, offset, length)

    def fail_on_part_of_second_block(descriptor, buffers, offset):
        nonlocal is_unreadable
        if is_unreadable and os.path.samestat(os.fstat(descriptor), segment_path.stat()):
            end_offset = offset + sum(map(len, buffers))
            if 4096 < offset < 8192 or 4096 < end_offset < 8192:
                raise OSError(errno.EIO, "bad sector")
            is_unreadable = offset > 4096 or end_offset < 8192
        return write_buffers(descriptor, buffers, offset)

    with lock_directory(tmp_path) as filesystem:
        store = open_store(filesystem)
        for data in entries:
            store.append_entry(1, data)
        flush_store(store)
        monkeypatch.setattr(LocalFileSystem, "_read_range", fail_on_second_block)
        monkeypatch.setattr(os, "pwritev", fail_on_part_of_second_block)
        for index in (2, 3):
            store.scrub_entry(index)
            store.repair_part(index, "data", entries[index - 1])
        with suppress(OSError):
            flush_store(store)
    assert [data for *_, data in open_log_read_only(tmp_path)] == entries
