"""data-history.json: the partitions of a member's recent jobs, and the key of its data digests.

It holds no row, and never decides whether a file trains. Unlike the partition cache it cannot be
recomputed, because it describes files that may be gone. Formats before 4 also have statistics of
those files, which are not decoded.
"""

import hmac
import logging
import secrets
from pathlib import Path
from typing import Self

import msgspec
from msgspec.structs import replace

from fedauc.data.partitions.samples import RowCounts
from fedauc.errors import FedaucError
from fedauc.files import write_private_file

logger = logging.getLogger(__name__)

HISTORY_FILE = "data-history.json"
FORMAT_VERSION = 4
MAX_JOB_COUNT = 2  # Per label: the running job, which the member may join again, and the previous.
MAX_LABEL_COUNT = 8
MAX_OLDER_JOB_COUNT = 30


class HistoryFormatError(FedaucError):
    """A newer release wrote the history."""


class PartitionRecord(msgspec.Struct, frozen=True, array_like=True):
    path: bytes
    checksum: str
    row_counts: RowCounts
    fraud_hashes: list[int]


class FaultRecord(msgspec.Struct, frozen=True, array_like=True):
    """A file that fedauc 0.4 left out."""

    checksum: str


class JobRecord(msgspec.Struct, frozen=True, kw_only=True):
    job_id: int  # A restored cluster reuses job IDs.
    # Format 2 lacks the next two fields.
    attempt_id: str | None = None
    label: str | None = None  # Normalized.
    new_data_job_id: int = 0  # The newest job up to this one that had new rows.
    row_count: int = 0  # With the partitions that were left out.
    skipped_file_count: int = 0
    partitions: list[PartitionRecord] = []  # Those that the job used.
    reserved_checksums: list[str] = []  # Of the files whose rows were all reserved.
    finding_levels: dict[str, int] = {}  # See `PartitionFinding`.
    older_counts: list[RowCounts] = []  # Of the last jobs that had new rows, before this one.


class DataHistory(msgspec.Struct, kw_only=True):
    format_version: int = FORMAT_VERSION
    digest_key: bytes = msgspec.field(default_factory=secrets.token_bytes)
    jobs: list[JobRecord] = []  # Each label's are in order, and the newest job is last.
    faults: list[FaultRecord] = []  # The next job reports those that it uses, and drops all.

    def select_earlier_jobs(self, job_id: int, attempt_id: str, pinned_label: str) -> Self:
        """Return the history without this job, which it has if the member joins it again.

        Jobs of formats before 3 are assigned `pinned_label`.
        """
        jobs = [replace(job, label=job.label or pinned_label) for job in self.jobs]
        if jobs and jobs[-1].job_id == job_id and jobs[-1].attempt_id in (None, attempt_id):
            jobs.pop()
        return replace(self, jobs=jobs)

    def list_jobs(self, label: str | None) -> list[JobRecord]:
        return [job for job in self.jobs if job.label == label]

    def append_job(self, job: JobRecord) -> Self:
        others = [item for item in self.jobs if item.label != job.label]
        jobs = others + [*self.list_jobs(job.label), job][-MAX_JOB_COUNT:]
        return replace(self, jobs=jobs[-MAX_JOB_COUNT * MAX_LABEL_COUNT :], faults=[])

    def compute_digest(self, checksum: str) -> str:
        """Without the key, nobody can test a guess of the files against the digest."""
        return hmac.new(self.digest_key, checksum.encode(), "sha256").hexdigest()[:32]


class _Header(msgspec.Struct):
    format_version: int


def load_history(directory: Path) -> DataHistory:
    try:
        data = (directory / HISTORY_FILE).read_bytes()
        version = msgspec.json.decode(data, type=_Header).format_version
        if version > FORMAT_VERSION:
            raise HistoryFormatError(
                f"{directory / HISTORY_FILE} has format_version {version}, and this release reads "
                f"up to {FORMAT_VERSION}; install the release that wrote it"
            )
        return replace(msgspec.json.decode(data, type=DataHistory), format_version=FORMAT_VERSION)
    except msgspec.DecodeError as error:
        logger.warning("%s is damaged, so the data checks start again: %s", HISTORY_FILE, error)
    except FileNotFoundError:
        pass
    return DataHistory()


def save_history(directory: Path, history: DataHistory) -> None:
    write_private_file(directory / HISTORY_FILE, msgspec.json.encode(history), is_durable=True)
