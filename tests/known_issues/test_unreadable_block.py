import errno
import os
from contextlib import suppress

import pytest

from fedauc.replication.filesystem import LocalFileSystem


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the write fails with EIO")
def test_write_into_an_unreadable_block_replaces_the_block(tmp_path, monkeypatch):
    (tmp_path / "file").write_bytes(b"x" * 20_000)
    read_range, write_buffers = LocalFileSystem._read_range, os.pwritev

    def fail_on_second_block(filesystem, name, offset, length):
        if offset < 8192 and offset + length > 4096:
            raise OSError(errno.EIO, "bad sector")
        return read_range(filesystem, name, offset, length)

    def fail_on_part_of_second_block(descriptor, buffers, offset):
        if any(4096 < end < 8192 for end in (offset, offset + sum(map(len, buffers)))):
            raise OSError(errno.EIO, "bad sector")
        return write_buffers(descriptor, buffers, offset)

    monkeypatch.setattr(LocalFileSystem, "_read_range", fail_on_second_block)
    monkeypatch.setattr(os, "pwritev", fail_on_part_of_second_block)
    with suppress(OSError):
        LocalFileSystem(tmp_path).write("file", 4000, [b"y" * 1000])
    assert (tmp_path / "file").read_bytes() == b"x" * 4000 + b"y" * 1000 + bytes(
        3192
    ) + b"x" * 11_808
