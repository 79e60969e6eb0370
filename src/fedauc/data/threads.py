"""Threads for NumPy and Arrow work on a table."""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from numpy.typing import NDArray

# More threads wait for the GIL longer than they compute (journal/decisions/split-lineage.md).
BATCH_THREAD_COUNT = 2
COLUMN_THREAD_COUNT = 4  # A whole column makes each call longer.
COLUMNS_PER_THREAD = 8  # Work on a whole column takes the memory of about four columns.
MIN_THREADED_CELL_COUNT = 1 << 21  # A few milliseconds of work.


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
