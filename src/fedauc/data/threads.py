"""Threads for NumPy work on the held-out table."""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa

_MAX_THREAD_COUNT = 4  # More threads wait for the GIL longer than they compute.


def create_array_executor() -> ThreadPoolExecutor:
    return ThreadPoolExecutor(min(pa.cpu_count(), _MAX_THREAD_COUNT))
