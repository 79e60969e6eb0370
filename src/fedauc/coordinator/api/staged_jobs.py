"""The requests that `job stage` has prepared. They are in no record, and block no job.

A request is visible only to the key that staged it, because the leader cannot verify that its rows
are those of the tables that its digest names. A new leader has none, so the client prepares the job
again, and uploads only the chunks that the log lacks.
"""

import asyncio
import time
from typing import NamedTuple

from fedauc.pki.identity import Identity
from fedauc.protocol.operator_messages import StagedJob, StageJob, SubmitJob
from fedauc.rounds.state.model_state import ModelState
from fedauc.timeouts import TIMEOUTS


class _Entry(NamedTuple):
    job: StagedJob
    request: SubmitJob
    roster_size: tuple[int, int]
    timer: asyncio.TimerHandle


class StagedJobs:
    """Those of one model: the newest of each key."""

    def __init__(self) -> None:
        self._entries: dict[int, _Entry] = {}  # By key token.

    def add_job(self, staging: StageJob, model: ModelState, operator: Identity) -> StagedJob:
        self.remove_job(operator)
        request, seconds = staging.request, TIMEOUTS.staging_seconds
        job = StagedJob(
            model.name, staging.staging_digest, request.attempt_id, time.time() + seconds
        )
        timer = asyncio.get_running_loop().call_later(seconds, self.remove_job, operator)
        self._entries[operator.key_token] = _Entry(job, request, _get_roster_size(model), timer)
        return job

    def remove_job(self, operator: Identity) -> None:
        if entry := self._entries.pop(operator.key_token, None):
            entry.timer.cancel()

    def get_job(self, operator: Identity) -> StagedJob | None:
        entry = self._entries.get(operator.key_token)
        return entry.job if entry else None

    def find_request(
        self, attempt_id: str, model: ModelState, operator: Identity
    ) -> SubmitJob | str:
        """Return the request, or why a submission would now prepare another one."""
        entry = self._entries.get(operator.key_token)
        if entry is None or entry.job.attempt_id != attempt_id:
            return "the leader no longer holds it"
        request = entry.request
        if model.promoted_version != (request.baseline.version if request.baseline else 0):
            return f"version {model.promoted_version} has been promoted since"
        if entry.roster_size != _get_roster_size(model):
            return "the roster has changed"
        if not model.chunk_indexes.keys() >= set(request.list_chunk_digests()):
            return "another job or an erasure has released its rows"
        return request


def _get_roster_size(model: ModelState) -> tuple[int, int]:
    """These select the network's size and the report filter."""
    summary = model.create_summary()
    return summary.member_count, summary.fraud_ceiling
