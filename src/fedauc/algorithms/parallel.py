"""Runs a few large blocks of array work on threads. NumPy releases the GIL in large operations.

The caller fixes the blocks and combines their results in order, so no result depends on the thread
count. A process computes serially until it calls `start_threads`. More threads, or blocks of many
small operations, are slower than one thread (journal/decisions/round-speed.md).
"""

import os
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

THREAD_COUNT = 3  # With the caller.

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")
_OtherResult = TypeVar("_OtherResult")

_executor: ThreadPoolExecutor | None = None


def start_threads() -> None:
    """The process must not fork afterwards."""
    global _executor
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) > THREAD_COUNT:
        # Without disjoint cores, the kernel often wakes the threads on the same one.
        core_sets = [cores[index::THREAD_COUNT] for index in range(1, THREAD_COUNT)]
        _executor = ThreadPoolExecutor(
            len(core_sets), "blocks", lambda: os.sched_setaffinity(0, core_sets.pop())
        )


def map_in_parallel(function: Callable[[_Item], _Result], items: Sequence[_Item]) -> list[_Result]:
    """The caller computes each item that no thread has started, so a busy machine costs little."""
    if _executor is None or len(items) < 2:
        return list(map(function, items))
    futures = [_executor.submit(function, item) for item in items[:-1]]
    results = {len(futures): function(items[-1])}
    for index in reversed(range(len(futures))):
        if futures[index].cancel():
            results[index] = function(items[index])
    return [results[i] if i in results else futures[i].result() for i in range(len(items))]


def call_in_parallel(
    first: Callable[[], _Result], second: Callable[[], _OtherResult]
) -> tuple[_Result, _OtherResult]:
    results: list[Any] = map_in_parallel(lambda function: function(), [first, second])
    return results[0], results[1]
