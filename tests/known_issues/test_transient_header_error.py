"""See journal/transient-read-error-persisted.md."""

import pytest

from fedauc.replication import records
from fedauc.replication.filesystem import LocalFileSystem, lock_directory
from fedauc.replication.store import LogStore, StoreLimits
from tests.replication.test_store import flush_store
from tests.replication.test_transient_read_error import raise_read_error


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a gap is not read again")
def test_header_is_available_again_after_a_transient_error_in_both_files(tmp_path, monkeypatch):
    with lock_directory(tmp_path) as filesystem:
        metadata, limits = records.create_metadata("test", 0, 1), StoreLimits(segment_entry_count=2)
        store = LogStore(filesystem, metadata, limits)
        for _ in range(8):
            store.append_entry(1, b"data")
            flush_store(store)
        store = LogStore(filesystem, metadata, limits)
        with monkeypatch.context() as patch:
            patch.setattr(LocalFileSystem, "_read_range", raise_read_error)
            store.scrub_entry(1)
        store.scrub_entry(1)
        assert not store.damaged_parts
