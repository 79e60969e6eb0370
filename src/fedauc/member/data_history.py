"""data-history.json: the partitions of a member's recent jobs, and the key of its data digests.

It holds no row. Unlike the partition cache it cannot be recomputed, because it describes files that
may be gone. A partition that a job left out is no baseline, and its faults are stored.
"""

import hmac
import logging
import secrets
from collections.abc import Container
from pathlib import Path
from typing import Self

import msgspec
import numpy as np
from msgspec.structs import replace

from fedauc.data.column_statistics import (
    FIELD_COUNT,
    Profile,
    TableStatistics,
    decode_values,
    encode_values,
)
from fedauc.data.partitions import RowCounts
from fedauc.data.spec import LabelValues
from fedauc.errors import FedaucError
from fedauc.files import write_private_file
from fedauc.member.partition_profiles import PartitionProfile, ShiftSizes

logger = logging.getLogger(__name__)

HISTORY_FILE = "data-history.json"
FORMAT_VERSION = 3
MAX_JOB_COUNT = 8  # Per label: the running job and a week.
MAX_LABEL_COUNT = 8


class HistoryFormatError(FedaucError):
    """A newer release wrote the history."""


class PartitionRecord(msgspec.Struct, frozen=True, array_like=True):
    path: bytes
    checksum: str
    row_counts: RowCounts
    fraud_hashes: list[int]
    column_set_index: int | None = None  # In `JobRecord.column_sets`. None before format 3.
    legitimate_hashes: list[int] = []  # See `hash_legitimate_minority`.


class FaultRecord(msgspec.Struct, frozen=True, array_like=True):
    checksum: str
    label: str
    row_counts: RowCounts
    kind: str
    column: str
    path: bytes = b""  # A fault is also evidence against a rewrite of the file.
    shift_sizes: ShiftSizes = (0, 0)
    usual_block_size: int | None = None  # Only for a block in cents: the size that it exceeded.


class ProfileRecord(msgspec.Struct, frozen=True):
    """A `PartitionProfile`. The arrays are bfloat16."""

    row_counts: RowCounts
    measured_row_counts: RowCounts
    column_keys: list[str]
    values: bytes  # [class, column, field].
    class_differences: bytes
    absent_job_count: int = 0  # Jobs with new data and no fault since this kind of partition left.

    def __post_init__(self) -> None:
        length = 4 * len(self.column_keys)
        if (len(self.class_differences), len(self.values)) != (length, FIELD_COUNT * length):
            raise ValueError("the arrays of a profile do not match its column_keys")

    @classmethod
    def encode_profile(
        cls, profile: PartitionProfile, column_keys: list[str], selected_keys: Container[str]
    ) -> Self:
        positive, negative = profile.classes
        indexes = [index for index, key in enumerate(column_keys) if key in selected_keys]
        return cls(
            profile.row_counts,
            (positive.row_count, negative.row_count),
            [column_keys[index] for index in indexes],
            encode_values(np.stack([positive.values[indexes], negative.values[indexes]])),
            encode_values(profile.class_differences[indexes]),
        )

    def decode_profile(
        self, column_keys: list[str], selected_keys: Container[str] | None = None
    ) -> PartitionProfile:
        """A column that the record or `selected_keys` lacks has no statistics."""
        positions = {
            key: index
            for index, key in enumerate(self.column_keys)
            if selected_keys is None or key in selected_keys
        }
        targets = [index for index, key in enumerate(column_keys) if key in positions]
        sources = [positions[column_keys[index]] for index in targets]
        values = np.full((2, len(column_keys), FIELD_COUNT), np.nan, np.float32)
        values[:, targets] = decode_values(self.values).reshape(2, -1, FIELD_COUNT)[:, sources]
        positive, negative = map(Profile, self.measured_row_counts, values)
        differences = np.zeros((len(column_keys), 2), np.float32)
        differences[targets] = decode_values(self.class_differences).reshape(-1, 2)[sources]
        return PartitionProfile(self.row_counts, (positive, negative), differences)


class JobRecord(msgspec.Struct, frozen=True, kw_only=True):
    job_id: int  # A restored cluster reuses job IDs.
    # Formats before 3 lack the next four fields. The names are normalized.
    attempt_id: str | None = None
    label: str | None = None
    label_values: LabelValues | None = None
    column_keys: frozenset[str] | None = None  # Without the withheld columns.
    holdout_magnitudes: dict[str, float] = {}  # The median of each column that has one.
    new_data_job_id: int  # The newest job up to this one that had new rows.
    row_count: int  # With the partitions that were left out.
    skipped_file_count: int = 0
    partitions: list[PartitionRecord]
    column_sets: list[frozenset[str]] = []  # On which partitions passed, in this or an earlier job.
    superseded_partitions: list[PartitionRecord] = []  # The last used one at each left-out path.
    profile: ProfileRecord | None  # Of the last changed partition that was used.
    # One of each kind of partition, such as a region or a file of fraud cases. By checksum.
    other_profiles: dict[str, ProfileRecord] = {}
    end_profile: ProfileRecord | None = None  # Of the last rows, if the source is a single file.
    cent_block_sizes: dict[str, int] | None = None  # None unless the source is a single file.


