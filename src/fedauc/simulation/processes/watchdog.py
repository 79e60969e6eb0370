"""Ends a simulation whose processes have failed, or that has stopped making progress."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Mapping
from typing import TypeVar

from fedauc.errors import FedaucError
from fedauc.simulation.processes.process_groups import ProcessGroup

CHECK_SECONDS = 0.25
DEFAULT_TIMEOUT_SECONDS = 180.0

Result = TypeVar("Result")


class SimulationError(FedaucError):
    """The simulation could not complete, or its result is a failure."""


class ProcessExitError(SimulationError):
    """A process exited without a scheduled fault."""


class Watchdog:
    def __init__(
        self,
        get_groups: Callable[[], Mapping[str, ProcessGroup]],
        is_stall_expected: Callable[[], bool],
    ) -> None:
        self._get_groups = get_groups
        self._is_stall_expected = is_stall_expected
        self._progress_time = 0.0

    def record_progress(self) -> None:
        self._progress_time = time.monotonic()

    async def supervise_task(
        self,
        work: Awaitable[Result],
        describe_wait: Callable[[], str],
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> Result:
        """Return the result of `work`, or cancel it and raise `SimulationError`."""
        task = asyncio.ensure_future(work)
        self.record_progress()
        try:
            while not (await asyncio.wait([task], timeout=CHECK_SECONDS))[0]:
                for name, group in self._get_groups().items():
                    if description := group.describe_unexpected_exit():
                        group.kill()
                        raise ProcessExitError(f"{name} {description}")
                if self._is_stall_expected():
                    self.record_progress()
                if time.monotonic() - self._progress_time > timeout_seconds:
                    raise SimulationError(
                        f"no progress for {timeout_seconds:g} s: {describe_wait()}"
                    )
            return task.result()
        finally:
            task.cancel()
