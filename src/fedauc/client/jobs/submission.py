"""Turns a job's tables into a `SubmitJob` request and the chunks that it refers to."""

import hashlib
import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec

from fedauc import __version__
from fedauc.algorithms.factory import add_square_terms, select_default_settings
from fedauc.algorithms.model import ModelSettings
from fedauc.client.jobs.counted_values import select_value_model
from fedauc.client.jobs.declared_outputs import scale_declared_outputs
from fedauc.client.model_file import TrainedModel
from fedauc.data.encoding.rows import Holdout
from fedauc.data.features.spec import FeatureSpec
from fedauc.data.fitting.coverage import UncoveredInputError
from fedauc.data.holdout.parts import SplitHoldout
from fedauc.data.holdout.reading import read_holdout
from fedauc.data.storage.base import download_files
from fedauc.data.storage.local import LocalFile
from fedauc.data.storage.locations import parse_location
from fedauc.data.storage.sources import create_empty_source_error, list_source_files
from fedauc.data.tables.reading import report_read_errors
from fedauc.errors import FedaucError, report_file_errors
from fedauc.protocol.data_report import MAX_FINDING_LENGTH, DataFinding
from fedauc.protocol.job import ExplicitDefaultModelJobSpec, JobFileError, JobSpec
from fedauc.protocol.operator_messages import MAX_CHUNK_COUNT, Job, SubmitJob
from fedauc.rounds.leader.submission import require_same_request
from fedauc.rounds.state.records import RECORD_FORMAT_VERSION, compute_digest
from fedauc.training.boosting.stages import count_boosting_rounds
from fedauc.training.holdout.parts import compute_report_mask, count_max_chunks, encode_table

# Any other job key enters a request's digest only with a value that is not its default.
_KEYS_OF_0_4_0 = frozenset({
    "objective", "rounds", "min_rounds", "reference_fraction", "seed", "learning_rate",
    "regularization", "positive_batch_rows", "negative_batch_rows", "min_sum_rows", "sum_noise",
    "max_score_age", "pool_capacity", "model", "screening", "name", "label", "holdout", "reference",
    "split_column", "warm_start_version", "promote", "features", "quorum_fraction",
    "quorum_weight_fraction", "connect_timeout_seconds", "load_timeout_seconds",
    "straggler_timeout_seconds", "slow_member_timeout_seconds", "round_deadline_seconds",
})  # fmt: skip


def create_request(
    spec: JobSpec,
    request_id: str,
    holdout: Holdout,
    parent: TrainedModel | None,
    fraud_ceiling: int = 0,
    on_chunk: Callable[[bytes, bytes], object] = lambda digest, data: None,
    on_reference: Callable[[SubmitJob], object] = lambda request: None,
) -> SubmitJob:
    """`parent` is the model that `spec.warm_start_version` selects.

    `on_chunk` gets each chunk with its digest as soon as it is encoded. `on_reference` gets the
    request as it stands before the first chunk of report rows.
    """
    check_chunk_count(spec, holdout)
    with ThreadPoolExecutor() as executor:
        table_digests = executor.submit(_compute_table_digests, spec)
        chunks, probe_rows, reference_chunk_count = encode_table(holdout, spec.reference_fraction)
        resolved = resolve_model(spec, parent, holdout.spec, fraud_ceiling)
        request = SubmitJob(request_id, resolved, holdout.spec, probe_rows, [])
        digests: list[bytes] = []
        for chunk in chunks:
            digests.append(compute_digest(chunk))
            on_chunk(digests[-1], chunk)
            if len(digests) == reference_chunk_count:
                on_reference(msgspec.structs.replace(request, chunk_digests=digests[:]))
    return msgspec.structs.replace(
        request,
        chunk_digests=digests,
        request_digest=_compute_request_digest(spec, table_digests.result()),
        table_digests=table_digests.result(),
        report_chunk_count=len(digests) - reference_chunk_count,
    )


def resolve_model(
    spec: JobSpec, parent: TrainedModel | None, feature_spec: FeatureSpec, fraud_ceiling: int
) -> JobSpec:
    """Return the settings that the job runs with. `fraud_ceiling` is its members' total."""
    resolved = resolve_warm_start(spec, parent)
    if parent or _has_model_table(spec):
        return resolved
    model = select_default_settings(feature_spec, fraud_ceiling)
    return msgspec.structs.replace(resolved, model=model)


def _has_model_table(spec: JobSpec) -> bool:
    return spec.model != ModelSettings() or isinstance(spec, ExplicitDefaultModelJobSpec)


