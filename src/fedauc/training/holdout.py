"""The held-out table: its split into parts, their stored chunks, and the report's evaluation.

A row's hash alone selects its part, so a copy of the row is in the same part in every job. Only
the evaluator decodes `Part.REPORT`, and the trainer never sees its result.
"""

import enum
import struct
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from fedauc.algorithms.metrics import Metrics, compute_metrics
from fedauc.algorithms.model import FloatArray, Model
from fedauc.data.rows import Holdout
from fedauc.data.split import mark_reference_rows, resolve_reference_fraction
from fedauc.data.threads import create_array_executor
from fedauc.training.interface import TrainingError

FORMAT_VERSION = 2
CHUNK_ROW_COUNT = 4096
MAX_CHUNK_BYTES = 4_000_000
PROBE_ROW_COUNT = 512
VALIDATION_MODULUS = 4  # One in this many reference rows is a validation row.
_BLOCK_CHUNK_COUNT = 16  # Chunks per encoding task.
# Format version, part, index within the part, positive row count, input width.
_CHUNK_HEADER = struct.Struct("<HHIII")

ClassRows = tuple[FloatArray, FloatArray]
Indexes = NDArray[np.intp]


class Part(enum.IntEnum):
    REPORT = 0
    STEP = 1  # Reference rows for screening, the gradient and the curvature.
    VALIDATION = 2  # Reference rows that validate steps, stop the job and select its weights.
    UNLABELLED = 3  # Rows for the curvature of a job that has no reference rows.


# The most positive and negative rows that are stored. More would only cost the leader time.
_ROW_LIMITS = {
    Part.STEP: (8192, 24_576),
    Part.VALIDATION: (4096, 8192),
    Part.UNLABELLED: (0, 24_576),
}


class LabelledRows(NamedTuple):
    features: FloatArray
    labels: NDArray[np.bool_]
    row_hashes: NDArray[np.uint64]

    def select_rows(self, mask: NDArray[np.bool_]) -> "LabelledRows":
        return LabelledRows(self.features[mask], self.labels[mask], self.row_hashes[mask])


class EncodedHoldout(NamedTuple):
    chunks: list[bytes]  # Those of `Part.REPORT` come last.
    probe_rows: bytes


class ChunkStream(NamedTuple):
    """An `EncodedHoldout` whose first chunks can be uploaded while the others are encoded."""

    chunks: Iterator[bytes]
    probe_rows: bytes


def compute_report_mask(
    holdout: LabelledRows | Holdout, reference_fraction: float | None, has_reference_table: bool
) -> NDArray[np.bool_]:
    fraction = resolve_reference_fraction(reference_fraction, has_reference_table)
    is_report = ~mark_reference_rows(holdout.row_hashes, fraction)
    if len(np.unique(holdout.labels[is_report])) < 2:  # The report's AUC needs both classes.
        is_report[:] = True
    return is_report


def split_holdout(
    holdout: LabelledRows, reference_fraction: float | None, separate: LabelledRows | None = None
) -> tuple[LabelledRows, LabelledRows]:
    """Return the report rows and the reference rows. `separate` is the job's `reference` table."""
    is_report, is_reference = _compute_masks(holdout, reference_fraction, separate)
    if separate:
        holdout = LabelledRows(*(np.r_[pair] for pair in zip(holdout, separate, strict=True)))
    return holdout.select_rows(is_report), holdout.select_rows(is_reference)


def _compute_masks(
    holdout: LabelledRows | Holdout, fraction: float | None, separate: LabelledRows | Holdout | None
) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """Mark the report rows and the reference rows in `holdout`, followed by `separate`."""
    fraction = resolve_reference_fraction(fraction, separate is not None)
    is_report = compute_report_mask(holdout, fraction, separate is not None)
    is_reference = ~is_report & (fraction > 0)
    if separate is None:
        return is_report, is_reference
    is_new = ~np.isin(separate.row_hashes, holdout.row_hashes[is_report])
    if not is_new.any():
        raise TrainingError(
            "every row of `reference` is also a held-out row, or shares its `split_column` value "
            "with one; name a different table"
        )
    return np.r_[is_report, np.zeros_like(is_new)], np.r_[is_reference, is_new]


