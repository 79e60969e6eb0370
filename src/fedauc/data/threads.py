"""Threads for NumPy work on the held-out table."""

import os
from concurrent.futures import ThreadPoolExecutor

# More threads wait for the GIL longer than they compute (journal/decisions/split-lineage.md).
BATCH_THREAD_COUNT = 2
COLUMN_THREAD_COUNT = 4  # A whole column makes each call longer.
COLUMNS_PER_THREAD = 8  # Work on a whole column takes the memory of about four columns.


def create_array_executor(max_thread_count: int = BATCH_THREAD_COUNT) -> ThreadPoolExecutor:
    return ThreadPoolExecutor(min(len(os.sched_getaffinity(0)), max_thread_count))


def create_column_executor(column_count: int) -> ThreadPoolExecutor:
    return create_array_executor(min(1 + column_count // COLUMNS_PER_THREAD, COLUMN_THREAD_COUNT))
