"""Turns a date into the log index up to which held-out tables are erased, and tracks the result.

The log's own erasure is in `fedauc.replication.consensus.erasure`. Dates use the leader's clock.
"""

import asyncio
import logging
import time
from bisect import bisect_left
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from fedauc.errors import FedaucError
from fedauc.process import run_concurrently
from fedauc.protocol.audit import Author
from fedauc.protocol.operator_messages import ErasureProgress
from fedauc.replication.contract.interface import EntryUnavailableError, ReplicatedLog
from fedauc.replication.generations.retired_logs import erase_retired_logs
from fedauc.rounds.replica.coordinator import Coordinator
from fedauc.rounds.state.records import (
    JobDescription,
    TablesErased,
    VersionRecord,
    decode_record,
    is_chunk_entry,
)
from fedauc.rounds.state.replicated_state import ClusterState

logger = logging.getLogger(__name__)

POLL_SECONDS = 0.25
MAX_RETENTION_INTERVAL_SECONDS = 3600.0
RETRY_SECONDS = 5.0


def create_erasure_record(log: ReplicatedLog, state: ClusterState, before: float) -> TablesErased:
    """May raise `EntryUnavailableError`."""
    now = time.time()

    def find_time(first_index: int) -> float:
        """An entry without a time is at most as old as the next one that has one."""
        for index in range(first_index, state.applied_index + 1):
            record = decode_record(log.read_entry(index))
            if record and record.author:
                return record.author.requested_at
            if isinstance(record, JobDescription):
                return record.submitted_at
            if isinstance(record, VersionRecord):
                return record.created_at
        return now

    erased_index = state.erasure.last_index
    indexes = range(erased_index + 1, state.applied_index + 1)
    return TablesErased(
        erased_index + bisect_left(indexes, before, key=find_time), min(before, now)
    )


class Eraser:
    """Applies the retention period on the leader, and erases this replica's retired logs."""

    def __init__(
        self,
        coordinator: Coordinator,
        log: ReplicatedLog,
        log_directory: Path,
        has_archive: bool,
        create_author: Callable[[], Author],
    ) -> None:
        self._coordinator, self._state, self._log = coordinator, coordinator.state, log
        self._log_directory, self._has_archive = log_directory, has_archive
        self._create_author = create_author
        self._retired_log_detail = "checking for retired logs"

    def get_progress(self) -> ErasureProgress:
        erasure, status = self._state.erasure, self._log.get_status()
        index, detail = status.erased_index, status.detail or "erasing its log"
        if index >= erasure.last_index and self._has_archive and status.role == "leader":
            index, detail = (
                status.archive_erased_index,
                status.erasure_error or "erasing the archive",
            )
        if job_ids := self._state.list_erasure_blockers():
            detail = f"waiting for the end of job {job_ids[0]}, which uses an earlier table"
        elif index >= erasure.last_index:
            detail = self._retired_log_detail if erasure.last_index else ""
        return ErasureProgress(erasure.last_index, index, detail)

    async def run(self) -> None:
        await run_concurrently(self._erase_retired_logs(), self._apply_retention())

    async def _erase_retired_logs(self) -> None:
        while not self._state.erasure.last_index:
            await asyncio.sleep(POLL_SECONDS)
        while self._retired_log_detail:
            try:
                await asyncio.to_thread(erase_retired_logs, self._log_directory, is_chunk_entry)
                self._retired_log_detail = ""
            except FedaucError as error:
                self._retired_log_detail = str(error)
                await asyncio.sleep(RETRY_SECONDS)

    async def _apply_retention(self) -> None:
        check_time, checked_days = 0.0, None
        while True:
            await asyncio.sleep(POLL_SECONDS)
            days = self._state.erasure.retention_days
            if days is None or not self._coordinator.is_serving():
                continue
            if days != checked_days or time.monotonic() >= check_time:
                with suppress(EntryUnavailableError):
                    await self._erase_expired_tables(days * 86400)
                interval_seconds = min(days * 3600, MAX_RETENTION_INTERVAL_SECONDS)
                check_time, checked_days = time.monotonic() + interval_seconds, days

    async def _erase_expired_tables(self, retention_seconds: float) -> None:
        erasure = self._state.erasure
        record = create_erasure_record(self._log, self._state, time.time() - retention_seconds)
        for index in range(erasure.last_index + 1, record.last_index + 1):
            if is_chunk_entry(self._log.read_entry(index)):
                break
            await asyncio.sleep(0)  # Reading old versions must not delay a round.
        else:
            return
        if self._coordinator.is_serving() and self._state.erasure == erasure:
            author = self._create_author()
            self._coordinator.propose_record(
                TablesErased(record.last_index, record.before, author=author)
            )
            logger.info("erasing the held-out tables up to log entry %d", record.last_index)