def encode_table(holdout: Holdout, reference_fraction: float | None) -> ChunkStream:
    """Do `split_holdout` and `encode_holdout` without the features of all rows in memory."""
    separate, row_count = holdout.reference, len(holdout.labels)
    is_report, is_reference = _compute_masks(holdout, reference_fraction, separate)
    tables = [holdout, separate] if separate else [holdout]
    report, reference = np.flatnonzero(is_report), np.flatnonzero(is_reference)

    def encode_reference_rows(indexes: Indexes) -> FloatArray:
        rows = reference[indexes]
        if separate is None:
            return holdout.encode_rows(rows)
        parts = rows[rows < row_count], rows[rows >= row_count] - row_count
        return np.concatenate([t.encode_rows(part) for t, part in zip(tables, parts, strict=False)])

    return _encode_parts(
        holdout.spec.input_width,
        lambda indexes: holdout.encode_rows(report[indexes]),
        holdout.labels[report],
        encode_reference_rows,
        np.concatenate([table.labels for table in tables])[reference],
        np.concatenate([table.row_hashes for table in tables])[reference],
    )


def encode_holdout(report: LabelledRows, reference: LabelledRows) -> EncodedHoldout:
    chunks, probe_rows = _encode_parts(
        report.features.shape[1],
        report.features.__getitem__,
        report.labels,
        reference.features.__getitem__,
        reference.labels,
        reference.row_hashes,
    )
    return EncodedHoldout(list(chunks), probe_rows)


