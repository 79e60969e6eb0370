"""Threads for NumPy and Arrow work on a table. A stream stays in order, with bounded memory."""

import os
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from contextlib import contextmanager
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

# More threads wait for the GIL longer than they compute (journal/decisions/split-lineage.md).
BATCH_THREAD_COUNT = 2
COLUMN_THREAD_COUNT = 4  # A whole column makes each call longer.
COLUMNS_PER_THREAD = 8  # Work on a whole column takes the memory of about four columns.
MIN_THREADED_CELL_COUNT = 1 << 21  # A few milliseconds of work.

Item = TypeVar("Item")
Result = TypeVar("Result")


def create_array_executor(max_thread_count: int = BATCH_THREAD_COUNT) -> ThreadPoolExecutor:
    return ThreadPoolExecutor(min(len(os.sched_getaffinity(0)), max_thread_count))


def create_column_executor(column_count: int) -> ThreadPoolExecutor:
    return create_array_executor(min(1 + column_count // COLUMNS_PER_THREAD, COLUMN_THREAD_COUNT))


def hash_row_blocks(
    hash_rows: Callable[[NDArray[np.float32]], NDArray[np.uint64]], rows: NDArray[np.float32]
) -> NDArray[np.uint64]:
    """Return `hash_rows(rows)`, from one block of rows per thread."""
    if rows.size < MIN_THREADED_CELL_COUNT:
        return hash_rows(rows)
    with create_array_executor(COLUMN_THREAD_COUNT) as executor:
        blocks = np.array_split(rows, COLUMN_THREAD_COUNT)
        return np.concatenate(list(executor.map(hash_rows, blocks)))


@contextmanager
def open_generator_executor(thread_count: int, name: str = "") -> Iterator[Executor]:
    """Yield an executor for a generator. Closing that generator early joins no thread.

    The garbage collector can close it in any thread, also one that holds a lock which a join needs.
    """
    executor, is_abandoned = ThreadPoolExecutor(thread_count, name), False
    try:
        yield executor
    except GeneratorExit:
        is_abandoned = True
        raise
    finally:
        executor.shutdown(wait=not is_abandoned, cancel_futures=is_abandoned)


def submit_ahead(
    executor: Executor, function: Callable[[Item], Result], items: Iterable[Item], ahead_count: int
) -> Iterator[tuple[Item, Future[Result]]]:
    """Yield each item with its future, once the next `ahead_count` items are submitted too.

    An error of `items` is raised after the earlier items, so `ahead_count` changes no result.
    """
    pending: deque[tuple[Item, Future[Result]]] = deque()
    try:
        for item in items:
            pending.append((item, executor.submit(function, item)))
            if len(pending) > ahead_count:
                yield pending.popleft()
    except Exception:
        yield from pending
        raise
    yield from pending


def prefetch_items(items: Iterator[Item]) -> Iterator[Item]:
    """Yield `items`, which must not include None. A thread computes the next one meanwhile."""
    with open_generator_executor(1) as executor:
        future = executor.submit(next, items, None)
        while (item := future.result()) is not None:
            future = executor.submit(next, items, None)
            yield item


def map_on_threads(
    function: Callable[[Item], Result],
    items: Iterable[Item],
    thread_count: int = BATCH_THREAD_COUNT,
) -> Iterator[tuple[Item, Result]]:
    with open_generator_executor(thread_count) as executor:
        for item, future in submit_ahead(executor, function, items, thread_count):
            yield item, future.result()
