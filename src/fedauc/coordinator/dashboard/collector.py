"""Builds the live `View` from this replica's committed state and its peers' status.

It works only when a viewer asks. Reading a version decodes a whole log record, so summaries are
cached, each read is followed by an idle time of twice its duration, and a view whose read budget
runs out has gaps that the next views fill.
"""

import asyncio
import time
from collections.abc import Sequence
from contextlib import suppress
from functools import lru_cache
from typing import Protocol

import msgspec

from fedauc.coordinator.dashboard.peer_status import LocalStatus, ModelStatus, PeerStatus
from fedauc.coordinator.dashboard.view import (
    MAX_JOB_COUNT,
    MAX_POINT_COUNT,
    ModelView,
    ReplicaHealth,
    View,
    create_point,
    list_evaluation_points,
    list_promoted_versions,
    select_current_job,
    select_versions,
)
from fedauc.coordinator.peers.connections import Peers
from fedauc.deployment.config import ReplicaConfig
from fedauc.evaluation.result import EvaluationResult
from fedauc.pki.identity import DEFAULT_MODEL
from fedauc.protocol.job_report import JobReport
from fedauc.protocol.operator_messages import (
    Job,
    JobStatus,
    ManualPromotion,
    ModelSummary,
    ReplicaStatus,
    VersionSummary,
)
from fedauc.replication.contract.interface import EntryUnavailableError
from fedauc.timeouts import TIMEOUTS

MAX_CACHED_SUMMARY_COUNT = 3 * MAX_POINT_COUNT
MAX_CACHED_EVALUATION_COUNT = 16
READINESS_POLL_SECONDS = 0.02


class Source(Protocol):
    """What one replica knows locally. No method needs a leader."""

    def get_status(self) -> ReplicaStatus: ...

    def count_jobs(self) -> int: ...

    def get_job(self, job_id: int) -> Job: ...

    def list_jobs(self) -> Sequence[Job]:
        """Return every job, oldest first."""

    def get_job_status(self, job: Job) -> JobStatus: ...

    def get_summary(self, model_name: str, version: int) -> VersionSummary: ...

    def read_evaluation(self, job_id: int) -> EvaluationResult: ...

    def list_models(self) -> Sequence[ModelSummary]: ...

    def list_manual_promotions(self, model_name: str) -> Sequence[ManualPromotion]: ...

    async def get_report(self, job_id: int) -> JobReport:
        """A call continues from where a cancelled one stopped."""


