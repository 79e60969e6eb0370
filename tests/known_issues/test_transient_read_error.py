"""See journal/transient-read-error-persisted.md."""

import errno

import pytest

from fedauc.replication import records
from fedauc.replication.filesystem import LocalFileSystem, lock_directory
from fedauc.replication.store import LogStore, StoreLimits
from tests.replication.test_store import flush_store


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a peer's copy ends the damage")
def test_entry_is_available_again_after_a_transient_read_error(tmp_path, monkeypatch):
    def raise_read_error(*arguments):
        raise OSError(errno.EIO, "transient error")

    with lock_directory(tmp_path) as filesystem:
        metadata = records.create_metadata("test", 0, 1)
        store = LogStore(filesystem, metadata, StoreLimits(cache_bytes=0))
        store.append_entry(1, b"data")
        flush_store(store)
        with monkeypatch.context() as patch:
            patch.setattr(LocalFileSystem, "_read_range", raise_read_error)
            store.scrub_entry(1)
        store.scrub_entry(1)
        assert not store.damaged_parts
