"""Reads a member's files for a job, within its consent, and checks them.

Between jobs, `prepare_partitions` keeps the partition cache up to date for a job like the last one.
Rows reach the disk only after a job has named the columns, and only those with consent.
"""

import shlex
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from typing import NamedTuple

import msgspec
import pyarrow as pa
from msgspec.structs import replace
from xxhash import xxh3_128_hexdigest

from fedauc.data.encoding.rows import MemberRows, remove_copies
from fedauc.data.errors import DataError
from fedauc.data.features.spec import FeatureSpec, normalize_column_name
from fedauc.data.partitions.sample_plan import SamplePlan
from fedauc.data.partitions.samples import (
    ColumnRequest,
    JobSample,
    RowCounts,
    create_request,
    encode_sample,
    select_sample,
)
from fedauc.data.splitting.report_filter import compute_sample_match_rate, estimate_shared_count
from fedauc.data.storage.base import Revision, StorageError
from fedauc.data.storage.sources import (
    SourceFiles,
    create_empty_source_error,
    describe_skipped_files,
    scan_source,
)
from fedauc.data.tables.reading import open_table
from fedauc.deployment.config import MemberConfig
from fedauc.errors import FedaucError, escape_text
from fedauc.member.cache_directory import CACHE_DIRECTORY, CacheDirectory, JobRequest
from fedauc.member.consent import CONSENT_FILE, Consent, ConsentError, load_consent, modify_consent
from fedauc.member.data_checks import CheckResult, LocalFinding, check_partitions
from fedauc.member.data_history import DataHistory, JobRecord, load_history, save_history
from fedauc.member.partition_cache import CacheEntry, PartitionCache, read_revisions
from fedauc.member.reserve import RESERVE_DIRECTORY, ReserveFile
from fedauc.member.row_keys import RowKey, create_row_key
from fedauc.member.sample_weights import weigh_sample
from fedauc.member.trained_rows import TrainedRows, describe_trained_rows, hash_partitions
from fedauc.protocol.data_report import (
    MAX_FINDING_LENGTH,
    SHARED_ROWS,
    DataFinding,
    DataReport,
    FilterMatches,
    select_reported_findings,
)
from fedauc.protocol.job import JobSpec
from fedauc.training.contract.payload import MAX_BATCH_ROWS

# `min_class_rows` counts distinct rows, so the sample has this multiple of it, to allow for copies.
MIN_SAMPLE_FACTOR = 16
MIN_GROWTH_FACTOR = 4  # A smaller sample than this many first ones' classes is encoded at once.
CONSENT_RESERVE_BYTES = 256 << 10


class DataFaultError(FedaucError):
    """The data checks left out every partition."""


class CheckedRows(NamedTuple):
    rows: MemberRows
    row_counts: RowCounts  # With the rows that the report filter or the label model removed.
    job: JobRecord
    findings: list[LocalFinding]  # Faults first, and steady findings last.
    columns: list[str]
    pinned_consent: Consent
    history: DataHistory  # Without `job`.
    has_new_data: bool
    # The state before the rows were read.
    consent: Consent
    file_revisions: dict[str, Revision]
    trained_rows: TrainedRows
    filter_matches: FilterMatches | None
    encode_full_sample: Callable[[], MemberRows] | None  # None unless `rows` are a first sample.

    @property
    def faults(self) -> list[DataFinding]:
        return [message for message, _ in self.findings if message.is_fault]

    @property
    def is_usable(self) -> bool:
        return bool(self.job.partitions) or not self.faults

    @property
    def checksum(self) -> str:
        """That of the one used file, or else that of the used files' checksums in path order."""
        checksums = [record.checksum for record in self.job.partitions]
        return (
            checksums[0] if len(checksums) == 1 else xxh3_128_hexdigest("".join(checksums).encode())
        )

    def encode_all_rows(self) -> MemberRows:
        return self.encode_full_sample() if self.encode_full_sample else self.rows

    def create_fault_error(self) -> DataFaultError:
        first, *others = self.faults
        name = f"{first.kind}:{first.column}" if first.column else first.kind
        cause = f"{first.text} (one of {len(others) + 1} faults)" if others else first.text
        if first.kind == "unreadable":
            return DataFaultError(cause)
        return DataFaultError(
            f"{cause}; if the files are right, the member's owner can run "
            f"`fedauc allow DIRECTORY --finding {shlex.quote(name)}`"
        )


