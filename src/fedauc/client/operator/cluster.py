"""The Python API: submit a job, wait for it and fetch a model.

with Cluster("consortium/operator") as cluster:
    job = cluster.submit_job(JobSpec(holdout="holdout.parquet"))
    cluster.wait_for_job(job.job_id)
    model = cluster.get_model()
"""

import asyncio
import sys
import threading
from collections.abc import Callable, Coroutine, Sequence
from datetime import datetime
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self, TypeVar

from fedauc.client.model_file import TrainedModel
from fedauc.client.operator.async_cluster import DEFAULT_TIMEOUT_SECONDS, AsyncCluster
from fedauc.client.operator.event_loop import DaemonResolverLoop
from fedauc.errors import FedaucError
from fedauc.evaluation.result import EvaluationResult
from fedauc.pki.identity import DEFAULT_MODEL, Role
from fedauc.protocol import operator_messages as api
from fedauc.protocol.audit import AuditEvent
from fedauc.protocol.job import JobSpec, load_job_spec
from fedauc.protocol.job_report import JobReport
from fedauc.replication.contract.generation import Generation

if TYPE_CHECKING:
    from fedauc.client.jobs.check import JobCheck

Result = TypeVar("Result")


class JobError(FedaucError):
    """The job failed or was cancelled, or lacks the requested version."""


