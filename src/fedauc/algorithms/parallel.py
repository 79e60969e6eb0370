"""Runs independent blocks of array work on threads. NumPy releases the GIL in large operations.

The caller fixes the blocks and combines their results in order, so no result depends on the thread
count. A process computes serially until it calls `start_threads`.
"""

import os
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

MAX_THREAD_COUNT = 6  # More threads mostly wait for the GIL (journal/round-speed.md).

_Item = TypeVar("_Item")
_First = TypeVar("_First")
_Second = TypeVar("_Second")

_executor: ThreadPoolExecutor | None = None


def start_threads() -> None:
    """The process must not fork afterwards."""
    global _executor
    thread_count = min(len(os.sched_getaffinity(0)), MAX_THREAD_COUNT)
    if thread_count > 1:
        _executor = ThreadPoolExecutor(thread_count - 1, "blocks")


def map_in_parallel(function: Callable[[_Item], _First], items: Iterable[_Item]) -> list[_First]:
    """The caller computes each item that no thread has started, so a nested call cannot block."""
    items = list(items)
    if _executor is None or len(items) < 2:
        return list(map(function, items))
    futures = [_executor.submit(function, item) for item in items[:-1]]
    results = {len(futures): function(items[-1])}
    for index in reversed(range(len(futures))):
        if futures[index].cancel():
            results[index] = function(items[index])
    return [results[i] if i in results else futures[i].result() for i in range(len(items))]


def call_in_parallel(
    first: Callable[[], _First], second: Callable[[], _Second]
) -> tuple[_First, _Second]:
    if _executor is None:
        return first(), second()
    future = _executor.submit(second)
    return first(), second() if future.cancel() else future.result()
