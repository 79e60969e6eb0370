"""The records of the replicated log. docs/design/architecture.md describes their encoding.

The leader computes a record and every replica stores the same bytes, so a version's digest is the
SHA-256 of its log entry. Only `select_erased_data` ever changes an entry: `decode_record` reads the
format version first, and converts an earlier format in memory.
"""

import hashlib
from functools import cached_property
from typing import Any, Literal, get_args

import msgspec

from fedauc import __version__
from fedauc.algorithms.metrics import Metrics
from fedauc.algorithms.model import ModelSettings
from fedauc.data.features.spec import FeatureSpec
from fedauc.data.features.split import Split
from fedauc.errors import FedaucError
from fedauc.evaluation.layout import EvaluationSettings
from fedauc.evaluation.result import EvaluationResult, OpenedParts
from fedauc.pki.allowlist import KeyChange
from fedauc.pki.identity import DEFAULT_MODEL, Enrollment
from fedauc.protocol.audit import Author
from fedauc.protocol.data_report import DataFinding, DataReport
from fedauc.protocol.job import JobSpec
from fedauc.protocol.operator_messages import Baseline, ManualPromotion, Promotion
from fedauc.replication.contract.tombstone import REMAINDER_OFFSET
from fedauc.rounds.state import compatibility as archived
from fedauc.screening.interface import Finding
from fedauc.training.contract.interface import Snapshot, TrainingPlan

RECORD_FORMAT_VERSION = 6
FIRST_NATIVE_FORMAT_VERSION = 3  # Later formats only add fields, so the same structs decode them.
FIRST_BOOSTING_FORMAT_VERSION = 4
GENESIS_DIGEST = bytes(32)
_FORMAT_1_PROMOTION = Promotion(True, "fedauc 0.1.0 exported the newest finished job")


class RecordError(FedaucError):
    """A log entry cannot be decoded, or contradicts the entries before it."""


class UpdateRecord(msgspec.Struct, frozen=True, array_like=True, gc=False):
    member_index: int
    job_id: int
    base_version: int
    digest: bytes
    row_counts: tuple[int, int]


class Masking(msgspec.Struct, frozen=True):
    """How a version's sum was opened."""

    helper: int
    screener: int  # Equals `helper` if fewer than three replicas were live.
    levels: bytes  # uint8 [update_count, 2]: each term's weight, in 16ths of its base weight.
    has_wrapped: bool  # If True, the sum failed its checksum and the version took no step.


class BaseRecord(msgspec.Struct, tag=True, frozen=True, kw_only=True):
    format_version: int = RECORD_FORMAT_VERSION
    author: Author | msgspec.UnsetType = msgspec.UNSET  # Of the request that caused the record.


class MembersEnrolled(BaseRecord, frozen=True):
    enrollments: list[Enrollment]
    superseded_serials: dict[str, list[int]] = {}  # By name: those that no earlier record has.


class CertificatesRevoked(BaseRecord, frozen=True):
    serials: list[int]  # See `fedauc.pki.compatibility`.


class KeyChanged(BaseRecord, frozen=True):
    changes: list[KeyChange]


class ChunkStored(BaseRecord, frozen=True):
    """A part of a held-out table, of its scores, or a job's probe rows."""

    data: bytes
    model_name: str = DEFAULT_MODEL
    sent_at: float | None = None  # By an operator's clock, in case the leader's is ahead.


class TablesErased(BaseRecord, frozen=True):
    """Each `ChunkStored` up to `last_index` is erased, once no queued or running job needs one."""

    last_index: int
    before: float  # The Unix time from which the leader derived `last_index`.
    later_indexes: list[int] = []  # Further chunks of those tables, which are erased as well.
    are_copies_deleted: bool = False  # As in `EraseTables`.


class RetentionSet(BaseRecord, frozen=True):
    days: float | None  # The leader appends a `TablesErased` for each table of this age.


