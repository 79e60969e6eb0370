"""Reads one model's records back from the log. Any method may raise `EntryUnavailableError`."""

import math
from collections.abc import Callable, Generator, Iterable
from contextlib import suppress
from copy import copy, deepcopy
from itertools import takewhile
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from fedauc.data.features.compatibility import get_split
from fedauc.data.features.spec import FeatureSpec
from fedauc.data.features.split import resolve_reference_fraction
from fedauc.evaluation.result import EvaluationResult
from fedauc.pki.identity import DEFAULT_MODEL
from fedauc.protocol.operator_messages import Job, MemberFinding, Promotion, VersionSummary
from fedauc.protocol.stored_model import Lineage, StoredModel
from fedauc.replication.contract.interface import ReplicatedLog
from fedauc.rounds.state.job_margin import describe_margin
from fedauc.rounds.state.model_state import ModelState, is_job_loadable
from fedauc.rounds.state.records import (
    RECORD_FORMAT_VERSION,
    ChunkStored,
    DecodedRecord,
    EvaluationCommitted,
    JobDescription,
    JobQueued,
    JobStarted,
    RecordError,
    RoundRepeated,
    VersionCommitted,
    VersionRecord,
    compute_digest,
    decode_record,
)
from fedauc.rounds.state.replicated_state import NotFoundError
from fedauc.training.contract.incremental_scores import assemble_model
from fedauc.training.contract.interface import Snapshot, TrainingError, TrainingPlan

MAX_READ_BYTES = 16 << 20  # Of chunks, in one callback of the event loop.

RecordType = TypeVar("RecordType", bound=DecodedRecord)


class TableErasedError(TrainingError):
    """A replica that is behind, or was restored, holds a later erasure than it has applied."""


