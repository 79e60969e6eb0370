"""The held-out table: its split into parts, their stored chunks, and the report's evaluation.

A row's hash alone selects its part, so a copy of the row is in the same part in every job. Only
the evaluator decodes `Part.REPORT`, and the trainer never sees its result.
"""

import enum
import struct
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from fedauc.algorithms.metrics import Metrics, compute_metrics
from fedauc.algorithms.model import FloatArray, Model
from fedauc.training.interface import TrainingError

FORMAT_VERSION = 2
CHUNK_ROW_COUNT = 4096
MAX_CHUNK_BYTES = 4_000_000
PROBE_ROW_COUNT = 512
DEFAULT_REFERENCE_FRACTION = 0.5
VALIDATION_MODULUS = 4  # One in this many reference rows is a validation row.
# Format version, part, index within the part, positive row count, input width.
_CHUNK_HEADER = struct.Struct("<HHIII")

ClassRows = tuple[FloatArray, FloatArray]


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


def compute_report_mask(
    holdout: LabelledRows, reference_fraction: float | None, has_reference_table: bool
) -> NDArray[np.bool_]:
    if reference_fraction is None:
        reference_fraction = 0 if has_reference_table else DEFAULT_REFERENCE_FRACTION
    is_report = (holdout.row_hashes >> 32) >= reference_fraction * 2**32
    if len(np.unique(holdout.labels[is_report])) < 2:  # The report's AUC needs both classes.
        is_report[:] = True
    return is_report


def split_holdout(
    holdout: LabelledRows, reference_fraction: float | None, separate: LabelledRows | None = None
) -> tuple[LabelledRows, LabelledRows]:
    """Return the report rows and the reference rows. `separate` is the job's `reference` table."""
    is_reference = ~compute_report_mask(holdout, reference_fraction, separate is not None)
    report, reference = holdout.select_rows(~is_reference), holdout.select_rows(is_reference)
    if separate:
        separate = separate.select_rows(~np.isin(separate.row_hashes, report.row_hashes))
        if not len(separate.labels):
            raise TrainingError(
                "every row of `reference` is also a report row of `holdout`, or shares its "
                "`split_column` value with one; name a different table"
            )
        reference = LabelledRows(*(np.r_[pair] for pair in zip(reference, separate, strict=True)))
    return report, reference


def encode_holdout(report: LabelledRows, reference: LabelledRows) -> EncodedHoldout:
    is_validation = reference.row_hashes % VALIDATION_MODULUS == 0
    masks = {Part.STEP: ~is_validation, Part.VALIDATION: is_validation}
    if not len(reference.labels):
        reference = report._replace(labels=np.zeros_like(report.labels))
        masks = {Part.UNLABELLED: ~reference.labels}
    chunks, labels = [], reference.labels
    for part, mask in masks.items():
        order = np.random.default_rng(0).permutation(np.flatnonzero(mask))
        positive_limit, negative_limit = _ROW_LIMITS[part]
        kept = np.r_[order[labels[order]][:positive_limit], order[~labels[order]][:negative_limit]]
        chunks += encode_holdout_chunks(reference.features, labels, part, kept)
    chunks += encode_holdout_chunks(report.features, report.labels)
    return EncodedHoldout(chunks, select_probe_rows(reference.features))


def encode_holdout_chunks(
    features: FloatArray,
    labels: NDArray[np.generic],
    part: Part = Part.REPORT,
    row_indexes: NDArray[np.intp] | None = None,
) -> list[bytes]:
    """Return chunks that decode independently. A chunk stores its positive rows first."""
    input_width = features.shape[1]
    chunk_row_count = max(1, min(CHUNK_ROW_COUNT, MAX_CHUNK_BYTES // (4 * input_width)))
    indexes = np.arange(len(features)) if row_indexes is None else row_indexes

    def encode_chunk(start: int) -> bytes:
        rows = indexes[start : start + chunk_row_count]
        is_positive = labels[rows].astype(bool)
        ordered = features[np.r_[rows[is_positive], rows[~is_positive]]]
        header = _CHUNK_HEADER.pack(
            FORMAT_VERSION, part, start // chunk_row_count, is_positive.sum(), input_width
        )
        columns = np.ascontiguousarray(ordered.T, np.float32)
        return header + zstandard.compress(columns.data, level=1)

    with ThreadPoolExecutor() as executor:
        return list(executor.map(encode_chunk, range(0, len(indexes), chunk_row_count)))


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
    row_count = min(PROBE_ROW_COUNT, len(features))
    indexes = np.random.default_rng(0).choice(len(features), row_count, replace=False)
    return features[indexes].astype(np.float32).tobytes()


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
