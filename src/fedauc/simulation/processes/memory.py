"""Measures the peak proportional set size (PSS) of this process and its descendants.

Reading a process's PSS walks its page tables under a lock, which would disturb round times. So it
is read again only when the resident set size, a counter, has changed.
"""

import os
import threading
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import psutil

SAMPLE_SECONDS = 0.5
RESAMPLE_RELATIVE_CHANGE = 0.05


class MemoryMonitor:
    def __init__(self) -> None:
        self.peak_bytes = 0
        self.peak_leader_bytes = 0
        self.leader_group_id: int | None = None
        self._sizes: dict[int, tuple[int, int]] = {}  # The RSS and PSS by pid, as last read.

    def take_sample(self) -> None:
        root, sizes = psutil.Process(), {}
        group_bytes: Counter[int | None] = Counter()
        for process in [root, *root.children(recursive=True)]:
            with suppress(psutil.NoSuchProcess, psutil.AccessDenied, ProcessLookupError):
                rss = process.memory_info().rss
                previous_rss, pss = self._sizes.get(process.pid, (0, 0))
                if abs(rss - previous_rss) > RESAMPLE_RELATIVE_CHANGE * previous_rss:
                    previous_rss, pss = rss, process.memory_full_info().pss
                sizes[process.pid] = previous_rss, pss
                group_bytes[os.getpgid(process.pid)] += pss + rss - previous_rss
        self._sizes = sizes
        self.peak_bytes = max(self.peak_bytes, group_bytes.total())
        leader_bytes = group_bytes[self.leader_group_id]
        self.peak_leader_bytes = max(self.peak_leader_bytes, leader_bytes)


@contextmanager
def monitor_memory() -> Iterator[MemoryMonitor]:
    monitor, is_stopped = MemoryMonitor(), threading.Event()

    def sample_until_stopped() -> None:
        while not is_stopped.wait(SAMPLE_SECONDS):
            monitor.take_sample()

    thread = threading.Thread(target=sample_until_stopped)
    thread.start()
    try:
        yield monitor
    finally:
        is_stopped.set()
        thread.join()