class RecordReader:
    def __init__(self, log: ReplicatedLog, state: ModelState) -> None:
        self._log = log
        self._state = state
        self._cached_snapshot: tuple[int, Snapshot] | None = None
        self._last_found = (0, 0)  # (version, index), so that reading in order costs one read each.

    def get_job(self, job_id: int) -> Job:
        return self._state.get_job(job_id)

    def find_job(self, version: int) -> Job:
        """Return the job of a committed `version`."""
        return self._state.find_job(version)

    def read_record(self, index: int) -> DecodedRecord | None:
        return decode_record(self._log.read_entry(index))

    def read_description(self, job: Job) -> JobDescription:
        return self._read_typed_record(job.start_index, JobDescription)

    def read_job(self, job: Job) -> JobStarted:
        """Raises `TrainingError` unless `is_job_loadable`."""
        if not is_job_loadable(job):
            raise TrainingError(
                f"fedauc was upgraded during the job, from record format {job.format_version} to "
                f"{RECORD_FORMAT_VERSION}; its committed versions remain; submit it again"
            )
        record = self._read_typed_record(job.start_index, JobStarted)
        with suppress(TableErasedError):  # The table is erased too, and training needs both.
            if record.probe_index:
                plan = replace(record.plan, probe_rows=self.read_chunk(record.probe_index))
                return replace(record, plan=plan)
        return record

    def read_evaluation(self, job: Job) -> EvaluationResult:
        if job.evaluation is None:
            kind = (
                f"an evaluation that is {job.state}" if job.evaluated_version else "no evaluation"
            )
            raise NotFoundError(f"job {job.job_id} is {kind}, so it has no result")
        return self._read_typed_record(job.last_index, EvaluationCommitted).result

    def read_queued_job(self, job: Job) -> JobQueued:
        return self._read_typed_record(job.submit_index, JobQueued)

    def read_chunk(self, index: int) -> bytes:
        record = self.read_record(index)
        if record is None:
            raise TableErasedError(
                f"the held-out table in log entry {index} was erased before a restore; "
                "repeat that `fedauc erase`, and submit the job again"
            )
        if not isinstance(record, ChunkStored):
            raise RecordError(f"entry {index} is not a ChunkStored record")
        return record.data

    def read_chunks(
        self, indexes: Iterable[int], is_needed: Callable[[bytes], bool] = lambda chunk: True
    ) -> Generator[float, None, list[bytes]]:
        """Return the chunks before the first that is not needed.

        Yields an expired deadline after each `MAX_READ_BYTES`, so that the event loop can run.
        """
        chunks, byte_count = [], 0
        for chunk in takewhile(is_needed, map(self.read_chunk, indexes)):
            chunks.append(chunk)
            if (byte_count := byte_count + len(chunk)) >= MAX_READ_BYTES:
                byte_count = 0
                yield -math.inf
        return chunks

    def cache_snapshot(self, index: int, snapshot: Snapshot) -> None:
        self._cached_snapshot = index, snapshot

    def read_snapshot(self, index: int) -> Snapshot:
        if self._cached_snapshot and self._cached_snapshot[0] == index:
            return self._cached_snapshot[1]
        record = self.read_record(index)
        if isinstance(record, RoundRepeated):
            record = record.attempt
        if not isinstance(record, JobStarted | VersionCommitted):
            raise RecordError(f"entry {index} holds no snapshot")
        return record.snapshot

    def read_version(self, version: int) -> tuple[VersionRecord, bytes]:
        """Return the record and the digest of `version`."""
        _, record, entry = self.find_version(version)
        return record, compute_digest(entry)

    def find_version(self, version: int) -> tuple[int, VersionRecord, bytes]:
        """Return the log index, the record and the log entry of `version`."""
        if not 1 <= version <= self._state.version:
            newest = self._state.version
            available = f"the versions are 1 to {newest}" if newest else "none is committed"
            model = "" if self._state.name == DEFAULT_MODEL else f" of model {self._state.name!r}"
            raise NotFoundError(f"version {version}{model} does not exist; {available}")
        job = self.find_job(version)
        known_version, index = self._state.find_version_mark(job, version)
        if known_version < self._last_found[0] <= version:
            known_version, index = self._last_found
        # Each version takes at least one entry, so a jump by the difference never passes it.
        index += version - known_version
        while True:
            entry = self._log.read_entry(index)
            record = decode_record(entry)
            if not isinstance(record, VersionRecord) or record.job_id != job.job_id:
                index += 1
            elif record.version < version:
                index += version - record.version
            else:
                self._last_found = version, index
                return index, record, entry

    def read_increments(self, version: int, snapshot: Snapshot) -> tuple[bytes, ...]:
        """Return all increments of `version`, whose snapshot is given."""
        increments = snapshot.increments
        while len(increments) < snapshot.increment_count:
            record, _ = self.read_version(version - len(increments))
            assert isinstance(record, VersionCommitted) and record.snapshot.increments
            increments = record.snapshot.increments + increments
        return increments

    def add_parent_rules(self, plan: TrainingPlan, parent_version: int | None) -> TrainingPlan:
        """Only a job's last version has an `ensemble`, so no other passes on its rules."""
        record = self.read_version(parent_version)[0] if parent_version else None
        if not isinstance(record, VersionCommitted):
            return plan
        ensemble, level_edges = record.snapshot.ensemble, record.snapshot.level_edges
        return replace(plan, parent_ensemble=ensemble, parent_level_edges=level_edges)

    def read_model(self, version: int) -> StoredModel:
        record, digest = self.read_version(version)
        summary = self.get_job(record.job_id)
        job = self.read_description(summary)
        weights, ensemble = record.snapshot.weights, b""
        if isinstance(record, VersionCommitted):
            increments = self.read_increments(version, record.snapshot)
            weights, ensemble = assemble_model(record.snapshot, increments)
        return StoredModel(
            version,
            job.settings["name"],
            job.settings["label"],
            _restore_split(job, summary.has_member_rows),
            job.model_settings,
            weights,
            record.metrics,
            ensemble,
            _create_lineage(summary, job, record, digest),
        )

    def summarize_version(self, record: VersionRecord, digest: bytes) -> VersionSummary:
        roster, snapshot, masking = self._state.roster, record.snapshot, record.masking
        rule_count = record.snapshot.rule_count if isinstance(record, VersionCommitted) else None
        return VersionSummary(
            version=record.version,
            job_id=record.job_id,
            digest=digest.hex(),
            leader=record.leader,
            created_at=record.created_at,
            metrics=record.metrics,
            member_count=record.member_count,
            participant_count=len(record.updates),
            late_update_count=sum(u.base_version < record.version - 1 for u in record.updates),
            pool_size=snapshot.pool_size,
            pool_mean_age=snapshot.pool_mean_age,
            findings=[
                MemberFinding(roster[finding.member_index].name, finding.action, finding.reason)
                for findings in (snapshot.findings, record.refusals)
                for finding in findings
            ],
            phase_seconds=record.phase_seconds,
            helper=masking.helper if masking else None,
            screener=masking.screener if masking else None,
            stage="network" if rule_count is None else "boosting",
            rule_count=rule_count or 0,
        )

    def _read_typed_record(self, index: int, record_type: type[RecordType]) -> RecordType:
        record = self.read_record(index)
        if not isinstance(record, record_type):
            raise RecordError(f"entry {index} is not a {record_type.__name__} record")
        return record


