"""Answers operators' requests from the replicated state."""

import asyncio
import logging
import time
from bisect import bisect_right
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import Any

import msgspec

from fedauc.coordinator.api.erasure import create_requested_erasure
from fedauc.coordinator.api.job_reports import JobReports
from fedauc.coordinator.api.leader_log import LeaderLog, NotLeaderError, create_author
from fedauc.coordinator.api.permissions import PermissionDeniedError, require_permission
from fedauc.coordinator.api.promotion_guard import describe_objection
from fedauc.coordinator.api.stale_calls import StaleCalls
from fedauc.coordinator.api.submissions import Submissions
from fedauc.errors import FedaucError, describe_error
from fedauc.pki.identity import Identity, validate_name
from fedauc.protocol import operator_messages as api
from fedauc.protocol.audit import AuditEvent
from fedauc.protocol.operator_errors import (
    REVOKED_OPERATOR_MESSAGE,
    StaleRequestError,
    UnavailableError,
)
from fedauc.protocol.pages import shorten_text, take_page
from fedauc.protocol.promoted_model import encode_stored_model
from fedauc.replication.contract.interface import EntryUnavailableError, ReplicatedLog
from fedauc.rounds.leader.submission import find_request_owner
from fedauc.rounds.policy.admission import group_key_changes
from fedauc.rounds.replica.coordinator import Coordinator
from fedauc.rounds.state.records import (
    CertificatesRevoked,
    EventAudited,
    KeyChanged,
    MembersEnrolled,
    RetentionSet,
    VersionPromoted,
    is_chunk_entry,
)
from fedauc.timeouts import TIMEOUTS
from fedauc.training.contract.interface import Engine
from fedauc.transport.endpoints import Connection
from fedauc.wire import list_unsupported_fields, require_no_names

logger = logging.getLogger(__name__)

MAX_CONCURRENT_CALLS = 256
# These only prepare a submission, which checks the state again.
_PreparingRequest = api.AnnounceJob | api.PutChunk | api.PrepareJob | api.GetStagedJob


class _CallEnvelope(msgspec.Struct):
    """An `api.Call` whose request is not decoded yet, so that an invalid one gets an answer."""

    call_id: int
    request: msgspec.Raw

    def decode_request(self) -> api.OperatorRequest | FedaucError:
        """Return the request, or the error with which to answer it."""
        try:
            request = _request_decoder.decode(self.request)
            fields = msgspec.msgpack.decode(self.request)
            require_no_names("field", list_unsupported_fields(fields, request))
            return request
        except FedaucError as error:
            return error
        except (msgspec.DecodeError, ValueError) as error:
            return FedaucError(f"invalid request: {error}")


_decode_call = msgspec.msgpack.Decoder(_CallEnvelope).decode
_request_decoder: msgspec.msgpack.Decoder[api.OperatorRequest] = msgspec.msgpack.Decoder(
    api.OperatorRequest
)