class Collector:
    def __init__(self, config: ReplicaConfig, source: Source, peers: Peers) -> None:
        self._config, self._replica_ids = config, config.get_generation().replica_ids
        self._source = source
        self._peer_status = PeerStatus(peers, self.get_local_status)
        self._summaries: dict[tuple[str, int], VersionSummary] = {}
        self._read_lock = asyncio.Lock()
        self._read_evaluation = lru_cache(MAX_CACHED_EVALUATION_COUNT)(source.read_evaluation)

    def get_local_status(self) -> LocalStatus:
        source = self._source

        def get_job_status(job_id: int | None) -> JobStatus | None:
            return source.get_job_status(source.get_job(job_id)) if job_id else None

        models = [
            ModelStatus(model, *map(get_job_status, _list_current_job_ids(model)))
            for model in source.list_models()
        ]
        return LocalStatus(source.get_status(), get_job_status(source.count_jobs()), models)

    def get_summary(self, model_name: str, version: int) -> VersionSummary:
        if (key := (model_name, version)) not in self._summaries:
            self._summaries[key] = self._source.get_summary(*key)
            if len(self._summaries) > MAX_CACHED_SUMMARY_COUNT:
                del self._summaries[next(iter(self._summaries))]
        return self._summaries[key]

    async def check_readiness(self) -> bool:
        """Return whether this replica could lead, and has every entry committed before the call.

        A follower asks the leader, because its own messages may be as old as its log.
        """
        status = leader = self._source.get_status()
        if status.log.role == "follower" and status.log.leader_id is not None:
            response = await self._peer_status.fetch_status(status.log.leader_id)
            leader = response.replica if response else status
        if not leader.is_serving or not await self._confirm_term(leader, status):
            return False
        deadline = time.monotonic() + TIMEOUTS.peer_status_seconds
        while (status := self._source.get_status()).log.commit_index < leader.log.commit_index:
            if time.monotonic() >= deadline:
                return False
            await asyncio.sleep(READINESS_POLL_SECONDS)
        can_lead = status.log.role in ("leader", "follower") and not status.log.impairment
        return can_lead and status.log.has_archive_access and status.has_listening_workers

    async def _confirm_term(self, leader: ReplicaStatus, local: ReplicaStatus) -> bool:
        """Return whether a majority is in the term of `leader`, so that no newer leader exists."""
        replica_count = len(self._replica_ids)
        statuses = {status.replica_id: status for status in (local, leader)}

        def has_majority() -> bool:
            # A recovering replica may have lost its vote in a newer term.
            match_count = sum(
                item.log.term == leader.log.term and item.log.role in ("leader", "follower")
                for item in statuses.values()
            )
            return 2 * match_count > replica_count

        if has_majority():
            return True
        requests = [
            asyncio.create_task(self._peer_status.fetch_status(replica_id))
            for replica_id in self._replica_ids
            if replica_id not in statuses
        ]
        try:
            for request in asyncio.as_completed(requests):
                if response := await request:
                    statuses[response.replica.replica_id] = response.replica
                if has_majority():
                    return True
            return False
        finally:
            for task in requests:
                task.cancel()

    async def read_report(self, job_id: int) -> JobReport | None:
        """Return None if the read budget does not suffice, or an entry is being repaired."""
        try:
            return await asyncio.wait_for(
                self._source.get_report(job_id), TIMEOUTS.read_budget_seconds
            )
        except (TimeoutError, EntryUnavailableError):
            return None

    async def collect_view(self, requested_job: str | None, last_listed_job_id: int | None) -> View:
        """`requested_job` is a job id as the viewer wrote it. None selects the current job."""
        replica_ids = self._replica_ids
        statuses = await asyncio.gather(*map(self._get_replica_status, replica_ids))
        replicas = [
            ReplicaHealth(replica_id, status.replica if status else None)
            for replica_id, status in zip(replica_ids, statuses, strict=True)
        ]
        jobs = list(self._source.list_jobs())
        job = current_job = select_current_job(jobs)
        if requested_job:
            job = next((job for job in jobs if str(job.job_id) == requested_job), None)
        models = {
            model.name: self._create_model_view(model, jobs, statuses)
            for model in self._source.list_models()
        }
        selected_model = models[job.model_name if job else DEFAULT_MODEL]
        view = View(
            generated_at=time.time(),
            replicas=replicas,
            jobs=jobs[:last_listed_job_id][: -MAX_JOB_COUNT - 1 : -1],
            job_count=len(jobs),
            current_job_id=current_job.job_id if current_job else None,
            promoted_version=selected_model.summary.promoted_version,
            promoted_versions=selected_model.promoted_versions,
            promoted_auc=selected_model.promoted_auc,
            models=[item for item in models.values() if _is_in_use(item.summary)],
        )
        if job is None:
            return msgspec.structs.replace(view, unknown_job=requested_job)
        view = msgspec.structs.replace(
            view,
            status=(job_status := self._find_job_status(job, statuses)),
            evaluations=list_evaluation_points(
                [item for item in jobs if item.model_name == job.model_name],
                self._source.list_manual_promotions(job.model_name),
                job.job_id,
            ),
        )
        if job.evaluation:
            with suppress(EntryUnavailableError):
                view = msgspec.structs.replace(view, evaluation=self._read_evaluation(job.job_id))
            return view
        versions = await self._read_summaries(job.model_name, select_versions(job))
        report = await self.read_report(job.job_id)
        return msgspec.structs.replace(
            view,
            newest=versions[-1] if versions else None,
            points=[create_point(summary) for summary in versions],
            report=report and report.mark_overdue_members(job_status),
        )

    def _create_model_view(
        self, model: ModelSummary, jobs: list[Job], statuses: Sequence[LocalStatus | None]
    ) -> ModelView:
        promoted_versions = list_promoted_versions(
            [job for job in jobs if job.model_name == model.name],
            self._source.list_manual_promotions(model.name),
            model.promoted_version,
        )
        training, evaluation = (
            self._find_job_status(jobs[job_id - 1], statuses) if job_id else None
            for job_id in _list_current_job_ids(model)
        )
        auc = None
        if version := model.promoted_version:
            with suppress(EntryUnavailableError):
                auc = self.get_summary(model.name, version).metrics.auc
        return ModelView(model, promoted_versions, training, evaluation, auc)

    def _find_job_status(self, job: Job, statuses: Sequence[LocalStatus | None]) -> JobStatus:
        """Only the leader knows why a running job waits."""
        leaders = [status for status in statuses if status and status.replica.is_serving]
        leader = max(leaders, key=lambda status: status.replica.log.term, default=None)
        for model in leader.models if leader and job.state == "running" else []:
            for status in model.job, model.running_evaluation:
                if status and status.job.job_id == job.job_id:
                    return msgspec.structs.replace(status, job=job)
        return self._source.get_job_status(job)

    async def _get_replica_status(self, replica_id: int) -> LocalStatus | None:
        if replica_id == self._config.replica_id:
            return self.get_local_status()
        return await self._peer_status.fetch_status(replica_id)

    async def _read_summaries(self, model_name: str, versions: list[int]) -> list[VersionSummary]:
        deadline = time.monotonic() + TIMEOUTS.read_budget_seconds
        summaries: list[VersionSummary] = []
        async with self._read_lock:
            for version in reversed(versions):
                start_time = time.monotonic()
                if (model_name, version) in self._summaries:
                    summaries.append(self._summaries[model_name, version])
                elif start_time < deadline or not summaries:
                    summaries.append(self.get_summary(model_name, version))
                    await asyncio.sleep(2 * (time.monotonic() - start_time))
        return summaries[::-1]


def _list_current_job_ids(model: ModelSummary) -> tuple[int | None, int | None]:
    """Return the IDs of the newest training job that has started and of the running evaluation."""
    is_training = model.running_job_id == model.newest_job_id
    return model.newest_job_id, None if is_training else model.running_job_id


def _is_in_use(model: ModelSummary) -> bool:
    """The default model exists even if nobody has enrolled in it."""
    return model.name != DEFAULT_MODEL or bool(model.member_count or model.newest_job_id)
