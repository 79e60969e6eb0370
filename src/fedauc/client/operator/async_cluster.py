"""The operator's operations, for asyncio. `Cluster` is the blocking form."""

import asyncio
import importlib
import logging
import sys
import time
import uuid
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import asynccontextmanager
from datetime import UTC, datetime
from numbers import Integral
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec

from fedauc.client.jobs.upload_window import UploadWindow
from fedauc.client.model_file import TrainedModel
from fedauc.client.operator import key_changes, members
from fedauc.client.operator.connection import ClusterConnection, Result, is_outcome_unknown
from fedauc.client.operator.evaluation_request import create_evaluation_settings
from fedauc.client.operator.seen_versions import save_seen_version
from fedauc.deployment.config import load_operator_config
from fedauc.deployment.pending_copies import PendingCopies
from fedauc.evaluation.result import EvaluationResult
from fedauc.pki.allowlist import Allowlist, create_revocation
from fedauc.pki.identity import DEFAULT_MODEL, OPERATOR_ROLES, Role, validate_name
from fedauc.protocol import operator_messages as api
from fedauc.protocol.audit import AuditEvent
from fedauc.protocol.job import JobSpec, validate_job_spec
from fedauc.protocol.job_report import JobReport
from fedauc.protocol.operator_errors import RequestError
from fedauc.protocol.stored_model import StoredModel, create_member_spec
from fedauc.replication.contract.generation import Generation

if TYPE_CHECKING:
    from fedauc.client.jobs.check import JobCheck
    from fedauc.client.jobs.upload import JobUpload

DEFAULT_TIMEOUT_SECONDS = 30.0
# PyArrow and Numba would slow the start of every other command. A submission imports them in a
# thread, while it waits for the leader.
_UPLOAD_MODULE, _RULES_MODULE = "fedauc.client.jobs.upload", "fedauc.trees.bin_table"

logger = logging.getLogger(__name__)


