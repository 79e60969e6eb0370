"""Requests of an operator and their responses, encoded as MessagePack.

Every request is idempotent, so a client repeats it on another replica after any failure. Only the
leader answers, after a linearizable read; any replica answers `GetStatus`.
"""

import sys
from typing import Annotated, Literal

import msgspec

from fedauc.algorithms.comparison import Estimate
from fedauc.algorithms.metrics import Metrics
from fedauc.data.features.spec import FeatureSpec
from fedauc.evaluation.layout import EvaluationSettings
from fedauc.evaluation.result import EvaluationSummary
from fedauc.pki.allowlist import Allowlist, KeyChange
from fedauc.pki.identity import DEFAULT_MODEL, Enrollment, Identity
from fedauc.protocol.audit import Author
from fedauc.protocol.data_report import DataFinding
from fedauc.protocol.job import JobSpec, Name
from fedauc.protocol.member_messages import MAX_REASON_LENGTH
from fedauc.protocol.promoted_model import ServedModel
from fedauc.replication.contract.interface import LogStatus

MAX_MEMBER_COUNT = 20_000
MAX_CHUNK_COUNT = 4096
MAX_PAGE_SIZE = 64
MAX_RETENTION_DAYS = 36_500
MAX_RENEWAL_COUNT = 1000  # Per submission.
MAX_CONTROL_MESSAGE_BYTES = 32 << 20

JobStateName = Literal["queued", "running", "finished", "failed", "cancelled"]
Outcome = Literal["ok", "error", "unavailable", "stale"]


class Promotion(msgspec.Struct, frozen=True):
    """Whether a finished job's last version became the promoted one."""

    is_promoted: bool
    reason: str
    baseline_version: int | None = None  # The version that was promoted when the job started.
    baseline_auc: float | None = None  # On this job's report rows.
    auc_difference: Estimate | None = None  # The last version's AUC minus `baseline_auc`.
    is_unchanged: bool = False  # Not promoted, because it gives the promoted version's scores.
    column_faults: list[tuple[str, str, int]] = []  # Of the table: kind, column, direction.
    absent_members: list[str] = []  # The promoted job's `large_holders` that this job lacked.
    # Optional columns on which the alerts have never depended. 0.3.0 did not measure that.
    unneeded_columns: list[str] | msgspec.UnsetType = msgspec.UNSET
    chain_baseline_version: int | None = None  # For its warm starts. None selects its last version.
    is_worse: bool = False  # Not promoted, because it is below that version or the chain baseline.
    # A copy of `outcome` for the JSON output, which has no properties.
    encoded_outcome: str = msgspec.field(default="", name="outcome")

    def __post_init__(self) -> None:
        msgspec.structs.force_setattr(self, "encoded_outcome", self.outcome)

    @property
    def outcome(self) -> Literal["promoted", "unchanged", "not promoted"]:
        if self.is_promoted:
            return "promoted"
        return "unchanged" if self.is_unchanged else "not promoted"


class ManualPromotion(msgspec.Struct, frozen=True, omit_defaults=True):
    version: int
    operator: str
    promoted_at: float
    attempt_id: str
    log_index: int = 0  # Set when the record is applied. The record itself omits it.


