"""The rows that a member reads for a job that is announced, and may start hours later or never.

They serve only the announced submission. The member checks its files and its consent again before
it uses them.
"""

import asyncio
from collections.abc import Callable
from concurrent.futures import Executor
from contextlib import suppress

from msgspec.structs import replace

from fedauc.member.data_loader import CheckedRows
from fedauc.protocol.member_messages import Assignment
from fedauc.timeouts import TIMEOUTS
from fedauc.training.contract.interface import LocalTrainer

LoadedJob = tuple[CheckedRows, LocalTrainer | None]


class RowPrefetch:
    def __init__(
        self,
        executor: Executor,
        read_files: Callable[[Assignment], LoadedJob],
        is_current: Callable[[CheckedRows], bool],
    ) -> None:
        """Both functions run in `executor`."""
        self.future: asyncio.Future[LoadedJob | None] | None = None
        self._executor, self._read_files, self._is_current = executor, read_files, is_current
        self._assignment: Assignment | None = None
        self._timer: asyncio.TimerHandle | None = None

    def start_reading(self, assignment: Assignment) -> None:
        """Has no effect during an earlier read, so that announcements cannot queue reads."""
        if self.future is None or self.future.done():
            self.discard_rows()
            self._assignment, loop = assignment, asyncio.get_running_loop()
            self.future = loop.run_in_executor(self._executor, self._try_reading, assignment)
            self._timer = loop.call_later(TIMEOUTS.staging_seconds, self.discard_rows)

    async def refresh_rows(self) -> None:
        """Read again if the files or the consent have changed. A failed read is not repeated."""
        future, assignment, loop = self.future, self._assignment, asyncio.get_running_loop()
        if not (future and assignment and future.done()):
            return
        if (loaded := future.result()) is None:
            self.discard_rows()
            return
        is_stale = await loop.run_in_executor(self._executor, self._is_stale, loaded[0])
        if is_stale and self.future is future:
            self.future = loop.run_in_executor(self._executor, self._try_reading, assignment)

    async def take_rows(self, assignment: Assignment) -> LoadedJob | None:
        """Return the rows if they suit `assignment`. In any case they are no longer held."""
        future, announced = self.future, self._assignment
        self.discard_rows()
        job_id = assignment.job_id  # Another model's job may have taken the announced ID.
        if not (future and announced and replace(announced, job_id=job_id) == assignment):
            return None
        loaded = await future
        if loaded is None or any(fault.kind == "unreadable" for fault in loaded[0].faults):
            return None  # A read error may have passed, although the file's revision is the same.
        if job_id == announced.job_id:
            return loaded
        checked, trainer = loaded
        job = replace(checked.job, job_id=job_id)
        if job.new_data_job_id == announced.job_id:
            job = replace(job, new_data_job_id=job_id)
        return checked._replace(job=job), trainer

    def discard_rows(self) -> None:
        self.future = self._assignment = None
        if self._timer:
            self._timer.cancel()

    def _try_reading(self, assignment: Assignment) -> LoadedJob | None:
        with suppress(Exception):  # The job reads the files again, and reports the error.
            return self._read_files(assignment)
        return None

    def _is_stale(self, checked: CheckedRows) -> bool:
        with suppress(Exception):  # The next read has the same error.
            return not self._is_current(checked)
        return True
