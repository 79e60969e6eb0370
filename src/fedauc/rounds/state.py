"""The replicated state: a deterministic function of the committed log.

Large values stay in the log and are referenced by index, so the state does not grow with the number
of versions.
"""

import msgspec

from fedauc.pki.allowlist import Allowlist
from fedauc.pki.identity import Enrollment
from fedauc.protocol.operator_messages import Job, ManualPromotion, Promotion
from fedauc.rounds.member_evidence import (
    LARGE_HOLDER_ROW_COUNT,
    LARGE_HOLDER_SHARE,
    compute_fraud_shares,
)
from fedauc.rounds.records import (
    FIRST_NATIVE_FORMAT_VERSION,
    GENESIS_DIGEST,
    AllowlistRecord,
    ArchivedVersion,
    CertificatesRevoked,
    ChunkStored,
    DecodedRecord,
    JobAborted,
    JobDescription,
    JobStarted,
    KeyChanged,
    MembersEnrolled,
    MembersReported,
    RecordError,
    RoundRepeated,
    UpdateRecord,
    VersionCommitted,
    VersionPromoted,
    VersionRecord,
    compute_digest,
)


def is_change_record(record: DecodedRecord | None) -> bool:
    """Return whether applying `record` sets `ReplicatedState.change_index`."""
    if isinstance(record, VersionCommitted | ArchivedVersion):
        return record.snapshot.is_final
    return isinstance(
        record,
        MembersEnrolled | AllowlistRecord | VersionPromoted | JobDescription | JobAborted,
    )


def is_membership_record(record: DecodedRecord) -> bool:
    """Return whether applying `record` can change `ReplicatedState.list_active_members`."""
    if isinstance(record, KeyChanged):
        return any(item.is_revocation and item.role == "member" for item in record.changes)
    return isinstance(record, MembersEnrolled | CertificatesRevoked)


def apply_allowlist_record(allowlist: Allowlist, record: AllowlistRecord) -> Allowlist:
    if isinstance(record, KeyChanged):
        return allowlist.apply_changes(record.changes)
    return allowlist.add_serials(record.serials)