class Job(msgspec.Struct, frozen=True, kw_only=True):
    """A job's versions are `start_version + 1` to `last_version`, of its model."""

    job_id: int
    request_id: str
    name: str
    objective: str
    round_count: int  # Only a limit if `may_stop_early`.
    member_count: int
    model_name: str = DEFAULT_MODEL
    submit_index: int = 0  # The log index of the record that queued or started the job.
    start_index: int  # That of the record that started it. Until then, `submit_index`.
    start_version: int
    last_version: int
    submitted_at: float
    author: Author | None = None  # Of the submission. Releases before 0.5.0 did not record it.
    ignored_columns: dict[str, str] = {}  # Why each of these columns is not a feature.
    may_stop_early: bool = False
    format_version: int = 1  # Of the record that started the job.
    started_at: float | None = None  # None while it is queued, and if it ended there.
    state: JobStateName = "running"
    reason: str = ""  # Why the job failed or was cancelled.
    attempt_id: str = ""  # This and the next two are from `SubmitJob`.
    request_digest: str = ""
    table_digests: dict[str, str] = {}
    parent_version: int | None = None  # Of a warm start.
    chain_start_version: int = 0  # The `start_version` of the cold start from which it descends.
    warm_start_count: int = 0  # Since that job, with this one.
    last_index: int = 0  # The log index of the job's newest record.
    advanced_at: float = 0.0  # When `last_version` was created, or else the job started.
    round_deadline_seconds: float = 0.0  # The job fails this long after `advanced_at`.
    holdout_auc: float | None = None  # Of `last_version`, as is the next.
    holdout_recall: float | None = None  # At 0.1% false positives.
    is_new_data_expected: bool = False  # Most members reported `has_new_data`.
    promotion: Promotion | None = None  # Set when the job finishes.
    is_trial: bool = False  # The job file has `promote = false`.
    has_member_rows: bool = False  # Members found report rows of it or an ancestor in their files.
    large_holders: dict[str, float] = {}  # Their shares of the fraud rows. Set when the job ends.
    revoked_members: list[str] = []  # Those that were revoked, or left the model, during the job.
    excluded_members: list[str] = []  # By screening, in its last version. Set when it finishes.
    evaluated_version: int | None = None  # Set if the job is an evaluation, which is a trial.
    evaluation: EvaluationSummary | None = None  # Set when that job finishes.

    @property
    def has_started(self) -> bool:
        return self.started_at is not None

    @property
    def has_ended(self) -> bool:
        return self.state not in ("queued", "running")


class JobStatus(msgspec.Struct, frozen=True):
    job: Job
    waiting_reason: str = ""  # Why it is queued, or its overdue round has not closed.
    missing_members: list[str] = []  # From that round, or from every round of a job that has ended.
    declined_members: dict[str, str] = {}  # The reason that each member gave.


class ModelSummary(msgspec.Struct, frozen=True):
    name: str
    member_count: int  # Without those that have left or are revoked.
    version: int  # The newest one, or 0.
    promoted_version: int | None
    newest_job_id: int | None  # Of the training jobs that have started.
    running_job_id: int | None
    queued_job_ids: list[int]  # In the order in which they will start.
    # Whether the newest result of a job that may promote is a failure or a refused promotion.
    has_retrain_failed: bool = False
    fraud_ceiling: int = 0  # The total of the members that `member_count` counts.
    chain_baseline_version: int | None = None  # That of the promoted version: see `ChainBaseline`.
    cold_start_cause: str = ""  # Why `"latest"` starts cold. It continues "version N ...".


class MemberFinding(msgspec.Struct, frozen=True):
    member: str
    action: str
    reason: str


Stage = Literal["network", "boosting"]


class VersionSummary(msgspec.Struct, frozen=True, kw_only=True):
    version: int
    job_id: int
    digest: str
    leader: int
    created_at: float
    metrics: Metrics
    member_count: int
    participant_count: int
    late_update_count: int
    pool_size: int
    pool_mean_age: float
    findings: list[MemberFinding]
    phase_seconds: dict[str, float]
    # Replica IDs; None for a version of fedauc 0.1.0. They are equal if fewer than three were live.
    helper: int | None = None
    screener: int | None = None
    stage: Stage = "network"  # Of the round that produced it.
    rule_count: int = 0

    @property
    def is_screened_by_helper(self) -> bool:
        """Whether only two replicas had roles, which weakens screening."""
        return self.helper is not None and self.screener == self.helper != self.leader


class WorkerHostStatus(msgspec.Struct, frozen=True):
    name: str
    address: str
    worker_count: int
    member_count: int  # Members with a connection to it.
    failure: str  # Why it has left, or "" while it serves.


class MemberSummary(msgspec.Struct, frozen=True):
    """Times are Unix times, and None if they are unknown."""

    name: str
    release: str = ""
    is_connected: bool = False
    last_connected_at: float | None = None
    refusal: str = ""  # Why it cannot connect.
    expires_at: float | None = None  # Of the certificate that it last presented.
    renewal: str = ""  # "requested" or "signed", until it connects with its new key.
    models: list[str] = []  # Those in which the log has it.
    served_models: dict[str, ServedModel] = {}  # As it last reported them, by model name.