def _encode_parts(
    input_width: int,
    get_report_rows: Callable[[Indexes], FloatArray],
    report_labels: NDArray[np.bool_],
    get_reference_rows: Callable[[Indexes], FloatArray],
    labels: NDArray[np.bool_],
    row_hashes: NDArray[np.uint64],
) -> ChunkStream:
    """Both functions take ascending indexes. `labels` and `row_hashes` are the reference's."""
    is_validation = row_hashes % VALIDATION_MODULUS == 0
    masks = {Part.STEP: ~is_validation, Part.VALIDATION: is_validation}
    if not len(labels):
        get_reference_rows, labels = get_report_rows, np.zeros_like(report_labels)
        masks = {Part.UNLABELLED: ~labels}
    kept = {}
    for part, mask in masks.items():
        order = np.random.default_rng(0).permutation(np.flatnonzero(mask))
        positive_limit, negative_limit = _ROW_LIMITS[part]
        kept[part] = np.r_[
            order[labels[order]][:positive_limit], order[~labels[order]][:negative_limit]
        ]
    kept[Part.REPORT] = np.arange(len(report_labels))
    block_row_count = _BLOCK_CHUNK_COUNT * compute_chunk_row_count(input_width)

    def encode_block(block: tuple[Part, int]) -> list[bytes]:
        part, index = block
        rows = kept[part][index * block_row_count :][:block_row_count]
        used, order = np.unique(rows, return_inverse=True)
        features, block_labels = (
            (get_report_rows(used), report_labels[used])
            if part == Part.REPORT
            else (get_reference_rows(used), labels[used])
        )
        return encode_holdout_chunks(
            features, block_labels, part, order, index * _BLOCK_CHUNK_COUNT
        )

    def iterate_chunks() -> Iterator[bytes]:
        blocks = [
            (p, i) for p, rows in kept.items() for i in range(-(-len(rows) // block_row_count))
        ]
        with create_array_executor() as executor:
            for chunks in executor.map(encode_block, blocks):
                yield from chunks

    used, order = np.unique(_select_probe_indexes(len(labels)), return_inverse=True)
    probe_rows = get_reference_rows(used)[order].astype(np.float32).tobytes()
    return ChunkStream(iterate_chunks(), probe_rows)


def count_max_chunks(report_row_count: int, input_width: int) -> int:
    row_counts = [report_row_count, *(sum(_ROW_LIMITS[p]) for p in (Part.STEP, Part.VALIDATION))]
    return sum(-(-count // compute_chunk_row_count(input_width)) for count in row_counts)


def compute_chunk_row_count(input_width: int) -> int:
    return max(1, min(CHUNK_ROW_COUNT, MAX_CHUNK_BYTES // (4 * input_width)))


def encode_holdout_chunks(
    features: FloatArray,
    labels: NDArray[np.generic],
    part: Part = Part.REPORT,
    row_indexes: Indexes | None = None,
    first_index: int = 0,
) -> list[bytes]:
    """Return chunks that decode independently. A chunk stores its positive rows first."""
    input_width, chunks = features.shape[1], []
    chunk_row_count = compute_chunk_row_count(input_width)
    indexes = np.arange(len(features)) if row_indexes is None else row_indexes
    for index, start in enumerate(range(0, len(indexes), chunk_row_count), first_index):
        rows = indexes[start : start + chunk_row_count]
        is_positive = labels[rows].astype(bool)
        rows = np.r_[rows[is_positive], rows[~is_positive]]
        header = _CHUNK_HEADER.pack(FORMAT_VERSION, part, index, is_positive.sum(), input_width)
        columns = features.T.take(rows, axis=1) if features.flags.f_contiguous else features[rows].T
        data = np.ascontiguousarray(columns, np.float32).data
        chunks.append(header + zstandard.compress(data, level=1))
    return chunks


def get_chunk_part(chunk: bytes) -> int:
    return int(_CHUNK_HEADER.unpack_from(chunk)[1])


def decode_part(chunks: Iterable[bytes], part: Part, input_width: int) -> ClassRows:
    """Return the positive and the negative rows of those `chunks` that belong to `part`."""
    positive, negative = ([np.empty((0, input_width), np.float32)] for _ in range(2))
    for chunk in chunks:
        format_version, chunk_part, _, positive_count, chunk_width = _CHUNK_HEADER.unpack_from(
            chunk
        )
        if (format_version, chunk_width) != (FORMAT_VERSION, input_width):
            raise TrainingError(
                f"a held-out chunk has format {format_version} and {chunk_width} columns; "
                f"expected format {FORMAT_VERSION} and {input_width} columns"
            )
        if chunk_part == part:
            data = zstandard.decompress(chunk[_CHUNK_HEADER.size :])
            rows = np.frombuffer(data, np.float32).reshape(input_width, -1).T.copy()
            positive.append(rows[:positive_count])
            negative.append(rows[positive_count:])
    return np.concatenate(positive), np.concatenate(negative)


def select_probe_rows(features: FloatArray) -> bytes:
    """Return a fixed sample of rows, on which the coordinator measures score drift."""
    return features[_select_probe_indexes(len(features))].astype(np.float32).tobytes()


def _select_probe_indexes(row_count: int) -> Indexes:
    return np.random.default_rng(0).choice(
        row_count, min(PROBE_ROW_COUNT, row_count), replace=False
    )


class HoldoutEvaluator:
    def __init__(self, model: Model, input_width: int, chunks: Sequence[bytes]) -> None:
        self._model = model
        self._chunks = {  # Column-major, as the default model reads them.
            _CHUNK_HEADER.unpack_from(chunk)[2]: [
                np.asfortranarray(rows) for rows in decode_part([chunk], Part.REPORT, input_width)
            ]
            for chunk in chunks
            if get_chunk_part(chunk) == Part.REPORT
        }

    def score_holdout(self, weights: bytes) -> bytes:
        vector = np.frombuffer(weights, np.float32)

        def score_chunk(index: int) -> list[object]:
            scores = (self._model.compute_scores(vector, rows) for rows in self._chunks[index])
            return [index, *(values.tobytes() for values in scores)]

        return msgspec.msgpack.encode(list(map(score_chunk, self._chunks)))


def collect_report_scores(shard_scores: Sequence[bytes]) -> tuple[FloatArray, FloatArray]:
    """Return the scores of the positive and of the negative report rows, in table order."""
    chunks = sorted(chunk for shard in shard_scores for chunk in msgspec.msgpack.decode(shard))
    positive, negative = (
        np.frombuffer(b"".join([chunk[field] for chunk in chunks]), np.float32) for field in (1, 2)
    )
    return positive, negative


def compute_holdout_metrics(shard_scores: Sequence[bytes]) -> Metrics:
    positive, negative = collect_report_scores(shard_scores)
    if not (np.isfinite(positive).all() and np.isfinite(negative).all()):
        raise TrainingError("the model gives a held-out row a score that is not finite")
    if not len(positive) or not len(negative):
        raise TrainingError(
            f"the held-out table has {len(positive)} rows with label 1 and {len(negative)} with "
            "label 0; AUC requires both"
        )
    return compute_metrics(positive, negative)
