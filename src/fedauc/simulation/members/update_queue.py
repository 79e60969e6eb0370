"""Orders the work of the members that share a process, so that each stage's code stays in cache."""

import asyncio
from collections.abc import Callable

GROUP_SIZE = 6  # A larger group would delay the replicas' work on the first updates.

Stage = Callable[[], "Stage | None"]


class UpdateQueue:
    def __init__(self) -> None:
        self._stages: list[Stage] = []

    def add_stage(self, stage: Stage) -> None:
        """`stage` runs after the pending messages have been received. It returns its successor."""
        if not self._stages:
            asyncio.get_running_loop().call_soon(self._run_stages)
        self._stages.append(stage)

    def _run_stages(self) -> None:
        """Run one group, so that the event loop receives its credit before the next computes."""
        group, self._stages = self._stages[:GROUP_SIZE], self._stages[GROUP_SIZE:]
        if self._stages:
            asyncio.get_running_loop().call_soon(self._run_stages)
        while group:
            group = [successor for stage in group if (successor := stage())]