def resolve_warm_start(spec: JobSpec, parent: TrainedModel | None) -> JobSpec:
    if parent is None:
        return msgspec.structs.replace(spec, warm_start_version=None)
    has_model = _has_model_table(spec)
    model = parent.model_settings
    # 0.1.0 stored its default `hidden_sizes` also with `module`, which does not use it.
    is_same_module = bool(model.module) and spec.model == ModelSettings(module=model.module)
    if has_model and not is_same_module and spec.model not in (model, model.remove_signature()):
        raise JobFileError(
            f"warm_start_version={parent.version} has another [model] table; remove [model] to "
            "keep that version's, or remove warm_start_version"
        )
    return msgspec.structs.replace(spec, warm_start_version=parent.version, model=model)


class JobTable(NamedTuple):
    holdout: SplitHoldout
    parent: TrainedModel | None  # None if the job starts cold.
    findings: list[DataFinding]


def read_job_table(
    spec: JobSpec,
    parent: TrainedModel | None,
    promoted: TrainedModel | None,
    cold_start_cause: str = "",
) -> JobTable:
    """Start cold if `parent` does not suit the job, or if its trained rows cannot be identified.

    `cold_start_cause` is that of the `ModelSummary`. An explicit version overrides it.
    """
    is_latest = spec.warm_start_version == "latest"
    cause, findings = cold_start_cause * is_latest, []
    if parent and not (parent.feature_spec.has_lookup_weights or count_boosting_rounds(spec)):
        cause = "has no weights for its large vocabularies, and the job has no boosting stage"
    if parent and not cause:
        try:
            holdout = read_job_holdout(spec, parent, promoted)
        except UncoveredInputError as error:
            cause = str(error)
        else:
            if not (cause := holdout.warm_start_error):
                return JobTable(holdout, parent, _list_copy_findings(holdout, promoted))
            if not is_latest:
                raise JobFileError(f"the job cannot start warm: version {parent.version} {cause}")
            del holdout  # It has the parent's features, so the table is read again.
    if parent:
        text = f"started cold: version {parent.version} {cause}"
        findings.append(DataFinding(kind="cold_start", text=text[:MAX_FINDING_LENGTH]))
    holdout = read_job_holdout(spec, None, promoted, parent.feature_spec if parent else None)
    return JobTable(holdout, None, findings + _list_copy_findings(holdout, promoted))


def _list_copy_findings(holdout: SplitHoldout, promoted: TrainedModel | None) -> list[DataFinding]:
    """With a promoted model, `list_score_findings` decides whether the distinct rows suffice."""
    text = (
        f"every row occurs a multiple of {holdout.copy_count} times, so its intervals and "
        "thresholds rest on fewer rows than it has; remove the copies"
    )
    return [DataFinding(kind="size", text=text, is_fault=not promoted)] * (holdout.copy_count > 1)


def adapt_job_table(
    spec: JobSpec, holdout: SplitHoldout, parent: TrainedModel | None, fraud_ceiling: int
) -> SplitHoldout:
    """Apply what depends on `fraud_ceiling`, which a submission fetches during the read."""
    return select_value_model(spec, holdout, fraud_ceiling, bool(parent or spec.features.spec))


def read_job_holdout(
    spec: JobSpec,
    parent: TrainedModel | None,
    promoted: TrainedModel | None = None,
    replaced_spec: FeatureSpec | None = None,
) -> SplitHoldout:
    """See `read_holdout` for `replaced_spec`."""
    if not spec.holdout:
        raise JobFileError("the job has no `holdout`: the path of the held-out table")
    split = parent.feature_spec.split if parent else None
    file_digest = split.file_digest if split else ""
    is_same_file = bool(file_digest) and file_digest == _compute_table_digest(spec.holdout)
    read_table = partial(
        read_holdout,
        spec.holdout,
        spec.label,
        scale_declared_outputs(spec, parent.model_settings if parent else spec.model),
        csv=spec.csv,
        id_column=spec.id_column,
        split_column=spec.split_column,
        time_column=spec.time_column,
        has_immutable_rows=spec.has_immutable_rows or is_same_file,
        has_member_rows=spec.has_member_rows,
        reference_fraction=spec.reference_fraction,
        reference=spec.reference or None,
        promoted_spec=promoted.feature_spec if promoted else None,
    )
    if parent:
        return read_table(parent_spec=parent.feature_spec)
    holdout = read_table(replaced_spec=replaced_spec)
    model = resolve_model(spec, None, holdout.spec, fraud_ceiling=0).model
    return replace(holdout, spec=add_square_terms(model, holdout.spec))


def check_chunk_count(spec: JobSpec, holdout: Holdout) -> None:
    report_count = compute_report_mask(holdout, spec.reference_fraction, bool(spec.reference)).sum()
    chunk_count = count_max_chunks(int(report_count), holdout.spec.input_width)
    if chunk_count > MAX_CHUNK_COUNT:
        raise FedaucError(
            f"{spec.holdout}: {len(holdout.labels):,} rows of {holdout.spec.input_width:,} inputs "
            f"need {chunk_count:,} chunks; the limit is {MAX_CHUNK_COUNT:,}; use fewer rows"
        )


