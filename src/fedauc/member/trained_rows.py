"""trained/: a note of the files and sampled rows of each job, which an evaluation leaves out.

Invariant: a row counts only if it is in no file, and equals no sampled row, that the member noted
for the version's job or an ancestor. The note of the newest such job in which the member may have
trained must exist and be comparable, or else the member declines.

Rows with IDs are equal if their IDs are. Other rows are equal if their values are, even by chance.
Chance matches are the frequent rows, so leaving out many would bias a result. Then the member
declines. If equal rows are rare in every noted file, a file with many of both classes under other
IDs has been exported again.

A note is named by the version on which the member first joined the job, and by its ID. It holds
checksums and 64-bit hashes, and no cell value.
"""

import logging
import threading
from collections.abc import Collection, Iterable, Sequence
from contextlib import suppress
from functools import cache
from pathlib import Path
from weakref import WeakKeyDictionary

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import ArrayLike, NDArray

from fedauc.data.batches.batch import Batch
from fedauc.data.batches.merging import merge_small_batches
from fedauc.data.encoding.distinct_ids import convert_to_hashes
from fedauc.data.encoding.row_ids import MISSING_ID_HASH
from fedauc.data.features.spec import FeatureSpec
from fedauc.data.partitions.samples import Partition
from fedauc.data.splitting.report_filter import hash_inputs
from fedauc.data.splitting.row_hashes import Hashes, Mask
from fedauc.data.threads import map_on_threads
from fedauc.errors import FedaucError, describe_error
from fedauc.files import sync_path, write_private_file
from fedauc.member.row_keys import RowKey, create_row_key, hash_sampled_ids

logger = logging.getLogger(__name__)

TRAINED_DIRECTORY = "trained"
FORMAT_VERSION = 2
MAX_JOB_COUNT = 128
MAX_CHANCE_SHARE = 0.01  # Of the new rows, which may be left out because they match by chance.
MAX_COPY_SHARE = 0.25  # Of each class of a file's rows with new IDs.
MIN_COPY_COUNTS = 1, 8  # By class.
MAX_FILE_CHANCE_SHARE = MAX_COPY_SHARE / 5  # Sampling error cannot multiply it by five.
MIN_FILE_ROW_COUNT = 64  # A smaller file's share of equal rows is mostly sampling error.
_NAME_PATTERN = "[0-9]" * 10 + "-*[0-9]"
_HASHED_ROW_COUNT, _HASHED_CELL_COUNT = 1 << 16, 1 << 22  # Both are limits per call.
_ID_HASH_STEP = 1 << 12  # Divides each result of `convert_to_hashes`.

# A partition usually stays in the cache for a window's jobs, and is hashed once.
_value_hashes: WeakKeyDictionary[Partition, tuple[RowKey, Hashes]] = WeakKeyDictionary()


class UnknownRowsError(FedaucError):
    """The member cannot tell which rows trained a version."""


class RowSet(msgspec.Struct, frozen=True):
    """All arrays are uint64, sorted and distinct."""

    key: RowKey
    id_hashes: bytes
    value_hashes: bytes
    part_hashes: bytes = b""  # Only without an `id_column`. See `RowKey.hash_values_and_parts`.


class TrainedRows(msgspec.Struct, frozen=True):
    """One note, or the union of several."""

    files: set[str]  # Checksums.
    row_sets: list[RowSet] = []  # One per key.
    # Format 1 has only these: of the IDs, or else of the inputs under a spec that it does not name.
    row_hashes: bytes = b""
    # The share of the legitimate rows that equal another. It is the Good-Turing estimate of the
    # chance that a new row equals a noted one. In format 1, it is the larger share of both classes.
    copied_share: float = 0.0
    format_version: int = FORMAT_VERSION
    # That estimate for the file in which it is largest. A union has the sum, which bounds it.
    file_copied_share: float = 0.0

    def merge_rows(self, other: "TrainedRows") -> "TrainedRows":
        row_sets = {item.key: item for item in self.row_sets}
        for item in other.row_sets:
            known = row_sets.get(item.key, item)
            row_sets[item.key] = RowSet(
                item.key,
                _merge_hashes([known.id_hashes, item.id_hashes]),
                _merge_hashes([known.value_hashes, item.value_hashes]),
                _merge_hashes([known.part_hashes, item.part_hashes]),
            )
        row_hashes = _merge_hashes([self.row_hashes, other.row_hashes])
        return TrainedRows(
            self.files | other.files,
            list(row_sets.values()),
            row_hashes,
            max(self.copied_share, other.copied_share),
            file_copied_share=self.file_copied_share + other.file_copied_share,
        )


