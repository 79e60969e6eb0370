"""Turns a date into the chunks that are erased, and tracks the result.

`fedauc.rounds.state.table_history` selects them, and `fedauc.replication.consensus.erasure` erases.
"""

import asyncio
import logging
import math
import time
from collections.abc import Callable
from contextlib import suppress

from msgspec.structs import replace

from fedauc.coordinator.api.leader_log import LeaderLog, NotLeaderError
from fedauc.deployment.config import ReplicaConfig
from fedauc.errors import FedaucError
from fedauc.process import run_concurrently
from fedauc.protocol.operator_messages import EraseTables, ErasureProgress
from fedauc.replication.contract.interface import ReplicatedLog
from fedauc.replication.generations.retired_logs import erase_retired_logs
from fedauc.rounds.replica.coordinator import Coordinator
from fedauc.rounds.state.records import TablesErased, select_erased_data
from fedauc.rounds.state.replicated_state import ClusterState
from fedauc.rounds.state.table_history import (
    CLOCK_TOLERANCE_SECONDS,
    StoredChunk,
    find_last_old_index,
    select_erased_chunks,
)

logger = logging.getLogger(__name__)

POLL_SECONDS = 0.25
MAX_RETENTION_INTERVAL_SECONDS = 3600.0
RETRY_SECONDS = 5.0


def create_requested_erasure(state: ClusterState, request: EraseTables, now: float) -> TablesErased:
    """The recorded times are compared with the later of the sender's and this clock's date."""
    sent_at = now if request.sent_at is None else request.sent_at
    before = math.inf if request.before >= sent_at else request.before
    if now > sent_at + CLOCK_TOLERANCE_SECONDS:
        before += now - sent_at
    record, _ = create_erasure_record(state, before, now)
    before = min(request.before, sent_at)
    return replace(record, before=before, are_copies_deleted=request.are_copies_deleted)


def create_erasure_record(
    state: ClusterState, before: float, now: float
) -> tuple[TablesErased, set[int]]:
    """Return the record, and the indexes of the chunks that it adds to the earlier erasures."""
    events, erased_index = list(state.table_events), state.erasure.last_index
    chunks = [item for item in events if isinstance(item, StoredChunk)]
    times = {item.log_index: item.uploaded_at for item in chunks}
    times |= {item.log_index: item.time for item in state.audit_events}
    times[state.applied_index + 1] = now
    known_times = {key: item for key, item in times.items() if item and key > erased_index}
    # Chunks can arrive in any order, so their senders' times contradict no other time.
    old_indexes = (item.log_index for item in chunks if item.sent_at and item.sent_at < before)
    last_old_index = max([find_last_old_index(known_times, before), *old_indexes])
    indexes = select_erased_chunks(events, last_old_index)
    new_indexes = {*known_times, *(item.log_index for item in chunks)} - indexes
    end_index = min((key for key in new_indexes if key > last_old_index), default=max(times))
    last_index = end_index - 1 if last_old_index else erased_index
    later_indexes = sorted(index for index in indexes if index > last_index)
    return TablesErased(last_index, before, later_indexes), indexes


class Eraser:
    """Applies the retention period on the leader, and erases this replica's retired logs."""

    def __init__(
        self,
        config: ReplicaConfig,
        coordinator: Coordinator,
        log: ReplicatedLog,
        leader_log: LeaderLog,
        has_archive: bool,
        describe_copies: Callable[[], str],
    ) -> None:
        self._coordinator, self._state, self._log = coordinator, coordinator.state, log
        self._config, self._leader_log, self._has_archive = config, leader_log, has_archive
        self._describe_copies = describe_copies
        self._retired_log_error = ""
        self._retired_record_index = 0  # Of the erasure after which they were last checked.

    def get_progress(self) -> ErasureProgress:
        erasure, status = self._state.erasure, self._log.get_status()
        index, detail = status.erased_index, ""
        if job_ids := self._state.list_erasure_blockers():
            detail = f"waiting for the end of job {job_ids[0]}, which uses an earlier table"
        elif index < erasure.last_index or status.unerased_count:
            detail = status.detail or "erasing its log"
        elif self._has_archive and status.role == "leader":
            index = status.archive_erased_index
            if index < erasure.last_index or status.archive_unerased_count:
                detail = status.erasure_error or "erasing the archive"
        if not detail and self._retired_record_index < erasure.record_index:
            detail = self._retired_log_error or "checking for retired logs"
        if not detail and erasure.record_index:
            detail = self._describe_copies()
        return ErasureProgress(erasure.last_index, index, detail, erasure.record_index)

    async def run(self) -> None:
        await run_concurrently(self._erase_retired_logs(), self._check_retention())

    async def apply_retention(self) -> None:
        """Commit the erasure of the tables that have expired. Raises `NotLeaderError`."""
        state, leader_log = self._state, self._leader_log
        await leader_log.wait_for_pending_changes()
        leader_log.require_leadership()
        if (days := state.erasure.retention_days) is None:
            return
        now = time.time()
        record, indexes = create_erasure_record(state, now - days * 86400, now)
        if indexes:
            index = leader_log.propose_record(record, self._config.credentials.identity)
            logger.info("erasing the held-out tables up to log entry %d", record.last_index)
            await leader_log.wait_until(lambda: state.applied_index >= index)

    async def _erase_retired_logs(self) -> None:
        directory = self._config.log_directory
        while True:
            await asyncio.sleep(POLL_SECONDS)
            if (record_index := self._state.erasure.record_index) > self._retired_record_index:
                try:
                    await asyncio.to_thread(erase_retired_logs, directory, select_erased_data)
                    self._retired_record_index, self._retired_log_error = record_index, ""
                except FedaucError as error:
                    self._retired_log_error = str(error)
                    await asyncio.sleep(RETRY_SECONDS)

    async def _check_retention(self) -> None:
        check_time, checked_days = 0.0, None
        while True:
            await asyncio.sleep(POLL_SECONDS)
            days = self._state.erasure.retention_days
            if days is None or not self._coordinator.is_serving():
                continue
            if days != checked_days or time.monotonic() >= check_time:
                with suppress(NotLeaderError):
                    await self.apply_retention()
                    interval_seconds = min(days * 3600, MAX_RETENTION_INTERVAL_SECONDS)
                    check_time, checked_days = time.monotonic() + interval_seconds, days
