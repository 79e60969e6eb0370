"""Builds job reports from the log, so the replicated state holds nothing per member and job."""

import asyncio
from collections.abc import Callable
from functools import lru_cache

import msgspec

from fedauc.coordinator.api.boosting_outcome import BoostingTracker
from fedauc.evaluation.result import MemberCounts
from fedauc.protocol.data_report import MAX_FINDING_COUNT
from fedauc.protocol.job_report import JobReport, MemberOutcome
from fedauc.protocol.operator_messages import MAX_CONTROL_MESSAGE_BYTES, Job
from fedauc.protocol.pages import shorten_text
from fedauc.rounds.policy.member_outcomes import MemberOutcomes
from fedauc.rounds.replica.coordinator import Coordinator
from fedauc.rounds.state.job_margin import describe_margin
from fedauc.rounds.state.record_reader import RecordReader
from fedauc.rounds.state.records import (
    EvaluationCommitted,
    JobAborted,
    MembersReported,
    RoundRepeated,
    VersionCommitted,
    VersionRecord,
)
from fedauc.trees.ensemble import decode_ensemble
from fedauc.trees.used_columns import list_used_columns

CACHED_JOB_COUNT = 16
MAX_OUTCOME_BYTES = MAX_CONTROL_MESSAGE_BYTES // 2  # Of all members together.


class _JobReader:
    """What the job's log entries up to `index` say."""

    def __init__(self, record_reader: RecordReader, job_id: int, start_index: int) -> None:
        """A queued job gets another reader when it starts."""
        job = record_reader.get_job(job_id)
        self._record_reader, self.index = record_reader, start_index
        self.description = record_reader.read_description(job)
        self.outcomes = MemberOutcomes(self.description, job.start_version)
        self.boosting = BoostingTracker()
        self.reference_fraud_row_count, self.has_uncovered_majority = 0, False
        self.used_columns: list[str] = []
        self.evaluated_members: dict[str, MemberCounts] = {}  # By name.
        self.report: asyncio.Future[JobReport] | None = None  # The newest `create_report`.

    def read_next_entry(self) -> None:
        record = self._record_reader.read_record(self.index + 1)
        self.index += 1
        owner = record.attempt if isinstance(record, RoundRepeated) else record
        if getattr(owner, "job_id", None) != self.description.job_id:
            return
        if isinstance(record, MembersReported):
            self.outcomes.add_reports(record)
        elif isinstance(record, RoundRepeated):
            self.outcomes.add_repetition(record)
        elif isinstance(record, JobAborted):
            self.outcomes.add_abort(record)
        elif isinstance(record, EvaluationCommitted):
            self.evaluated_members = {member.name: member for member in record.result.members}
        elif isinstance(record, VersionRecord):
            self.outcomes.add_version(record)
            ensemble = b""
            if isinstance(record, VersionCommitted):
                self.boosting.add_version(record)
                ensemble = record.snapshot.ensemble
                self.has_uncovered_majority |= record.snapshot.has_uncovered_majority
            if record.snapshot.is_final:
                job, rules = self.description, decode_ensemble(ensemble) if ensemble else None
                self.used_columns = list_used_columns(
                    job.model_settings, job.feature_spec, record.snapshot.weights, rules
                )
            if validation := record.snapshot.validation:
                self.reference_fraud_row_count = validation.reference_positive_count

    def create_report(self, job: Job) -> JobReport:
        """Return the report without the cluster's promotions. The time grows with the members."""
        description = self.description
        margin = "No margin is stated, because the job has no version."
        if job.last_version > job.start_version:
            margin = describe_margin(
                description, self.reference_fraud_row_count, self.has_uncovered_majority
            )
        outcomes = self.outcomes.list_outcomes(job.is_new_data_expected, set(job.revoked_members))
        outcomes = [_apply_counts(x, self.evaluated_members.get(x.name)) for x in outcomes]
        return JobReport(
            job=job,
            software_version=description.software_version,
            settings=description.settings,
            feature_columns=description.feature_spec.column_names,
            used_columns=self.used_columns,
            table_findings=description.table_findings + self.outcomes.list_table_findings(),
            reference_fraud_row_count=self.reference_fraud_row_count,
            margin=margin,
            boosting=self.boosting.outcome,
            promoted_version=None,
            manual_promotions=[],
            members=limit_outcomes(outcomes),
            phase_seconds=dict(self.outcomes.phase_seconds),
            waiting_rounds=list(self.outcomes.waiting_rounds),
        )


def _apply_counts(outcome: MemberOutcome, counts: MemberCounts | None) -> MemberOutcome:
    """An evaluation has no version from which the outcome could follow."""
    if counts is None:
        return outcome
    status = "participated" if counts.status == "counted" else counts.status
    return msgspec.structs.replace(outcome, status=status, detail=counts.detail)


class JobReports:
    def __init__(self, coordinator: Coordinator) -> None:
        self._coordinator, self._state = coordinator, coordinator.state
        self.list_certificate_warnings: Callable[[], list[str]] = list
        self._get_reader = lru_cache(CACHED_JOB_COUNT)(_JobReader)

    async def read_new_entries(self, job_id: int) -> _JobReader:
        """Called during a job, this leaves little to read when it ends."""
        while True:
            job = self._state.get_job(job_id)
            record_reader = self._coordinator.get_model(job.model_name).record_reader
            reader = self._get_reader(record_reader, job_id, job.start_index)
            if reader.report and not reader.report.done():
                await asyncio.wait([reader.report])  # A thread is using the reader.
            elif reader.index < job.last_index:
                reader.read_next_entry()
                await asyncio.sleep(0)  # Reading old versions must not delay a round.
            else:
                return reader

    async def get_report(self, job_id: int | None) -> JobReport:
        """`job_id=None` selects the newest job. May raise `EntryUnavailableError`.

        A thread creates the report. If this call is cancelled, the next one gets its result.
        """
        job_id = self._state.get_job(job_id).job_id
        reader = await self.read_new_entries(job_id)
        job = self._state.get_job(job_id)
        state = self._state.get_model(job.model_name)
        promoted_version = state.promoted_version or None
        manual_promotions = [
            promotion
            for promotion in state.manual_promotions
            if job.start_version < promotion.version <= job.last_version
        ]
        if not reader.report or reader.report.exception() or reader.report.result().job != job:
            loop = asyncio.get_running_loop()
            reader.report = loop.run_in_executor(None, reader.create_report, job)
        return msgspec.structs.replace(
            await asyncio.shield(reader.report),
            promoted_version=promoted_version,
            manual_promotions=manual_promotions,
            certificate_warnings=self.list_certificate_warnings(),
        )


def limit_outcomes(outcomes: list[MemberOutcome]) -> list[MemberOutcome]:
    """Keep the start of each member's detail, and its first findings, so that a report fits."""
    detail_count = sum(bool(item.detail) for item in outcomes) or 1
    outcomes = [
        msgspec.structs.replace(item, detail=shorten_text(item.detail, detail_count))
        for item in outcomes
    ]
    count = MAX_FINDING_COUNT
    while count and len(msgspec.msgpack.encode(outcomes)) > MAX_OUTCOME_BYTES:
        count //= 2
        outcomes = [
            msgspec.structs.replace(item, data_findings=item.data_findings[:count])
            for item in outcomes
        ]
    return outcomes
