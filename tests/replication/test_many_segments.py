"""Logs with hundreds of segments."""

import sys

import pytest

from fedauc.replication.contract import records
from tests.replication.test_store import append_entries, create_store, flush_store, open_store


@pytest.mark.parametrize("suffixes", [(".index",), (".index", ".segment")])
def test_entries_are_read_if_every_segment_loses_its_first_slot(suffixes):
    disk, store = create_store()
    for _ in range(sys.getrecursionlimit() // 2):
        append_entries(store, 1, 3)
        flush_store(store)
    store = open_store(disk)
    for _, name in records.list_files_by_index(disk, suffixes):
        disk.damage_file(name, (0, bytes(records.RECORD_PREFIX_BYTES)))
    for index in range(3, store.last_index, 3):
        assert store.read_part(index, "data") == b"1:%d" % index
        assert store.is_gap(index - 2) == ((index - 2, "header") in store.damaged_parts)
    assert store.is_gap(1) == (".segment" in suffixes)