class OperatorApi:
    def __init__(
        self,
        coordinator: Coordinator,
        reports: JobReports,
        log: ReplicatedLog,
        engine: Engine,
        get_status: Callable[[], api.ReplicaStatus],
        get_summary: Callable[[str, int], api.VersionSummary],
        schedule_advance: Callable[[], None],
    ) -> None:
        # By request type, for those that need no replicated state.
        self.handlers: dict[type, Callable[[Any], object]] = {}
        self.apply_retention: Callable[[], Awaitable[None]] = partial(asyncio.sleep, 0)
        self.list_replicas: Callable[[], list[Identity]] = list
        self._coordinator = coordinator
        self._state = coordinator.state
        self._reports = reports
        self._log = log
        self._get_status = get_status
        self._get_summary = get_summary
        self.leader_log = LeaderLog(coordinator, log, schedule_advance)
        self._submissions = Submissions(coordinator, self.leader_log, engine)
        self._tasks: dict[asyncio.Task[None], tuple[Connection, type]] = {}  # The request's type.
        self._stale_calls = StaleCalls()

    def handle_message(self, connection: Connection, data: bytes) -> None:
        call = _decode_call(data)
        request = call.decode_request()
        # The calls of closed connections count for all, so that reconnecting gains no capacity,
        # but only against their own type, so that abandoned chunks block no other request.
        call_count = sum(
            owner is connection or (not owner.is_open and request_type is type(request))
            for owner, request_type in self._tasks.values()
        )
        if call_count >= MAX_CONCURRENT_CALLS:
            raise FedaucError(f"more than {MAX_CONCURRENT_CALLS} operator requests are in progress")
        task = asyncio.create_task(self._answer_call(connection, call.call_id, request))
        self._tasks[task] = connection, type(request)
        task.add_done_callback(self._tasks.pop)

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()

    async def _answer_call(
        self, connection: Connection, call_id: int, request: api.OperatorRequest | FedaucError
    ) -> None:
        def send_response(outcome: api.Outcome, body: object) -> None:
            response = api.Response(call_id, outcome, msgspec.Raw(msgspec.msgpack.encode(body)))
            connection.send(msgspec.msgpack.encode(response))

        try:
            if isinstance(request, FedaucError):
                raise request
            if isinstance(request, api.RepeatCall):
                request = self._stale_calls.pop_request(connection, request)
            identity = connection.identity
            if isinstance(request, api.GetStatus):
                send_response("ok", self._get_status())
                return
            if isinstance(request, _PreparingRequest):
                self.leader_log.require_leadership()
            else:
                await self.leader_log.wait_for_linearizable_read()
            await self._admit_operator(identity)
            require_permission(identity, request, self._state.get_job)
            send_response("ok", await self._execute_request(request, identity))
        except (NotLeaderError, EntryUnavailableError, UnavailableError) as error:
            send_response("unavailable", str(error))
        except StaleRequestError as error:
            self._stale_calls.add_call(connection, call_id, request)
            send_response("stale", str(error))
        except Exception as error:
            if isinstance(error, PermissionDeniedError):
                logger.warning("%s", error)
            elif not isinstance(error, FedaucError):
                logger.exception("an operator request failed")
            send_response("error", describe_error(error))

    async def _execute_request(self, request: api.OperatorRequest, operator: Identity) -> object:
        state = self._state
        if isinstance(request, api.ConditionalRequest):
            # A later revocation of `operator` makes the request stale, whatever its `read_index`.
            read_index = min(request.read_index, state.applied_index)
            request = msgspec.structs.replace(request, read_index=read_index)
            self.leader_log.check_read_index(request)
        match request:
            case api.GetAppliedIndex():
                return state.applied_index
            case api.Enroll():
                if request.seen_versions and operator.role == "operator":
                    witness = f"operator {operator.name!r}"
                    self._coordinator.check_seen_versions(request.seen_versions, witness)
                    self.leader_log.require_leadership()
                await self._enroll_members(request, operator)
                active_members = state.list_active_members()
                names = [item.name for item in request.enrollments]
                revoked_names = [name for name in names if name not in active_members]
                return api.EnrollmentResult(state.allowlist, revoked_names)
            case api.Revoke():
                await self._revoke_keys(request, operator)
                return state.allowlist
            case api.GetKeys():
                return api.Keys(state.allowlist, state.roster, self.list_replicas())
            case api.PutChunk():
                model = state.get_model(request.model_name)
                await self._submissions.store_chunk(model, request, operator)
            case api.AnnounceJob():
                self.leader_log.require_job_storage()
                self._coordinator.announce_job(request)
            case api.ListChunks(model_name):
                return list(state.get_model(model_name).chunk_indexes)
            case api.PrepareJob():
                self._submissions.prepare_job(request.request)
            case api.StageJob():
                return await self._submissions.stage_job(request, operator)
            case api.GetStagedJob(model_name):
                return self._submissions.get_staged_job(model_name, operator)
            case api.SubmitJob() | api.SubmitStagedJob():
                return await self._submissions.submit_job(request, operator)
            case api.SubmitEvaluation():
                return await self._submissions.submit_evaluation(request, operator)
            case api.GetEvaluation(job_id):
                job = state.get_job(job_id)
                return self._coordinator.get_model(job.model_name).record_reader.read_evaluation(
                    job
                )
            case api.CancelJob(job_id, reason):
                await self.leader_log.wait_for_pending_changes()
                self.leader_log.check_read_index(request)
                reason = reason or f"cancelled by {operator.role} {operator.name}"
                self._coordinator.abort_job(job_id, "cancelled", reason, create_author(operator))
                await self.leader_log.wait_until(lambda: state.get_job(job_id).has_ended)
                return state.get_job(job_id)
            case api.ListJobs():
                return self._list_jobs(request)
            case api.ListModels():
                return state.summarize_models()
            case api.GetProgress():
                return await self._get_progress(request)
            case api.GetModel(version, model_name):
                newest_version = state.get_model(model_name).version
                reader = self._coordinator.get_model(model_name).record_reader
                stored = reader.read_model(newest_version if version is None else version)
                return msgspec.Raw(encode_stored_model(stored))
            case api.GetJobReport(job_id):
                return await self._reports.get_report(job_id)
            case api.GetPromotedVersion():
                return state.get_model(request.model_name).promoted_version
            case api.PromoteVersion():
                return await self._promote_version(request, operator)
            case api.ListAuditEvents():
                return self._list_audit_events(request)
            case api.EraseTables():
                record = create_requested_erasure(state, request, time.time())
                await self.leader_log.commit_change(request, record, operator)
                return state.erasure
            case api.SetRetention(days):
                if days != state.erasure.retention_days:
                    await self.leader_log.commit_change(request, RetentionSet(days), operator)
                await self.apply_retention()
                return state.erasure
            case api.GetErasure():
                return state.erasure
            case api.GetRecords():
                return await self._read_entries(request.first_index, operator)
            case _:
                return self.handlers[type(request)](request)
        return None

    async def _read_entries(self, first_index: int, reader: Identity) -> list[bytes]:
        """No held-out row leaves the replica before the audit trail names its reader."""
        indexes = range(first_index, self._state.applied_index + 1)
        entries = take_page(map(self._log.read_entry, indexes))
        if any(map(is_chunk_entry, entries)):
            subject = f"log entries {first_index} to {first_index + len(entries) - 1}"
            index = self.leader_log.propose_record(EventAudited("read tables", [subject]), reader)
            await self.leader_log.wait_until(lambda: self._state.applied_index >= index)
        return entries

    async def _revoke_keys(self, request: api.Revoke, operator: Identity) -> None:
        """Append without an `await` after `_admit_operator`, so that no revocation is between."""
        for item in request.revocations:
            validate_name(item.name)
            if item.role == "replica":
                raise FedaucError(f"invalid request: cannot revoke {item.role} {item.name!r}")
        allowlist, index = self._state.allowlist, 0
        if serials := set(request.serials) - allowlist.revoked_serials:
            index = self.leader_log.propose_record(CertificatesRevoked(sorted(serials)), operator)
        for changes in group_key_changes(
            list(filter(allowlist.is_changed_by, request.revocations))
        ):
            index = self.leader_log.propose_record(KeyChanged(changes), operator)
        await self.leader_log.wait_until(lambda: self._state.applied_index >= index)

    async def _promote_version(self, request: api.PromoteVersion, operator: Identity) -> int:
        """Return the replaced version, or 0 if an earlier copy of `request` has replaced it."""
        model = self._coordinator.get_model(request.model_name)
        state, version, attempt_id = model.state, request.version, request.attempt_id
        if model.record_reader.find_version(version)[0] > request.read_index:
            raise StaleRequestError(f"version {version} is newer than the request")
        if any(item.attempt_id == attempt_id for item in state.manual_promotions):
            return 0
        promotion = api.ManualPromotion(version, operator.name, time.time(), attempt_id)
        await self.leader_log.wait_for_pending_changes()
        self.leader_log.check_read_index(request)
        if not request.force and (
            reason := describe_objection(version, state, model.record_reader)
        ):
            raise FedaucError(f"version {version} {reason}; to promote it anyway, pass --force")
        replaced_version = state.promoted_version
        await self.leader_log.commit_change(
            request, VersionPromoted(promotion, state.name), operator
        )
        return replaced_version

    async def _enroll_members(self, request: api.Enroll, operator: Identity) -> None:
        roster = {member.name: member for member in self._state.roster}
        changes, unlogged_serials = [], {}
        for member in request.enrollments:
            current = roster.get(member.name)
            logged_serials = self._state.member_serials.get(member.name, set())
            superseded_serials = request.superseded_serials.get(member.name, set())
            # An earlier copy of the operator's directory still lists a superseded enrollment.
            # A log of an earlier release can end with such an enrollment.
            is_obsolete = (
                current is not None
                and member.serial in logged_serials
                and current.serial not in {member.serial, *superseded_serials}
            )
            if is_obsolete or self._state.allowlist.is_revoked(member.create_identity()):
                continue
            if serials := superseded_serials - logged_serials:
                unlogged_serials[member.name] = sorted(serials)
            if serials or member != current:
                changes.append(member)
        if len({member.name for member in self._state.roster + changes}) > api.MAX_MEMBER_COUNT:
            raise FedaucError(f"the roster is limited to {api.MAX_MEMBER_COUNT} members")
        if changes:
            await self.leader_log.commit_change(
                request, MembersEnrolled(changes, unlogged_serials), operator
            )

    async def _get_progress(self, request: api.GetProgress) -> api.Progress:
        job_id = self._state.get_job(request.job_id).job_id

        def has_new_progress() -> bool:
            job = self._state.get_job(job_id)
            after_version = max(request.after_version, job.start_version)
            return job.has_ended or job.last_version > after_version

        if request.wait and not has_new_progress():
            await self._reports.read_new_entries(job_id)  # The job's last answer needs them.
            with suppress(TimeoutError):
                await asyncio.wait_for(
                    self.leader_log.wait_until(has_new_progress), TIMEOUTS.progress_wait_seconds
                )
        job = self._state.get_job(job_id)
        status, summaries = await self._get_job_status(job), []
        versions = range(max(request.after_version, job.start_version) + 1, job.last_version + 1)
        for version in versions[: api.MAX_PAGE_SIZE]:
            summaries.append(self._get_summary(job.model_name, version))
            await asyncio.sleep(0)  # Reading old versions must not delay a round.
        declines = status.declined_members
        declines = {name: shorten_text(text, len(declines)) for name, text in declines.items()}
        status = msgspec.structs.replace(status, declined_members=declines)
        return api.Progress(status, take_page(summaries))

    async def _get_job_status(self, job: api.Job) -> api.JobStatus:
        if not job.has_ended:
            return self._coordinator.get_job_status(job)
        members = (await self._reports.get_report(job.job_id)).members
        return api.JobStatus(
            job,
            missing_members=[
                member.name
                for member in members
                if not member.update_count and member.status != "pending"
            ],
            declined_members={
                member.name: member.detail for member in members if member.status == "declined"
            },
        )

    def _list_jobs(self, request: api.ListJobs) -> list[api.Job] | list[msgspec.Raw]:
        state, name = self._state, request.model_name
        if request.request_id is not None:
            models = (model for key, model in state.models.items() if name in (None, key))
            jobs = [job for model in models for job in model.find_jobs(request.request_id)]
            jobs.sort(key=lambda job: job.job_id)
            return list(filter(None, [find_request_owner(request.request_id, jobs)]))
        if request.after_job_id is None:
            return state.list_jobs(name)
        names = state.models if name is None else [state.get_model(name).name]
        job_ids = range(max(request.after_job_id, 0) + 1, state.next_job_id)
        # Python keeps the memory of its objects' peak, so the page holds only encodings.
        return take_page(
            msgspec.Raw(msgspec.msgpack.encode(state.get_job(job_id)))
            for job_id in job_ids
            if state.job_model_names[job_id - 1] in names
        )

    def _list_audit_events(self, request: api.ListAuditEvents) -> list[AuditEvent]:
        since, index, events = request.since, request.after_log_index, self._state.audit_events
        start = bisect_right(events, index or 0, key=lambda event: event.log_index)
        later_events = map(events.__getitem__, range(start, len(events)))
        selected = (e for e in later_events if since is None or (e.time and e.time >= since))
        return list(selected) if index is None else take_page(selected)

    async def _admit_operator(self, operator: Identity) -> None:
        """Append the operator's key if it is new. Raise if an entry of the log refuses it."""
        admission = self._coordinator.admission
        if admission.get_allowlist().is_new_key(operator):
            admission.present_certificate(operator)
            await self.leader_log.wait_until(
                lambda: not admission.get_allowlist().is_new_key(operator)
            )
        if admission.get_allowlist().describe_refusal(operator):
            raise FedaucError(REVOKED_OPERATOR_MESSAGE)
