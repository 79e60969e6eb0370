"""One model's part of the replicated state. No field depends on another model's records.

A model has its own member indexes, gapless version numbers and promoted version, and at most one
running job. Its other jobs wait in the queue, where a trial is behind every job that may promote.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable
from itertools import chain, takewhile

import msgspec
from msgspec.structs import replace

from fedauc.evaluation.figures import summarize_result
from fedauc.pki.identity import Enrollment
from fedauc.protocol.operator_messages import Job, ManualPromotion, ModelSummary, Promotion
from fedauc.rounds.state.member_evidence import (
    LARGE_HOLDER_ROW_COUNT,
    LARGE_HOLDER_SHARE,
    compute_fraud_shares,
)
from fedauc.rounds.state.records import (
    FIRST_NATIVE_FORMAT_VERSION,
    GENESIS_DIGEST,
    RECORD_FORMAT_VERSION,
    ArchivedVersion,
    ChunkStored,
    DecodedRecord,
    EvaluationCommitted,
    JobAborted,
    JobDescription,
    JobQueued,
    JobStarted,
    MembersReported,
    RecordError,
    RoundRepeated,
    SumAnnounced,
    UpdateRecord,
    VersionCommitted,
    VersionPromoted,
    VersionRecord,
    compute_digest,
)
from fedauc.rounds.state.shared_rows import SharedRowCounter, create_shared_row_counter
from fedauc.rounds.state.spilled_list import SpilledList, create_spilled_field
from fedauc.rounds.state.warm_start_chain import find_cold_start_cause

# At most this many other entries lie between a version and the mark or job start before it. They
# can be another model's table, and reading gigabytes of that would stall the event loop.
MAX_SKIPPED_ENTRY_COUNT = 8
MAX_MISSED_JOB_COUNT = 32  # Per member.


def add_accepted_updates(
    newest: dict[int, UpdateRecord],
    previous: dict[int, UpdateRecord],
    updates: Iterable[UpdateRecord],
) -> None:
    """Keep each member's last two updates, by member index. An update may be added again."""
    for update in updates:
        if (held := newest.get(update.member_index)) and held.base_version < update.base_version:
            previous[update.member_index] = held
        newest[update.member_index] = update


def is_job_loadable(job: Job) -> bool:
    """A running job needs its training state, which only its own release can continue."""
    if job.state == "running":
        return job.format_version == RECORD_FORMAT_VERSION
    return job.format_version >= FIRST_NATIVE_FORMAT_VERSION


def _get_job_id(job: Job) -> int:
    return job.job_id


def _find_last_retrain(jobs: SpilledList[Job]) -> Job | None:
    """Jobs that may promote start in the order of their IDs."""
    results = (job for job in reversed(jobs) if job.state in ("finished", "failed"))
    return next((job for job in results if not job.is_trial), None)


class JobState(msgspec.Struct):
    """Where the log holds the training state of the model's newest started job."""

    snapshot_index: int = 0  # The log index of the newest snapshot.
    repetition_index: int = 0  # That of the newest `RoundRepeated` after it, or 0.
    announcements: dict[str, SumAnnounced] = {}  # The newest, by subject.
    pool_indexes: dict[int, int] = {}  # The log index of each version in its pool.
    report_indexes: list[int] = []  # Those of its `MembersReported`.
    members_with_new_data: set[str] = set()
    shared_rows: SharedRowCounter = msgspec.field(default_factory=SharedRowCounter)