class EventAudited(BaseRecord, frozen=True):
    """An event of the audit trail that no other record holds."""

    action: Literal["read tables", "reconfigure"]
    subjects: list[str]


class VersionsLost(BaseRecord, frozen=True):
    """No leader serves in this history any more. See `fedauc.rounds.policy.witnesses`."""

    history_id: str
    model_name: str
    version: int  # The first one that the log lacks.
    witness: str  # Who has seen it.


class JobDescription(BaseRecord, frozen=True, kw_only=True):
    """The part of `JobStarted` that every later release reads, whatever its job file allows."""

    job_id: int
    request_id: str
    submitted_at: float  # In the `JobStarted` of a queued job: the time of that start.
    settings: dict[str, Any] = msgspec.field(name="spec")  # The job file with its defaults.
    round_count: int
    feature_spec: FeatureSpec
    model_settings: ModelSettings
    members: dict[str, int]  # The roster index of each member of the job.
    row_ceilings: list[tuple[int, int] | None]  # By roster index.
    software_version: str = __version__
    attempt_id: str = ""  # This and the next three are from `SubmitJob`.
    request_digest: str = ""
    table_digests: dict[str, str] = {}
    table_findings: list[DataFinding] = []
    evaluation: EvaluationSettings | None = None  # Set if the job evaluates, and does not train.
    probe_index: int = 0  # Of the `ChunkStored` with its probe rows, or 0 if the record has them.

    @property
    def model_name(self) -> str:
        return str(self.settings.get("model_name", DEFAULT_MODEL))


class JobQueued(JobDescription, frozen=True, kw_only=True):
    """A submission to a busy model. Has no effect unless `job_id` is the next one."""

    chunk_indexes: dict[bytes, int]
    chunk_digests: list[bytes]  # This and the next three are from `SubmitJob`.
    report_chunk_count: int
    probe_rows: bytes
    baseline: Baseline | None


class JobStarted(JobDescription, frozen=True, kw_only=True, dict=True):
    """Takes effect only for the model's next queued job, or for a new ID if the model is idle."""

    plan: TrainingPlan
    chunk_indexes: dict[bytes, int]  # The log index of each held-out or baseline chunk.
    chunk_digests: list[bytes]
    snapshot: Snapshot
    baseline: Baseline | None = None

    @cached_property
    def spec(self) -> JobSpec:
        spec = msgspec.convert(self.settings, JobSpec)
        # Any share of a member's rows may be untrained, so an evaluation's quorum counts no rows.
        return msgspec.structs.replace(spec, quorum_weight_fraction=0) if self.evaluation else spec


class MembersReported(BaseRecord, frozen=True):
    """What members have told the leader since the job's previous record of this type."""

    job_id: int
    connected_members: list[str]
    reports: dict[str, DataReport]
    declines: dict[str, str]


class VersionPromoted(BaseRecord, frozen=True):
    promotion: ManualPromotion
    model_name: str = DEFAULT_MODEL


class UpdatesAccepted(BaseRecord, frozen=True):
    """Only format 1 wrote this. Its attachment holds unmasked updates, and is deleted."""

    updates: list[UpdateRecord]


class _VersionHeader(BaseRecord, frozen=True, kw_only=True):
    version: int
    job_id: int
    parent_digest: bytes
    leader: int
    created_at: float
    member_count: int  # The members of the job that are not revoked.
    updates: list[UpdateRecord]  # By member index.
    metrics: Metrics
    phase_seconds: dict[str, float]
    promotion: Promotion | None = None  # Set in a job's last version.


class VersionCommitted(_VersionHeader, frozen=True, kw_only=True):
    refusals: list[Finding]  # Members whose update failed admission in this round.
    masking: Masking
    snapshot: Snapshot


class RoundRepeated(BaseRecord, frozen=True):
    """A short job's sum stayed closed, so a new epoch runs the round again from this snapshot.

    `attempt` is no version: its updates are not accepted, and its scores do not enter the pool.
    """

    attempt: VersionCommitted


