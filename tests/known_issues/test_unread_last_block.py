"""See journal/append-before-read-error.md."""

import pytest

from fedauc.replication import records
from fedauc.replication.filesystem import BLOCK_BYTES, lock_directory
from fedauc.replication.store import LogStore, StoreLimits
from tests.replication.test_store import flush_store
from tests.replication.test_unreadable_block import SEGMENT_NAME, inject_bad_blocks

EXPECTED_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a start does not read the last block"
)


@pytest.mark.parametrize("is_scrubbed", [True, pytest.param(False, marks=EXPECTED_FAILURE)])
def test_first_append_avoids_an_unreadable_last_block(tmp_path, monkeypatch, is_scrubbed):
    metadata = records.create_metadata("test", 0, 3)
    with lock_directory(tmp_path) as filesystem:
        store = LogStore(filesystem, metadata, StoreLimits())
        store.append_entry(1, b"data" * BLOCK_BYTES)
        flush_store(store)
    size = (tmp_path / SEGMENT_NAME).stat().st_size
    inject_bad_blocks(monkeypatch, tmp_path, {size - size % BLOCK_BYTES})
    with lock_directory(tmp_path) as filesystem:
        store = LogStore(filesystem, metadata, StoreLimits())
        if is_scrubbed:
            store.scrub_entry(1)
        store.append_entry(1, b"next")
        try:
            flush_store(store)
        except OSError as error:
            raise AssertionError("the append wrote into the bad block") from error
        assert store.durable_index == 2