class TrainedRowFilter:
    """Recognizes the rows that may have trained one version."""

    def __init__(self, spec: FeatureSpec, rows: TrainedRows, required: TrainedRows) -> None:
        """`rows` includes `required`, which is the note that the invariant requires."""
        self.files = rows.files
        self.columns = [name for item in rows.row_sets for name in item.key.list_columns()]
        self._spec, self._key, self._rows = spec, create_row_key(spec), rows
        self._required_keys = [item.key for item in required.row_sets]
        # Without one of these, no row can be compared with `required`.
        self.required_columns = [key.id_column for key in self._required_keys if key.id_column]
        self._lacks_value_hashes = bool(spec.id_column and required.row_hashes)
        self._copied_share = rows.copied_share
        self._masked_parts: dict[tuple[RowKey, int], bytes] = {}  # By mask.

    def mark_rows(
        self, batch: Batch, file_columns: Collection[str], inputs: NDArray[np.float32]
    ) -> tuple[Mask, Mask, Hashes]:
        """Return the rows that have a noted ID, the others that may have trained, and the IDs.

        `inputs` and the IDs are those of the version's spec. `file_columns` are the normalized
        names of the columns that the batch's file has.
        """
        has_noted_id, is_ambiguous = np.zeros((2, len(batch)), np.bool_)
        own_columns = {*file_columns, *self._key.number_columns, *self._key.text_columns}

        @cache
        def get_ids(column: str | None, expands_floats: bool) -> Hashes:
            if column is None or column not in file_columns:
                return np.zeros(len(batch), np.uint64)
            return hash_sampled_ids(batch, column, expands_floats)

        for item in self._rows.row_sets:
            ids = get_ids((key := item.key).id_column, key.expands_float_ids)
            has_id = ids != MISSING_ID_HASH
            has_noted_id |= has_id & _match_hashes(item.id_hashes, ids)
            missing_columns = {*key.number_columns, *key.text_columns} - own_columns
            if missing_columns and key in self._required_keys:
                is_ambiguous |= ~has_id & self._match_parts(item, batch, missing_columns)
            elif len(rows := np.flatnonzero(~has_id)):
                hashes = key.hash_values(batch.take_rows(rows) if has_id.any() else batch)
                is_ambiguous[rows] |= _match_hashes(item.value_hashes, hashes)
        id_hashes = get_ids(self._key.id_column, self._key.expands_float_ids)
        if (known := self._rows.row_hashes) and self._spec.id_column:
            has_noted_id |= _match_hashes(known, get_ids(self._key.id_column, False))
            is_ambiguous |= (id_hashes == MISSING_ID_HASH) & self._lacks_value_hashes
        elif known:
            hashes = hash_inputs(np.ascontiguousarray(inputs), self._spec)
            is_ambiguous |= _match_hashes(known, hashes)
        return has_noted_id, is_ambiguous & ~has_noted_id, id_hashes

    def mark_equal_values(self, batch: Batch) -> Mask:
        """Return the rows whose values equal those of a noted row, whatever their IDs are."""
        is_equal = np.zeros(len(batch), np.bool_)
        for item in self._rows.row_sets:
            is_equal |= _match_hashes(item.value_hashes, item.key.hash_values(batch))
        return is_equal

    def has_changed_ids(self, copy_counts: ArrayLike, sample_sizes: ArrayLike) -> bool:
        """The counts are those of `mark_equal_values`, in each class of a file's new rows.

        One class is no evidence, because an attack can repeat a row, and so can a monthly debit.
        """
        limits = np.maximum(MIN_COPY_COUNTS, np.multiply(MAX_COPY_SHARE, sample_sizes))
        return (
            bool(np.all(limits <= copy_counts))
            and self._copied_share <= MAX_CHANCE_SHARE
            and self._rows.file_copied_share <= MAX_FILE_CHANCE_SHARE
        )

    def check_chance_matches(self, ambiguous_row_count: int, new_row_count: int) -> None:
        """Raise if over `MAX_CHANCE_SHARE` of the new rows may match by chance."""
        share = ambiguous_row_count / max(ambiguous_row_count + new_row_count, 1)
        if min(share, self._copied_share) > MAX_CHANCE_SHARE:
            raise UnknownRowsError(
                "this member's rows cannot be told apart without id_column: "
                f"{share:.0%} of its new files' rows equal a trained row, and equal rows are "
                "frequent, so the others would give biased figures; train a version with id_column"
            )

    def _match_parts(self, item: RowSet, batch: Batch, missing_columns: set[str]) -> Mask:
        """Compare the remaining columns, in which more rows are equal by chance."""
        if not item.part_hashes:
            return np.ones(len(batch), np.bool_)
        mask = item.key.compute_part_mask(missing_columns)
        if (known := self._masked_parts.get((item.key, int(mask)))) is None:
            hashes = np.frombuffer(item.part_hashes, np.uint64) & mask
            known = self._masked_parts[item.key, int(mask)] = _merge_hashes([hashes])
            self._copied_share = max(self._copied_share, _compute_copied_shares([hashes])[0])
        return _match_hashes(known, item.key.hash_values_and_parts(batch)[1] & mask)


