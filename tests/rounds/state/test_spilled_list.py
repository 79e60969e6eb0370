"""The state's history behaves like a list, and takes no memory."""

import copy
import gc
import os
import sys
from types import FunctionType, ModuleType

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedauc.replication.contract.filesystem import StorageError
from fedauc.rounds.state.replicated_state import decode_state, encode_state
from fedauc.rounds.state.spilled_list import RECENT_ITEM_COUNT, SpilledList
from tests.rounds.harness import System


def measure_memory(root):
    """Return the bytes of all objects that `root` reaches, without classes and code."""
    sizes, pending = {}, [root]
    while pending:
        item = pending.pop()
        if id(item) not in sizes and not isinstance(item, type | ModuleType | FunctionType):
            sizes[id(item)] = sys.getsizeof(item)
            pending += gc.get_referents(item)
    return sum(sizes.values())


def test_replicated_state_does_not_grow_with_the_job_count():
    system, byte_counts, jobs = System(), [], []
    for job_id in range(1, 41):
        system.start_job(rounds=1)
        system.coordinator.abort_job(job_id, "cancelled", "")
        system.run_until_idle()
        jobs.append(system.coordinator.state.get_job(job_id))
        byte_counts.append(measure_memory(system.coordinator.state))
    assert byte_counts[39] < 1.1 * byte_counts[19]
    for state in system.coordinator.state, decode_state(encode_state(system.coordinator.state)):
        assert state.list_jobs() == list(map(state.get_job, range(1, 41))) == jobs
        assert [event.action for event in state.audit_events].count("cancel") == 40


@settings(derandomize=True, deadline=None, max_examples=30)
@given(st.lists(st.text(max_size=20), min_size=1, max_size=30), st.integers(1, 12))
def test_it_equals_a_list_and_its_copy_does_not_change(items, repetition_count):
    items *= repetition_count
    spilled = SpilledList(str, items)
    copies = copy.copy(spilled), copy.deepcopy(spilled)
    spilled[-1] = "replaced"
    for _ in range(RECENT_ITEM_COUNT + 1):
        spilled.append("later")
    assert spilled[len(items) - 1] == "replaced"
    for result in copies:
        assert list(result) == [result[index] for index in range(-len(items), 0)] == items
        assert list(reversed(result)) == items[::-1] and result[1::2] == items[1::2]
    with pytest.raises(IndexError):
        spilled[0] = "spilled"


def test_items_stay_in_memory_while_the_disk_is_full(monkeypatch):
    items = list(range(40))
    spilled, write_bytes = SpilledList(int, items[:20]), os.pwrite
    with monkeypatch.context() as patch:
        patch.setattr(os, "pwrite", lambda key, data, offset: write_bytes(key, data[:3], offset))
        for item in items[20:30]:
            spilled.append(item)
    for item in items[30:]:
        spilled.append(item)
    assert list(spilled) == items and len(spilled._recent_items) == RECENT_ITEM_COUNT


@pytest.mark.parametrize("file_index", [0, 1])
@pytest.mark.parametrize("offset", [0, 7, 15, 20])
def test_damaged_file_is_an_error(file_index, offset):
    spilled = SpilledList(int, range(40))
    os.pwrite(spilled._files._descriptors[file_index], b"\xff", offset)
    with pytest.raises(StorageError, match="damaged"):
        list(spilled)
