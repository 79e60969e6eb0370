"""The job and version records of fedauc 0.1.0, limited to the fields that outlive a job.

These definitions never change. The training state in such a record is skipped, so a job that was
running at the upgrade fails with a reason. The other records have the same fields in both formats.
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


class Finding(msgspec.Struct, frozen=True, array_like=True):
    member_index: int
    action: str
    reason: str


class Snapshot(msgspec.Struct, frozen=True):
    weights: bytes
    pool_size: int
    pool_mean_age: float
    coefficients: bytes
    findings: list[Finding]
    is_final: bool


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
