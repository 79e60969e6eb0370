"""Requests of an operator and their responses, encoded as MessagePack.

Every request is idempotent, so a client repeats it on another replica after any failure. Only the
leader answers, after a linearizable read; `GetStatus` is the exception and is answered locally.
"""

from typing import Annotated, Literal

import msgspec

from fedauc.algorithms.metrics import Metrics
from fedauc.algorithms.model import ModelSettings
from fedauc.data.spec import FeatureSpec
from fedauc.pki.identity import Enrollment
from fedauc.protocol.job import JobSpec, Name
from fedauc.replication.interface import LogStatus

MAX_MEMBER_COUNT = 20_000
MAX_CHUNK_COUNT = 4096
MAX_PAGE_SIZE = 64
MAX_CONTROL_MESSAGE_BYTES = 32 << 20

JobState = Literal["running", "finished", "failed", "cancelled"]
Outcome = Literal["ok", "error", "unavailable"]


class Job(msgspec.Struct, frozen=True, kw_only=True):
    """A job's versions are `start_version + 1` to `last_version`."""

    job_id: int
    request_id: str
    name: str
    objective: str
    round_count: int
    member_count: int
    start_index: int  # The log index of the record that started the job.
    start_version: int
    last_version: int
    submitted_at: float
    ignored_columns: dict[str, str] = {}  # Why each of these columns is not a feature.
    format_version: int = 1  # Of the record that started the job.
    state: JobState = "running"
    reason: str = ""  # Why the job failed or was cancelled.


class JobStatus(msgspec.Struct, frozen=True):
    job: Job
    waiting_reason: str = ""  # Why the open round has not closed, once it is overdue.
    missing_members: list[str] = []
    declined_members: dict[str, str] = {}  # The reason that each member gave.


class MemberFinding(msgspec.Struct, frozen=True):
    member: str
    action: str
    reason: str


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


class ReplicaStatus(msgspec.Struct, frozen=True):
    replica_id: int
    log: LogStatus
    version: int  # The newest version that this replica has applied.
    is_serving: bool  # Whether it answers requests as the leader.
    connected_member_count: int
    worker_pids: list[int]


class Progress(msgspec.Struct, frozen=True):
    status: JobStatus
    versions: list[VersionSummary]


class StoredModel(msgspec.Struct, frozen=True):
    version: int
    job_name: str
    label: str
    feature_spec: FeatureSpec
    model_settings: ModelSettings
    weights: bytes
    metrics: Metrics


class Submission(msgspec.Struct, frozen=True):
    """Holds the job, or the held-out chunks to upload before the request is repeated."""

    job: Job | None
    missing_chunks: list[bytes] = []


class Request(msgspec.Struct, tag=True, frozen=True):
    pass


class GetStatus(Request, frozen=True):
    """Returns `ReplicaStatus`."""


class Enroll(Request, frozen=True):
    enrollments: Annotated[list[Enrollment], msgspec.Meta(max_length=MAX_MEMBER_COUNT)]


class Revoke(Request, frozen=True):
    serials: list[int]


class PutChunk(Request, frozen=True):
    data: bytes


class SubmitJob(Request, frozen=True):
    """Returns `Submission`. A known `request_id` returns the job that it started."""

    request_id: Name
    spec: JobSpec
    feature_spec: FeatureSpec
    probe_rows: bytes
    chunk_digests: Annotated[list[bytes], msgspec.Meta(min_length=1, max_length=MAX_CHUNK_COUNT)]


class CancelJob(Request, frozen=True):
    """Returns `Job` once the job has ended."""

    job_id: int


class ListJobs(Request, frozen=True):
    """Returns `list[Job]`."""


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


class GetRecords(Request, frozen=True):
    """Returns `list[bytes]`: some committed log entries from `first_index`, empty at the end."""

    first_index: Annotated[int, msgspec.Meta(ge=1)]


OperatorRequest = (
    GetStatus
    | Enroll
    | Revoke
    | PutChunk
    | SubmitJob
    | CancelJob
    | ListJobs
    | GetProgress
    | GetModel
    | GetRecords
)


class Call(msgspec.Struct, frozen=True):
    call_id: int
    request: OperatorRequest


class Response(msgspec.Struct, frozen=True):
    call_id: int
    outcome: Outcome
    body: msgspec.Raw  # The result, or the reason as a string.