def check_repeated_request(spec: JobSpec, job: Job) -> None:
    """Raise `SubmissionError` unless `spec` has the settings and the tables of `job`."""
    table_digests = _compute_table_digests(spec)
    request_digest = _compute_request_digest(spec, table_digests, job.format_version)
    require_same_request(job, request_digest, table_digests)


def compute_staging_digest(spec: JobSpec, table_digests: dict[str, str] | None = None) -> str:
    """Two jobs with one digest get the same request, if the roster and the promotion are equal."""
    request_digest = _compute_request_digest(spec, table_digests or _compute_table_digests(spec))
    return compute_digest(f"{request_digest} {_has_model_table(spec)} {__version__}".encode()).hex()


def read_file_versions(spec: JobSpec) -> set[tuple[Path, int, int, int, int]]:
    """Return the path, inode, size, mtime and ctime of the tables' files, directories and links.

    Unlike the mtime, the ctime cannot be restored, and a rename changes it.
    """
    versions = set()
    for source in filter(None, (spec.holdout, spec.reference)):
        files = list_source_files(source).files
        with report_file_errors(source):
            versions |= {(Path(file.name), *file.read_revision()) for file in files}
        paths = [file.path for file in files if isinstance(file, LocalFile)]
        for path in set(paths).union(*(path.parents for path in paths)):
            with report_file_errors(path):
                statuses = [path.lstat()] if path.is_symlink() else []
                # Unrelated files change the directories above `source`.
                if path.is_relative_to(source) or not path.is_dir():
                    statuses.append(path.stat())
            versions |= {
                (path, s.st_ino, s.st_size, s.st_mtime_ns, s.st_ctime_ns) for s in statuses
            }
    return versions


def read_directory_times(spec: JobSpec) -> dict[Path, int]:
    """Return the ctime of each directory above the tables' files."""
    times: dict[Path, int] = {}
    for source in filter(None, (spec.holdout, spec.reference)):
        files = list_source_files(source).files
        paths = [file.path for file in files if isinstance(file, LocalFile)]
        with report_file_errors(source):
            parents = (item.parents for path in paths for item in (path.absolute(), path.resolve()))
            times |= {path: path.stat().st_ctime_ns for path in set().union(*parents)}
    return times


def may_have_renamed_directory(spec: JobSpec, earlier_times: dict[Path, int]) -> bool:
    """A rename changes a directory and its parent, but so do unrelated files in both."""
    changed = {path for path, _ in earlier_times.items() ^ read_directory_times(spec).items()}
    return any(path.parent in changed for path in changed if path != path.parent)


def _compute_request_digest(
    spec: JobSpec, table_digests: dict[str, str], format_version: int = RECORD_FORMAT_VERSION
) -> str:
    """A table counts by its content, not by its path.

    The digest includes the keys and defaults of the release that wrote `format_version`.
    """
    fields, defaults = msgspec.to_builtins(spec) | table_digests, msgspec.to_builtins(JobSpec())
    for key in defaults.keys() - _KEYS_OF_0_4_0:
        if fields[key] == defaults[key]:
            del fields[key]
    if not spec.features.ranges:
        del fields["features"]["ranges"]
    if format_version < 4:  # The default batches did not grow.
        fields["positive_batch_rows"], fields["negative_batch_rows"] = spec.compute_round_rows(0)
    if format_version == 2 and spec.promote and not spec.features.public:
        del fields["promote"], fields["features"]["public"]
        if spec.objective == JobSpec().objective:
            fields["objective"] = "pairwise"
    return compute_digest(msgspec.json.encode(fields, order="sorted")).hex()


def _compute_table_digests(spec: JobSpec) -> dict[str, str]:
    sources = {"holdout": spec.holdout, "reference": spec.reference}
    return {key: _compute_table_digest(source) for key, source in sources.items() if source}


def _compute_table_digest(source: str) -> str:
    """Return a file's SHA-256, or that of the `sha256sum` lines of a data set's files."""
    if not (files := list_source_files(source).files):
        raise create_empty_source_error(source)
    digests = []
    for file in download_files(files):
        with report_read_errors(file.name), file.open() as stream:
            digest = hashlib.sha256()
            while block := stream.read(file.buffer_bytes):
                digest.update(block)
        digests.append(digest.hexdigest())
    paths, root = [Path(file.name) for file in files], Path(parse_location(source).name)
    if paths == [root]:
        return digests[0]
    if not all(path.is_relative_to(root) for path in paths):  # `source` is a glob.
        root = Path(os.path.commonpath([path.parent for path in paths]))
    lines = [
        f"{digest}  {path.relative_to(root)}\n" for digest, path in zip(digests, paths, strict=True)
    ]
    return compute_digest(os.fsencode("".join(lines))).hex()