class CopiedRecordReader(RecordReader):
    """The state and some records of `source`, for a thread other than the event loop's."""

    def __init__(
        self, source: RecordReader, indexes: Iterable[int], versions: Iterable[int]
    ) -> None:
        self.state = self._state = ModelState(*map(copy, msgspec.structs.astuple(source._state)))
        self.state.job_state = deepcopy(self.state.job_state)
        self._entries = {index: source._log.read_entry(index) for index in indexes}
        self._versions = {version: source.read_version(version) for version in sorted(versions)}

    def read_record(self, index: int) -> DecodedRecord | None:
        return decode_record(self._entries[index])

    def read_chunk(self, index: int) -> bytes:
        raise TableErasedError("a copy of the reader holds no table")

    def read_version(self, version: int) -> tuple[VersionRecord, bytes]:
        return self._versions[version]


def _create_lineage(
    summary: Job, job: JobDescription, record: VersionRecord, digest: bytes
) -> Lineage:
    promotion = summary.promotion if record.snapshot.is_final else None
    promotion = promotion or Promotion(False, "its job made no decision on this version")
    validation = record.snapshot.validation
    return Lineage(
        model_name=summary.model_name,
        job_id=summary.job_id,
        digest=digest.hex(),
        created_at=record.created_at,
        software_version=job.software_version,
        parent_version=summary.parent_version,
        member_count=record.member_count,
        is_masked=bool(record.masking and record.masking.helper != record.leader),
        sum_noise=job.settings.get("sum_noise"),
        margin=describe_margin(
            job,
            validation.reference_positive_count if validation else 0,
            isinstance(record, VersionCommitted) and record.snapshot.has_uncovered_majority,
        ),
        promotion=f"{promotion.outcome}: {promotion.reason}",
        baseline_version=promotion.baseline_version,
        baseline_auc=promotion.baseline_auc,
        auc_difference=promotion.auc_difference,
    )


def _restore_split(job: JobDescription, has_member_rows: bool) -> FeatureSpec:
    """Before fedauc 0.5, only the job had the table's digest, and in format 2 also the rule."""
    spec, settings = job.feature_spec, job.settings
    split = spec.split
    if job.format_version == 2:
        has_reference = bool(settings["reference"])
        fraction = resolve_reference_fraction(settings["reference_fraction"], has_reference)
        split = get_split(spec, settings["split_column"], fraction)
    if split and not split.table_digest:
        split = replace(split, file_digest=job.table_digests.get("holdout", ""))
    split = split and replace(split, has_member_rows=has_member_rows, chance_match_share=None)
    return replace(spec, split=split)