class ModelState(msgspec.Struct):
    name: str
    applied_index: int = 0  # Of the record that is being applied, or else of an earlier one.
    # With this model's ceilings. A member keeps its index for the life of the model.
    roster: list[Enrollment] = []
    former_members: set[str] = set()  # Those whose newest enrollment lacks this model.
    inactive_members: set[str] = set()  # Those, and the revoked ones.
    chunk_indexes: dict[bytes, int] = {}

    jobs: SpilledList[Job] = create_spilled_field(Job)  # Those that have started, in that order.
    queue: dict[int, Job] = {}  # By job ID.
    unstarted_jobs: SpilledList[Job] = create_spilled_field(Job)  # Those that ended in the queue.
    job_state: JobState = msgspec.field(default_factory=JobState)

    version: int = 0
    version_index: int = 0
    # Some versions with their log indexes. See `MAX_SKIPPED_ENTRY_COUNT`.
    version_marks: SpilledList[tuple[int, int]] = create_spilled_field(tuple[int, int])
    digest: bytes = GENESIS_DIGEST
    parent_digest: bytes = GENESIS_DIGEST
    accepted: dict[int, UpdateRecord] = {}  # Each member's newest accepted update.
    previously_accepted: dict[int, UpdateRecord] = {}  # The one before. It too may lack a receipt.
    evaluated: dict[int, UpdateRecord] = {}  # Each member's newest in an evaluation.
    # By weights digest: the log index of each announced evaluation sum that has no result.
    announcement_indexes: dict[str, list[int]] = {}
    # By member index: the newest jobs that have versions, but none with an update of that member.
    missed_job_ids: dict[int, list[int]] = {}

    promoted_version: int = 0  # 0 until a version is promoted.
    promotion_index: int = 0  # The log index of the newest promotion.
    chain_baseline_version: int | None = None  # That of the promoted version's `Promotion`.
    manual_promotions: list[ManualPromotion] = []
    # Each member's newest declaration in a finished job, unless it was empty or was revoked.
    usual_row_counts: dict[int, tuple[int, int]] = {}

    def get_running_job(self) -> Job | None:
        return self.jobs[-1] if self.jobs and self.jobs[-1].state == "running" else None

    def list_queued_jobs(self) -> list[Job]:
        """Return them in the order in which they start."""
        return sorted(self.queue.values(), key=lambda job: (job.is_trial, job.job_id))

    def get_next_job(self) -> Job | None:
        return self.list_queued_jobs()[0] if self.queue else None

    def is_busy(self) -> bool:
        """Return whether a new job has to wait."""
        return bool(self.queue or self.get_running_job())

    def get_job(self, job_id: int) -> Job:
        """The job must belong to this model."""
        if job := self.queue.get(job_id):
            return job
        for jobs in self.jobs, self.unstarted_jobs:  # Only an overtaken job is out of order.
            is_newest = jobs and jobs[-1].job_id == job_id
            index = len(jobs) - 1 if is_newest else bisect_left(jobs, job_id, key=_get_job_id)
            if index < len(jobs) and jobs[index].job_id == job_id:
                return jobs[index]
        return next(job for job in chain(self.unstarted_jobs, self.jobs) if job.job_id == job_id)

    def find_job(self, version: int) -> Job:
        """Return the job of a committed `version`."""
        return self.jobs[bisect_left(self.jobs, version, key=lambda job: job.last_version)]

    def list_jobs(self) -> list[Job]:
        return [*self.jobs, *self.queue.values(), *self.unstarted_jobs]

    def find_jobs(self, key: str) -> list[Job]:
        """Return the jobs whose request ID or attempt ID is `key`."""
        started, unstarted = self.jobs.search_items(key), self.unstarted_jobs.search_items(key)
        jobs = chain(started, self.queue.values(), unstarted)
        return [job for job in jobs if key in (job.request_id, job.attempt_id)]

    def find_version_mark(self, job: Job, version: int) -> tuple[int, int]:
        """Return a version up to `version` and its log index, or else those of the job's start."""
        count = bisect_right(self.version_marks, version, key=lambda mark: mark[0])
        mark = self.version_marks[count - 1] if count else (0, 0)
        return mark if mark[0] > job.start_version else (job.start_version, job.start_index)

    def list_finished_evaluations(self) -> list[Job]:
        return [job for job in self.jobs if job.evaluation]

    def list_newly_ended_jobs(self) -> list[int]:
        """Return the IDs of the jobs that ended at the newest version."""
        jobs = takewhile(lambda job: job.last_version == self.version, reversed(self.jobs))
        return [job.job_id for job in jobs if job.has_ended]

    def create_summary(self) -> ModelSummary:
        running_job = self.get_running_job()
        retrains = (_find_last_retrain(jobs) for jobs in (self.jobs, self.unstarted_jobs))
        retrain = max(filter(None, retrains), key=_get_job_id, default=None)
        ceilings = [
            self.roster[index].row_ceilings for index in self.list_active_members().values()
        ]
        return ModelSummary(
            self.name,
            len(ceilings),
            self.version,
            self.promoted_version or None,
            next((job.job_id for job in reversed(self.jobs) if not job.evaluated_version), None),
            running_job.job_id if running_job else None,
            [job.job_id for job in self.list_queued_jobs()],
            bool(
                retrain and (not retrain.promotion or retrain.promotion.outcome == "not promoted")
            ),
            sum(pair[0] for pair in ceilings if pair),
            self.chain_baseline_version,
            self._find_cold_start_cause(retrain) if self.promoted_version else "",
        )

    def _find_cold_start_cause(self, retrain: Job | None) -> str:
        former_members = {
            member.name: self.accepted[index].base_version
            for index, member in enumerate(self.roster)
            if member.name in self.inactive_members and index in self.accepted
        }
        version = self.promoted_version
        return find_cold_start_cause(self.find_job(version), version, retrain, former_members)

    def is_newest_job_loadable(self) -> bool:
        """Return whether there is a job, and this release can read its plan."""
        return bool(self.jobs) and is_job_loadable(self.jobs[-1])

    def list_active_members(self) -> dict[str, int]:
        """Return the index of each member that has neither left nor been revoked."""
        return {
            enrollment.name: index
            for index, enrollment in enumerate(self.roster)
            if enrollment.name not in self.inactive_members
        }

    def enroll_members(self, enrollments: list[Enrollment]) -> None:
        """`revoke_members` must follow."""
        roster = {member.name: member for member in self.roster}
        for member in enrollments:
            if self.name in (models := member.list_models()):
                roster[member.name] = replace(member, row_ceilings=models[self.name], models=None)
                self.former_members.discard(member.name)
            elif member.name in roster:
                self.former_members.add(member.name)
        self.roster = list(roster.values())

    def revoke_members(self, revoked_members: set[str], distrusted_members: set[str]) -> None:
        """Take all of the cluster's revoked members, and those whose declarations are void."""
        inactive_members = revoked_members | self.former_members
        added_members = inactive_members - self.inactive_members
        self.inactive_members = inactive_members
        for index, member in enumerate(self.roster):
            if member.name in distrusted_members or member.name in added_members:
                self.usual_row_counts.pop(index, None)
        names = [member.name for member in self.roster if member.name in added_members]
        if names and (job := self.get_running_job()):
            self._update_job(revoked_members=job.revoked_members + names)

    def add_job(self, record: JobDescription) -> bool:
        """Queue or start a job with a new ID. Return whether the record had that effect."""
        if isinstance(record, JobQueued):
            self.queue[record.job_id] = replace(self._create_job(record), state="queued")
        elif self.is_busy():
            return False
        else:
            self._start_job(self._create_job(record), record)
        if not record.evaluation:  # The next job can still reuse the newest table.
            self.chunk_indexes = (
                dict(record.chunk_indexes) if isinstance(record, JobStarted | JobQueued) else {}
            )
        return True

    def apply_record(self, record: DecodedRecord, entry: bytes) -> None:
        """Apply a record of this model, unless it adds a job."""
        running_job, job_state = self.get_running_job(), self.job_state
        match record:
            case ChunkStored():
                self.chunk_indexes[compute_digest(record.data)] = self.applied_index
            case JobStarted() if not running_job and self._is_next_job(record.job_id):
                queued = self.queue.pop(record.job_id)
                job = replace(self._create_job(record), submit_index=queued.submit_index)
                self._start_job(
                    replace(job, submitted_at=queued.submitted_at, author=queued.author), record
                )
            case MembersReported() if running_job and running_job.job_id == record.job_id:
                job_state.members_with_new_data.update(
                    name for name, report in record.reports.items() if report.has_new_data
                )
                job_state.report_indexes.append(self.applied_index)
                job_state.shared_rows.add_reports(record.reports, self.roster)
                self._update_job()
            case VersionPromoted():
                self._add_manual_promotion(record)
            case VersionCommitted() | ArchivedVersion():
                self._add_version(record, compute_digest(entry))
            case EvaluationCommitted():
                self._require_running_job(record.job_id)
                self.evaluated.update({update.member_index: update for update in record.updates})
                self._remove_announcement(record)
                self._end_job(state="finished", evaluation=summarize_result(record.result))
            case SumAnnounced() if running_job and running_job.job_id == record.job_id:
                if running_job.evaluated_version:
                    self._index_announcement(record)
                job_state.announcements[record.subject] = record
            case RoundRepeated():
                self._require_running_job(record.attempt.job_id)
                job_state.repetition_index = self.applied_index
                self._update_job()
            case JobAborted() if record.job_id in self.queue:
                job = replace(
                    self.queue.pop(record.job_id), state=record.state, reason=record.reason
                )
                self.unstarted_jobs.append(job)
            case JobAborted():
                self._require_running_job(record.job_id)
                self._end_job(state=record.state, reason=record.reason)

    def _index_announcement(self, record: SumAnnounced) -> None:
        """It replaces the job's previous one of the same rows, whose parts it has too."""
        indexes = self.announcement_indexes.setdefault(record.subject, [])
        previous = self.job_state.announcements.get(record.subject)
        if previous and previous.row_counts == record.row_counts:
            indexes.pop()
        indexes.append(self.applied_index)

    def _remove_announcement(self, record: EvaluationCommitted) -> None:
        """The result may be that of an earlier count, if the newest one failed."""
        announced = self.job_state.announcements.get(record.result.weights_digest)
        counts = {member.name: member.row_counts for member in record.result.members}
        if announced and counts == dict.fromkeys(counts, (0, 0)) | announced.row_counts:
            indexes = self.announcement_indexes.pop(announced.subject)[:-1]
            if indexes:
                self.announcement_indexes[announced.subject] = indexes

    def _is_next_job(self, job_id: int) -> bool:
        return self.queue[job_id] is self.get_next_job()

    def _add_manual_promotion(self, record: VersionPromoted) -> None:
        promotion = record.promotion
        is_retry = any(item.attempt_id == promotion.attempt_id for item in self.manual_promotions)
        if not is_retry or record.format_version < 3:
            self.promoted_version, self.promotion_index = promotion.version, self.applied_index
            self.chain_baseline_version = None
            self.manual_promotions.append(replace(promotion, log_index=self.applied_index))

    def _create_job(self, record: JobDescription) -> Job:
        parent_version = record.settings["warm_start_version"]  # 0.5.0 could store "latest".
        return Job(
            job_id=record.job_id,
            request_id=record.request_id,
            name=record.settings["name"],
            model_name=self.name,
            objective=record.settings["objective"],
            round_count=record.round_count,
            may_stop_early=record.settings["rounds"] is None,
            member_count=len(record.members),
            submit_index=self.applied_index,
            start_index=self.applied_index,
            start_version=self.version,
            last_version=self.version,
            submitted_at=record.submitted_at,
            author=record.author or None,
            format_version=record.format_version,
            attempt_id=record.attempt_id,
            request_digest=record.request_digest,
            table_digests=record.table_digests,
            parent_version=parent_version if isinstance(parent_version, int) else None,
            last_index=self.applied_index,
            advanced_at=record.submitted_at,
            round_deadline_seconds=record.settings.get("round_deadline_seconds", 0.0),
            is_trial=not record.settings.get("promote", True),
            evaluated_version=record.evaluation.version if record.evaluation else None,
            ignored_columns=record.feature_spec.ignored_columns,
        )

    def _start_job(self, job: Job, record: JobDescription) -> None:
        job = replace(job, chain_start_version=job.start_version)
        if job.parent_version and 0 < job.parent_version <= self.version:
            parent = self.find_job(job.parent_version)
            job = replace(
                job,
                has_member_rows=parent.has_member_rows,
                chain_start_version=parent.chain_start_version,
                warm_start_count=parent.warm_start_count + 1,
            )
        self.jobs.append(replace(job, started_at=job.advanced_at))
        counter = create_shared_row_counter(record.feature_spec)
        self.job_state = JobState(snapshot_index=self.applied_index, shared_rows=counter)

    def _add_version(self, record: VersionRecord, digest: bytes) -> None:
        if (record.version, record.parent_digest) != (self.version + 1, self.digest):
            raise RecordError(
                f"entry {self.applied_index}: version {record.version} is not the child of "
                f"version {self.version}"
            )
        self._require_running_job(record.job_id)
        mark = self.version_marks[-1] if self.version_marks else (0, 0)
        mark = max(mark, (self.jobs[-1].start_version, self.jobs[-1].start_index))
        if self.applied_index - mark[1] - (record.version - mark[0]) > MAX_SKIPPED_ENTRY_COUNT:
            self.version_marks.append((record.version, self.applied_index))
        add_accepted_updates(self.accepted, self.previously_accepted, record.updates)
        self.version, self.digest, self.parent_digest = record.version, digest, self.digest
        job_state = self.job_state
        self.version_index = job_state.snapshot_index = self.applied_index
        job_state.repetition_index = 0
        if isinstance(record, VersionCommitted):
            indexes = job_state.pool_indexes | {record.version: self.applied_index}
            job_state.pool_indexes = {
                version: indexes[version] for version in record.snapshot.pool_versions
            }
        self._update_job(
            last_version=record.version,
            advanced_at=record.created_at,
            holdout_auc=record.metrics.auc,
            holdout_recall=record.metrics.recall_at_0_1_percent,
            has_member_rows=self.jobs[-1].has_member_rows
            or job_state.shared_rows.is_table_shared(sum(record.metrics.positive_histogram)),
            is_new_data_expected=2 * len(job_state.members_with_new_data) > record.member_count,
        )
        if record.snapshot.is_final:
            self._finish_job(record)

    def _finish_job(self, record: VersionRecord) -> None:
        promotion = record.promotion
        # A trial keeps its comparison, because the jobs that overtake it usually promote.
        was_overtaken = self.jobs[-1].is_trial and self._was_promoted_in_queue()
        if (
            promotion
            and not was_overtaken
            and self._is_overridden(promotion, record.format_version)
        ):
            promotion = Promotion(  # An operator who promotes the version accepts its faults.
                False,
                self._describe_override(),
                column_faults=promotion.column_faults,
                unneeded_columns=promotion.unneeded_columns,
            )
        findings = (item for item in record.snapshot.findings if item.action == "excluded")
        excluded_members = [self.roster[item.member_index].name for item in findings]
        self._end_job(state="finished", promotion=promotion, excluded_members=excluded_members)
        if promotion and promotion.is_promoted:
            self.promoted_version, self.promotion_index = record.version, self.applied_index
            self.chain_baseline_version = promotion.chain_baseline_version
        for member_index, update in self.accepted.items():
            is_revoked = self.roster[member_index].name in self.jobs[-1].revoked_members
            if update.job_id == record.job_id and any(update.row_counts) and not is_revoked:
                self.usual_row_counts[member_index] = update.row_counts

    def _is_overridden(self, promotion: Promotion, format_version: int) -> bool:
        """Return whether a version has been promoted since the job's submission.

        Only the log's order shows that. A record keeps the effect that it had in its own release.
        """
        if format_version >= 3 and self.promotion_index > self.jobs[-1].submit_index:
            return True
        return format_version >= 2 and self.promoted_version != (promotion.baseline_version or 0)

    def _was_promoted_in_queue(self) -> bool:
        return self.jobs[-1].submit_index < self.promotion_index < self.jobs[-1].start_index

    def _describe_override(self) -> str:
        version = self.promoted_version
        if self._was_promoted_in_queue():
            return (
                f"version {version} was promoted while the job was queued, so the two were not "
                "compared; see `fedauc compare` and `fedauc promote`"
            )
        return f"an operator promoted version {version} during the job"

    def _require_running_job(self, job_id: int) -> None:
        job = self.get_running_job()
        if job is None or job.job_id != job_id:
            raise RecordError(f"entry {self.applied_index}: job {job_id} is not running")

    def _end_job(self, **changes: object) -> None:
        job, row_ceilings = self.jobs[-1], [member.row_ceilings for member in self.roster]
        updates = self.accepted.values()
        shares = compute_fraud_shares(updates, row_ceilings, job.start_version, job.last_version)
        large_holders = {
            self.roster[update.member_index].name: share
            for update in sorted(updates, key=lambda item: -shares[item.member_index])
            if (share := round(shares[update.member_index], 4)) >= LARGE_HOLDER_SHARE
            and update.row_counts[0] >= LARGE_HOLDER_ROW_COUNT
        }
        self._update_job(large_holders=large_holders, **changes)
        if job.last_version > job.start_version:
            self._record_missed_job(job.job_id)

    def _record_missed_job(self, job_id: int) -> None:
        for index in self.list_active_members().values():
            if index not in self.accepted or self.accepted[index].job_id != job_id:
                job_ids = [*self.missed_job_ids.get(index, ()), job_id]
                self.missed_job_ids[index] = job_ids[-MAX_MISSED_JOB_COUNT:]

    def _update_job(self, **changes: object) -> None:
        self.jobs[-1] = replace(self.jobs[-1], last_index=self.applied_index, **changes)