def describe_trained_rows(partitions: Sequence[Partition], spec: FeatureSpec) -> TrainedRows:
    """`partitions` include those that the data checks left out, which no evaluation may count."""
    key = create_row_key(spec)
    hash_partitions(partitions, key)
    # A row without an ID has a random priority, which matches nothing.
    ids = [convert_to_hashes(item.priorities % 1) for item in partitions if spec.id_column]
    hashes = {item: _value_hashes[item][1] for item in partitions}
    values, parts = (_merge_hashes(x[i:][:1] for x in hashes.values()) for i in range(2))
    files = {item.checksum: item for item in partitions}
    samples = [hashes[item][0, item.sample_sizes[0] :] for item in files.values()]
    share, file_share = _compute_copied_shares(samples)
    row_sets = [RowSet(key, _merge_hashes(ids), values, parts)]
    return TrainedRows(set(files), row_sets, copied_share=share, file_copied_share=file_share)


def hash_partitions(partitions: Iterable[Partition], key: RowKey) -> None:
    """Do the slow part of `describe_trained_rows`, which keeps the result for later jobs."""
    unhashed = [item for item in partitions if _value_hashes.get(item, [None])[0] != key]
    size = min(_HASHED_ROW_COUNT, _HASHED_CELL_COUNT // len(key.list_columns()))
    batches = merge_small_batches(  # A whole sample would keep each column that it has parsed.
        item.sample.take_rows(slice(start, start + size))
        for item in unhashed
        for start in range(0, len(item.sample), size)
    )
    results = map_on_threads(key.hash_values_and_parts, batches)
    hashes = np.hstack([np.empty((2, 0), np.uint64), *(result for _, result in results)])
    for item in unhashed:  # Rows with IDs need no part hashes.
        _value_hashes[item] = key, hashes[: 1 if key.id_column else 2, : len(item.sample)].copy()
        hashes = hashes[:, len(item.sample) :]


def _compute_copied_shares(parts: Sequence[Hashes]) -> tuple[float, float]:
    """Return the share of all hashes that equal another, and the largest such share of a part."""
    values, counts = np.unique_counts(np.concatenate([np.empty(0, np.uint64), *parts]))
    share = float(counts[counts > 1].sum() / max(counts.sum(), 1))
    if share > MAX_CHANCE_SHARE:  # No rule needs the parts' shares, whose search would be slow.
        return share, share
    copies = values[counts > 1].tobytes()
    shares = (_match_hashes(copies, x).sum() / max(len(x), MIN_FILE_ROW_COUNT) for x in parts)
    return share, float(max(shares, default=0))


class TrainedRowNotes:
    """A note stays in memory until it is synced to disk. Every method may run in a thread."""

    def __init__(self, state_directory: str | Path) -> None:
        self._directory = Path(state_directory, TRAINED_DIRECTORY)
        self._unsaved: dict[str, TrainedRows] = {}  # By file name.
        self._lock = threading.Lock()

    def add_rows(self, job_id: int, version: int, rows: TrainedRows) -> None:
        """A failed write does not stop the job. Call `save_notes` until it succeeds."""
        name = f"{version:010d}-{job_id}"
        with self._lock:
            # After a restart, extend the job's note, because `MAX_JOB_COUNT` limits the notes.
            name = min([name, *(key for key, id_ in self._list_job_ids().items() if id_ == job_id)])
            self._unsaved[name] = rows.merge_rows(old) if (old := self._unsaved.get(name)) else rows
        if error := self.save_notes():
            logger.warning("cannot record the rows of job %d: %s", job_id, describe_error(error))
            with self._lock, suppress(OSError, UnknownRowsError):
                # After a restart, the job's earlier notes would seem to be complete.
                for path in self._directory.glob(f"*-{job_id}"):
                    self._unsaved[path.name] = self._read_note(path.name)
                    path.unlink()
                sync_path(self._directory)

    def save_notes(self) -> OSError | UnknownRowsError | None:
        """Return the last error of the notes that remain unsaved."""
        last_error = None
        with self._lock:
            for name in list(self._unsaved):
                try:  # The file exists if the member has joined again, perhaps with other rows.
                    data = msgspec.msgpack.encode(self._read_note(name))
                    write_private_file(self._directory / name, data, is_durable=True)
                    del self._unsaved[name]
                    paths = self._directory.glob(_NAME_PATTERN)
                    for path in sorted(paths, key=lambda x: -x.stat().st_mtime_ns)[MAX_JOB_COUNT:]:
                        path.unlink()
                except (OSError, UnknownRowsError) as error:
                    last_error = error
        return last_error

    def load_filter(
        self, spec: FeatureSpec, version: int, job_ids: Sequence[int], required_job_id: int
    ) -> TrainedRowFilter:
        """`job_ids` are those of the version's job and its ancestors, from the newest.

        `required_job_id` is 0 if the member trained in none of them. The files of the other jobs
        before `version` are not new either, so they are left out too.
        """
        rows = required = TrainedRows(set())
        with self._lock:
            ids_by_name = self._list_job_ids()
            _require_note(version, required_job_id, ids_by_name.values())
            for name, job_id in ids_by_name.items():
                if job_id in job_ids:
                    rows = rows.merge_rows(note := self._read_note(name))
                    required = required.merge_rows(note) if job_id == required_job_id else required
                elif int(name[:10]) < version:
                    rows.files.update(self._read_note(name).files)
        if required.row_hashes and required_job_id != job_ids[0]:
            has_ids = not (np.frombuffer(required.row_hashes, np.uint64) % _ID_HASH_STEP).any()
            if not (has_ids and spec.id_column):  # Only the version's own job had `spec`.
                _require_note(version, required_job_id, ())
        return TrainedRowFilter(spec, rows, required)

    def load_earlier_rows(self, spec: FeatureSpec, version: int) -> TrainedRowFilter | None:
        """Cover each job that began before `version`, whose ancestors the caller does not know.

        A note in which many rows would match by chance is skipped. Return None if none remains.
        """
        rows: TrainedRows | None = None
        with self._lock:
            ids_by_name = self._list_job_ids()
            job_ids = {job_id for name, job_id in ids_by_name.items() if int(name[:10]) < version}
            for name in (name for name, job_id in ids_by_name.items() if job_id in job_ids):
                note = self._read_note(name)
                has_ids = spec.id_column and all(item.key.id_column for item in note.row_sets)
                if note.copied_share > MAX_CHANCE_SHARE:
                    if not has_ids:
                        continue
                    sets = [replace(item, value_hashes=b"") for item in note.row_sets]
                    note = replace(note, row_sets=sets)
                rows = (rows or TrainedRows(set())).merge_rows(note)  # It sorts format 1.
        return TrainedRowFilter(spec, rows, TrainedRows(set())) if rows else None

    def list_earlier_files(self, version: int) -> set[str]:
        """Return the checksums of the files of each job that began before `version`."""
        with self._lock:
            names = [name for name in self._list_job_ids() if int(name[:10]) < version]
            return {checksum for name in names for checksum in self._read_note(name).files}

    def _list_job_ids(self) -> dict[str, int]:
        """Return them by the names of the notes."""
        names = {path.name for path in self._directory.glob(_NAME_PATTERN)} | {*self._unsaved}
        return {name: int(name[11:]) for name in names if name[11:].isdecimal()}

    def _read_note(self, name: str) -> TrainedRows:
        path, unsaved = self._directory / name, self._unsaved.get(name)
        if unsaved and not path.exists():
            return unsaved
        try:
            rows = msgspec.msgpack.decode(path.read_bytes(), type=TrainedRows)
        except msgspec.DecodeError as error:
            raise UnknownRowsError(f"{TRAINED_DIRECTORY}/{name} is damaged; delete it") from error
        if rows.format_version > FORMAT_VERSION:
            raise UnknownRowsError(
                f"{TRAINED_DIRECTORY}/{name} has format_version {rows.format_version}, and this "
                f"release reads up to {FORMAT_VERSION}; install the release that wrote it"
            )
        return rows.merge_rows(unsaved) if unsaved else rows


def _require_note(version: int, required_job_id: int, noted_job_ids: Collection[int]) -> None:
    if required_job_id and required_job_id not in noted_job_ids:
        raise UnknownRowsError(
            f"this member has no record of the rows of job {required_job_id}, which may have "
            f"trained version {version}; it can evaluate the versions of its next training job"
        )


def _merge_hashes(parts: Iterable[bytes | Hashes]) -> bytes:
    arrays = (np.frombuffer(part, np.uint64) for part in parts)
    hashes = np.sort(np.concatenate([np.empty(0, np.uint64), *arrays]))
    return np.delete(hashes, np.flatnonzero(hashes[1:] == hashes[:-1])).tobytes()


def _match_hashes(sorted_hashes: bytes, hashes: Hashes) -> Mask:
    if not len(known := np.frombuffer(sorted_hashes, np.uint64)):
        return np.zeros(len(hashes), np.bool_)
    return np.asarray(known.take(known.searchsorted(hashes), mode="clip") == hashes)