class Cluster:
    """Blocking calls to a cluster, as the operator whose directory is given."""

    def __init__(
        self, directory: str | Path, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
    ) -> None:
        self._cluster = AsyncCluster(directory, timeout_seconds)
        # A thread of its own keeps the connections alive between calls, also in a notebook.
        self._loop = DaemonResolverLoop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        async def finish_tasks() -> None:
            self._cluster.close()
            tasks = asyncio.all_tasks() - {asyncio.current_task()}  # Left by an interrupted call.
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

        if self._loop.is_closed():
            return
        self._run_coroutine(finish_tasks())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def get_generation(self) -> Generation:
        """Return the newest generation of replicas that this client has seen."""
        return self._cluster.get_generation()

    def get_replica_statuses(self) -> list[api.ReplicaStatus | str]:
        """Return the status of each of the generation's `replica_ids`, or why it did not answer."""
        return self._run_coroutine(self._cluster.get_replica_statuses())

    def list_members(self) -> list[api.MemberSummary]:
        """Return each member's release, last connection, refusal and expiry, by name."""
        return self._run_coroutine(self._cluster.list_members())

    def list_audit_events(self, since: datetime | None = None) -> list[AuditEvent]:
        """Return who requested each change, oldest first. A `since` without a zone is UTC."""
        return self._run_coroutine(self._cluster.list_audit_events(since))

    def erase_tables(self, before: datetime, are_copies_deleted: bool = False) -> api.Erasure:
        """Commit the erasure of the held-out tables that were uploaded earlier than `before`.

        A time without a zone is UTC. `ReplicaStatus.erasure` shows each replica's progress.
        `are_copies_deleted` declares that the copies which that progress names no longer exist.
        """
        return self._run_coroutine(self._cluster.erase_tables(before, are_copies_deleted))

    def set_retention(self, days: float | None) -> api.Erasure:
        """Let the cluster erase each held-out table `days` after its upload, or never."""
        return self._run_coroutine(self._cluster.set_retention(days))

    def get_erasure(self) -> api.Erasure:
        return self._run_coroutine(self._cluster.get_erasure())

    def revoke(self, serials: list[int]) -> None:
        """Return once the log has revoked `serials`: of certificates, or from `list_serials`."""
        self._run_coroutine(self._cluster.revoke(serials))

    def store_revocations(self) -> None:
        """Copy the log's revocations to the directory's `roster.json`, if it has one."""
        self._run_coroutine(self._cluster.store_revocations())

    def list_serials(self, role: Role, name: str) -> list[int]:
        """Return serials with which `revoke` covers every certificate issued to the name so far."""
        return self._run_coroutine(self._cluster.list_serials(role, name))

    def submit_job(self, job: JobSpec | str | Path, request_id: str | None = None) -> api.Job:
        """Start or queue a job, from a spec or file. `AsyncCluster.submit_job` explains the ID."""
        return self._run_coroutine(self._cluster.submit_job(_load_spec(job), request_id))

    def stage_job(self, job: JobSpec | str | Path) -> api.StagedJob:
        """Prepare a job, so that a later `submit_job` of the same job only has to start it."""
        return self._run_coroutine(self._cluster.stage_job(_load_spec(job)))

    def submit_evaluation(
        self,
        version: int | None = None,
        model_name: str = DEFAULT_MODEL,
        *,
        by: str | None = None,
        values: Sequence[str] = (),
        weight_column: str | None = None,
    ) -> api.Job:
        """Queue a job that measures a version, by default the promoted one, at the members."""
        version = self._select_version(version, model_name)
        return self._run_coroutine(
            self._cluster.submit_evaluation(version, model_name, by, values, weight_column)
        )

    def get_evaluation(self, job_id: int) -> EvaluationResult:
        """Wait for the evaluation's result, or raise `JobError`."""
        return self._run_coroutine(self._cluster.get_evaluation(self.wait_for_job(job_id).job_id))

    def check_job(self, job: JobSpec | str | Path) -> "JobCheck":
        """Return the feature spec and the held-out table's findings, without sending either."""
        return self._run_coroutine(self._cluster.check_job(_load_spec(job)))

    def wait_for_job(
        self, job_id: int, on_progress: Callable[[api.Progress], None] | None = None
    ) -> api.Job:
        """Return the finished job, or raise `JobError`.

        `on_progress` sees each version once. It runs in the calling thread and may use this object.
        """
        pages = self._cluster.watch_job(job_id)

        async def fetch_next_page() -> api.Progress | None:
            return await anext(pages, None)

        while progress := self._run_coroutine(fetch_next_page()):
            job = progress.status.job
            if on_progress:
                on_progress(progress)
        if job.state != "finished":
            raise JobError(f"job {job.job_id} {job.state}: {job.reason}")
        return job

    def cancel_job(self, job_id: int) -> api.Job:
        return self._run_coroutine(self._cluster.cancel_job(job_id))

    def list_jobs(self, model_name: str | None = None) -> list[api.Job]:
        """Return the jobs of one model, or by default of all."""
        return self._run_coroutine(self._cluster.list_jobs(model_name))

    def list_models(self) -> list[api.ModelSummary]:
        return self._run_coroutine(self._cluster.list_models())

    def publish_roster(self) -> None:
        """Commit the enrollments of `roster.json` now. Each submission also does that."""
        self._run_coroutine(self._cluster.publish_roster())

    def get_job_status(self, job_id: int | None = None) -> api.JobStatus:
        """`job_id=None` selects the newest training job, here and in the next two methods."""
        return self._run_coroutine(
            self._cluster.get_progress(job_id, after_version=sys.maxsize)
        ).status

    def get_job_report(self, job_id: int | None = None) -> JobReport:
        return self._run_coroutine(self._cluster.get_job_report(job_id))

    def list_versions(self, job_id: int | None = None) -> list[api.VersionSummary]:
        async def collect_versions() -> list[api.VersionSummary]:
            pages = self._cluster.watch_job(job_id, wait=False)
            return [summary async for page in pages for summary in page.versions]

        return self._run_coroutine(collect_versions())

    def get_version_summary(self, job_id: int, version: int) -> api.VersionSummary:
        versions = self._run_coroutine(self._cluster.get_progress(job_id, version - 1)).versions
        if not versions or versions[0].version != version:
            raise JobError(f"job {job_id} has no version {version}")
        return versions[0]

    def get_model(
        self, version: int | None = None, model_name: str = DEFAULT_MODEL
    ) -> TrainedModel:
        """Return any committed version, by default the promoted one."""
        version = self._select_version(version, model_name)
        return self._run_coroutine(self._cluster.get_model(version, model_name))

    def get_promoted_version(self, model_name: str = DEFAULT_MODEL) -> int | None:
        return self._run_coroutine(self._cluster.get_promoted_version(model_name))

    def promote_version(
        self, version: int, model_name: str = DEFAULT_MODEL, *, force: bool = False
    ) -> int | None:
        """Override a job's decision, or roll back. Return the replaced version, if it is known.

        An unfinished or clearly worse version requires `force`, unless it was promoted before.
        """
        return self._run_coroutine(self._cluster.promote_version(version, model_name, force=force))

    def _select_version(self, version: int | None, model_name: str) -> int:
        if version is None and (version := self.get_promoted_version(model_name)) is None:
            raise JobError("no version is promoted; name a version, or promote one")
        return version

    def _run_coroutine(self, coroutine: Coroutine[Any, Any, Result]) -> Result:
        future = asyncio.run_coroutine_threadsafe(coroutine, self._loop)
        try:
            return future.result()
        finally:
            future.cancel()


def _load_spec(job: JobSpec | str | Path) -> JobSpec:
    return job if isinstance(job, JobSpec) else load_job_spec(Path(job))