class AsyncCluster:
    def __init__(
        self, directory: str | Path, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
    ) -> None:
        """`timeout_seconds` bounds how long one request waits for a leader."""
        self._connection = ClusterConnection(load_operator_config(Path(directory)), timeout_seconds)
        self._upload_window = UploadWindow()

    def close(self) -> None:
        self._connection.close()

    def get_generation(self) -> Generation:
        return self._connection.config.get_generation()

    async def get_replica_statuses(self) -> list[api.ReplicaStatus | str]:
        """Return each replica's status, or why it did not answer."""
        return await self._connection.fetch_statuses()

    async def list_members(self) -> list[api.MemberSummary]:
        return await members.list_members(self._connection)

    async def list_audit_events(self, since: datetime | None = None) -> list[AuditEvent]:
        timestamp = _get_timestamp(since) if since else None
        events: list[AuditEvent] = []
        while page := await self._call_leader(
            api.ListAuditEvents(timestamp, events[-1].log_index if events else 0), list[AuditEvent]
        ):
            events += page
        return events

    async def erase_tables(self, before: datetime, are_copies_deleted: bool = False) -> api.Erasure:
        if (timestamp := _get_timestamp(before)) <= 0:
            raise RequestError(f"before must be later than 1970-01-01, got {before.isoformat()}")
        erasure = await self._connection.call_conditionally(
            lambda: api.EraseTables(timestamp, time.time(), bool(are_copies_deleted)), api.Erasure
        )
        if are_copies_deleted:
            PendingCopies(self._connection.config.directory, self.get_generation()).forget_copies()
        return erasure

    async def set_retention(self, days: float | None) -> api.Erasure:
        if days is not None and not 0 < days <= api.MAX_RETENTION_DAYS:
            raise RequestError(
                f"the retention period must be above 0 and at most {api.MAX_RETENTION_DAYS:,} "
                f"days, got {days}"
            )
        return await self._call_leader(api.SetRetention(days and float(days)), api.Erasure)

    async def get_erasure(self) -> api.Erasure:
        return await self._call_leader(api.GetErasure(), api.Erasure)

    async def publish_roster(self) -> None:
        directory = self._connection.config.directory
        request = key_changes.create_roster_request(directory)
        # Every directory has a copy of `revocations.json`, but only an operator may revoke.
        if (
            request != api.Revoke()
            and self._connection.config.credentials.identity.role == "operator"
        ):
            await self._call_leader(request, Allowlist)
        # Another command may enroll and publish a newer roster while this one waits for a leader.
        result = await self._connection.call_conditionally(
            lambda: _validate_request(key_changes.create_enroll_request(self._connection.config)),
            api.EnrollmentResult,
        )
        await key_changes.store_allowlist(directory, result.allowlist)
        if result.revoked_names:
            logger.warning(
                "roster.json lists revoked members: %s; run `fedauc enroll` to admit each with a "
                "new key, or `fedauc revoke` to remove it",
                ", ".join(result.revoked_names),
            )

    async def revoke(self, serials: list[int]) -> None:
        request = key_changes.create_revoke_request(list(serials))
        _validate_request(request)
        await key_changes.refuse_replica_serials(self._connection, request.serials)
        await key_changes.send_revocations(self._connection, request)

    async def store_revocations(self) -> None:
        keys = await self._call_leader(api.GetKeys(), api.Keys)
        await key_changes.store_allowlist(self._connection.config.directory, keys.allowlist)

    async def list_serials(self, role: Role, name: str) -> list[int]:
        if role not in ("member", "worker", *OPERATOR_ROLES):
            raise RequestError(
                f"role must be 'member', 'operator', 'analyst', 'auditor' or 'worker', got "
                f"{role!r}; `fedauc revoke --role replica` removes a replica"
            )
        validate_name(name)
        return [key_changes.encode_revocation(create_revocation(role, name))]

    async def submit_job(self, spec: JobSpec, request_id: str | None = None) -> api.Job:
        """Start or queue a job, or return the one with this `request_id`, unless that was aborted.

        A `request_id` whose job has other settings or tables is refused.
        """
        spec = validate_job_spec(spec)
        async with self._start_submission(spec) as enrollment:
            if request_id and (job := await self._find_repeated_job(spec, request_id)):
                await enrollment
            else:
                job = await self._submit_new_job(spec, request_id or uuid.uuid4().hex, enrollment)
            await members.renew_certificates(self._connection)
            return job

    async def stage_job(self, spec: JobSpec) -> api.StagedJob:
        """Do all the work of a submission but its last step. `submit_job` then takes that step."""
        spec = validate_job_spec(spec)
        async with self._start_submission(spec) as enrollment:
            version = await self.get_promoted_version(spec.model_name)
            return await self._upload_job(spec, enrollment, version, lambda item: item.stage_job())

    async def submit_evaluation(
        self,
        version: int,
        model_name: str,
        by: str | None,
        values: Sequence[str],
        weight_column: str | None,
    ) -> api.Job:
        model = await self._fetch_logged_model(version, model_name)
        settings = create_evaluation_settings(
            model.version, model.feature_spec, by, values, weight_column
        )
        await self.publish_roster()
        return await self._call_leader(
            api.SubmitEvaluation(settings, uuid.uuid4().hex, model_name), api.Job
        )

    async def get_evaluation(self, job_id: int) -> EvaluationResult:
        return await self._call_leader(api.GetEvaluation(job_id), EvaluationResult)

    async def check_job(self, spec: JobSpec) -> "JobCheck":
        """Prepare the job locally. It only reads the promoted model and the warm start's parent."""
        from fedauc.client.jobs.check import check_job

        spec = validate_job_spec(spec)
        # The next submission publishes the roster, which may create the model or add members.
        roster = [member.list_models() for member in self._connection.config.read_roster()]
        ceilings = [models[spec.model_name] for models in roster if spec.model_name in models]
        fraud_ceiling = sum(pair[0] for pair in ceilings if pair)
        summary = {item.name: item for item in await self.list_models()}.get(spec.model_name)
        if ceilings and summary is None:
            return await asyncio.to_thread(check_job, spec, fraud_ceiling=fraud_ceiling)
        if summary and summary.member_count > len(ceilings):  # This directory lacks members.
            fraud_ceiling = summary.fraud_ceiling
        models = await self._get_job_models(spec, await self.get_promoted_version(spec.model_name))
        cause = summary.cold_start_cause if summary else ""
        return await asyncio.to_thread(check_job, spec, *models, fraud_ceiling, cause)

    async def cancel_job(self, job_id: int, reason: str = "") -> api.Job:
        return await self._call_leader(api.CancelJob(job_id, reason), api.Job)

    async def list_jobs(self, model_name: str | None = None) -> list[api.Job]:
        jobs: list[api.Job] = []
        while page := await self._call_leader(
            api.ListJobs(model_name, jobs[-1].job_id if jobs else 0), list[api.Job]
        ):
            jobs += page
        return jobs

    async def list_models(self) -> list[api.ModelSummary]:
        return await self._call_leader(api.ListModels(), list[api.ModelSummary])

    async def get_progress(
        self, job_id: int | None, after_version: int, wait: bool = False
    ) -> api.Progress:
        history_id = self.get_generation().history_id
        progress = await self._call_leader(
            api.GetProgress(job_id, after_version, wait), api.Progress
        )
        job = progress.status.job
        if job.has_ended and history_id == self.get_generation().history_id:
            config = self._connection.config
            save_seen_version(
                config.directory, config.cluster_id, history_id, job.model_name, job.last_version
            )
        return progress

    async def watch_job(self, job_id: int | None, wait: bool = True) -> AsyncIterator[api.Progress]:
        """Yield each version once, in order, until the job has ended or, without `wait`, now."""
        after_version = 0
        while True:
            progress = await self.get_progress(job_id, after_version, wait)
            yield progress
            job = progress.status.job
            job_id = job.job_id
            after_version = max(after_version, job.start_version) + len(progress.versions)
            if after_version >= job.last_version and (job.has_ended or not wait):
                return

    async def get_job_report(self, job_id: int | None = None) -> JobReport:
        report = await self._call_leader(api.GetJobReport(job_id), JobReport)
        if report.job.state != "running":
            return report
        progress = await self.get_progress(report.job.job_id, after_version=sys.maxsize)
        return report.mark_overdue_members(progress.status)

    async def get_promoted_version(self, model_name: str = DEFAULT_MODEL) -> int | None:
        return await self._call_leader(api.GetPromotedVersion(model_name), int) or None

    async def promote_version(
        self, version: int, model_name: str = DEFAULT_MODEL, *, force: bool = False
    ) -> int | None:
        request = api.PromoteVersion(version, uuid.uuid4().hex, model_name, force or None)
        return await self._call_leader(request, int) or None

    async def get_model(
        self, version: int | None = None, model_name: str = DEFAULT_MODEL
    ) -> TrainedModel:
        """`version=None` selects the newest version; `Cluster` resolves the promoted one."""
        model = await self._fetch_logged_model(version, model_name)
        return msgspec.structs.replace(model, feature_spec=create_member_spec(model.feature_spec))

    async def iterate_records(self, first_index: int = 1) -> AsyncIterator[bytes]:
        """Yield the committed log entries, for an audit."""
        while entries := await self._call_leader(api.GetRecords(first_index), list[bytes]):
            first_index += len(entries)
            for entry in entries:
                yield entry

    async def _find_repeated_job(self, spec: JobSpec, request_id: str) -> api.Job | None:
        """This needs no model, because the job's table may not suit the one promoted since."""
        request = api.ListJobs(spec.model_name, request_id=request_id)
        if job := next(iter(await self._call_leader(request, list[api.Job])), None):
            await _import_modules(_UPLOAD_MODULE)
            from fedauc.client.jobs.submission import check_repeated_request
            from fedauc.rounds.leader.submission import SubmissionError

            try:
                await asyncio.to_thread(check_repeated_request, spec, job)
            except SubmissionError as error:
                raise RequestError(str(error)) from error
        return job

    @asynccontextmanager
    async def _start_submission(self, spec: JobSpec) -> AsyncIterator[asyncio.Future[None]]:
        """Yield the task that publishes the roster."""
        enrollment = asyncio.create_task(self.publish_roster())
        preload = asyncio.create_task(_import_modules(_UPLOAD_MODULE))
        try:
            if spec.model_name != DEFAULT_MODEL:
                await enrollment  # It may create the model.
            yield enrollment
        finally:
            enrollment.cancel()
            await asyncio.gather(enrollment, preload, return_exceptions=True)

    async def _submit_new_job(
        self, spec: JobSpec, request_id: str, enrollment: asyncio.Future[None]
    ) -> api.Job:
        staged_type: Any = api.StagedJob | None
        staged, version = await asyncio.gather(
            self._call_leader(api.GetStagedJob(spec.model_name), staged_type),
            self.get_promoted_version(spec.model_name),
        )
        if staged:
            await _import_modules(_UPLOAD_MODULE)
            from fedauc.client.jobs.submission import compute_staging_digest

            reason = "it has other settings or tables"
            if staged.staging_digest == await asyncio.to_thread(compute_staging_digest, spec):
                await enrollment
                request = api.SubmitStagedJob(spec.model_name, staged.attempt_id, request_id)
                submission = await self._call_leader(request, api.Submission)
                if submission.job:
                    return submission.job
                reason = submission.outdated_reason
            logger.warning("the staged job is not used, because %s; preparing this one", reason)
        return await self._upload_job(
            spec, enrollment, version, lambda upload: upload.submit_job(request_id)
        )

    async def _upload_job(
        self,
        spec: JobSpec,
        enrollment: asyncio.Future[None],
        promoted_version: int | None,
        send_job: Callable[["JobUpload"], Awaitable[Result]],
    ) -> Result:
        """Start again if a version is promoted meanwhile, because the request depends on it."""

        async def import_during(download: asyncio.Future[Any]) -> None:
            await _import_modules(_UPLOAD_MODULE)
            if promoted_version and not download.done():  # Only a model with rules needs it.
                await _import_modules(_RULES_MODULE)

        while True:
            download = asyncio.ensure_future(self._get_job_models(spec, promoted_version))
            models, _ = await asyncio.gather(download, import_during(download))
            from fedauc.client.jobs.upload import JobUpload

            try:
                return await send_job(
                    JobUpload(self._call_leader, self._upload_window, spec, *models, enrollment)
                )
            except RequestError as error:
                if is_outcome_unknown(error):
                    raise
                earlier_version = promoted_version
                promoted_version = await self.get_promoted_version(spec.model_name)
                if promoted_version == earlier_version:
                    raise

    async def _get_job_models(
        self, spec: JobSpec, promoted_version: int | None
    ) -> tuple[TrainedModel | None, TrainedModel | None]:
        """Return the parent of the warm start, and the promoted model."""
        name, version = spec.model_name, spec.warm_start_version
        promoted = (
            await self._fetch_logged_model(promoted_version, name) if promoted_version else None
        )
        if version == "latest" or version == promoted_version:
            return promoted, promoted
        return await self._fetch_logged_model(version, name) if version else None, promoted

    async def _fetch_logged_model(self, version: int | None, model_name: str) -> TrainedModel:
        """Its spec has the job's row hashes, against which a submission checks its table."""
        stored = await self._call_leader(api.GetModel(version, model_name), StoredModel)
        return TrainedModel(**msgspec.structs.asdict(stored))

    async def _call_leader(self, request: api.OperatorRequest, result_type: type[Result]) -> Result:
        return await self._connection.call_leader(_validate_request(request), result_type)


async def _import_modules(*names: str) -> None:
    for name in names:
        await asyncio.to_thread(importlib.import_module, name)


def _get_timestamp(time: datetime) -> float:
    return time.replace(tzinfo=time.tzinfo or UTC).timestamp()


def _validate_request(request: api.OperatorRequest) -> api.OperatorRequest:
    """A replica closes the connection on an oversized message, so the client refuses it."""
    try:
        request = _convert_integers(request)
        byte_count = len(msgspec.msgpack.encode(api.Call(sys.maxsize, request)))
    except (OverflowError, UnicodeEncodeError) as error:
        raise RequestError(f"invalid request: {error}") from error
    if byte_count > api.MAX_CONTROL_MESSAGE_BYTES:
        raise RequestError(
            f"the request has {byte_count:,} bytes; the limit is {api.MAX_CONTROL_MESSAGE_BYTES:,}"
        )
    return request


def _convert_integers(request: api.OperatorRequest) -> api.OperatorRequest:
    """A version or job ID may be a NumPy integer, which MessagePack cannot encode."""
    integers = {
        name: int(value)
        for name, value in msgspec.structs.asdict(request).items()
        if isinstance(value, Integral) and not isinstance(value, int)
    }
    return msgspec.structs.replace(request, **integers)
