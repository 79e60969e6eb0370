"""data-history.json: the partitions of a member's recent jobs, and the key of its data digests.

It holds no row. Unlike the partition cache it cannot be recomputed, because it describes files that
may be gone. Partitions that a job left out never enter it, so a repeated fault stays one.
"""

import hmac
import logging
import secrets
from pathlib import Path
from typing import Literal, Self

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
from fedauc.files import write_private_file
from fedauc.member.partition_profiles import PartitionProfile

logger = logging.getLogger(__name__)

HISTORY_FILE = "data-history.json"
MAX_JOB_COUNT = 8  # The running job and a week.


class PartitionRecord(msgspec.Struct, frozen=True, array_like=True):
    path: bytes
    checksum: str
    row_counts: RowCounts
    fraud_hashes: list[int]


class ProfileRecord(msgspec.Struct, frozen=True):
    """A `PartitionProfile`. The arrays are bfloat16."""

    row_counts: RowCounts
    measured_row_counts: RowCounts
    column_keys: list[str]
    values: bytes  # [class, column, field].
    class_differences: bytes

    def __post_init__(self) -> None:
        length = 4 * len(self.column_keys)
        if (len(self.class_differences), len(self.values)) != (length, FIELD_COUNT * length):
            raise ValueError("the arrays of a profile do not match its column_keys")

    @classmethod
    def encode_profile(cls, profile: PartitionProfile, column_keys: list[str]) -> Self:
        positive, negative = profile.classes
        return cls(
            profile.row_counts,
            (positive.row_count, negative.row_count),
            column_keys,
            encode_values(np.stack([positive.values, negative.values])),
            encode_values(profile.class_differences),
        )

    def decode_profile(self, column_keys: list[str]) -> PartitionProfile:
        positions = {key: index for index, key in enumerate(self.column_keys)}
        indexes = np.array([positions.get(key, -1) for key in column_keys])
        values = decode_values(self.values).reshape(2, -1, FIELD_COUNT)[:, indexes]
        values[:, indexes < 0] = np.nan
        positive, negative = map(Profile, self.measured_row_counts, values)
        differences = decode_values(self.class_differences).reshape(-1, 2)[indexes]
        differences[indexes < 0] = 0
        return PartitionProfile(self.row_counts, (positive, negative), differences)


class JobRecord(msgspec.Struct, frozen=True, kw_only=True):
    job_id: int
    new_data_job_id: int  # The newest job up to this one that had new rows.
    row_count: int  # With the partitions that were left out.
    skipped_file_count: int = 0
    partitions: list[PartitionRecord]
    profile: ProfileRecord | None  # Of the last changed partition that was used.
    # One of each other kind of partition, such as a region or a file of fraud cases. By checksum.
    other_profiles: dict[str, ProfileRecord] = {}
    end_profile: ProfileRecord | None = None  # Of the last rows, if the source is a single file.


class DataHistory(msgspec.Struct, kw_only=True):
    format_version: Literal[2] = 2
    digest_key: bytes = msgspec.field(default_factory=secrets.token_bytes)
    jobs: list[JobRecord] = []  # Oldest first.

    def list_jobs_before(self, job_id: int) -> list[JobRecord]:
        return [job for job in self.jobs if job.job_id < job_id]

    def add_job(self, job: JobRecord) -> None:
        """A job without a changed partition displaces no job that had one."""
        earlier = self.list_jobs_before(job.job_id)
        repeated = {record.checksum for old in earlier[-1:] for record in old.partitions}
        kept = [
            replace(
                old,
                partitions=[item for item in old.partitions if item.checksum not in repeated],
                other_profiles={},
            )
            for old in earlier[:-1]
            if old.profile
        ]
        self.jobs = [*kept, *earlier[-1:], job][-MAX_JOB_COUNT:]

    def compute_digest(self, checksum: str) -> str:
        """Without the key, nobody can test a guess of the files against the digest."""
        return hmac.new(self.digest_key, checksum.encode(), "sha256").hexdigest()[:32]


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
            profile=ProfileRecord.encode_profile(profile, keys) if keys else None,
        )


class _Format1History(msgspec.Struct):
    format_version: int
    digest_key: bytes
    profiles: list[_Format1Profile] = []


def load_history(directory: Path) -> DataHistory:
    try:
        data = (directory / HISTORY_FILE).read_bytes()
        if (old := msgspec.json.decode(data, type=_Format1History)).format_version != 1:
            return msgspec.json.decode(data, type=DataHistory)
        jobs = [profile.convert_to_job() for profile in old.profiles]
        return DataHistory(digest_key=old.digest_key, jobs=jobs)
    except msgspec.DecodeError as error:
        logger.warning("%s is damaged, so the data checks start again: %s", HISTORY_FILE, error)
    except FileNotFoundError:
        pass
    return DataHistory()


def save_history(directory: Path, history: DataHistory) -> None:
    write_private_file(directory / HISTORY_FILE, msgspec.json.encode(history), is_durable=True)
