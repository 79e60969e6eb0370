"""Checks one model's committed records, one at a time, against what its members sent."""

import hashlib
import math
import zlib
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field

import msgspec
import numpy as np

from fedauc.simulation.checker.clients import ClientHistory, ModelKey, SentUpdate
from fedauc.simulation.checker.evaluations import list_evaluation_faults
from fedauc.simulation.checker.events import HistoryError, PayloadLocation
from fedauc.simulation.checker.increments import IncrementChecker
from fedauc.simulation.checker.payloads import PayloadChecker
from fedauc.simulation.checker.promotions import PromotionChecker
from fedauc.simulation.checker.records import (
    DEFAULT_MODEL,
    GENESIS_DIGEST,
    CertificatesRevoked,
    Enrollment,
    EvaluationCommitted,
    JobAborted,
    JobSpec,
    JobStarted,
    KeyChanged,
    MembersEnrolled,
    Record,
    RoundRepeated,
    Snapshot,
    SumAnnounced,
    Update,
    VersionCommitted,
    VersionPromoted,
)
from fedauc.simulation.checker.violations import Violations
from fedauc.simulation.checker.weights import ClassWeights

PayloadReader = Callable[[PayloadLocation], bytes]


@dataclass(frozen=True)
class Version:
    job_id: int
    digest: str
    holdout_auc: float
    leader: int
    last_send_time: float  # The version cannot have been computed before its last update was sent.


@dataclass
class _Job:
    spec: JobSpec
    submit_index: int
    start_version: int
    member_names: dict[int, str]
    class_weights: ClassWeights
    payload_checker: PayloadChecker
    snapshot: Snapshot  # Of the newest version, or of the job's start.
    attempt: Snapshot | None = None  # Replaces `snapshot` for the members of a repeated round.
    evaluated_version: int | None = None
    active_members: set[int] = field(default_factory=set)  # Those that are not revoked.
    discarded_updates: set[Update] = field(default_factory=set)  # Of the repeated rounds.
    last_base_versions: dict[int, int] = field(default_factory=dict)