class DataHistory(msgspec.Struct, kw_only=True):
    format_version: int = FORMAT_VERSION
    digest_key: bytes = msgspec.field(default_factory=secrets.token_bytes)
    jobs: list[JobRecord] = []  # In the order in which the member joined them.
    faults: list[FaultRecord] = []  # Oldest first.

    def select_earlier_jobs(self, job_id: int, attempt_id: str, pinned_label: str) -> Self:
        """Return the history without this job, which it has if the member joins it again.

        Jobs of formats before 3 are assigned `pinned_label`.
        """
        jobs = [replace(job, label=job.label or pinned_label) for job in self.jobs]
        if jobs and jobs[-1].job_id == job_id and jobs[-1].attempt_id in (None, attempt_id):
            jobs.pop()
        return replace(self, jobs=jobs)

    def append_job(self, job: JobRecord) -> Self:
        labels = list(dict.fromkeys(item.label for item in [job, *reversed(self.jobs)]))
        kept = {
            index: old
            for index, old in enumerate(self.jobs)
            if old.label in labels[1:MAX_LABEL_COUNT]
        }
        kept |= _prune_jobs({i: old for i, old in enumerate(self.jobs) if old.label == job.label})
        return replace(self, jobs=[*(kept[index] for index in sorted(kept)), job])

    def compute_digest(self, checksum: str) -> str:
        """Without the key, nobody can test a guess of the files against the digest."""
        return hmac.new(self.digest_key, checksum.encode(), "sha256").hexdigest()[:32]


def _prune_jobs(jobs: dict[int, JobRecord]) -> dict[int, JobRecord]:
    """Return what stays of one label's `jobs`, by index, when another job is added.

    The last job of each column and label mapping stays whole. Of the others, only recent ones
    with a changed partition stay, without the records that the newest job repeats.
    """
    kept: dict[int, JobRecord] = {}
    covered: set[tuple[LabelValues | None, str]] = set()
    repeated = {record.checksum for job in [*jobs.values()][-1:] for record in job.partitions}
    for index, job in reversed(jobs.items()):
        keys = {(job.label_values, key) for key in job.column_keys or ()}
        if not kept or (not keys <= covered and len(kept) < 2 * MAX_JOB_COUNT):
            kept[index] = job
        elif job.profile and len(kept) < MAX_JOB_COUNT - 1:
            partitions = [item for item in job.partitions if item.checksum not in repeated]
            kept[index] = replace(job, partitions=partitions, other_profiles={})
        covered |= keys | {(None, key) for _, key in keys}
    return kept


def _convert_format_2_job(job: JobRecord) -> JobRecord:
    """Its `other_profiles` lack `profile`, which alone shows the job's columns."""
    if job.profile is None:
        return job
    counts = job.profile.row_counts
    checksums = [record.checksum for record in job.partitions if record.row_counts == counts]
    profiles = dict.fromkeys(checksums[-1:], job.profile) | job.other_profiles
    return replace(job, column_keys=frozenset(job.profile.column_keys), other_profiles=profiles)


class _Format1Profile(msgspec.Struct):
    """Describes the larger class of all files together."""

    job_id: int
    row_counts: RowCounts
    checksum: str
    statistics: TableStatistics

    def convert_to_job(self) -> JobRecord:
        keys = list(self.statistics.columns)
        classes = TableStatistics(0, {}).create_profile(keys), self.statistics.create_profile(keys)
        if self.row_counts[0] > self.row_counts[1]:
            classes = classes[::-1]
        profile = PartitionProfile(self.row_counts, classes, np.zeros((len(keys), 2), np.float32))
        return JobRecord(
            job_id=self.job_id,
            new_data_job_id=self.job_id,
            row_count=sum(self.row_counts),
            partitions=[PartitionRecord(b"", self.checksum, self.row_counts, [])],
            profile=ProfileRecord.encode_profile(profile, keys, set(keys)) if keys else None,
        )


class _Header(msgspec.Struct):
    format_version: int


class _Format1History(msgspec.Struct):
    digest_key: bytes
    profiles: list[_Format1Profile] = []


def load_history(directory: Path) -> DataHistory:
    try:
        data = (directory / HISTORY_FILE).read_bytes()
        version = msgspec.json.decode(data, type=_Header).format_version
        if version > FORMAT_VERSION:
            raise HistoryFormatError(
                f"{directory / HISTORY_FILE} has format_version {version}, and this release reads "
                f"up to {FORMAT_VERSION}; install the release that wrote it"
            )
        if version == 1:
            old = msgspec.json.decode(data, type=_Format1History)
            jobs = [profile.convert_to_job() for profile in old.profiles]
            history = DataHistory(digest_key=old.digest_key, jobs=jobs)
        else:
            history = msgspec.json.decode(data, type=DataHistory)
        if version < 3:
            history.jobs = list(map(_convert_format_2_job, history.jobs))
        return replace(history, format_version=FORMAT_VERSION)
    except msgspec.DecodeError as error:
        logger.warning("%s is damaged, so the data checks start again: %s", HISTORY_FILE, error)
    except FileNotFoundError:
        pass
    return DataHistory()


def save_history(directory: Path, history: DataHistory) -> None:
    write_private_file(directory / HISTORY_FILE, msgspec.json.encode(history), is_durable=True)