class DataLoader:
    """Every method that reads or writes files may run in a thread."""

    def __init__(
        self, config: MemberConfig, is_read_only: bool = False, has_reserve: bool = False
    ) -> None:
        """`is_read_only` leaves the cache directory to the member process that may be running."""
        self.source = config.get_source()
        self._config = config
        self._history = load_history(config.state_directory)
        self._unsaved_consent = Consent()  # Holds the pins until they are in the file.
        reserve_path = config.state_directory / RESERVE_DIRECTORY / "consent"
        self._reserve = ReserveFile(reserve_path, CONSENT_RESERVE_BYTES * has_reserve)
        for entry in self._reserve.entries:
            self._unsaved_consent = msgspec.json.decode(entry, type=Consent)
        self._has_unsaved_state = has_reserve and bool(self._reserve.entries)
        self._state_lock = threading.Lock()
        path = None if is_read_only else config.state_directory / CACHE_DIRECTORY
        self._cache_directory = CacheDirectory(path, is_enabled=config.cache == "disk")
        self._cache = PartitionCache(self._cache_directory)
        self._last_job = self._stored_job = self._cache_directory.read_job()
        self._cache.request = self._last_job.request if self._last_job else None
        self._last_key: tuple[ColumnRequest, RowKey] | None = None
        self._cache_lock = threading.Lock()
        self._is_job_waiting = threading.Event()

    def prepare_partitions(self, is_job_active: bool = False) -> None:
        """Raises no error about the files or the consent: the next job reports it.

        With `is_job_active`, it only deletes the samples that the files or the consent invalidate.
        """

        def is_cancelled() -> bool:
            return is_job_active or self._is_job_waiting.is_set()

        with self._cache_lock:
            job = None
            try:
                job = self._predict_job()
                files = scan_source(self.source).files
            except (FedaucError, OSError) as error:
                # Samples that the consent still allows outlast an outage of the store.
                is_allowed = job is not None and job.request == self._cache.request
                if not (is_allowed and isinstance(error, StorageError)):
                    self._cache.clear_entries()
                return None
            if self._config.cache == "off":
                return self._cache.clear_entries()
            with suppress(StorageError):
                self._cache.update_entries(files, job.request, job.row_limits, is_cancelled)
            self._hash_samples(job.request, is_cancelled)
            if job.row_limits and self._config.cache == "disk":
                if job != self._stored_job:
                    self._cache_directory.write_job(job)
                self._stored_job = job
                self._cache.store_entries(is_cancelled)
            return None

    def load_rows(
        self,
        job_id: int,
        label: str,
        spec: FeatureSpec,
        row_limits: RowCounts,
        seed: int,
        attempt_id: str = "",
        row_ceilings: RowCounts | None = None,
        label_delay_days: Sequence[float] = (),
        allows_first_sample: bool = False,
    ) -> CheckedRows:
        """Changes only the cache, so a job that never starts leaves no trace."""
        min_limit = MIN_SAMPLE_FACTOR * min(self._config.min_class_rows, MAX_BATCH_ROWS)
        row_limits = max(row_limits[0], min_limit), max(row_limits[1], min_limit)
        first_limit = max(MAX_BATCH_ROWS, min_limit) if allows_first_sample else max(row_limits)
        consent = self._load_consent()
        request = replace(create_request(label, spec), csv=self._config.csv)
        request = consent.check_request(request, spec.optional_columns)
        pinned_label = normalize_column_name(consent.label or label)
        history = self._history.select_earlier_jobs(job_id, attempt_id, pinned_label)
        job = JobRecord(job_id=job_id, attempt_id=attempt_id, label=normalize_column_name(label))

        def check_entries(entries: list[CacheEntry]) -> CheckResult:
            return check_partitions(
                job, entries, spec, row_limits, row_ceilings, consent, history, label_delay_days
            )

        with self._take_cache():
            self._last_job, files = JobRequest(request, row_limits), scan_source(self.source)
            self._last_key = request, create_row_key(spec)
            revisions = read_revisions(files.files)
            self._cache.clear_errors()
            self._cache.update_entries(files.files, request, row_limits)
            try:
                rows, counts, result, encode_full_sample = self._select_rows(
                    files, check_entries, spec, row_limits, first_limit, seed
                )
                partitions = [entry.partition for entry in self._cache.list_job_entries()]
            finally:
                if self._config.cache == "off":
                    self._cache.clear_entries()
            errors = files.errors + [
                self._cache.errors[name] for name in sorted(self._cache.errors)
            ]
        if files.is_absent:
            raise create_empty_source_error(self.source)
        if errors and not result.job.row_count:
            raise errors[0]
        findings = result.findings + self._list_source_findings(history, files, errors)
        fraud_limit = min(row_limits[0], first_limit) if encode_full_sample else row_limits[0]
        matches = _count_filter_matches(rows, counts[0], fraud_limit, spec)
        findings += _list_sharing_findings(matches, counts[0], spec) if matches else []
        findings.sort(key=lambda item: (not item.message.is_fault, item.message.is_steady))
        job = replace(result.job, skipped_file_count=len(files.skipped_paths))
        filtered = counts[0] - rows.row_counts[0], counts[1] - rows.row_counts[1]
        rows = remove_copies(rows, self._config.min_class_rows)
        columns = [name for name in spec.column_names if name not in request.withheld_columns]
        columns += request.list_key_columns()
        counts = rows.row_counts[0] + filtered[0], rows.row_counts[1] + filtered[1]
        return CheckedRows(
            *(rows, counts, job, findings, columns, consent.pin_job(label, spec)),
            *(history, result.has_new_data, consent, revisions),
            describe_trained_rows(partitions, spec),
            *(matches, encode_full_sample),
        )

    @contextmanager
    def unload_samples(self) -> Iterator[None]:
        """Leave the memory of the samples that are on disk to another reader of the files."""
        with self._take_cache():
            self._cache.unload_entries()
            pa.default_memory_pool().release_unused()
            yield
            pa.default_memory_pool().release_unused()

    def list_entries(self) -> list[CacheEntry]:
        with self._cache_lock:
            return list(self._cache.entries.values())

    def is_current(self, checked: CheckedRows) -> bool:
        """Whether the consent and the files are unchanged since `load_rows` returned `checked`."""
        revisions = read_revisions(scan_source(self.source).files)
        return checked.file_revisions == revisions and self.has_consent(checked.consent)

    def has_consent(self, expected: Consent) -> bool:
        """Whether consent.toml, with the pins that are not saved yet, equals `expected`."""
        return self._load_consent() == expected

    def register_rows(self, checked: CheckedRows) -> DataReport:
        """Pin the job's columns, and add it to the history, both in memory."""
        history, job = checked.history, checked.job
        self._history = history.append_job(job) if checked.is_usable else history
        self._unsaved_consent = checked.pinned_consent
        self._has_unsaved_state = True
        return DataReport(
            job_id=job.job_id,
            row_counts=checked.row_counts,
            data_digest=history.compute_digest(checked.checksum),
            findings=select_reported_findings([message for message, _ in checked.findings]),
            has_new_data=checked.has_new_data,
            filter_matches=checked.filter_matches,
        )

    def save_state(self) -> DataFinding | None:
        """Store what `register_rows` changed, unless it is stored. Return a finding on failure."""
        directory = self._config.state_directory
        with self._state_lock:
            try:
                if not self._has_unsaved_state:
                    return None
                self._has_unsaved_state = False
                pins = self._unsaved_consent
                modify_consent(self._config, lambda stored: stored.fill_pins(pins))
                self._unsaved_consent = Consent()
                self._reserve.clear_entries()
                save_history(directory, self._history)
            except (OSError, ConsentError) as error:
                self._has_unsaved_state = True
                cause = error.strerror if isinstance(error, OSError) else f"invalid {CONSENT_FILE}"
                entry = msgspec.json.encode(self._unsaved_consent)
                is_reserved = entry in self._reserve.entries or self._reserve.append_entry(entry)
                text = (
                    f"the member cannot write to its directory ({cause}); until it can, a restart "
                    f"loses its {'' if is_reserved else 'pinned columns and '}data history"
                )
                return DataFinding(kind="source", text=text)
        return None

    def summarize_error(self, error: DataError) -> str:
        """Return text for the coordinator. It names no file but the configured source."""
        return escape_text(error.summary if error.path == self.source else error.anonymous_summary)

    def describe_unreadable_files(self, errors: list[DataError], file_count: int) -> LocalFinding:
        text = f"partitions left out as unreadable: {len(errors)} of {file_count}; the first: "
        text = (text + self.summarize_error(errors[0]))[:MAX_FINDING_LENGTH]
        message = DataFinding(kind="unreadable", text=text, is_fault=True)
        return LocalFinding(message, str(errors[0]))

    @contextmanager
    def _take_cache(self) -> Iterator[None]:
        """Make `prepare_partitions` stop after its current file, and wait for that."""
        self._is_job_waiting.set()
        with self._cache_lock:
            self._is_job_waiting.clear()
            yield

    def _hash_samples(self, request: ColumnRequest, is_cancelled: Callable[[], bool]) -> None:
        """Spare a job like the last one the hashing of new partitions."""
        if self._last_key and self._last_key[0] == request:
            for entry in self._cache.entries.values():
                if entry.partition.request == request and not is_cancelled():
                    with suppress(DataError):
                        hash_partitions([entry.partition], self._last_key[1])

    def _select_rows(
        self,
        files: SourceFiles,
        check_entries: Callable[[list[CacheEntry]], CheckResult],
        spec: FeatureSpec,
        row_limits: RowCounts,
        first_limit: int,
        seed: int,
    ) -> tuple[MemberRows, RowCounts, CheckResult, Callable[[], MemberRows] | None]:
        """Adds the partitions that lack a column or have an invalid cell to the cache's errors."""
        cache = self._cache
        required_columns = [name for name in spec.column_names if name not in spec.optional_columns]
        required_keys = set(map(normalize_column_name, required_columns))
        cache.errors |= {  # The variable of a loop would keep a short sample alive.
            name: _create_column_error(entry, required_columns)
            for name, entry in cache.entries.items()
            if any(entry.partition.row_counts) and not required_keys <= entry.partition.column_keys
        }
        extension_count = 0
        while True:
            names = [file.name for file in files.files if file.name not in cache.errors]
            try:
                result = check_entries(cache.list_job_entries(names))
                sample = select_sample(result.partitions, row_limits)
                if not (short_files := cache.remove_short_entries(sample)):
                    # NumPy cannot reuse the pages that Arrow keeps after reading the files.
                    pa.default_memory_pool().release_unused()
                    full = weigh_sample(sample, result.days)
                    encode_full = partial(_encode_rows, full, spec, seed)
                    if sum(map(len, full.rows)) <= MIN_GROWTH_FACTOR * first_limit:
                        return encode_full(), sample.row_counts, result, None
                    rows = _encode_rows(full.take_first_rows(first_limit), spec, seed)
                    return rows, sample.row_counts, result, encode_full
                plan = SamplePlan(row_limits, sample.row_counts, extension_count=extension_count)
                del result, sample  # They hold the short samples.
                cache.extend_samples(short_files, plan)
                extension_count += 1
            except DataError as error:
                if error.path is None or error.path not in names:
                    raise
                cache.errors[error.path] = error.with_traceback(None)

    def _list_source_findings(
        self, history: DataHistory, files: SourceFiles, errors: list[DataError]
    ) -> list[LocalFinding]:
        earlier_jobs, findings = history.jobs, []
        if errors:
            file_count = len(files.files) + len(files.errors)
            findings.append(self.describe_unreadable_files(errors, file_count))
        if count := len(files.skipped_paths):
            is_steady = bool(earlier_jobs) and count <= earlier_jobs[-1].skipped_file_count
            text = f"files skipped for their format or subdirectory: {count}"
            message = DataFinding(kind="source", text=text, is_steady=is_steady)
            findings.append(LocalFinding(message, describe_skipped_files(files.skipped_paths)))
        return findings

    def _predict_job(self) -> JobRequest:
        """Return the last job as far as today's consent allows it, or else a guess."""
        consent, job, csv = self._load_consent(), self._last_job, self._config.csv
        if job:
            with suppress(ConsentError):
                request = consent.check_request(job.request, job.request.columns or ())
                return replace(job, request=replace(request, csv=csv))
        columns = None if consent.columns is None else tuple(consent.columns)
        return JobRequest(
            ColumnRequest(consent.label or JobSpec().label, columns=columns, csv=csv), None
        )

    def _load_consent(self) -> Consent:
        unsaved = self._unsaved_consent  # `save_state` clears it only after writing the file.
        return load_consent(self._config.state_directory).fill_pins(unsaved)


