"""Runs large blocks of array work on threads. NumPy releases the GIL in large operations.

The caller fixes the blocks and combines their results in order, so no result depends on the thread
count. A process computes serially until it calls `start_threads`. Blocks of many small operations
are slower on threads than on one (journal/decisions/round-computation.md).
"""

import os
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any, TypeVar

import numpy as np

MIN_THREAD_COUNT, MAX_THREAD_COUNT = 3, 8  # With the caller.

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")
_OtherResult = TypeVar("_OtherResult")

_executor: ThreadPoolExecutor | None = None


def start_threads(process_count: int = 1) -> None:
    """`process_count` such processes share the cores. The process must not fork afterwards."""
    global _executor
    cores = sorted(os.sched_getaffinity(0))
    thread_count = min(len(cores) // process_count, MAX_THREAD_COUNT)
    if thread_count >= MIN_THREAD_COUNT:
        # Without disjoint cores, the kernel often wakes the threads on the same one.
        core_sets = [cores[index::thread_count] for index in range(1, thread_count)]

        def pin_thread() -> None:
            with suppress(OSError):  # A thread starts at first use, maybe in a smaller cpuset.
                os.sched_setaffinity(0, core_sets.pop())

        _executor = ThreadPoolExecutor(len(core_sets), "blocks", pin_thread)


def has_threads() -> bool:
    return _executor is not None


def map_in_parallel(
    function: Callable[[_Item], _Result], items: Sequence[_Item], is_enabled: bool = True
) -> list[_Result]:
    """The caller computes each item that no thread has started.

    So a busy machine costs little, and `function` may itself call `map_in_parallel`.
    """
    if _executor is None or len(items) < 2 or not is_enabled:
        return list(map(function, items))
    pending_indexes, results = deque(range(len(items))), dict[int, _Result]()

    def compute_items() -> None:
        while True:
            try:
                index = pending_indexes.popleft()
            except IndexError:
                return
            results[index] = function(items[index])

    futures = [
        _executor.submit(compute_items) for _ in range(min(len(items), MAX_THREAD_COUNT) - 1)
    ]
    try:
        compute_items()
    finally:
        pending_indexes.clear()
    for future in [future for future in futures if not future.cancel()]:
        future.result()
    return [results[index] for index in range(len(items))]


def create_generators(generator: np.random.Generator, count: int) -> list[np.random.Generator]:
    """Return one generator for each of `count` blocks. The first is `generator` itself."""
    seeds = (generator.integers(2**63, size=2) for _ in range(1, count))
    return [generator, *map(np.random.default_rng, seeds)]


def call_in_parallel(
    first: Callable[[], _Result], second: Callable[[], _OtherResult]
) -> tuple[_Result, _OtherResult]:
    results: list[Any] = map_in_parallel(lambda function: function(), [first, second])
    return results[0], results[1]