class ServingGroup(msgspec.Struct, frozen=True):
    """The active members of a model that have last reported the same versions."""

    model_name: str
    served: ServedModel | None  # None if they have reported none.
    member_count: int
    member_names: str  # The first few.


class CertificateExpiry(msgspec.Struct, frozen=True):
    """The first expiry among a role's certificates that are in use."""

    role: str
    expires_at: float
    warning: str  # Names the holders, from 30 days before.


class Erasure(msgspec.Struct, frozen=True):
    """What the log demands. Every held-out table up to `last_index` is to be erased."""

    last_index: int = 0
    before: float = 0.0  # Unix time. The entries up to `last_index` are those from before it.
    retention_days: float | None = None
    record_index: int = 0  # Of the newest erasure's log record.


class ErasureProgress(msgspec.Struct, frozen=True):
    """Of one replica, and for the leader also of the archive."""

    last_index: int = 0  # Of the `Erasure` that it has applied.
    erased_index: int = 0
    detail: str = ""  # Empty if nothing remains to be erased.
    record_index: int = 0  # Of the `Erasure` that it has applied.


class ReplicaStatus(msgspec.Struct, frozen=True):
    replica_id: int
    log: LogStatus
    version: int  # The default model's newest version that this replica has applied.
    is_serving: bool  # Whether it answers requests as the leader.
    connected_member_count: int
    worker_pids: list[int]
    worker_hosts: list[WorkerHostStatus] = []
    replicated_bytes: int = 0  # Of log entries, sent on the connections that are open.
    has_listening_workers: bool = True  # Whether every local worker accepts members.
    conflicting_generations: dict[str, int] = {}  # Their numbers by digest, from refused parties.
    certificate_expiries: list[CertificateExpiry] = []
    erasure: ErasureProgress = ErasureProgress()
    disk_warning: str = ""  # If its disk is nearly full, or as the leader it refuses jobs.
    model_versions: dict[str, int] = {}  # As `version`, for each model that has a version.
    serving_groups: list[ServingGroup] = []  # The largest ones of each model.


class Progress(msgspec.Struct, frozen=True):
    status: JobStatus
    versions: list[VersionSummary]


class StagedJob(msgspec.Struct, frozen=True):
    model_name: str
    staging_digest: str  # Of the job file's settings and the tables' content.
    attempt_id: str
    expires_at: float


class Submission(msgspec.Struct, frozen=True):
    """Holds the job, or the held-out chunks to upload before the request is repeated."""

    job: Job | None
    missing_chunks: list[bytes] = []
    staged_job: StagedJob | None = None  # The result of `StageJob`, in place of `job`.
    outdated_reason: str = ""  # Why `SubmitStagedJob` has no result.


class Keys(msgspec.Struct, frozen=True):
    allowlist: Allowlist
    members: list[Enrollment]  # Also the revoked ones.
    replicas: list[Identity] = []  # The voters' certificates that the leader has last seen.


class EnrollmentResult(msgspec.Struct, frozen=True):
    allowlist: Allowlist
    revoked_names: list[str]  # Of the request's enrollments.


class SeenVersions(msgspec.Struct, frozen=True):
    history_id: str
    versions: dict[str, int]  # By model name.


class Request(msgspec.Struct, tag=True, frozen=True):
    pass


class ConditionalRequest(Request, frozen=True, kw_only=True):
    """Is answered with "stale" if `ClusterState.change_index` is above `read_index`.

    Every other copy of the request is judged against the same roster, jobs and promotion. So a
    delayed copy neither succeeds after a refusal nor undoes a later change.
    """

    read_index: int = sys.maxsize  # `ClusterConnection` sets it, from `GetAppliedIndex`.


class RepeatCall(ConditionalRequest, frozen=True):
    """Stands for the connection's last stale request, whose upload may outlast every change."""

    call_id: int


class GetAppliedIndex(Request, frozen=True):
    """Returns `int`: the index of the newest log entry that the leader has applied."""


class GetStatus(Request, frozen=True):
    """Returns `ReplicaStatus`."""


class Enroll(ConditionalRequest, frozen=True):
    """Returns `EnrollmentResult`."""

    enrollments: Annotated[list[Enrollment], msgspec.Meta(max_length=MAX_MEMBER_COUNT)]
    superseded_serials: dict[str, set[int]] = {}  # Of each member's earlier certificates.
    seen_versions: SeenVersions | None = None  # An operator's stop a cluster that lacks them.


