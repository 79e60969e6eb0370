"""The job and version records of formats 1 and 2, limited to the fields that outlive a job.

These definitions never change. A field with a default is new in format 2. The training state in
such a record is skipped, so a job that was running at the upgrade fails with a reason. The other
records of these formats decode with today's definitions.
"""

from typing import Any

import msgspec


class TrainingPlan(msgspec.Struct, frozen=True):
    row_ceilings: list[tuple[int, int] | None]


class JobStarted(msgspec.Struct, frozen=True):
    job_id: int
    request_id: str
    submitted_at: float
    spec: dict[str, Any]
    feature_spec: dict[str, Any]
    members: dict[str, int]
    plan: TrainingPlan
    round_count: int | None = None
    model_settings: dict[str, Any] | None = None
    software_version: str = "0.1.0"
    attempt_id: str = ""
    request_digest: str = ""
    table_digests: dict[str, str] = {}


class Finding(msgspec.Struct, frozen=True, array_like=True):
    member_index: int
    action: str
    reason: str


class Validation(msgspec.Struct, frozen=True):
    selected_version: int
    reference_positive_count: int


class Masking(msgspec.Struct, frozen=True):
    helper: int
    screener: int


class Snapshot(msgspec.Struct, frozen=True):
    weights: bytes
    pool_size: int
    pool_mean_age: float
    coefficients: bytes
    findings: list[Finding]
    is_final: bool
    is_waiting_round: bool = False
    validation: Validation | None = None


class VersionCommitted(msgspec.Struct, frozen=True):
    version: int
    job_id: int
    parent_digest: bytes
    leader: int
    created_at: float
    member_count: int
    # Member index, job ID, base version, payload digest and row counts.
    updates: list[tuple[int, int, int, bytes, tuple[int, int]]]
    refusals: list[Finding]
    snapshot: Snapshot
    metrics: dict[str, Any]
    phase_seconds: dict[str, float]
    masking: Masking | None = None
    promotion: dict[str, Any] | None = None