def _encode_rows(sample: JobSample, spec: FeatureSpec, seed: int) -> MemberRows:
    rows = encode_sample(sample, spec, seed)
    pa.default_memory_pool().release_unused()
    return rows


def _count_filter_matches(
    rows: MemberRows, fraud_count: int, fraud_limit: int, spec: FeatureSpec
) -> FilterMatches | None:
    """`fraud_count` includes the rows that the report filter removed from `rows`."""
    if not (spec.report_filter and (sample_size := min(fraud_count, fraud_limit))):
        return None
    rate = compute_sample_match_rate(sample_size / fraud_count, spec)
    return FilterMatches(sample_size, sample_size - len(rows.positive), rate)


def _list_sharing_findings(
    matches: FilterMatches, fraud_count: int, spec: FeatureSpec
) -> list[LocalFinding]:
    sample_size, rate = matches.row_count, matches.false_match_rate
    if not (count := estimate_shared_count(matches.match_count, sample_size, rate, spec)):
        return []
    text = "the files hold report rows of the held-out table, which do not train"
    count = count * fraud_count // sample_size
    return [
        LocalFinding(DataFinding(kind=SHARED_ROWS, text=text, is_steady=True, fraud_count=count))
    ]


def _create_column_error(entry: CacheEntry, required_columns: list[str]) -> DataError:
    request = entry.partition.request
    try:
        table = open_table(entry.file, [request.label, *required_columns], request.csv)
        table.require_columns(required_columns)
    except DataError as error:
        return error
    return DataError("the file changed while it was read", entry.file.name)
