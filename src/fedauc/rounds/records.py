"""The records of the replicated log. docs/architecture.md describes their encoding.

The leader computes a record and every replica stores the same bytes, so a version's digest is the
SHA-256 of its log entry.
"""

import hashlib
from typing import Literal

import msgspec

from fedauc.algorithms.metrics import Metrics
from fedauc.data.spec import FeatureSpec
from fedauc.errors import FedaucError
from fedauc.pki.identity import Enrollment
from fedauc.protocol.job import JobSpec
from fedauc.screening.interface import Finding
from fedauc.training.interface import Snapshot, TrainingPlan

RECORD_FORMAT_VERSION = 1
GENESIS_DIGEST = bytes(32)


class RecordError(FedaucError):
    """A log entry cannot be decoded, or contradicts the entries before it."""


class UpdateRecord(msgspec.Struct, frozen=True, array_like=True, gc=False):
    member_index: int
    job_id: int
    base_version: int
    digest: bytes
    row_counts: tuple[int, int]


class StoredUpdate(msgspec.Struct, frozen=True, array_like=True):
    record: UpdateRecord
    payload: bytes


class BaseRecord(msgspec.Struct, tag=True, frozen=True, kw_only=True):
    format_version: int = RECORD_FORMAT_VERSION


class MembersEnrolled(BaseRecord, frozen=True):
    enrollments: list[Enrollment]


class CertificatesRevoked(BaseRecord, frozen=True):
    serials: list[int]


class ChunkStored(BaseRecord, frozen=True):
    """A part of a held-out table."""

    data: bytes


class JobStarted(BaseRecord, frozen=True, kw_only=True):
    """Has no effect if a job is running or `job_id` is not the next one."""

    job_id: int
    request_id: str
    submitted_at: float
    spec: JobSpec
    feature_spec: FeatureSpec
    plan: TrainingPlan
    members: dict[str, int]  # The roster index of each member of the job.
    chunk_indexes: dict[bytes, int]  # The log index of each held-out chunk, by digest.
    chunk_digests: list[bytes]
    snapshot: Snapshot


class UpdatesAccepted(BaseRecord, frozen=True):
    """Mid-round receipts. The entry's attachment holds the `StoredUpdate` list."""

    updates: list[UpdateRecord]


class VersionCommitted(BaseRecord, frozen=True, kw_only=True):
    version: int
    job_id: int
    parent_digest: bytes
    leader: int
    created_at: float
    member_count: int  # The members of the job that are not revoked.
    updates: list[UpdateRecord]  # By member index. Includes every outstanding receipt.
    refusals: list[Finding]  # Members whose update failed admission in this round.
    snapshot: Snapshot
    metrics: Metrics
    phase_seconds: dict[str, float]


class JobAborted(BaseRecord, frozen=True):
    """Ends a job before its final version, and gives the outcome of its outstanding receipts."""

    job_id: int
    state: Literal["failed", "cancelled"]
    reason: str
    discarded_updates: list[UpdateRecord]


Record = (
    MembersEnrolled
    | CertificatesRevoked
    | ChunkStored
    | JobStarted
    | UpdatesAccepted
    | VersionCommitted
    | JobAborted
)

_decoder = msgspec.msgpack.Decoder(Record)


def encode_record(record: Record) -> bytes:
    return msgspec.msgpack.encode(record)


def decode_record(entry: bytes) -> Record | None:
    """Return None for the empty entry with which a leader starts its term."""
    if not entry:
        return None
    try:
        record: Record = _decoder.decode(entry)
    except msgspec.DecodeError as error:
        raise RecordError(f"cannot decode a log record: {error}") from error
    if record.format_version != RECORD_FORMAT_VERSION:
        raise RecordError(f"record format {record.format_version} needs a newer fedauc")
    return record


def compute_digest(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()
