"""The replicated state: a deterministic function of the committed log.

The cluster holds what all models share: certificates, revocations and the order of job IDs. Every
other record changes exactly one `ModelState`. Large values stay in the log and are referenced by
index, and ended jobs are in a `SpilledList`, so its memory grows with neither versions nor jobs.
"""

import msgspec

from fedauc.errors import FedaucError
from fedauc.pki.allowlist import Allowlist
from fedauc.pki.identity import DEFAULT_MODEL, Enrollment
from fedauc.protocol.audit import AuditEvent
from fedauc.protocol.operator_messages import Erasure, Job, ModelSummary
from fedauc.rounds.state.audit import create_audit_event
from fedauc.rounds.state.model_state import ModelState
from fedauc.rounds.state.records import (
    AllowlistRecord,
    ArchivedVersion,
    CertificatesRevoked,
    ChunkStored,
    DecodedRecord,
    EvaluationCommitted,
    EventAudited,
    JobAborted,
    JobDescription,
    JobQueued,
    JobStarted,
    KeyChanged,
    MembersEnrolled,
    MembersReported,
    RecordError,
    RetentionSet,
    RoundRepeated,
    SumAnnounced,
    TablesErased,
    VersionCommitted,
    VersionPromoted,
    VersionsLost,
)
from fedauc.rounds.state.spilled_list import SpilledList, create_spilled_field, decode_spilled_list
from fedauc.rounds.state.table_history import (
    StoredChunk,
    TableEvent,
    create_event_list,
    create_job_chunks,
)


class NotFoundError(FedaucError):
    """The model, job or version does not exist."""


def is_change_record(record: DecodedRecord | None) -> bool:
    """Return whether applying `record` sets `ClusterState.change_index`."""
    if isinstance(record, VersionCommitted | ArchivedVersion):
        return record.snapshot.is_final
    return isinstance(
        record,
        EvaluationCommitted
        | MembersEnrolled
        | AllowlistRecord
        | VersionPromoted
        | JobDescription
        | JobAborted
        | TablesErased
        | RetentionSet,
    )


def is_membership_record(record: DecodedRecord) -> bool:
    """Return whether applying `record` can change a `ModelState.list_active_members`."""
    if isinstance(record, KeyChanged):
        return any(item.is_revocation and item.role == "member" for item in record.changes)
    return isinstance(record, MembersEnrolled | CertificatesRevoked)


def apply_allowlist_record(allowlist: Allowlist, record: AllowlistRecord) -> Allowlist:
    if isinstance(record, KeyChanged):
        return allowlist.apply_changes(record.changes)
    return allowlist.add_serials(record.serials)