class LogChecker:
    def __init__(
        self,
        name: str,
        clients: ClientHistory,
        read_payload: PayloadReader | None,
        violations: Violations,
    ) -> None:
        self.versions: dict[int, Version] = {}
        self.models: set[ModelKey] = set()  # Every model that a member may receive.
        self.job_orders: dict[int, int] = {}  # By job ID.
        self._roster: dict[str, Enrollment] = {}  # All that have ever joined, with their ceilings.
        self.promotions = PromotionChecker(violations)
        self.increments = IncrementChecker(violations)
        self._name, self._clients = name, clients
        self._read_payload = read_payload
        self._violations = violations
        self._former_members: set[str] = set()
        self._revoked_serials: set[int] = set()
        self._revocation_tokens: dict[str, set[int]] = {}  # By member name.
        self._job: _Job | None = None
        self._index = self._job_id = self._version = 0
        self._digest = GENESIS_DIGEST

    def check_record(
        self, index: int, record: Record, entry: bytes, submit_indexes: Mapping[int, int]
    ) -> None:
        """`record` is a `MembershipRecord`, or `JobTable` has routed it to this model."""
        self._index, job = index, self._job
        match record:
            case MembersEnrolled():
                self._enroll_members(record.enrollments)
                self._update_membership()
            case CertificatesRevoked():
                self._revoked_serials.update(record.serials)
                self._update_membership()
            case KeyChanged():
                for change in record.changes:
                    if change.role == "member" and not change.replaced_tokens:
                        self._revocation_tokens.setdefault(change.name, set()).add(change.token)
                self._update_membership()
            case JobStarted():
                self._start_job(record, submit_indexes[record.job_id])
            case EvaluationCommitted() if job and record.job_id == self._job_id:
                self._check_evaluation(job, record)
            case VersionCommitted() if (
                job and record.job_id == self._job_id and not job.evaluated_version
            ):
                self._check_version(job, record, hashlib.sha256(entry).digest())
                crc32 = self.increments.check_version(record)
                self.promotions.add_version(self._index, record, crc32, job.spec, job.submit_index)
            case RoundRepeated() if job and record.attempt.job_id == self._job_id:
                self._check_attempt(job, record.attempt)
            case SumAnnounced() if job and record.job_id == self._job_id:
                job.payload_checker.add_announcement(record)
            case VersionPromoted():
                self.promotions.add_manual_promotion(self._index, record.promotion)
            case JobAborted() if job and record.job_id == self._job_id:
                self._publish_model(None)
            case VersionCommitted() | EvaluationCommitted() | RoundRepeated() | JobAborted():
                detail = f"{type(record).__name__} does not belong to a running job"
                self._violations.add_violation("version-chain", f"entry {self._index}: {detail}")

    def is_outsider(self, name: str) -> bool:
        """Return whether it has never joined. A name that the log lacks is in the default model."""
        return name not in self._roster and (
            self._name != DEFAULT_MODEL or name in self._former_members
        )

    def _enroll_members(self, enrollments: list[Enrollment]) -> None:
        for member in enrollments:
            models = (
                {DEFAULT_MODEL: member.row_ceilings} if member.models is None else member.models
            )
            self._former_members.add(member.name)
            if self._name in models:
                self._former_members.remove(member.name)
                self._roster[member.name] = msgspec.structs.replace(
                    member, row_ceilings=models[self._name]
                )

    def _start_job(self, record: JobStarted, submit_index: int) -> None:
        self._job_id, self.job_orders[record.job_id] = record.job_id, len(self.job_orders) + 1
        if outsiders := record.members.keys() - (self._roster.keys() - self._former_members):
            detail = f"job {record.job_id} has {min(outsiders)}, which is not in {self._name!r}"
            self._violations.add_violation("model-isolation", detail)
        row_ceilings = [member.row_ceilings for member in self._roster.values()]
        self._job = _Job(
            record.spec,
            submit_index,
            self._version,
            {index: name for name, index in record.members.items()},
            ClassWeights(row_ceilings),
            PayloadChecker(
                record.spec, record.snapshot, row_ceilings, record.plan.secret, self._violations
            ),
            record.snapshot,
            evaluated_version=record.evaluation.version if record.evaluation else None,
        )
        self.increments.start_job(record, self._version)
        self._update_membership()
        self._publish_model(record.snapshot)

    def _update_membership(self) -> None:
        if job := self._job:
            members = {
                index: self._roster[name]
                for index, name in job.member_names.items()
                if name in self._roster and name not in self._former_members
            }
            job.active_members = {
                index
                for index, member in members.items()
                if self._revoked_serials.isdisjoint([member.serial, member.first_serial])
                and member.replaced_tokens >= self._revocation_tokens.get(member.name, set())
            }

    def _publish_model(self, snapshot: Snapshot | None) -> None:
        """`snapshot=None` ends the job."""
        crc32 = zlib.crc32(snapshot.broadcast) if snapshot else None
        self.models.add((self._job_id, self._version, self._digest.hex(), crc32))
        if snapshot is None:
            self._job = None

    def _match_updates(self, job: _Job, updates: list[Update]) -> list[SentUpdate]:
        """Return what was sent for each of `updates`, leaving out those that nobody sent."""
        sent_updates = []
        for update in updates:
            name = job.member_names.get(update.member_index)
            member = self._clients.members.get(name or "")
            key = update.job_id, update.base_version, update.digest.hex()
            if member and (sent := member.updates.get(key)):
                sent_updates.append(sent)
            else:
                self._violations.add_violation(
                    "update-origin", f"entry {self._index}: nobody sent {update}"
                )
            if (update.job_id, update.base_version) != (self._job_id, self._version):
                detail = f"{update} in job {self._job_id} after version {self._version}"
                self._violations.add_violation("update-age", f"entry {self._index}: {detail}")
        return sent_updates

    def _check_round(
        self, job: _Job, record: VersionCommitted, is_repeated: bool
    ) -> list[SentUpdate]:
        if (record.version, record.parent_digest) != (self._version + 1, self._digest):
            detail = f"version {record.version} is not the child of version {self._version}"
            self._violations.add_violation("version-chain", f"entry {self._index}: {detail}")
        sent_updates = self._match_updates(job, record.updates)
        base = job.attempt or job.snapshot
        crc32 = zlib.crc32(b"".join([base.broadcast, *base.increments[-1:]]))
        if any(sent.content_crc32 not in (None, crc32) for sent in sent_updates):
            detail = f"version {record.version} has an update on another model than its parent"
            self._violations.add_violation("update-base", detail)
        job.attempt = record.snapshot if is_repeated else None
        if not job.discarded_updates.isdisjoint(record.updates):
            detail = f"version {record.version} has an update of a repeated round"
            self._violations.add_violation("at-most-once", detail)
        if is_repeated:
            job.discarded_updates.update(record.updates)
        else:
            self._check_update_ids(job, record)
        if len({update.member_index for update in record.updates}) < len(record.updates):
            detail = "applies two updates of one member"
            self._violations.add_violation("at-most-once", f"version {record.version} {detail}")
        self._check_numbers(record)
        self._check_roles(record, sent_updates)
        if len(sent_updates) == len(record.updates):
            job.class_weights.declare_row_counts(record.updates)
            self._check_quorum(job, record)
            if self._read_payload:
                payloads = _read_payloads(self._read_payload, record.updates, sent_updates)
                job.payload_checker.check_version(record, job.class_weights, payloads, is_repeated)
        return sent_updates

    def _check_attempt(self, job: _Job, record: VersionCommitted) -> None:
        self._check_round(job, record, is_repeated=True)
        snapshot, prefix = record.snapshot, f"entry {self._index}: a repeated round"
        if snapshot.pool_entries or _describe_pool(snapshot) != _describe_pool(job.snapshot):
            self._violations.add_violation("score-pool", f"{prefix} changes the pool")
        if snapshot.weights != job.snapshot.weights:
            self._violations.add_violation("version-chain", f"{prefix} changes the weights")
        self.increments.check_attempt(snapshot, job.snapshot)
        value_count = len(snapshot.coefficients) // 4
        coefficients = np.frombuffer(snapshot.coefficients, "<f4", value_count)
        if coefficients[0::2].any() and coefficients[1::2].any():
            self._violations.add_violation("coefficients", f"{prefix} has no closed class")

    def _check_version(self, job: _Job, record: VersionCommitted, digest: bytes) -> None:
        sent_updates = self._check_round(job, record, is_repeated=False)
        for sent in sent_updates:
            sent.is_logged = True
        self._version, self._digest, job.snapshot = record.version, digest, record.snapshot
        last_send_time = max([sent.first_send_time for sent in sent_updates], default=-math.inf)
        self.versions[record.version] = Version(
            record.job_id, digest.hex(), record.metrics.auc, record.leader, last_send_time
        )
        self._publish_model(None if record.snapshot.is_final else record.snapshot)

    def _check_evaluation(self, job: _Job, record: EvaluationCommitted) -> None:
        sent_updates = self._match_updates(job, record.updates)
        self._check_roles(record, sent_updates)
        for sent in sent_updates:
            sent.is_logged = sent.is_evaluated = True
        members = {index: self._roster[name] for index, name in job.member_names.items()}
        faults = list(list_evaluation_faults(record, job.spec, members, job.active_members))
        if record.result.version != job.evaluated_version or record.result.version > self._version:
            faults.append(f"has a result of version {record.result.version}")
        for fault in faults:
            self._violations.add_violation("evaluation", f"job {record.job_id} {fault}")
        self._publish_model(None)

    def _check_update_ids(self, job: _Job, record: VersionCommitted) -> None:
        # Each member's applied base versions ascend strictly, so no ID can be applied twice.
        for update in record.updates:
            last_base_version = job.last_base_versions.get(update.member_index, -1)
            if update.base_version <= last_base_version:
                detail = f"applies {update} after base version {last_base_version}"
                self._violations.add_violation("at-most-once", f"version {record.version} {detail}")
            else:
                job.last_base_versions[update.member_index] = update.base_version

    def _check_quorum(self, job: _Job, record: VersionCommitted) -> None:
        shortfall = job.class_weights.find_quorum_shortfall(
            job.spec, job.active_members, record.updates
        )
        if shortfall:
            detail = f"version {record.version} has {shortfall}"
            self._violations.add_violation("member-quorum", detail)

    def _check_roles(
        self, record: VersionCommitted | EvaluationCommitted, sent_updates: list[SentUpdate]
    ) -> None:
        receiver_ids = {record.leader, *(sent.replica for sent in sent_updates)}
        shared_ids = receiver_ids & {record.masking.helper, record.masking.screener}
        if shared_ids and len(self._clients.replica_ids) > 1:
            detail = f"its helper or screener {min(shared_ids)} also received payloads"
            self._violations.add_violation("role-separation", f"entry {self._index}: {detail}")

    def _check_numbers(self, record: VersionCommitted) -> None:
        if not all(0 <= value <= 1 + 1e-9 for value in msgspec.structs.astuple(record.metrics)):
            self._violations.add_violation(
                "metrics", f"version {record.version} has {record.metrics}"
            )
        for name in ("weights", "coefficients", "aggregate"):
            data = getattr(record.snapshot, name)
            if len(data) % 4 or not np.isfinite(np.frombuffer(data, "<f4")).all():
                self._violations.add_violation(
                    "metrics", f"version {record.version}: {name} is not finite"
                )


def _describe_pool(snapshot: Snapshot) -> tuple[list[int], int, float]:
    return snapshot.pool_versions, snapshot.pool_size, round(snapshot.pool_mean_age, 6)


def _read_payloads(
    read_payload: PayloadReader, updates: list[Update], sent_updates: list[SentUpdate]
) -> Iterator[tuple[bytes, bytes, bytes]]:
    for update, sent in zip(updates, sent_updates, strict=True):
        payload = read_payload(sent.payload) if sent.payload else None
        if payload is None or not hashlib.sha256(payload).digest().startswith(update.digest):
            raise HistoryError(f"the payload of {update} was not logged at {sent.payload}")
        helper_payload = read_payload(sent.helper_payload) if sent.helper_payload else b""
        yield payload, helper_payload, bytes.fromhex(sent.mask_key)
