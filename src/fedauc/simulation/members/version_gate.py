"""Keeps a job at a fault's version until the fault injector is ready.

A round can be faster than the injector's view of it. So members withhold updates whose base version
has reached a limit, which the injector and the member hosts share through a memory-mapped file.
"""

import asyncio
import mmap
from collections.abc import Callable
from pathlib import Path

NO_LIMIT = 2**63 - 1
POLL_SECONDS = 0.001


class VersionGate:
    def __init__(self, path: Path) -> None:
        with path.open("r+b") as file:
            self._limit = memoryview(mmap.mmap(file.fileno(), 0)).cast("q")
        self._waiters: list[tuple[int, Callable[[], None]]] = []

    @classmethod
    def create_file(cls, path: Path) -> "VersionGate":
        path.write_bytes(bytes(8))
        gate = cls(path)
        gate.set_limit(NO_LIMIT)
        return gate

    def set_limit(self, base_version: int) -> None:
        self._limit[0] = base_version

    def is_open(self, base_version: int) -> bool:
        return base_version < self._limit[0]

    def call_when_open(self, base_version: int, callback: Callable[[], None]) -> None:
        if not self._waiters:
            asyncio.get_running_loop().call_later(POLL_SECONDS, self._release_waiters)
        self._waiters.append((base_version, callback))

    def _release_waiters(self) -> None:
        waiters, self._waiters = self._waiters, []
        for base_version, callback in waiters:
            if self.is_open(base_version):
                callback()
            else:
                self.call_when_open(base_version, callback)