class SumAnnounced(BaseRecord, frozen=True):
    """Precedes the opening of a sum that a job may open again, because its result can be lost.

    A member that joined a repetition would be its only difference from the lost sum. So while all
    of `member_indexes` report, each later sum of the job's `subject` has only those members.
    """

    job_id: int
    subject: str  # What the sum counts: a fold, or the digest of the weights that are evaluated.
    member_indexes: list[int] = []
    terms: bytes = b""  # From `SumPlan.describe_opening`. A later sum must have the same weights.
    # In an evaluation: those in the sum, of each member with an update.
    row_counts: dict[str, tuple[int, int]] = {}
    parts: OpenedParts | None = None  # In a second record, before segments or amounts are opened.


class EvaluationCommitted(BaseRecord, frozen=True):
    """Finishes an evaluation, and accepts its updates. It is no version."""

    job_id: int
    leader: int
    updates: list[UpdateRecord]
    masking: Masking
    result: EvaluationResult
    # For `OpeningHistory`: of the fraud alerts of each threshold, and then of all fraud rows, those
    # that have an amount. It is 0 where the amount stayed closed.
    amount_row_counts: list[int] = []
    sketches: bytes = b""  # Of the opened histograms. See `evaluation/sketches.py`.


class ArchivedVersion(_VersionHeader, frozen=True, kw_only=True):
    """A `VersionCommitted` of an earlier format, without its training state."""

    refusals: list[archived.Finding]
    masking: archived.Masking | None
    snapshot: archived.Snapshot


class JobAborted(BaseRecord, frozen=True):
    """Ends a job before its final version."""

    job_id: int
    state: Literal["failed", "cancelled"]
    reason: str
    missing_members: list[str] = []  # From the open round, if it was overdue.
    refusals: list[Finding] = []  # Members whose update failed admission in that round.


AllowlistRecord = CertificatesRevoked | KeyChanged
Record = (
    MembersEnrolled
    | CertificatesRevoked
    | KeyChanged
    | ChunkStored
    | TablesErased
    | RetentionSet
    | EventAudited
    | VersionsLost
    | JobQueued
    | JobStarted
    | UpdatesAccepted
    | VersionCommitted
    | EvaluationCommitted
    | RoundRepeated
    | SumAnnounced
    | JobAborted
    | MembersReported
    | VersionPromoted
)
DecodedRecord = Record | JobDescription | ArchivedVersion
VersionRecord = VersionCommitted | ArchivedVersion


class _Envelope(msgspec.Struct):
    type: str
    format_version: int


_decode_envelope = msgspec.msgpack.Decoder(_Envelope).decode
_decoder: msgspec.msgpack.Decoder[Record] = msgspec.msgpack.Decoder(Record)
_OLD_ANNOUNCEMENT_TYPES = "CountAnnounced", "EvaluationAnnounced"  # Of format 5.
_TYPE_PREFIXES = {  # In any format.
    name: msgspec.msgpack.encode({"type": name})[1:]
    for name in (*(item.__name__ for item in get_args(Record)), *_OLD_ANNOUNCEMENT_TYPES)
}
_INLINE_PROBE_PREFIXES = tuple(  # They follow the size of a map, which has 1 or 3 bytes.
    msgspec.msgpack.encode({"type": "JobStarted", "format_version": version})[1:]
    for version in (1, 2, 3)
)


def is_chunk_entry(head: bytes) -> bool | None:
    """Return whether an entry that starts with `head` is a `ChunkStored`, or None if no record."""
    if head.startswith(_TYPE_PREFIXES[ChunkStored.__name__], 1):  # After the size of its map.
        return True
    return False if head.startswith(tuple(_TYPE_PREFIXES.values()), 1) else None