class ReplicatedState(msgspec.Struct):
    applied_index: int = 0
    # The log index of the newest enrollment, revocation, promotion, or start or end of a job.
    change_index: int = 0
    roster: list[Enrollment] = []  # A member keeps its index for the life of the cluster.
    allowlist: Allowlist = Allowlist()
    revoked_members: set[str] = set()  # Those whose enrolled certificate is revoked.
    member_serials: dict[str, set[int]] = {}  # By name: each enrolled or superseded serial.
    chunk_indexes: dict[bytes, int] = {}
    jobs: list[Job] = []  # Job IDs count from 1.

    version: int = 0
    version_index: int = 0
    digest: bytes = GENESIS_DIGEST
    parent_digest: bytes = GENESIS_DIGEST
    snapshot_index: int = 0  # The log index of the newest snapshot.
    repetition_index: int = 0  # That of the newest `RoundRepeated` after it, or 0.
    pool_indexes: dict[int, int] = {}  # The log index of each version in its pool.

    accepted: dict[int, UpdateRecord] = {}  # Each member's newest accepted update.

    promoted_version: int = 0  # 0 until a version is promoted.
    promotion_index: int = 0  # The log index of the newest promotion.
    manual_promotions: list[ManualPromotion] = []
    report_indexes: list[int] = []  # The log indexes of the newest job's `MembersReported`.
    members_with_new_data: set[str] = set()  # In the newest job.
    # Each member's newest declaration in a finished job, unless it was empty or was revoked.
    usual_row_counts: dict[int, tuple[int, int]] = {}

    def get_running_job(self) -> Job | None:
        return self.jobs[-1] if self.jobs and self.jobs[-1].state == "running" else None

    def is_newest_job_loadable(self) -> bool:
        """Return whether there is a job, and this release can read its training state."""
        return bool(self.jobs) and self.jobs[-1].format_version >= FIRST_NATIVE_FORMAT_VERSION

    def list_active_members(self) -> dict[str, int]:
        """Return the roster index of each member whose newest certificate is not revoked."""
        return {
            enrollment.name: index
            for index, enrollment in enumerate(self.roster)
            if enrollment.name not in self.revoked_members
        }

    def select_revoked_members(self, allowlist: Allowlist) -> set[str]:
        if allowlist == Allowlist():
            return set()
        return {item.name for item in self.roster if allowlist.is_revoked(item.create_identity())}

    def apply_record(self, record: DecodedRecord | None, entry: bytes) -> None:
        """Apply the next committed `entry`, which decodes to `record`."""
        self.applied_index += 1
        if is_change_record(record):
            self.change_index = self.applied_index
        match record:
            case MembersEnrolled():
                roster = {member.name: member for member in self.roster + record.enrollments}
                self.roster = list(roster.values())
                for member in record.enrollments:
                    self.member_serials.setdefault(member.name, set()).add(member.serial)
                for name, serials in record.superseded_serials.items():
                    self.member_serials[name].update(serials)
                self._set_allowlist(self.allowlist)  # A revocation can precede its enrollment.
            case CertificatesRevoked() | KeyChanged():
                self._set_allowlist(apply_allowlist_record(self.allowlist, record))
            case ChunkStored():
                self.chunk_indexes[compute_digest(record.data)] = self.applied_index
            case JobDescription():
                self._start_job(record)
            case MembersReported() if (
                job := self.get_running_job()
            ) and job.job_id == record.job_id:
                self.members_with_new_data.update(
                    name for name, report in record.reports.items() if report.has_new_data
                )
                self.report_indexes.append(self.applied_index)
                self._update_job()
            case VersionPromoted():
                self._add_manual_promotion(record)
            case VersionCommitted() | ArchivedVersion():
                self._add_version(record, compute_digest(entry))
            case RoundRepeated():
                self._require_running_job(record.attempt.job_id)
                self.repetition_index = self.applied_index
                self._update_job()
            case JobAborted():
                self._require_running_job(record.job_id)
                self._end_job(state=record.state, reason=record.reason)

    def _set_allowlist(self, allowlist: Allowlist) -> None:
        revoked_members = self.select_revoked_members(allowlist)
        added_members = revoked_members - self.revoked_members
        added_serials = allowlist.revoked_serials - self.allowlist.revoked_serials
        # A stolen key may have declared the counts, also if a newer key is already enrolled.
        distrusted_members = added_members | {
            item.name
            for item in allowlist.list_revocations()
            if item.role == "member" and not self.allowlist.has_revocation(item)
        }
        for index, member in enumerate(self.roster):
            serials = self.member_serials.get(member.name, ())
            if member.name in distrusted_members or not added_serials.isdisjoint(serials):
                self.usual_row_counts.pop(index, None)
        self.allowlist, self.revoked_members = allowlist, revoked_members
        if added_members and (job := self.get_running_job()):
            names = [member.name for member in self.roster if member.name in added_members]
            self._update_job(revoked_members=job.revoked_members + names)

    def _add_manual_promotion(self, record: VersionPromoted) -> None:
        promotion = record.promotion
        is_retry = any(item.attempt_id == promotion.attempt_id for item in self.manual_promotions)
        if not is_retry or record.format_version < 3:
            self.promoted_version, self.promotion_index = promotion.version, self.applied_index
            promotion = msgspec.structs.replace(promotion, log_index=self.applied_index)
            self.manual_promotions.append(promotion)

    def _start_job(self, record: JobDescription) -> None:
        if self.get_running_job() or record.job_id != len(self.jobs) + 1:
            return
        job = Job(
            job_id=record.job_id,
            request_id=record.request_id,
            name=record.settings["name"],
            objective=record.settings["objective"],
            round_count=record.round_count,
            may_stop_early=record.settings["rounds"] is None,
            member_count=len(record.members),
            start_index=self.applied_index,
            start_version=self.version,
            last_version=self.version,
            submitted_at=record.submitted_at,
            format_version=record.format_version,
            attempt_id=record.attempt_id,
            request_digest=record.request_digest,
            table_digests=record.table_digests,
            parent_version=record.settings["warm_start_version"],
            last_index=self.applied_index,
            advanced_at=record.submitted_at,
            round_deadline_seconds=record.settings.get("round_deadline_seconds", 0.0),
            is_trial=not record.settings.get("promote", True),
            ignored_columns=record.feature_spec.ignored_columns,
        )
        self.jobs.append(job)
        self.members_with_new_data, self.report_indexes = set(), []
        self.chunk_indexes = dict(record.chunk_indexes) if isinstance(record, JobStarted) else {}
        self.snapshot_index = self.applied_index
        self.pool_indexes, self.repetition_index = {}, 0

    def _add_version(self, record: VersionRecord, digest: bytes) -> None:
        if (record.version, record.parent_digest) != (self.version + 1, self.digest):
            raise RecordError(
                f"entry {self.applied_index}: version {record.version} is not the child of "
                f"version {self.version}"
            )
        self._require_running_job(record.job_id)
        self.accepted.update({update.member_index: update for update in record.updates})
        self.version, self.digest, self.parent_digest = record.version, digest, self.digest
        self.version_index = self.snapshot_index = self.applied_index
        self.repetition_index = 0
        if isinstance(record, VersionCommitted):
            self.pool_indexes[record.version] = self.applied_index
            self.pool_indexes = {
                version: self.pool_indexes[version] for version in record.snapshot.pool_versions
            }
        self._update_job(
            last_version=record.version,
            advanced_at=record.created_at,
            holdout_auc=record.metrics.auc,
            is_new_data_expected=2 * len(self.members_with_new_data) > record.member_count,
        )
        if record.snapshot.is_final:
            self._finish_job(record)

    def _finish_job(self, record: VersionRecord) -> None:
        promotion = record.promotion
        if promotion and self._is_overridden(promotion, record.format_version):
            reason = f"an operator promoted version {self.promoted_version} during the job"
            promotion = Promotion(False, reason)
        self._end_job(state="finished", promotion=promotion)
        if promotion and promotion.is_promoted:
            self.promoted_version, self.promotion_index = record.version, self.applied_index
        for member_index, update in self.accepted.items():
            is_revoked = self.roster[member_index].name in self.jobs[-1].revoked_members
            if update.job_id == record.job_id and any(update.row_counts) and not is_revoked:
                self.usual_row_counts[member_index] = update.row_counts

    def _is_overridden(self, promotion: Promotion, format_version: int) -> bool:
        """Return whether an operator has promoted a version since the job's submission.

        Only the log's order shows that. A record keeps the effect that it had in its own release.
        """
        if format_version >= 3 and self.promotion_index > self.jobs[-1].start_index:
            return True
        return format_version >= 2 and self.promoted_version != (promotion.baseline_version or 0)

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

    def _update_job(self, **changes: object) -> None:
        self.jobs[-1] = msgspec.structs.replace(
            self.jobs[-1], last_index=self.applied_index, **changes
        )