class Revoke(Request, frozen=True):
    """Returns the `Allowlist` once it has `serials` and `revocations`."""

    serials: list[int] = []
    revocations: list[KeyChange] = []  # The authority also sends its replaced and current keys.


class GetKeys(Request, frozen=True):
    """Returns `Keys`."""


class ListMembers(Request, frozen=True):
    """Returns `list[MemberSummary]`."""


class ListRenewals(Request, frozen=True):
    """Returns up to `MAX_RENEWAL_COUNT` of `RenewalRequest`, by member name."""


class PutRenewals(Request, frozen=True):
    """The leader passes each certificate to its member. It changes no replicated state."""

    certificates: dict[str, bytes]


class ListChunks(Request, frozen=True):
    """Returns the digests of the chunks that a submission need not upload."""

    model_name: str


class PutChunk(Request, frozen=True):
    data: bytes
    model_name: str = DEFAULT_MODEL
    sent_at: float | None = None  # By the sender's clock.
    ignorable_fields: tuple[str, ...] = ("sent_at",)  # See `fedauc.wire`.


class ChainBaseline(msgspec.Struct, frozen=True):
    """An ancestor of the promoted version, which bounds the total loss of a chain of warm starts.

    It is the chain's cold start, an operator's promotion, or a version that was clearly better than
    the previous one. The chunks have its scores of all report rows, as those of `Baseline` do.
    """

    version: int
    chunk_digests: list[bytes]


class Baseline(msgspec.Struct, frozen=True):
    """The promoted version's float32 scores of the report rows: by class, then in table order."""

    version: int
    chunk_digests: list[bytes] = []
    error: str = ""  # Why that version cannot score the table.
    has_alert_threshold: bool = False
    caveat: str = ""  # Why its AUC on these rows is only an upper bound, after "version N".
    has_groups: bool = False  # The chunks continue with a uint32 per row: its day or card.
    chain_baseline: ChainBaseline | None = None  # Only if the job starts warm from `version`.

    def list_chunk_digests(self) -> list[bytes]:
        return self.chunk_digests + (
            self.chain_baseline.chunk_digests if self.chain_baseline else []
        )


class AnnounceJob(Request, frozen=True):
    """Lets members read their files while the tables are uploaded. It changes no stored state."""

    attempt_id: Name
    spec: JobSpec
    feature_spec: FeatureSpec


class SubmitJob(ConditionalRequest, frozen=True):
    """Returns `Submission`. `find_submitted_job` recognizes a repetition."""

    request_id: Name
    spec: JobSpec
    feature_spec: FeatureSpec
    probe_rows: bytes
    chunk_digests: Annotated[list[bytes], msgspec.Meta(min_length=1, max_length=MAX_CHUNK_COUNT)]
    attempt_id: str = ""  # Random, and the same in the retries of one call.
    request_digest: str = ""  # Of the job file's settings and `table_digests`.
    table_digests: dict[str, str] = {}  # The SHA-256 of each table, by its key in the job file.
    table_findings: list[DataFinding] = []  # From the comparison with the promoted version's table.
    baseline: Baseline | None = None
    report_chunk_count: int = 0  # The last of `chunk_digests`. Training does not read them.

    def list_reference_digests(self) -> list[bytes]:
        return self.chunk_digests[: len(self.chunk_digests) - self.report_chunk_count]

    def list_chunk_digests(self) -> list[bytes]:
        return self.chunk_digests + (self.baseline.list_chunk_digests() if self.baseline else [])


class PrepareJob(Request, frozen=True):
    """Lets the leader compute the initial snapshot early. It changes no stored state."""

    request: SubmitJob  # With only the chunks of the reference rows.


class SubmitEvaluation(ConditionalRequest, frozen=True):
    """Returns the queued `Job`."""

    settings: EvaluationSettings
    attempt_id: Name  # Random, and the same in the retries of one call.
    model_name: str = DEFAULT_MODEL


class GetEvaluation(Request, frozen=True):
    """Returns `EvaluationResult`."""

    job_id: int


class StageJob(Request, frozen=True):
    """Returns `Submission`. It replaces the sender's staged job of the model, in memory."""

    request: SubmitJob
    staging_digest: Name