def select_erased_data(entry: bytes) -> bool | bytes | None:
    """An `EntrySelector` of each chunk, and of two parts of a job's record of formats 1 to 3.

    Those are the probe rows, and the row digests that `Split` skips. Other fields keep their bytes.
    """
    if not any(entry.startswith(_INLINE_PROBE_PREFIXES, offset) for offset in (1, 3)):
        return is_chunk_entry(entry)
    try:
        fields: dict[str, Any] = _decode_fields(entry)
    except msgspec.DecodeError:  # `entry` is only a head.
        return None
    spec: dict[str, Any] = _decode_fields(fields["feature_spec"])
    if split := "split" in spec and _decode_fields(spec["split"]):
        spec["split"] = {key: split[key] for key in split if key in Split.__struct_encode_fields__}
    plan = _decode_fields(fields["plan"]) | {"probe_rows": b""}
    remainder = msgspec.msgpack.encode(fields | {"plan": plan, "feature_spec": spec})
    return remainder if len(remainder) + REMAINDER_OFFSET <= len(entry) else False


def _decode_fields(data: bytes | msgspec.Raw) -> dict[str, msgspec.Raw]:
    fields: dict[str, msgspec.Raw] | None = msgspec.msgpack.decode(
        data, type=dict[str, msgspec.Raw] | None
    )
    return fields or {}


def encode_record(record: Record) -> bytes:
    return msgspec.msgpack.encode(record)


def decode_record(entry: bytes) -> DecodedRecord | None:
    """Return None for an erased entry, and the empty one with which a leader starts its term."""
    if not entry:
        return None
    try:
        envelope = _decode_envelope(entry)
        if envelope.format_version > RECORD_FORMAT_VERSION:
            raise RecordError(
                f"record format {envelope.format_version} needs a newer fedauc; "
                f"this release reads formats 1 to {RECORD_FORMAT_VERSION}"
            )
        if (format_version := envelope.format_version) < FIRST_NATIVE_FORMAT_VERSION:
            if envelope.type == "JobStarted":
                return _upgrade_job(entry, format_version)
            if envelope.type == "VersionCommitted":
                return _upgrade_version(entry, format_version)
        if envelope.type in _OLD_ANNOUNCEMENT_TYPES:
            return _upgrade_announcement(entry)
        record: DecodedRecord = _decoder.decode(entry)
        if isinstance(record, JobStarted) and format_version < FIRST_BOOSTING_FORMAT_VERSION:
            return _disable_boosting(record)
        return record
    except msgspec.DecodeError as error:
        raise RecordError(f"cannot decode a log record: {error}") from error


def _disable_boosting(record: JobStarted) -> JobStarted:
    """An absent `boosting_rounds` now selects a stage that the job's release did not have."""
    settings = msgspec.structs.replace(record.plan.settings, boosting_rounds=0)
    plan = msgspec.structs.replace(record.plan, settings=settings)
    return msgspec.structs.replace(
        record, settings=record.settings | {"boosting_rounds": 0}, plan=plan
    )


def _upgrade_announcement(entry: bytes) -> SumAnnounced:
    fields = msgspec.msgpack.decode(entry)
    subject = fields.get("weights_digest", f"fold {fields.get('fold_index')}")
    return msgspec.convert(fields | {"type": "SumAnnounced", "subject": subject}, SumAnnounced)


def _upgrade_job(entry: bytes, format_version: int) -> JobDescription:
    record = msgspec.msgpack.decode(entry, type=archived.JobStarted)
    fields = msgspec.structs.asdict(record) | {
        "format_version": format_version,
        "round_count": record.round_count or record.spec["rounds"],
        "model_settings": record.model_settings or record.spec["model"],
        "row_ceilings": record.plan.row_ceilings,
    }
    return msgspec.convert(fields, JobDescription)


def _upgrade_version(entry: bytes, format_version: int) -> ArchivedVersion:
    record = msgspec.msgpack.decode(entry, type=archived.VersionCommitted)
    fields = msgspec.structs.asdict(record) | {"format_version": format_version}
    if format_version == 1 and record.snapshot.is_final:
        fields["promotion"] = _FORMAT_1_PROMOTION
    return msgspec.convert(fields, ArchivedVersion)


def compute_digest(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()