class ClusterState(msgspec.Struct):
    applied_index: int = 0
    # The log index of the newest enrollment, revocation, promotion, erasure or job state.
    change_index: int = 0
    roster: list[Enrollment] = []  # A member keeps its index for the life of the cluster.
    allowlist: Allowlist = Allowlist()
    revoked_members: set[str] = set()  # Those whose enrolled certificate is revoked.
    member_serials: dict[str, set[int]] = {}  # By name: each enrolled or superseded serial.
    # By name. Its first member's enrollment creates a model.
    models: dict[str, ModelState] = msgspec.field(
        default_factory=lambda: {DEFAULT_MODEL: ModelState(DEFAULT_MODEL)}
    )
    # In the order of the job IDs, which count from 1.
    job_model_names: SpilledList[str] = create_spilled_field(str)
    audit_events: SpilledList[AuditEvent] = create_spilled_field(AuditEvent)
    reconfiguration_index: int = 0  # Of the newest of those events that is a `reconfigure`.
    erasure: Erasure = Erasure()
    copy_deletion_index: int = 0  # Of the newest `TablesErased` with `are_copies_deleted`.
    later_erased_indexes: frozenset[int] = frozenset()  # Of chunks after `erasure.last_index`.
    # Those that name a chunk which is not erased.
    table_events: SpilledList[TableEvent] = msgspec.field(default_factory=create_event_list)
    used_chunk_indexes: dict[int, frozenset[int]] = {}  # By ID, of each queued or running job.
    version_loss: VersionsLost | None = None

    @property
    def next_job_id(self) -> int:
        return len(self.job_model_names) + 1

    def get_model(self, name: str = DEFAULT_MODEL) -> ModelState:
        if name not in self.models:
            raise NotFoundError(
                f"model {name!r} does not exist; the models are {', '.join(sorted(self.models))}; "
                "`fedauc enroll --model` creates a model with its first member"
            )
        return self.models[name]

    def get_job(self, job_id: int | None) -> Job:
        """Return the job, or the newest training job if `job_id` is None."""
        if not (count := len(self.job_model_names)):
            raise NotFoundError("no job has been submitted")
        if job_id is not None and not 1 <= job_id <= count:
            raise NotFoundError(f"job {job_id} does not exist; the jobs are 1 to {count}")
        if job_id is None:
            jobs = map(self.get_job, range(count, 0, -1))
            return next(job for job in jobs if not job.evaluated_version)
        return self.models[self.job_model_names[job_id - 1]].get_job(job_id)

    def list_jobs(self, model_name: str | None = None) -> list[Job]:
        models = self.models.values() if model_name is None else [self.get_model(model_name)]
        jobs = (job for model in models for job in model.list_jobs())
        return sorted(jobs, key=lambda job: job.job_id)

    def get_erasable_indexes(self) -> tuple[int, frozenset[int]]:
        """Return the index up to which no chunk is needed again, and the later such chunks."""
        used_indexes = self.used_chunk_indexes.values()
        last_index = min([self.erasure.last_index, *(min(item) - 1 for item in used_indexes)])
        return last_index, self.later_erased_indexes.difference(*used_indexes)

    def list_erasure_blockers(self) -> list[int]:
        """Return the IDs of the jobs that must end before the erasure can."""
        items = self.used_chunk_indexes.items()
        return [job_id for job_id, indexes in items if any(map(self._is_erased, indexes))]

    def summarize_models(self) -> list[ModelSummary]:
        return [model.create_summary() for model in self.models.values()]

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

    def find_version_model(self) -> ModelState | None:
        """Return the model of the last applied entry, if that entry is a version."""
        models = (model for model in self.models.values() if model.version)
        return next((model for model in models if model.version_index == self.applied_index), None)

    def find_record_model(self, record: DecodedRecord | None) -> ModelState | None:
        """Return the model that `record` belongs to, or None if it belongs to the cluster."""
        match record:
            case ChunkStored() | VersionPromoted() | JobDescription():
                name = record.model_name
            case RoundRepeated():
                return self.find_record_model(record.attempt)
            case (
                VersionCommitted()
                | ArchivedVersion()
                | EvaluationCommitted()
                | JobAborted()
                | MembersReported()
                | SumAnnounced()
            ):
                if not 1 <= record.job_id < self.next_job_id:
                    raise RecordError(
                        f"entry {self.applied_index}: job {record.job_id} is not running"
                    )
                name = self.job_model_names[record.job_id - 1]
            case _:
                return None
        if name not in self.models:
            raise RecordError(f"entry {self.applied_index}: model {name!r} does not exist")
        return self.models[name]

    def apply_record(self, record: DecodedRecord | None, entry: bytes) -> None:
        """Apply the next committed `entry`, which decodes to `record`."""
        self.applied_index += 1
        if is_change_record(record):
            self.change_index = self.applied_index
        if record and (event := create_audit_event(record, self.applied_index, self.next_job_id)):
            self.audit_events.append(event)
        if isinstance(record, MembersEnrolled):
            self._enroll_members(record)
        elif isinstance(record, AllowlistRecord):
            self._set_allowlist(apply_allowlist_record(self.allowlist, record))
        elif isinstance(record, TablesErased):
            self._erase_tables(record)
        elif isinstance(record, VersionsLost):
            self.version_loss = record
        elif isinstance(record, EventAudited) and record.action == "reconfigure":
            self.reconfiguration_index = self.applied_index
        elif isinstance(record, RetentionSet):
            self.erasure = msgspec.structs.replace(self.erasure, retention_days=record.days)
        elif record and (model := self.find_record_model(record)):
            model.applied_index = self.applied_index
            if isinstance(record, ChunkStored):
                time = record.author.requested_at if record.author else None
                chunk = StoredChunk(self.applied_index, model.name, time, record.sent_at)
                self.table_events.append(chunk)
            if not isinstance(record, JobDescription) or record.job_id in model.queue:
                model.apply_record(record, entry)
            elif record.job_id == self.next_job_id and model.add_job(record):
                self.job_model_names.append(model.name)
                if isinstance(record, JobQueued | JobStarted) and record.chunk_indexes:
                    self.table_events.append(chunks := create_job_chunks(record))
                    self.used_chunk_indexes[record.job_id] = frozenset(chunks.list_indexes())
            if self.change_index == self.applied_index:
                items = self.used_chunk_indexes.items()
                self.used_chunk_indexes = {
                    job_id: item for job_id, item in items if not self.get_job(job_id).has_ended
                }

    def _is_erased(self, index: int) -> bool:
        return index <= self.erasure.last_index or index in self.later_erased_indexes

    def _erase_tables(self, record: TablesErased) -> None:
        last_index = max(self.erasure.last_index, record.last_index)
        self.erasure = msgspec.structs.replace(
            self.erasure,
            last_index=last_index,
            before=max(self.erasure.before, record.before),
            record_index=self.applied_index,
        )
        if record.are_copies_deleted:
            self.copy_deletion_index = self.applied_index
        later_indexes = self.later_erased_indexes.union(record.later_indexes)
        self.later_erased_indexes = frozenset(item for item in later_indexes if item > last_index)
        self.table_events = create_event_list(
            item for item in self.table_events if not all(map(self._is_erased, item.list_indexes()))
        )
        for model in self.models.values():  # A later job uploads these chunks again.
            items = model.chunk_indexes.items()
            model.chunk_indexes = {key: index for key, index in items if not self._is_erased(index)}

    def _enroll_members(self, record: MembersEnrolled) -> None:
        roster = {member.name: member for member in self.roster + record.enrollments}
        self.roster = list(roster.values())
        for member in record.enrollments:
            self.member_serials.setdefault(member.name, set()).add(member.serial)
            for name in member.list_models():
                if name not in self.models:
                    self.models[name] = ModelState(name)
        for name, serials in record.superseded_serials.items():
            self.member_serials[name].update(serials)
        for model in self.models.values():
            model.enroll_members(record.enrollments)
        self._set_allowlist(self.allowlist)  # A revocation can precede its enrollment.

    def _set_allowlist(self, allowlist: Allowlist) -> None:
        revoked_members = self.select_revoked_members(allowlist)
        added_serials = allowlist.revoked_serials - self.allowlist.revoked_serials
        # A stolen key may have declared the counts, also if a newer key is already enrolled.
        distrusted_members = (revoked_members - self.revoked_members).union(
            (
                item.name
                for item in allowlist.list_revocations()
                if item.role == "member" and not self.allowlist.has_revocation(item)
            ),
            (name for name, serials in self.member_serials.items() if serials & added_serials),
        )
        self.allowlist, self.revoked_members = allowlist, revoked_members
        for model in self.models.values():
            model.applied_index = self.applied_index
            model.revoke_members(revoked_members, distrusted_members)


def encode_state(state: ClusterState) -> bytes:
    return msgspec.msgpack.encode(state, enc_hook=SpilledList.encode_items)


def decode_state(data: bytes) -> ClusterState:
    return msgspec.msgpack.decode(data, type=ClusterState, dec_hook=decode_spilled_list)