class GetStagedJob(Request, frozen=True):
    """Returns the sender's `StagedJob`, or None."""

    model_name: str


class SubmitStagedJob(ConditionalRequest, frozen=True):
    """Returns `Submission`. It has the effect of the staged `SubmitJob` with this request ID."""

    model_name: str
    attempt_id: Name  # That of the `StagedJob`.
    request_id: Name


class CancelJob(ConditionalRequest, frozen=True):
    """Returns `Job` once the job has ended."""

    job_id: int
    reason: Annotated[str, msgspec.Meta(max_length=MAX_REASON_LENGTH)] = ""


class ListJobs(Request, frozen=True):
    """Returns `list[Job]`, by job ID."""

    model_name: str | None = None  # None selects all models.
    after_job_id: int | None = None  # Selects one page, which is empty at the end.
    request_id: str | None = None  # Selects the job that holds this ID, if there is one.


class GetProgress(Request, frozen=True):
    """Returns `Progress` with up to `MAX_PAGE_SIZE` of the job's versions after `after_version`.

    With `wait`, the leader holds the request briefly while the job runs and has no such version.
    """

    job_id: int | None  # None selects the newest job.
    after_version: int
    wait: bool = False


class GetModel(Request, frozen=True):
    """Returns `StoredModel`."""

    version: int | None  # None selects the newest version.
    model_name: str = DEFAULT_MODEL


class GetJobReport(Request, frozen=True):
    """Returns `JobReport`."""

    job_id: int | None  # None selects the newest job.


class GetPromotedVersion(Request, frozen=True):
    """Returns `int`: 0 if no version is promoted."""

    model_name: str = DEFAULT_MODEL


class ListModels(Request, frozen=True):
    """Returns `list[ModelSummary]`."""


class PromoteVersion(ConditionalRequest, frozen=True):
    version: int
    attempt_id: Name  # Keeps a retry from undoing a later promotion.
    model_name: str = DEFAULT_MODEL
    force: bool | None = None  # Also if the version is unfinished or clearly worse.


class ListAuditEvents(Request, frozen=True):
    """Returns `list[AuditEvent]`, in the order of the log."""

    since: float | None = None  # Unix time. It omits the events without a time.
    after_log_index: int | None = None  # Selects one page, which is empty at the end.


class EraseTables(ConditionalRequest, frozen=True):
    """Returns `Erasure` once it is committed. Each replica then erases by itself."""

    before: Annotated[float, msgspec.Meta(gt=0)]  # Unix time.
    sent_at: float | None = None  # By the sender's clock, which `before` refers to.
    are_copies_deleted: bool = False  # Those that an unfinished change of generation has made.


class SetRetention(ConditionalRequest, frozen=True):
    """Returns `Erasure`, once the erasure of the tables that have expired is committed too."""

    days: Annotated[float, msgspec.Meta(gt=0, le=MAX_RETENTION_DAYS)] | None


class GetErasure(Request, frozen=True):
    """Returns `Erasure`."""


class GetRecords(Request, frozen=True):
    """Returns `list[bytes]`: some committed log entries from `first_index`, empty at the end."""

    first_index: Annotated[int, msgspec.Meta(ge=1)]


OperatorRequest = (
    GetStatus
    | GetAppliedIndex
    | RepeatCall
    | Enroll
    | Revoke
    | GetKeys
    | ListMembers
    | ListRenewals
    | PutRenewals
    | ListChunks
    | PutChunk
    | AnnounceJob
    | PrepareJob
    | SubmitJob
    | StageJob
    | GetStagedJob
    | SubmitStagedJob
    | SubmitEvaluation
    | GetEvaluation
    | CancelJob
    | ListJobs
    | ListModels
    | GetProgress
    | GetModel
    | GetJobReport
    | GetPromotedVersion
    | PromoteVersion
    | ListAuditEvents
    | EraseTables
    | SetRetention
    | GetErasure
    | GetRecords
)


class Call(msgspec.Struct, frozen=True):
    call_id: int
    request: OperatorRequest


class Response(msgspec.Struct, frozen=True):
    call_id: int
    outcome: Outcome
    body: msgspec.Raw  # The result, or the reason as a string.
