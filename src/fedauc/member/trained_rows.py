"""trained/: which files and rows each job had, so that an evaluation can leave them out.

A job's file is named by the version on which the member joined it, so its rows have trained only
later versions. It holds checksums and 64-bit hashes, and no cell value.
"""

import logging
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.data.encoding.distinct_ids import convert_to_hashes
from fedauc.data.encoding.rows import MemberRows
from fedauc.data.features.spec import FeatureSpec
from fedauc.data.partitions.samples import Partition
from fedauc.data.splitting.report_filter import MAX_CHANCE_MATCH_SHARE, hash_inputs
from fedauc.errors import FedaucError, describe_error
from fedauc.files import write_private_file

logger = logging.getLogger(__name__)

TRAINED_DIRECTORY = "trained"
MAX_JOB_COUNT = 128


class UnknownRowsError(FedaucError):
    """The member cannot tell which rows trained a version."""


class TrainedRows(msgspec.Struct, frozen=True):
    files: set[str]  # Checksums. Also paths, if many rows have equal values.
    row_hashes: bytes  # uint64: of the sampled rows' IDs, or else of their encoded values.
    # The share of a class's rows that have a copy. As many new rows match `row_hashes` by chance.
    copied_share: float = 0.0
    format_version: int = 1

    def mark_rows(self, hashes: NDArray[np.uint64], labels: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Mark the trained rows of one file, unless chance explains them in both classes."""
        known = np.frombuffer(self.row_hashes, np.uint64)  # Sorted by `load_trained_rows`.
        is_known = known.searchsorted(hashes, "right") > known.searchsorted(hashes)
        limits = 2 * self.copied_share * np.bincount(labels, minlength=2)
        return is_known & (np.bincount(labels[is_known], minlength=2) > limits).any()


def describe_trained_rows(
    partitions: Sequence[Partition], rows: MemberRows, spec: FeatureSpec
) -> TrainedRows:
    """`partitions` include those that the data checks left out, which no evaluation may count."""
    files = {partition.checksum for partition in partitions}
    if spec.id_column:
        keys = np.concatenate([[], *(partition.priorities % 1 for partition in partitions)])
        return TrainedRows(files, convert_to_hashes(keys).tobytes())
    classes = [np.unique_counts(hash_inputs(sample, spec)) for sample in (rows[0], rows[1])]
    share = max(counts[counts > 1].sum() / max(counts.sum(), 1) for _, counts in classes)
    if share > MAX_CHANCE_MATCH_SHARE:
        files.update(partition.path for partition in partitions)
    return TrainedRows(files, b"".join(hashes.tobytes() for hashes, _ in classes), float(share))


def save_trained_rows(state_directory: Path, job_id: int, version: int, rows: TrainedRows) -> None:
    """A failure does not stop the job. The member then declines to evaluate that job's versions."""
    directory = state_directory / TRAINED_DIRECTORY
    path = directory / f"{version:010d}-{job_id}"
    try:
        if path.exists():  # The member has joined again, perhaps with other files.
            rows = _merge_rows([_read_file(path), rows])
        write_private_file(path, msgspec.msgpack.encode(rows))
        if len(paths := list(directory.iterdir())) > MAX_JOB_COUNT:
            min(paths, key=lambda item: item.stat().st_mtime_ns).unlink()
    except (OSError, UnknownRowsError) as error:
        logger.warning("cannot record the rows of job %d: %s", job_id, describe_error(error))
        with suppress(OSError):
            for incomplete in directory.glob(f"*-{job_id}"):
                incomplete.unlink()


def load_trained_rows(state_directory: Path, version: int, required_job_id: int) -> TrainedRows:
    """Return the rows of all jobs before `version`. `required_job_id` is 0 if there may be none.

    All files of the required job count: a member may have lost one, and joined after `version`.
    """
    directory = state_directory / TRAINED_DIRECTORY
    pattern = "[0-9]" * 10 + "-"
    paths = set(directory.glob(f"{pattern}{required_job_id}"))
    if required_job_id and not paths:
        raise UnknownRowsError(
            f"this member has no record of the rows of job {required_job_id}, which may have "
            f"trained version {version}; it can evaluate the versions of its next training job"
        )
    paths |= {path for path in directory.glob(f"{pattern}*[0-9]") if int(path.name[:10]) < version}
    return _merge_rows(list(map(_read_file, paths)))


def _read_file(path: Path) -> TrainedRows:
    try:
        return msgspec.msgpack.decode(path.read_bytes(), type=TrainedRows)
    except msgspec.DecodeError as error:
        raise UnknownRowsError(f"{TRAINED_DIRECTORY}/{path.name} is damaged; delete it") from error


def _merge_rows(parts: list[TrainedRows]) -> TrainedRows:
    hashes = np.frombuffer(b"".join({part.row_hashes for part in parts}), np.uint64)
    files, share = (
        {name for part in parts for name in part.files},
        max((part.copied_share for part in parts), default=0.0),
    )
    return TrainedRows(files, np.unique(hashes).tobytes(), share)
