"""The leader's log, for coroutines: they append records, and wait until those are applied."""

import asyncio
import time
from collections.abc import Callable

import msgspec

from fedauc.errors import FedaucError
from fedauc.pki.identity import Identity
from fedauc.protocol import operator_messages as api
from fedauc.protocol.audit import Author
from fedauc.protocol.operator_errors import StaleRequestError
from fedauc.replication.contract.interface import ReplicatedLog
from fedauc.rounds.leader.submission import move_probe_rows
from fedauc.rounds.replica.coordinator import Coordinator
from fedauc.rounds.state.records import ChunkStored, JobDescription, JobQueued, JobStarted, Record


class NotLeaderError(FedaucError):
    """The client repeats its request on another replica."""


class LeaderLog:
    def __init__(
        self, coordinator: Coordinator, log: ReplicatedLog, schedule_advance: Callable[[], None]
    ) -> None:
        self._coordinator, self._state, self._log = coordinator, coordinator.state, log
        self._schedule_advance = schedule_advance
        self.require_job_storage: Callable[[], None] = lambda: None
        self._waiters: dict[asyncio.Future[None], tuple[int, Callable[[], bool]]] = {}

    def wake_waiters(self) -> None:
        """Called after each `Coordinator.advance_state`."""
        for future, (term, condition) in self._waiters.items():
            if not future.done() and (term != self._coordinator.serving_term or condition()):
                future.set_result(None)

    async def wait_for_linearizable_read(self) -> None:
        self.require_leadership()
        confirmed = asyncio.Event()
        self._coordinator.request_read(confirmed.set)
        await self.wait_until(confirmed.is_set)

    def check_read_index(self, request: api.ConditionalRequest) -> None:
        if (index := self._state.change_index) > request.read_index:
            raise StaleRequestError(f"entry {index} is newer than read_index={request.read_index}")

    async def commit_change(
        self, request: api.ConditionalRequest, record: Record, operator: Identity
    ) -> None:
        await self.wait_for_pending_changes()
        self.check_read_index(request)
        self.require_leadership()
        if isinstance(request, api.SubmitJob) and request.probe_rows:
            assert isinstance(record, JobQueued | JobStarted)
            chunk = ChunkStored(request.probe_rows, record.model_name)
            record = move_probe_rows(record, self.propose_record(chunk, operator))
        index = self.propose_record(record, operator)
        await self.wait_until(lambda: self._state.applied_index >= index)

    def propose_record(self, record: Record, operator: Identity) -> int:
        if isinstance(record, ChunkStored | JobDescription):
            self.require_job_storage()
        record = msgspec.structs.replace(record, author=create_author(operator))
        return self._coordinator.propose_record(record)

    async def wait_for_pending_changes(self) -> None:
        """Until the caller's next `await`, the state has every change that precedes its own."""
        while self._coordinator.has_pending_change():
            await self.wait_until(lambda: not self._coordinator.has_pending_change())

    async def wait_until(self, condition: Callable[[], bool]) -> None:
        """Raise `NotLeaderError` if the serving term ends first."""
        self.require_leadership()
        term = self._coordinator.serving_term
        future = asyncio.get_running_loop().create_future()
        self._waiters[future] = term, condition
        self._schedule_advance()
        try:
            await future
        finally:
            del self._waiters[future]
        self.require_leadership(term)

    def require_leadership(self, term: int | None = None) -> None:
        if not self._coordinator.is_serving() or term not in (None, self._coordinator.serving_term):
            status = self._log.get_status()
            raise NotLeaderError(status.detail or f"its role is {status.role}")


def create_author(identity: Identity) -> Author:
    return Author(identity.role, identity.name, identity.serial, time.time())
