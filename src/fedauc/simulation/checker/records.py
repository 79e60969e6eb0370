"""The checker's own decoder of log entries, limited to the fields that it judges."""

import msgspec

RECORD_FORMAT_VERSION = 6
DEFAULT_MODEL = "default"
GENESIS_DIGEST = bytes(32)


class Update(msgspec.Struct, frozen=True, array_like=True, gc=False):
    member_index: int
    job_id: int
    base_version: int
    digest: bytes
    row_counts: tuple[int, int]


class Enrollment(msgspec.Struct):
    name: str
    serial: int
    row_ceilings: tuple[int, int] | None
    first_serial: int | None = None
    replaced_tokens: frozenset[int] = frozenset()
    models: dict[str, tuple[int, int] | None] | None = None  # Their ceilings.


class KeyChange(msgspec.Struct):
    role: str
    name: str
    token: int
    replaced_tokens: frozenset[int] = frozenset()  # Empty in a revocation.


class Finding(msgspec.Struct, array_like=True):
    member_index: int
    action: str


class Snapshot(msgspec.Struct):
    weights: bytes
    broadcast: bytes
    gradient_norms: tuple[float, float]
    pool_entries: bytes
    pool_versions: list[int]
    pool_size: int
    pool_mean_age: float
    coefficients: bytes
    aggregate: bytes
    findings: list[Finding]
    is_final: bool
    is_waiting_round: bool = False
    suspects: list[int] = []
    skipped_members: list[int] = []
    multipliers: bytes = b""
    validation: dict[str, object] | None = None
    ensemble: bytes = b""
    rule_count: int | None = None
    increment_count: int = 0
    increments: list[bytes] = []


class JobSpec(msgspec.Struct):
    label: str
    promote: bool
    quorum_fraction: float
    quorum_weight_fraction: float
    min_sum_rows: int
    sum_noise: float
    positive_batch_rows: int
    negative_batch_rows: int
    max_score_age: int
    pool_capacity: int
    warm_start_version: int | str | None = None
    model_name: str = DEFAULT_MODEL


class Masking(msgspec.Struct):
    helper: int
    screener: int
    levels: bytes
    has_wrapped: bool


class Metrics(msgspec.Struct):
    auc: float
    partial_auc: float
    average_precision: float
    recall_at_0_1_percent: float
    recall_at_1_percent: float


class Estimate(msgspec.Struct):
    high: float


class Promotion(msgspec.Struct):
    is_promoted: bool
    baseline_version: int | None
    auc_difference: Estimate | None


class ManualPromotion(msgspec.Struct):
    version: int
    attempt_id: str


class BaseRecord(msgspec.Struct, tag=True):
    format_version: int


class MembersEnrolled(BaseRecord):
    enrollments: list[Enrollment]


class CertificatesRevoked(BaseRecord):
    serials: list[int]


class KeyChanged(BaseRecord):
    changes: list[KeyChange]


class ChunkStored(BaseRecord):
    pass


class MembersReported(BaseRecord):
    pass


class VersionPromoted(BaseRecord):
    promotion: ManualPromotion
    model_name: str = DEFAULT_MODEL


class JobQueued(BaseRecord):
    job_id: int
    spec: JobSpec


class EvaluationSettings(msgspec.Struct):
    version: int


class TrainingPlan(msgspec.Struct):
    secret: bytes = b""


class JobStarted(BaseRecord):
    job_id: int
    spec: JobSpec
    plan: TrainingPlan
    members: dict[str, int]
    snapshot: Snapshot
    evaluation: EvaluationSettings | None = None


class MemberCounts(msgspec.Struct):
    name: str
    row_counts: tuple[int, int]


class Figures(msgspec.Struct):
    fraud_row_count: int | None
    legitimate_row_count: int | None
    auc: float | None


class EvaluationResult(Figures):
    version: int
    members: list[MemberCounts]
    segments: dict[str, Figures]


class EvaluationCommitted(BaseRecord):
    job_id: int
    leader: int
    updates: list[Update]
    masking: Masking
    result: EvaluationResult


class VersionCommitted(BaseRecord):
    version: int
    job_id: int
    parent_digest: bytes
    leader: int
    updates: list[Update]
    snapshot: Snapshot
    metrics: Metrics
    masking: Masking
    promotion: Promotion | None


class RoundRepeated(BaseRecord):
    attempt: VersionCommitted


class SumAnnounced(BaseRecord):
    job_id: int
    subject: str
    member_indexes: list[int]
    terms: bytes


class EventAudited(BaseRecord):
    """The simulation's own read of the log appends one."""


class JobAborted(BaseRecord):
    job_id: int


MembershipRecord = MembersEnrolled | CertificatesRevoked | KeyChanged
Record = (
    MembersEnrolled
    | CertificatesRevoked
    | KeyChanged
    | ChunkStored
    | JobQueued
    | JobStarted
    | VersionCommitted
    | EvaluationCommitted
    | RoundRepeated
    | SumAnnounced
    | JobAborted
    | MembersReported
    | VersionPromoted
    | EventAudited
)

_decoder = msgspec.msgpack.Decoder(Record)


def decode_record(entry: bytes) -> Record:
    """Raises `msgspec.DecodeError`."""
    record: Record = _decoder.decode(entry)
    if record.format_version != RECORD_FORMAT_VERSION:
        raise msgspec.DecodeError(f"format_version={record.format_version} is not supported")
    return record
